package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// minWatchedCode is above the codes of the fixture's rows.
const minWatchedCode = 100

// startWatch watches the rows of all sellers whose code is at least minWatchedCode.
func (f *shortcutFixture) startWatch(transaction *Transaction) *RowWatch {
	prefixes := [][]byte{hashvector.AppendGroupPrefix(nil, testGroupID)}
	watch := must(transaction.StartWatch(f.Context(), f.table.Schema, prefixes, f.table.newFilter(columnCode, minWatchedCode)))
	f.Cleanup(watch.Close)
	return watch
}

func (f *shortcutFixture) collectChanges(watch *RowWatch) (orders []order, hasRescanned bool) {
	hasRescanned = must(watch.VisitChanges(f.Context(), func(rows []scan.Row) error {
		for _, row := range rows {
			orders = append(orders, f.table.decodeOrder(row.Value))
		}
		return nil
	}))
	return orders, hasRescanned
}

func (f *shortcutFixture) mergeAllPartitions() {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	for len(f.store.partitions) > 1 {
		f.store.mergeLocked(0)
	}
}

// replaceLeaders serves the reads from states that have only what is replicated, as after an election.
func (f *shortcutFixture) replaceLeaders() {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	replica := f.store.replicas[0]
	must(0, replica.applier.Commit())
	for _, partition := range f.store.partitions {
		replica.states[partition.PartitionId] = must(statemachine.Load(replica.db, partition))
	}
}

// In each partition, one row begins to match before the event and one after it.
func testWatchReportsRows(f *shortcutFixture, runEvent func(), losesWatch bool) {
	watch := f.startWatch(f.beginTransaction(lockingOptions))
	var expected []order
	insertMatches := func(id int64) {
		for seller := range int64(8) {
			expected = append(expected, order{seller, id, 0, minWatchedCode})
			f.writeRows(kvclient.Insert, expected[len(expected)-1])
		}
	}
	insertMatches(10)
	func() {
		// A background poll during the event would empty the watch, and make it the most recently read.
		watch.mu.Lock()
		defer watch.mu.Unlock()
		runEvent()
	}()
	insertMatches(11)
	changes, hasRescanned := f.collectChanges(watch)
	require.Subset(f, changes, expected)
	require.Equal(f, losesWatch, hasRescanned)

	expected = nil
	insertMatches(12)
	changes, hasRescanned = f.collectChanges(watch)
	require.ElementsMatch(f, expected, changes)
	require.False(f, hasRescanned)
}

func TestWatchReportsEveryRow(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"NoEvent":  func(f *shortcutFixture) { testWatchReportsRows(f, func() {}, false) },
		"Split":    func(f *shortcutFixture) { testWatchReportsRows(f, func() { f.store.splitEvenly(8) }, true) },
		"Merge":    func(f *shortcutFixture) { testWatchReportsRows(f, f.mergeAllPartitions, true) },
		"Election": func(f *shortcutFixture) { testWatchReportsRows(f, f.replaceLeaders, true) },
		"TooManyKeys": func(f *shortcutFixture) {
			testWatchReportsRows(f, func() {
				f.table.insertOrders(f, f.client, 50_000, func(index int64) order { return order{0, 1000, index, minWatchedCode} })
			}, true)
		},
		"TooManyWatches": func(f *shortcutFixture) {
			testWatchReportsRows(f, func() {
				var others []*RowWatch
				for range 32 {
					others = append(others, f.startWatch(f.beginTransaction(lockingOptions)))
				}
				for _, other := range others { // Their polls could evict the restarted watch.
					other.Close()
				}
			}, true)
		},
		"CommittedButStillPrepared": func(f *shortcutFixture) {
			watch := f.startWatch(f.beginTransaction(lockingOptions))
			expected := []order{{0, 10, 0, minWatchedCode}, {1, 10, 0, minWatchedCode}}
			f.store.abandonWrite(protocol.TransactionStep_COMMIT, f.table.newMutation(kvclient.Insert, expected[0]), f.table.newMutation(kvclient.Insert, expected[1]))
			changes, _ := f.collectChanges(watch)
			require.ElementsMatch(f, expected, changes)
		},
	})
}

// beginLockedRange returns a transaction with range locks on seller 0. It has deleted firstRow and inserted absentRow.
func (f *shortcutFixture) beginLockedRange() *Transaction {
	transaction := f.beginTransaction(TransactionOptions{LocksRows: true})
	watch := must(transaction.StartWatch(f.Context(), f.table.Schema, [][]byte{getSellerPrefix(0)}, nil))
	defer watch.Close()
	require.NoError(f, watch.LockRange(f.Context()))
	require.NoError(f, f.mutateRows(transaction, kvclient.Delete, firstRow))
	require.NoError(f, f.mutateRows(transaction, kvclient.Insert, absentRow))
	require.NoError(f, transaction.CheckInserts(f.Context()))
	return transaction
}

// abortRangeLocks inserts orders through a client whose clock is ahead, so that the locks count as expired at once.
func (f *shortcutFixture) abortRangeLocks(orders ...order) {
	writer := f.store.newClient(kvclient.Config{Now: func() time.Time { return time.Now().Add(2 * kvclient.LockTimeout) }})
	require.NoError(f, f.mutateRows(writer, kvclient.Insert, orders...))
}

func (f *shortcutFixture) requireFirstRowIsKept() {
	waitUntil(f, "no lock remains", func() bool { return f.store.countMetadata("p") == 0 })
	require.Equal(f, firstRow, f.readRow(f.Context(), f.client, firstRow))
}

func TestCommitUnderRangeLocks(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"LocksLastAcrossMergeAndElection": func(f *shortcutFixture) {
			transaction := f.beginLockedRange()
			f.mergeAllPartitions()
			f.replaceLeaders()
			require.NoError(f, transaction.Commit(f.Context()))
			require.Equal(f, absentRow, f.readRow(f.Context(), f.client, absentRow))
			require.Zero(f, f.readRow(f.Context(), f.client, firstRow))
		},
		"LocksAreLost": func(f *shortcutFixture) {
			transaction := f.beginLockedRange()
			f.abortRangeLocks(order{0, 8})
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
			f.requireFirstRowIsKept()
		},
		"DuplicateWhileLocksLast": func(f *shortcutFixture) {
			transaction := f.beginLockedRange()
			f.writeRows(kvclient.Insert, absentRow)
			expectCode(f, transaction.Commit(f.Context()), sqlerror.DuplicateKey)
			f.requireFirstRowIsKept()
		},
		// Before the writer there is no duplicate, and after it the search could choose another row.
		// The split separates the prepared rows from the abort record, which would refuse their prepare.
		"DuplicateAfterLocksAreLost": func(f *shortcutFixture) {
			f.store.split(append(getSellerPrefix(0), 1))
			transaction := f.beginLockedRange()
			f.abortRangeLocks(order{0, 8}, absentRow)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
			f.requireFirstRowIsKept()
		},
	})
}

// startWatchAfterSearch returns a watch that polls only in VisitChanges, and the number of rows that transaction has searched.
func (f *shortcutFixture) startWatchAfterSearch(transaction *Transaction) (watch *RowWatch, searchedCount uint64) {
	searchedCount = must(transaction.Count(f.Context(), f.table.newScan(f.table.Primary)))
	require.Positive(f, searchedCount)
	watch = f.startWatch(transaction)
	watch.stopPolling()
	return watch, searchedCount
}

func (f *shortcutFixture) requireWatchError(watch *RowWatch, expectedText string) {
	_, err := watch.VisitChanges(f.Context(), func([]scan.Row) error { return nil })
	require.True(f, sqlerror.HasCode(err, sqlerror.Retryable), "VisitChanges returned %v", err)
	require.False(f, kvclient.IsConflict(err), "the router would repeat the statement")
	require.ErrorContains(f, err, expectedText)
}

// Without the limits, a statement would follow faster writers without end.
func TestWatchEndsAtItsRowLimit(t *testing.T) {
	const rowLimit = 10
	insertMatches := func(f *shortcutFixture, watch *RowWatch, runEvent func()) {
		for id := range int64(rowLimit) {
			f.writeRows(kvclient.Insert, order{0, 100 + id, 0, minWatchedCode})
		}
		runEvent()
		changes, _ := f.collectChanges(watch)
		require.Len(f, changes, rowLimit)
		f.writeRows(kvclient.Insert, order{0, 100 + rowLimit, 0, minWatchedCode})
		runEvent()
	}
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"ReportedKeys": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			watch, searchedCount := f.startWatchAfterSearch(transaction)
			require.GreaterOrEqual(f, watch.rowLimit, baseWatchRowLimit+searchedCount)
			watch.rowLimit = rowLimit
			insertMatches(f, watch, func() {})
			f.requireWatchError(watch, "Filter at stores")
			_, err := transaction.Count(f.Context(), f.table.newScan(f.table.Primary))
			require.ErrorContains(f, err, "faster than the statement could read")
		},
		"RescannedRows": func(f *shortcutFixture) {
			watch, _ := f.startWatchAfterSearch(f.beginTransaction(lockingOptions))
			watch.rescanRowLimit = rowLimit
			insertMatches(f, watch, f.replaceLeaders)
			f.requireWatchError(watch, "repeat its search too often")
		},
	})
}

func TestWatchOutlastsChangesOfLeader(t *testing.T) {
	const rowCount = 1000
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"AllRowsMatch": func(f *shortcutFixture) {
			f.table.insertOrders(f, f.client, rowCount, func(index int64) order { return order{0, 1000, index, minWatchedCode} })
			watch, _ := f.startWatchAfterSearch(f.beginTransaction(lockingOptions))
			// As for a table that is far larger than baseWatchRowLimit.
			watch.rowLimit -= baseWatchRowLimit
			watch.rescanRowLimit -= baseWatchRowLimit
			for range maxRescanCount {
				f.replaceLeaders()
				changes, _ := f.collectChanges(watch)
				require.Len(f, changes, rowCount)
			}
		},
	})
}
