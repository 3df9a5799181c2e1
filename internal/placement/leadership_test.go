package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/protocol"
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
