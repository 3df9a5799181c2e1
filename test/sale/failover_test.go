package sale

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const gateWindow = 10 * time.Second

func TestStoreFailsAtThePeak(t *testing.T) { killStoreAtThePeak(t, 0) }

// Each store has 2,000 more replicas, which are idle until the dead store's peers wake them.
func TestStoreWithIdleGroupsFailsAtThePeak(t *testing.T) { killStoreAtThePeak(t, 8000) }

// killStoreAtThePeak assigns every request of the sale to its partition. Those that the dead store
// led must be answered within 2 s, and all others must pass the gates in the 10 s
// that start with the kill, for the hot seller and for the other sellers.
func killStoreAtThePeak(t *testing.T, idlePartitionCount int) {
	if !isFullSize {
		t.Skip("asserts latencies; set HOTSPLIT_FULL_SIZE=1")
	}
	var mu sync.Mutex
	var requests []bench.FinishedRequest
	s := prepareSale(t, 4, func(config *bench.Config) {
		w := &config.Workload
		w.Rate, w.Before, w.Ramp, w.Hold = 4000, 0, 10*time.Second, 28*time.Second
		// Requests that wait for the failover must not occupy the connections of the others.
		config.ConnectionCount = 2000
		config.ObserveRequest = func(request bench.FinishedRequest) {
			mu.Lock()
			defer mu.Unlock()
			requests = append(requests, request)
		}
	})
	db := s.OpenDatabase(0, mysqlclient.DefaultDatabase)
	s.Execute(db, fmt.Sprintf("CREATE TABLE idle (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS %d", max(idlePartitionCount, 12)))
	var killTime time.Time
	var isAffected func(bench.OrderKey) bool
	s.offerLoad(func() {
		time.Sleep(s.workload.Ramp/2 + 15*time.Second)
		store := s.findLeader(bench.FirstHotSeller)
		isAffected, killTime = s.matchKeysLedBy(store), time.Now()
		store.Kill()
		// Some of these rows are in idle partitions that the store led.
		for id := range 100 {
			s.Execute(db, fmt.Sprintf("INSERT INTO idle VALUES (%d)", id))
		}
		elapsed := time.Since(killTime)
		if t.Logf("100 inserts into idle partitions ended %s after the kill", elapsed); elapsed > bench.MaxDelay {
			t.Errorf("expected at most %s", bench.MaxDelay)
		}
		time.Sleep(gateWindow - elapsed)
		s.Restart(store)
	})
	result := s.verify()
	traffic := result.SumMeasuredSeconds().SumTraffic()
	if traffic.GetMaxLatency() > bench.MaxDelay || traffic.Failures.Load() > 0 {
		t.Errorf("%d requests failed, and the longest took %s; expected 0 and at most %s", traffic.Failures.Load(), traffic.GetMaxLatency(), bench.MaxDelay)
	}

	windowStart := killTime.Sub(result.StartTime)
	requests = slices.DeleteFunc(requests, func(r bench.FinishedRequest) bool {
		return r.End < windowStart || r.Scheduled > windowStart+gateWindow
	})
	affected := listLatencies(requests, func(r bench.FinishedRequest) bool { return r.IsWrite && isAffected(r.Key) })
	t.Logf("partitions of the dead store: %d writes, the longest took %s", len(affected), slices.Max(affected))
	for sellers, isHot := range map[string]bool{"hot seller": true, "other sellers": false} {
		isSelected := func(r bench.FinishedRequest) bool {
			return !isAffected(r.Key) && (r.Key.SellerID == bench.FirstHotSeller) == isHot
		}
		writes := listLatencies(requests, func(r bench.FinishedRequest) bool { return r.IsWrite && isSelected(r) })
		reads := listLatencies(requests, func(r bench.FinishedRequest) bool { return r.IsPointRead && isSelected(r) })
		writeP99, readP99 := writes[len(writes)*99/100], reads[len(reads)*99/100]
		t.Logf("other partitions, %s: p99 %s of %d writes, %s of %d point reads", sellers, writeP99, len(writes), readP99, len(reads))
		if writeP99 > 50*time.Millisecond || readP99 > 10*time.Millisecond {
			t.Errorf("the other partitions of the %s left the gates of 50 ms for writes and 10 ms for reads", sellers)
		}
	}
}

// listLatencies returns the sorted latencies of the selected requests.
func listLatencies(requests []bench.FinishedRequest, isSelected func(bench.FinishedRequest) bool) (latencies []time.Duration) {
	for _, request := range requests {
		if isSelected(request) {
			latencies = append(latencies, request.End-request.Scheduled)
		}
	}
	slices.Sort(latencies)
	return latencies
}

// matchKeysLedBy returns a predicate for the orders whose partition store leads now.
func (s *sale) matchKeysLedBy(store *cluster.Node) func(bench.OrderKey) bool {
	definition, err := s.Control.GetCatalog(s.t.Context())
	require.NoError(s.t, err)
	snapshot, err := catalog.NewSnapshot(definition, nil)
	require.NoError(s.t, err)
	schema := snapshot.GetTable(mysqlclient.DefaultDatabase, "orders")
	partitions, err := s.Control.ListPartitions(s.t.Context(), schema.Table.GroupId)
	require.NoError(s.t, err)
	return func(key bench.OrderKey) bool {
		prefix := schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(key.SellerID), rowcodec.NewInt(key.OrderID)})
		return slices.ContainsFunc(partitions, func(status *protocol.PartitionStatus) bool {
			route := status.Route
			return route.Partition.ContainsKey(prefix) && route.Partition.FindReplicaOnStore(route.LeaderStoreId).GetAddress() == store.Address
		})
	}
}
