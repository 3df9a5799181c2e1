package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// settleLogVoters runs rounds whose moves end at once, until one plans none for 5 s. It returns the number of moves.
func settleLogVoters(t *testing.T, planner *Planner, cluster *Cluster) (moveCount int) {
	for quietCount, roundCount := 0, 0; quietCount < 5; roundCount++ {
		require.Less(t, roundCount, 500, "the planner does not settle")
		cluster.Now, quietCount = cluster.Now.Add(time.Second), quietCount+1
		for _, operator := range planner.PlanRound(cluster).Operators {
			index := slices.IndexFunc(cluster.Partitions, func(p Partition) bool { return p.Route.Partition == operator.Partition })
			next := operator.Partition.CloneVT()
			setMembership(next, operator.Voters, operator.Learners)
			for _, storeID := range operator.LogVoters {
				require.Nil(t, next.FindReplicaOnStore(storeID))
				next.Replicas = append(next.Replicas, &protocol.Replica{StoreId: storeID, LogVoterMode: operator.LogVoterMode})
			}
			next.Generation++
			leaderID := operator.LeaderStoreID
			if previousID := cluster.Partitions[index].Route.LeaderStoreId; leaderID == 0 && slices.Contains(operator.Voters, previousID) {
				leaderID = previousID
			}
			cluster.Partitions[index].Route = &protocol.Route{Partition: next, LeaderStoreId: leaderID}
			moveCount, quietCount = moveCount+1, 0
		}
	}
	return moveCount
}

// countLogVoters requires that each partition has expectedCount, and that no zone has three of its voters.
func countLogVoters(t *testing.T, m *model, expectedCount int) (countsByStore map[uint64]int) {
	countsByStore = map[uint64]int{}
	for _, p := range m.cluster.Partitions {
		partition, zoneCounts := p.Route.Partition, map[string]int{}
		require.Len(t, partition.ListLogOnlyStoreIDs(), expectedCount, "%v", partition)
		for _, replica := range partition.Replicas {
			zone := m.getStore(replica.StoreId).Zone
			zoneCounts[zone]++
			require.LessOrEqual(t, zoneCounts[zone], 2, "%v", partition)
			if replica.IsLogOnly() {
				countsByStore[replica.StoreId]++
			}
		}
	}
	return countsByStore
}

func TestLogVotersFollowStoresAndZones(t *testing.T) {
	for _, storeCount := range []int{6, 12, 60} {
		t.Run(fmt.Sprint(storeCount), func(t *testing.T) {
			m := newModel(t, modelOptions{storeCount: storeCount, zoneCount: 3, partitionCount: 4 * storeCount})
			planner := NewPlanner(Config{LogVoterMode: protocol.LogVoterMode_LOG_VOTER_LAZY})
			settleLogVoters(t, planner, &m.cluster)
			countLogVoters(t, m, 2)

			setZoneState := func(state StoreState) {
				for index := range m.cluster.Stores {
					if m.cluster.Stores[index].Zone == m.cluster.Stores[0].Zone {
						m.cluster.Stores[index].State = state
					}
				}
			}
			setZoneState(StoreUnavailable)
			require.Zero(t, settleLogVoters(t, planner, &m.cluster))
			setZoneState(StoreAbsent)
			settleLogVoters(t, planner, &m.cluster)
			countLogVoters(t, m, 0)
			setZoneState(StoreUp)
			settleLogVoters(t, planner, &m.cluster)
			countLogVoters(t, m, 2)

			m.getStore(1).IsDraining = true
			settleLogVoters(t, planner, &m.cluster)
			require.Zero(t, countLogVoters(t, m, 2)[1])

			settleLogVoters(t, NewPlanner(Config{}), &m.cluster)
			countLogVoters(t, m, 0)
		})
	}
}

// With 3, 1 and 1 stores, the loss of the first zone would take three of five voters.
func TestLogVotersNeverConcentrateInAZone(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3, zoneCount: 3, partitionCount: 1})
	for _, machine := range []string{"fourth", "fifth"} {
		m.addStore(m.cluster.Stores[0].Zone, machine)
	}
	settleLogVoters(t, NewPlanner(Config{LogVoterMode: protocol.LogVoterMode_LOG_VOTER_LAZY}), &m.cluster)
	countLogVoters(t, m, 0)
}
