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
			if operator.Kind == Merge {
				require.ElementsMatch(t, next.ListLogOnlyStoreIDs(), operator.Right.ListLogOnlyStoreIDs())
				next.End, cluster.Partitions = operator.Right.End, slices.Delete(cluster.Partitions, index+1, index+2)
			} else {
				require.False(t, slices.ContainsFunc(operator.LogVoters, func(id uint64) bool { return slices.Contains(operator.Voters, id) }))
				setMembership(next, operator.Voters, operator.Learners)
				addLogVoters(next, operator.LogVoters, operator.LogVoterMode)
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

func TestColdNeighboursGetTheSameLogVotersBeforeTheyMerge(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 7, partitionCount: 2})
	m.cluster.Groups[modelGroupID] = Group{ReplicaCount: 3, InitialPartitionCount: 1}
	for index, logStoreIDs := range [][]uint64{{4, 5}, {6, 7}} {
		partition := m.cluster.Partitions[index].Route.Partition.CloneVT()
		setMembership(partition, []uint64{1, 2, 3}, nil)
		addLogVoters(partition, logStoreIDs, protocol.LogVoterMode_LOG_VOTER_LAZY)
		m.cluster.Partitions[index].Route = &protocol.Route{Partition: partition, LeaderStoreId: 1}
	}
	planner := NewPlanner(Config{LogVoterMode: protocol.LogVoterMode_LOG_VOTER_LAZY})
	for start := m.cluster.Now; len(m.cluster.Partitions) > 1; settleLogVoters(t, planner, &m.cluster) {
		require.Less(t, m.cluster.Now.Sub(start), 2*coldDuration, "the partitions do not merge")
	}
}

func addLogVoters(partition *protocol.Descriptor, storeIDs []uint64, mode protocol.LogVoterMode) {
	for _, storeID := range storeIDs {
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: storeID, LogVoterMode: mode})
	}
}
