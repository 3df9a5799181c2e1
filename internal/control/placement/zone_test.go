package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func (m *model) setZoneState(zone string, state StoreState) {
	for index := range m.cluster.Stores {
		if s := &m.cluster.Stores[index]; s.Zone == zone {
			s.State = state
		}
	}
}

// countCopies counts the replicas that operators create.
func countCopies(operators []Operator) (count int) {
	for _, operator := range operators {
		for _, storeID := range operator.Voters {
			if operator.Partition.FindReplicaOnStore(storeID) == nil {
				count++
			}
		}
	}
	return count
}

func TestAbsentZoneIsNotCopied(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		m := newModel(t, modelOptions{storeCount: 12, zoneCount: 3, partitionCount: 240, replicaCount: replicaCount})
		m.runUntilQuiet(5*time.Minute, time.Minute)
		m.takeOperators()
		m.setZoneState("zone0", StoreAbsent)
		m.runFor(10 * time.Minute)
		for _, p := range m.cluster.Partitions {
			voters := listVoters(p.Route.Partition)
			running := slices.DeleteFunc(slices.Clone(voters), func(storeID uint64) bool { return m.getStore(storeID).State != StoreUp })
			// Five replicas keep one absent voter: beside four running ones, or beside three of which a zone has two.
			require.Len(t, voters, len(running)+replicaCount/5, "replicas %v", p.Route.Partition.Replicas)
			require.False(t, m.hasZoneMajority(voters), "replicas %v", p.Route.Partition.Replicas)
			require.Len(t, p.Route.Partition.Replicas, replicaCount)
		}
		m.setZoneState("zone0", StoreUp)
		m.runUntilQuiet(5*time.Minute, time.Minute)
		m.checkMembership(replicaCount, 3)
		require.Zero(t, countCopies(m.takeOperators()))
		require.Less(t, getMaxDeviation(m.getLeaderCounts()), 0.2)
	}
}

func TestDeadVoterIsDemotedBeforeAnyCopy(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 12, zoneCount: 3, partitionCount: 240})
	m.getStore(2).State = StoreDead
	m.runRound()
	require.Zero(t, countCopies(m.takeOperators()))
	m.runRound()
	for _, p := range m.cluster.Partitions {
		require.NotContains(t, listVoters(p.Route.Partition), uint64(2))
	}
}

func TestSaleIsSpreadWhileAZoneIsAbsent(t *testing.T) {
	t.Parallel()
	w := &workload{writesPerSecond: 6000}
	m := startSteadyModel(t, modelOptions{storeCount: 12, zoneCount: 3}, w)
	m.setZoneState("zone0", StoreAbsent)
	m.runFor(10 * time.Second)
	startSale(m, w)
	m.runFor(5 * time.Second)
	loads := slices.DeleteFunc(m.getStoreLoads(), func(load float64) bool { return load == 0 })
	require.Len(t, loads, 8)
	require.Less(t, slices.Max(loads)/getMean(loads), 1.3)
	m.setZoneState("zone0", StoreUp)
	m.runFor(time.Minute)
	m.checkMembership(3, 3)
	checkLoadRatio(m, 3*time.Second)
}

func TestLeadersAreEvenAfterARollingRestart(t *testing.T) {
	for _, writesPerSecond := range []float64{0, 700, 6000} {
		t.Run(fmt.Sprint(writesPerSecond), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, modelOptions{storeCount: 12, zoneCount: 3, partitionCount: 1200})
			m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.2})
			m.startWorkload(&workload{writesPerSecond: writesPerSecond, readsPerSecond: writesPerSecond / 2, isUniform: true})
			for index := range m.cluster.Stores {
				m.cluster.Stores[index].State = StoreUnavailable
				m.runFor(time.Second)
				m.cluster.Stores[index].State = StoreUp
			}
			m.runFor(30 * time.Second)
			require.LessOrEqual(t, getMaxDeviation(m.getLeaderCounts()), leaderShareTolerance, m.getLeaderCounts())
			m.runUntilQuiet(time.Minute, 30*time.Second)
		})
	}
}

// A tenth of the surviving stores commit nothing, so the operators on their partitions never end.
func TestStalledDemotionsDelayNoOthers(t *testing.T) {
	t.Parallel()
	m := newModel(t, modelOptions{storeCount: 150, zoneCount: 3})
	m.splitEvenly(20_000)
	m.setZoneState("zone0", StoreAbsent)
	isStalled := func(partition *protocol.Descriptor) bool {
		return slices.ContainsFunc(partition.Replicas, func(replica *protocol.Replica) bool { return replica.StoreId%15 == 2 })
	}
	for range 16 {
		m.runRound()
		for index, operator := range m.cluster.Operators {
			if isStalled(operator.Partition) {
				m.endTimes[index] = m.cluster.Now.Add(time.Hour)
			}
		}
	}
	for _, p := range m.cluster.Partitions {
		require.True(t, isStalled(p.Route.Partition) || len(listVoters(p.Route.Partition)) == 2, "p%d is not demoted", p.Route.Partition.PartitionId)
	}
	require.LessOrEqual(t, len(m.cluster.Operators), 2*maxOperatorCount)
}
