package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Each of the seller's 8 pieces has a store's share of the requests. With equal load units,
// the leader of a piece would serve 1.7 times the mean.
func TestBusyStoresServeEqualRequestLoadsDuringASale(t *testing.T) {
	t.Parallel()
	m := newModel(t, modelOptions{storeCount: 24, zoneCount: 3})
	for index := range m.cluster.Stores {
		m.cluster.Stores[index].Statistics = &protocol.StoreStatistics{CpuUtilization: 0.9}
	}
	w := &workload{}
	m.sendRequests = func() {
		for index := range 6000 {
			seller := m.random.Uint64()
			if m.random.Float64() < w.saleWriteShare {
				seller = saleSeller
			}
			m.sendRequest(m.makeKey(seller, m.random.Uint64()), index%2 == 0)
		}
	}
	m.runFor(10 * time.Second)
	rampSale(m, w, 30*time.Second, func() {})
	m.runFor(15 * time.Second)
	requestLoads := m.sumByStore(func(index int, isLeader bool) float64 {
		if !isLeader {
			return 0
		}
		return convertLoad(m.cluster.Partitions[index].Load).getTotal()
	})
	require.Less(t, slices.Max(requestLoads)/getMean(requestLoads), 1.5)
	checkLoadRatio(m, 30*time.Second)
	m.runUntilQuiet(time.Minute, time.Minute)
}

func TestLeadersAreEvenedOutSoonAfterARestart(t *testing.T) {
	for _, writesPerSecond := range []float64{0, 450, 6000} {
		m := newModel(t, modelOptions{storeCount: 3, partitionCount: 600})
		m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.2})
		for _, p := range m.cluster.Partitions[40:] {
			p.Route.LeaderStoreId = 2
		}
		m.startWorkload(&workload{writesPerSecond: writesPerSecond, readsPerSecond: writesPerSecond, isUniform: true})
		m.runFor(10 * time.Second)
		require.Less(t, slices.Max(m.getLeaderCounts()), 350.0)
		// The first transfers take the partitions whose load chance has raised, and so correct too little.
		m.runFor(time.Minute)
		require.Less(t, slices.Max(m.getLeaderCounts()), 260.0)
	}
}

func TestAddedStoreIsFilledWithoutCPUPressure(t *testing.T) {
	m, _ := startUniformModel(t, modelOptions{storeCount: 6, partitionCount: 60}, 2000)
	m.addStore("zone0", "added")
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.2})
	m.runFor(10 * time.Second)
	require.Less(t, getMaxDeviation(m.getStoreLoads()), 0.35)
}

// setSlow makes a store hand over its leaderships to random voters, as it does without the planner.
func (m *model) setSlow(storeID uint64, isSlow bool) (handoverCount int) {
	m.getStore(storeID).Statistics = &protocol.StoreStatistics{CpuUtilization: 0.3}
	if !isSlow {
		return 0
	}
	m.getStore(storeID).Statistics.SlowReason = "slow"
	for index, p := range m.cluster.Partitions {
		successorIDs := slices.DeleteFunc(listVoters(p.Route.Partition), func(id uint64) bool { return m.getStore(id).Statistics.SlowReason != "" })
		if p.Route.LeaderStoreId == storeID && len(successorIDs) > 0 {
			m.cluster.Partitions[index].Route = &protocol.Route{Partition: p.Route.Partition, LeaderStoreId: successorIDs[m.random.IntN(len(successorIDs))]}
			handoverCount++
		}
	}
	return handoverCount
}

// Eight of 48 stores are slow for 15 s, and again 3 s after each recovery.
func TestRelapsingStoresCauseFewTransfers(t *testing.T) {
	for _, requestsPerSecond := range []float64{0, 5} {
		t.Run(fmt.Sprint(requestsPerSecond), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, modelOptions{storeCount: 48, zoneCount: 3, partitionCount: 4800})
			m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.3})
			for index := range m.cluster.Partitions {
				m.cluster.Partitions[index].Load = &protocol.PartitionLoad{WritesPerSecond: requestsPerSecond, ReadsPerSecond: requestsPerSecond}
			}
			m.runFor(20 * time.Second)
			m.takeOperators()
			handoverCount, slowIndexes := 0, m.random.Perm(48)[:8]
			for phase := range 8 {
				for _, index := range slowIndexes {
					handoverCount += m.setSlow(uint64(index+1), phase%2 == 0)
				}
				m.runFor([]time.Duration{15 * time.Second, 3 * time.Second}[phase%2])
			}
			operatorCount := len(m.takeOperators())
			t.Logf("%d handovers and %d operators", handoverCount, operatorCount)
			require.Less(t, handoverCount+operatorCount, 3*len(slowIndexes)*100) // Each store leads 100.
			elapsed := m.runUntil(time.Minute, "the leaders are even", func() bool { return getMaxDeviation(m.getLeaderCounts()) <= leaderShareTolerance })
			t.Logf("even after %v and %d operators", elapsed, len(m.takeOperators()))
		})
	}
}
