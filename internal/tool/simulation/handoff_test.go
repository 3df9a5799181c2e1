package simulation

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// scanRanges reads ranges in groups.
func (r *router) scanRanges(executor txn.Executor, schema *rowcodec.Schema, ranges []rowcodec.Range) (map[rowID]int64, error) {
	rows := map[rowID]int64{}
	for group := range (scan.Scan{Schema: schema}).GroupRanges(ranges, scan.NeedsAllRows) {
		groupRows, err := r.runScan(executor, group)
		if err != nil {
			return nil, err
		}
		maps.Copy(rows, groupRows)
	}
	return rows, nil
}

func (r *router) beginLocking() *txn.Transaction {
	transaction := r.client.Begin()
	transaction.SetOptions(txn.TransactionOptions{LocksRows: true, ChecksInserts: true})
	return transaction
}

func (r *router) putRow(executor txn.Executor, id rowID, value int64) {
	if _, err := executor.Mutate(context.Background(), r.newMutation(kvclient.Put, id, value)); err != nil {
		failf("write row %+v: %v", id, err)
	}
}

// measureHandoffs returns the time in which a queue of transactions increments one row. Each also reads another row.
func (r *router) measureHandoffs(id, otherID rowID) time.Duration {
	const clientCount, roundCount = 8, 10
	r.putRow(r.client, id, 0)
	start := time.Now()
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for range roundCount {
				transaction := r.beginLocking()
				count, err := r.readValue(transaction.NewReader(txn.ReadOptions{Lock: txn.ForUpdate}), id)
				if err == nil {
					_, err = r.readValue(transaction, otherID)
				}
				if r.putRow(transaction, id, count+1); err == nil {
					err = transaction.Commit(context.Background())
				}
				if err != nil {
					failf("an increment failed without a fault: %v", err)
				}
			}
		})
	}
	clients.Wait()
	elapsed := time.Since(start)
	if count, err := r.readValue(r.client, id); count != clientCount*roundCount {
		failf("the count is %d (%v), expected %d", count, err, clientCount*roundCount)
	}
	return elapsed
}

func TestBusyStoresDoNotDelayLockHandoffs(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		r, id, otherID := s.router, rowID{table: "products", seller: hotSeller, id: 100}, rowID{table: "purchases", seller: hotSeller, id: -2}
		var stops []func()
		for index := range int64(8) { // Stores collect requests only if they get several at once.
			stops = append(stops, runInBackground(func() {
				r.putRow(r.client, rowID{table: "products", seller: hotSeller, id: 101 + index}, 0)
			}))
		}
		idleDuration := r.measureHandoffs(id, otherID)
		for _, n := range s.stores {
			n.saturatedSince = time.Now()
		}
		time.Sleep(time.Second)
		busyDuration := r.measureHandoffs(id, otherID)
		if busyDuration > idleDuration*5/4 {
			failf("the handoffs took %v on busy stores, expected about the %v of idle ones", busyDuration, idleDuration)
		}
		for _, n := range s.stores {
			n.saturatedSince = time.Time{}
		}
		combineFunctions(stops...)()
	})
}

func TestLockingScanOfRangesSharesRoundTrips(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		r, expected := s.router, map[rowID]int64{}
		schema := r.getSchema("products")
		var ranges []rowcodec.Range
		for index := range int64(scan.MaxPrefetchedBatches + 1) {
			id := rowID{table: "products", seller: hotSeller, id: 100 + index}
			if ranges = append(ranges, schema.NewRange(schema.Primary, id.buildRow(0)[:2], rowcodec.Bound{}, rowcodec.Bound{})); index%4 != 3 {
				r.putRow(r.client, id, index)
				expected[id] = index
			}
		}
		measureScan := func(ranges []rowcodec.Range) (map[rowID]int64, time.Duration) {
			transaction, start := r.beginLocking(), time.Now()
			defer transaction.Rollback()
			rows, err := r.scanRanges(transaction.NewReader(txn.ReadOptions{Lock: txn.ForUpdate}), schema, ranges)
			if err != nil {
				failf("scan %d ranges: %v", len(ranges), err)
			}
			return rows, time.Since(start)
		}
		// A single round trip is too random to compare with.
		var separateDuration, groupedDuration time.Duration
		for range 10 {
			for index := range ranges {
				_, duration := measureScan(ranges[index : index+1])
				separateDuration += duration
			}
			rows, duration := measureScan(ranges)
			if groupedDuration += duration; !maps.Equal(rows, expected) {
				failf("the ranges had %v, expected %v", rows, expected)
			}
		}
		if groupedDuration > separateDuration/3 {
			failf("the ranges took %v in groups, expected at most a third of the %v that they took separately", groupedDuration, separateDuration)
		}
	})
}
