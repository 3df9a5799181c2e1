package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// manyPagesRowCount rows of one seller take several pages to scan and to compare.
const manyPagesRowCount = 20_000

// otherTable shares the partitions of a shortcutFixture's table.
var otherTable = newTestTable(30, 1)

// retainedFixture is a shortcutFixture with a set from NewReadSet.
type retainedFixture struct {
	*shortcutFixture
	set *scan.ReadSet
}

func TestRetainedValidation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(retainedFixture){
		"a transfer is reverted around each read":       func(f retainedFixture) { testRevertedTransfer(f, 0) },
		"a transfer is reverted in a large table":       func(f retainedFixture) { testRevertedTransfer(f, manyPagesRowCount) },
		"a transfer is reverted among many reads":       testRevertedTransferAmongKeys,
		"a transfer is reverted under row checks":       testRevertedTransferOfCachedRows,
		"a filter rejects the written rows":             func(f retainedFixture) { testRejectedWrites(f, 0) },
		"a filter rejects the writes of a large table":  func(f retainedFixture) { testRejectedWrites(f, manyPagesRowCount) },
		"an unused column keeps changing":               testUnusedColumnWrites,
		"a comparison outlasts the log of changes":      testLongComparison,
		"partitions split and merge during comparisons": testRepartitionedComparison,
	} {
		t.Run(name, func(t *testing.T) {
			f := newShortcutFixture(t)
			otherTable.insertOrders(t, f.client, 1, func(int64) order { return order{} })
			f.client = f.store.newClient(kvclient.Config{})
			test(retainedFixture{f, f.client.NewReadSet()})
		})
	}
}

// insertEmptyRows adds rowCount rows with the amount 0 to each of the two sellers.
func (f retainedFixture) insertEmptyRows(rowCount int) {
	for seller := int64(0); seller < 2 && rowCount > 0; seller++ {
		f.table.insertOrders(f, f.client, rowCount, func(index int64) order { return order{seller, 100 + index} })
	}
}

// sumAmounts scans the rows of seller whose amount is at least minAmount.
func (f retainedFixture) sumAmounts(seller, minAmount int64) (sum int64) {
	scan := f.table.newScan(f.table.Primary, seller)
	scan.Filter = f.table.newFilter(columnAmount, minAmount)
	for _, row := range must(f.table.collectOrders(f.client.Scan(f.set.Attach(f.Context()), scan))) {
		sum += row[columnAmount]
	}
	return sum
}

// requireRevertedTransferDetected requires a set that has seen firstRow before a transfer and secondRow after it.
// Each further read finds the state that it expects, but no state has both.
func (f retainedFixture) requireRevertedTransferDetected() {
	f.store.setReadHook(func(request *protocol.ReadRequest) {
		if usesSnapshot(request) { // A snapshot holds the writes.
			return
		}
		amount := int64(1)
		if f.store.findPartition(request.Key) == f.store.findPartition(f.table.getKey(firstRow)) {
			amount = 0
		}
		for _, transferred := range []int64{1 - amount, amount} {
			f.store.mutateLocked(f.table.newMutation(kvclient.Put, firstRow.withColumn(columnAmount, 10-transferred)))
			f.store.mutateLocked(f.table.newMutation(kvclient.Put, secondRow.withColumn(columnAmount, 10+transferred)))
		}
	})
	require.False(f, must(f.set.IsUnchanged(f.Context())))
}

func testRevertedTransfer(f retainedFixture, emptyRowCount int) {
	f.insertEmptyRows(emptyRowCount)
	sum := f.sumAmounts(0, 0)
	f.transferAmount(firstRow, secondRow)
	require.EqualValues(f, 31, sum+f.sumAmounts(1, 0))
	f.requireRevertedTransferDetected()
}

func testRevertedTransferAmongKeys(f retainedFixture) {
	ctx := f.set.Attach(f.Context())
	for index := range int64(4 * scan.MaxExactSelections) {
		f.readRow(ctx, f.client, order{index % 2, 100 + index})
	}
	f.readRow(ctx, f.client, firstRow)
	f.transferAmount(firstRow, secondRow)
	f.readRow(ctx, f.client, secondRow)
	f.requireRevertedTransferDetected()
}

func testRevertedTransferOfCachedRows(f retainedFixture) {
	transaction := f.beginTransaction(TransactionOptions{})
	f.readRow(f.Context(), transaction, firstRow)
	f.transferAmount(firstRow, secondRow)
	f.readRow(f.Context(), transaction, secondRow)
	require.NoError(f, transaction.retainChecks(f.Context(), f.set))
	f.requireRevertedTransferDetected()
}

// incrementBeforeReads adds 1 to the amounts of rows before each read of the current state.
func (f retainedFixture) incrementBeforeReads(rows ...order) {
	f.store.setReadHook(func(request *protocol.ReadRequest) {
		for _, row := range rows {
			if !usesSnapshot(request) {
				f.store.mutateLocked(f.table.newMutation(kvclient.Update, row.withColumn(columnAmount, 1)))
			}
		}
	})
}

func testRejectedWrites(f retainedFixture, emptyRowCount int) {
	f.insertEmptyRows(emptyRowCount)
	rejected := []order{{0, 50, 0, 0, -1_000_000}, {1, 50, 0, 0, -1_000_000}}
	f.writeRows(kvclient.Insert, rejected...)
	require.EqualValues(f, 30, f.sumAmounts(0, 0)+f.sumAmounts(1, 0))
	f.incrementBeforeReads(rejected...)
	require.True(f, must(f.set.IsUnchanged(f.Context())))
	require.Positive(f, f.store.countSnapshots())
}

func testUnusedColumnWrites(f retainedFixture) {
	transaction := f.beginTransaction(TransactionOptions{LocksRows: true})
	for _, row := range []order{firstRow, secondRow} {
		f.readRow(f.Context(), transaction.NewReader(unusedAmount), row)
	}
	f.incrementBeforeReads(firstRow, secondRow)
	require.True(f, must(transaction.AreReadsUnchanged(f.Context(), f.set)))
}

// testLongComparison writes, during the comparisons, several times as many keys of another table as a log of changes holds.
func testLongComparison(f retainedFixture) {
	const readCount, writesPerComparison = 400, 16
	for index := range int64(readCount) {
		f.readRow(f.set.Attach(f.Context()), f.client, order{0, index})
	}
	comparisonCount := 0
	f.store.setReadHook(func(request *protocol.ReadRequest) {
		if request.Scan.GetComputeDigest() {
			comparisonCount++
			time.Sleep(scan.MinComparisonPeriod / 16)
			for range writesPerComparison {
				f.store.mutateLocked(otherTable.newMutation(kvclient.Update, order{}.withColumn(columnAmount, 1)))
			}
		}
	})
	f.store.setFaults(func(request *protocol.WriteRequest) writeFault {
		assert.Empty(f, request.RangeChecks, "the validation needed a commit")
		return faultNone
	})
	require.True(f, must(f.set.IsUnchanged(f.Context())))
	f.store.setReadHook(nil)
	require.GreaterOrEqual(f, comparisonCount, readCount)
	require.Zero(f, f.store.countSnapshots())
}

func testRepartitionedComparison(f retainedFixture) {
	f.insertEmptyRows(500)
	require.EqualValues(f, 30, f.sumAmounts(0, 0)+f.sumAmounts(1, 0))
	f.store.split(append(getSellerPrefix(0), 128))
	f.store.repartitionBetweenRequests(4)
	for range 20 {
		require.True(f, must(f.set.IsUnchanged(f.Context())))
	}
	f.writeRows(kvclient.Update, firstRow)
	require.False(f, must(f.set.IsUnchanged(f.Context())))
}

// The log of changes expires before each check, because of writes to otherTable alone.
func TestRetainedValidationOfLargeUnwrittenTable(t *testing.T) {
	t.Parallel()
	base := newShortcutFixture(t)
	otherTable.insertOrders(t, base.client, 1, func(int64) order { return order{} })
	base.client = base.store.newClient(kvclient.Config{})
	f := retainedFixture{shortcutFixture: base, set: base.client.NewReadSet()}
	f.insertEmptyRows(manyPagesRowCount)
	// Scans with different filters visit over MaxScannedKeys keys in total, as one scan of a large table does.
	for index := range int64(scan.MaxScannedKeys/manyPagesRowCount + 1) {
		require.Zero(t, f.sumAmounts(0, 100+index))
	}
	f.store.setReadHook(func(request *protocol.ReadRequest) {
		if request.ChangeCheck == nil {
			return
		}
		// Each write starts a segment of the log. Its age limit stands in for its size limit, which takes thousands of writes.
		for range 3 {
			f.store.clockOffset.Add(int64(6 * time.Second))
			f.store.mutateLocked(otherTable.newMutation(kvclient.Update, order{}.withColumn(columnAmount, 1)))
		}
	})
	require.True(t, must(f.set.IsUnchanged(t.Context())))
}
