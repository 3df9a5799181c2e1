package txn

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

func TestRetainedChecks(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"validation waits for a pipelined commit": func(f *shortcutFixture) { require.True(f, validateProposedRow(f, true)) },
		"an aborted pipelined commit is a change": func(f *shortcutFixture) { require.False(f, validateProposedRow(f, false)) },
		"validated rows are not charged to the query": func(f *shortcutFixture) {
			transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
			ctx := scan.WithRowMeter(f.Context(), func(int) error { return errors.New("memory limit exceeded") })
			require.True(f, queryDeletedRow(ctx, f, transaction, set))
		},
		"range checks do not count against the limit of reads": func(f *shortcutFixture) {
			transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 0))
			set.Reads = make([]scan.RecordedRead, scan.MaxRetainedReads)
			require.NoError(f, transaction.retainRangeChecks(set))
			require.Greater(f, len(set.Reads), scan.MaxRetainedReads)
			f.readRow(set.Attach(f.Context()), transaction, secondRow)
			require.True(f, set.IsAbandoned())
		},
		"a row is stored under an unchecked insert": testLaterDuplicate,
		"an unchecked insert hides a stored row":    testUncheckedDuplicate,
	})
}

func testUncheckedDuplicate(f *shortcutFixture) {
	transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
	duplicate := firstRow.withColumn(columnAmount, 0)
	require.NoError(f, f.mutateRows(transaction, kvclient.Insert, duplicate))
	require.Equal(f, duplicate, f.readRow(set.Attach(f.Context()), transaction, firstRow))
	_, err := transaction.AreReadsUnchanged(f.Context(), set)
	expectCode(f, err, sqlerror.DuplicateKey)

	transaction.RollbackStatementsTo(0)
	require.Equal(f, firstRow, f.readRow(set.Attach(f.Context()), transaction, firstRow))
	require.True(f, must(transaction.AreReadsUnchanged(f.Context(), set)))
}

func testLaterDuplicate(f *shortcutFixture) {
	transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
	require.NoError(f, f.mutateRows(transaction, kvclient.Insert, absentRow))
	require.Equal(f, absentRow, f.readRow(set.Attach(f.Context()), transaction, absentRow))
	require.True(f, must(transaction.AreReadsUnchanged(f.Context(), set)))
	f.writeRows(kvclient.Insert, absentRow)
	require.False(f, must(transaction.AreReadsUnchanged(f.Context(), set)))
}

// queryDeletedRow deletes firstRow, queries it, and reports whether the validation under ctx succeeds.
func queryDeletedRow(ctx context.Context, f *shortcutFixture, transaction *Transaction, set *scan.ReadSet) bool {
	require.NoError(f, f.mutateRows(transaction, kvclient.Delete, firstRow))
	require.Zero(f, f.readRow(set.Attach(ctx), transaction, firstRow))
	isUnchanged, err := transaction.AreReadsUnchanged(ctx, set)
	require.NoError(f, err)
	return isUnchanged
}

// validateProposedRow is queryDeletedRow for a row whose pipelined commit ends only when a lock request waits for it.
func validateProposedRow(f *shortcutFixture, isCommitted bool) bool {
	proposed := firstRow.withColumn(columnAmount, 11)
	f.setLockOutcome(firstRow, &protocol.LockOutcome{IsProposed: true, Row: f.encodeRow(proposed)})
	f.mu.Lock()
	f.beforeLock = func(request *protocol.LockRequest) {
		if request.Action == protocol.LockRequest_ACQUIRE && !request.AcceptsProposed {
			if clear(f.outcomes); isCommitted {
				assert.NoError(f, f.mutateRows(f.store.newClient(kvclient.Config{}), kvclient.Put, proposed))
			}
		}
	}
	f.mu.Unlock()
	transaction := f.beginTransaction(TransactionOptions{LocksRows: true, PipelinesLocks: true})
	return queryDeletedRow(f.Context(), f, transaction, f.client.NewReadSet())
}
