package txn

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Scans of many pages return each row once while the boundaries change.
func TestLargeScansSurviveRepartitioning(t *testing.T) {
	t.Parallel()
	const rowCount = 40000
	store, table := newFakeStore(t, 1), newTestTable(20, 1, newAmountIndex(21))
	client := store.newClient(kvclient.Config{})
	// Seller 0 has many rows under each hash vector; the other sellers have one row each.
	table.insertOrders(t, client, rowCount, func(index int64) order { return order{index % 2 * index, index, 0, index % 1000, -index} })
	store.repartitionBetweenRequests(4)
	for _, index := range append(table.Indexes, table.Primary) {
		for scanOrder := range protocol.ScanOrder(3) {
			for minimumCode, expectedCount := range map[int64]int{0: rowCount, 998: rowCount / 500} {
				scan := table.newScan(index)
				scan.Order, scan.Filter = scanOrder, table.newFilter(columnCode, minimumCode)
				orders := must(table.collectOrders(client.Scan(t.Context(), scan)))
				compare := func(left, right order) int {
					return (&modelRun{table: table}).compareOrders(index, scanOrder, left, right)
				}
				if !slices.IsSortedFunc(orders, compare) || len(orders) != expectedCount || len(slices.Compact(orders)) != expectedCount {
					t.Fatalf("%v scan of %s returned %d rows, expected %d distinct rows in order", scanOrder, index.Name, len(orders), expectedCount)
				}
			}
		}
	}
}

func TestTopRowsCostDoesNotGrowWithSeller(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 2)
	client := store.newClient(kvclient.Config{})
	plainTable.insertOrders(t, client, 50000, func(index int64) order { return order{0, index} })
	for scanOrder, firstID := range map[protocol.ScanOrder]int64{scan.Ascending: 0, scan.Descending: 49999} {
		store.examinedCount.Store(0)
		scan := plainTable.newScan(plainTable.Primary, 0)
		scan.Order, scan.Limit = scanOrder, 50
		orders := must(plainTable.collectOrders(client.Scan(t.Context(), scan)))
		if len(orders) != 50 || orders[0][columnID] != firstID || store.examinedCount.Load() > 5000 {
			t.Errorf("%v scan returned %d rows from %v and visited %d keys", scanOrder, len(orders), orders[0], store.examinedCount.Load())
		}
	}
}

// Repeated lists are served from the stores' lists of keys, which must follow every kind of write.
func TestRepeatedNewestRowsFollowWrites(t *testing.T) {
	t.Parallel()
	store, table := newFakeStore(t, 6), newTestTable(20, 1, newAmountIndex(21))
	client, random := store.newClient(kvclient.Config{}), rand.New(rand.NewPCG(6, 6))
	r := &modelRun{table: table, model: modelTable{rows: map[[3]int64]order{}}}
	table.insertOrders(t, client, 4000, func(index int64) order {
		o := order{0, 2 * index, 0, 0, index}
		r.model.apply(kvclient.Insert, o, 0)
		return o
	})
	cheapCount := 0
	for step := range int64(600) {
		var mutations []kvclient.Mutation
		for range random.IntN(1 + random.IntN(1+random.IntN(100))) {
			// Seller 1 makes some of these two-phase commits.
			o := order{random.Int64N(8) / 7, 7900 + step + random.Int64N(100), 0, 0, 3950 + step + random.Int64N(100)}
			kind := []protocol.MutationKind{kvclient.Replace, kvclient.Delete}[random.IntN(2)]
			r.model.apply(kind, o, 0)
			mutations = append(mutations, table.newMutation(kind, o))
		}
		must(client.Mutate(t.Context(), mutations...))
		if step%40 == 39 {
			store.repartition()
		}
		index := append(table.Indexes, table.Primary)[step%2]
		tableScan := table.newScan(index, 0)
		tableScan.Order, tableScan.Limit = scan.Descending, 5+random.IntN(20)/19*random.IntN(30)
		store.examinedCount.Store(0)
		actual := must(table.collectOrders(client.Scan(t.Context(), tableScan)))
		expected := slices.DeleteFunc(slices.Collect(maps.Values(r.model.rows)), func(o order) bool { return o[columnSeller] != 0 })
		slices.SortFunc(expected, func(left, right order) int { return r.compareOrders(index, scan.Descending, left, right) })
		if !slices.Equal(actual, expected[:tableScan.Limit]) {
			t.Fatalf("step %d: scan of %s returned\n%v, expected\n%v", step, index.Name, actual, expected[:tableScan.Limit])
		}
		if store.examinedCount.Load() < 256 {
			cheapCount++
		}
	}
	if cheapCount < 200 {
		t.Errorf("only %d of 600 scans visited fewer keys than there are hash vectors", cheapCount)
	}
}

// Only a change among the rows that a limited scan returned is a conflict.
func TestLimitedScanValidatesOnlyItsRows(t *testing.T) {
	client := newFakeStore(t, 3).newClient(kvclient.Config{})
	plainTable.insertOrders(t, client, 100, func(index int64) order { return order{0, 2 * index} })
	for insertedID, isConflict := range map[int64]bool{1: false, 195: true, 500: true} {
		transaction, tableScan := client.Begin(), plainTable.newScan(plainTable.Primary, 0)
		tableScan.Order, tableScan.Limit = scan.Descending, 10
		must(plainTable.collectOrders(transaction.Scan(t.Context(), tableScan)))
		transaction.firstRead.Disprove() // Otherwise Commit validates nothing.
		must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{0, insertedID})))
		if err := transaction.Commit(t.Context()); sqlerror.HasCode(err, sqlerror.Retryable) != isConflict {
			t.Errorf("after an insert of id %d, Commit returned %v", insertedID, err)
		}
	}
}

func TestBackfillUnderWrites(t *testing.T) {
	t.Parallel()
	index := newAmountIndex(21)
	index.Public = false
	store, indexed := newFakeStore(t, 4), newTestTable(20, 2, index)
	client := store.newClient(kvclient.Config{})
	plainTable.insertOrders(t, client, 6000, func(index int64) order { return order{index % 4, index, 0, 0, index} })
	store.injectRandomFaults()
	store.repartitionBetweenRequests(25)
	backfilled := make(chan error)
	go func() {
		backfilled <- errors.Join(backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), indexed.Table), backfill.NewRunner(client.Client, nil).BackfillIndex(t.Context(), indexed.Table, 21, nil, nil))
	}()
	runWorkers(t, store, 60, func(client *Client, random *rand.Rand) (err error) {
		first, second := random.Int64N(6000), random.Int64N(6000)
		for _, table := range []testTable{plainTable, indexed} {
			_, err = client.Mutate(t.Context(), table.newMutation(kvclient.Upsert, order{first % 4, first, 0, 0, 7}), table.newMutation(kvclient.Delete, order{second % 4, second}))
			if !errors.Is(err, kvclient.ErrStaleSchema) {
				break
			}
		}
		return err
	})
	must(0, <-backfilled)
	var results [2][]order
	for position, index := range append(indexed.Indexes, indexed.Primary) {
		results[position] = must(indexed.collectOrders(client.Scan(t.Context(), indexed.newScan(index))))
		slices.SortFunc(results[position], func(left, right order) int { return slices.Compare(left[:], right[:]) })
	}
	if !slices.Equal(results[0], results[1]) {
		t.Fatalf("the index has %d rows and the table %d", len(results[0]), len(results[1]))
	}
}

func TestBackfillReportsUniqueViolationAndPurgeRemovesKeys(t *testing.T) {
	store, unique := newFakeStore(t, 5), newCodeIndex(21)
	unique.Public = false
	client, other := store.newClient(kvclient.Config{}), newTestTable(30, 1)
	other.insertOrders(t, client, 10, func(index int64) order { return order{index % 4, index} })
	otherKeys, _ := store.dumpKeys(0, isUserKey)
	plainTable.insertOrders(t, client, 3001, func(index int64) order { return order{index % 4, index % 3000, index / 3000} })
	for range 10 {
		store.repartition()
	}
	expectCode(t, backfill.NewRunner(client.Client, nil).BackfillIndex(t.Context(), newTestTable(20, 2, unique).Table, 21, nil, nil), sqlerror.DuplicateKey)
	table := newTestTable(20, 3).Table
	var resumeKeys [][]byte
	must(0, backfill.NewRunner(client.Client, nil).PurgeIndex(t.Context(), table, 21, nil, func(resumeKey []byte) { resumeKeys = append(resumeKeys, resumeKey) }))
	if keys, _ := store.dumpKeys(0, isUserKey); len(keys) != 3011 || len(resumeKeys) == 0 || !slices.IsSortedFunc(resumeKeys, bytes.Compare) {
		t.Fatalf("%d keys remain, expected 3011; progress was %x", len(keys), resumeKeys)
	}
	if err := backfill.NewRunner(client.Client, nil).PurgeTable(t.Context(), table, nil, nil); err == nil {
		t.Fatal("PurgeTable deleted a table that is not dropped")
	}
	must(0, errors.Join(backfill.NewRunner(client.Client, nil).DropTable(t.Context(), table), backfill.NewRunner(client.Client, nil).PurgeTable(t.Context(), table, nil, nil)))
	if _, err := client.Mutate(t.Context(), newTestTable(20, 3).newMutation(kvclient.Insert, order{})); !errors.Is(err, kvclient.ErrStaleSchema) {
		t.Errorf("an insert into a dropped table returned %v", err)
	}
	if keys, _ := store.dumpKeys(0, isUserKey); !slices.Equal(keys, otherKeys) {
		t.Errorf("%d keys remain, expected the other table's %d", len(keys), len(otherKeys))
	}
}

func TestScanReadsFurtherAheadOverSmallPartitions(t *testing.T) {
	t.Parallel()
	const partitionCount = 600
	store := newFakeStore(t, 1)
	plainTable.insertOrders(t, store.newClient(kvclient.Config{}), partitionCount, func(seller int64) order { return order{seller} })
	for seller := range int64(partitionCount) {
		store.split(getSellerPrefix(seller))
	}
	store.mu.Lock()
	store.readDelay = 50 * time.Millisecond
	store.mu.Unlock()
	orders := must(plainTable.collectOrders(store.newClient(kvclient.Config{}).Scan(t.Context(), plainTable.newScan(plainTable.Primary))))
	store.mu.Lock()
	defer store.mu.Unlock()
	if len(orders) != partitionCount || store.maxDelayedReads <= scan.MaxPrefetchedBatches || store.maxDelayedReads > scan.MaxSparseBatches {
		t.Errorf("got %d rows with %d reads at a time, expected %d rows with %d to %d", len(orders), store.maxDelayedReads, partitionCount, scan.MaxPrefetchedBatches+1, scan.MaxSparseBatches)
	}
}
