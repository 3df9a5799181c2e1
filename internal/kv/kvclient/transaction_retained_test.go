package kvclient

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestRetainedChecks(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"validation waits for a pipelined commit": func(f *shortcutFixture) { require.True(f, validateProposedRow(f, true)) },
		"an aborted pipelined commit is a change": func(f *shortcutFixture) { require.False(f, validateProposedRow(f, false)) },
		"validated rows are not charged to the query": func(f *shortcutFixture) {
			transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
			ctx := WithRowMeter(f.Context(), func(int) error { return errors.New("memory limit exceeded") })
			require.True(f, queryDeletedRow(ctx, f, transaction, set))
		},
		"range checks do not count against the limit of reads": func(f *shortcutFixture) {
			transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 0))
			set.reads = make([]recordedRead, maxRetainedReads)
			require.NoError(f, transaction.retainRangeChecks(set))
			require.Greater(f, len(set.reads), maxRetainedReads)
			f.readRow(set.Attach(f.Context()), transaction, secondRow)
			require.True(f, set.IsAbandoned())
		},
		"a transfer is reverted during the validation": testRevertedTransfer,
		"an unchecked insert hides a stored row":       testUncheckedDuplicate,
	})
}

func testRevertedTransfer(f *shortcutFixture) {
	knownissue.Expect(f, "dump_misses_reverted_transfer", func() error {
		set := f.client.NewReadSet()
		sum := f.readRow(set.Attach(f.Context()), f.client, firstRow)[columnAmount]
		f.transferAmount(firstRow, secondRow)
		sum += f.readRow(set.Attach(f.Context()), f.client, secondRow)[columnAmount]
		require.EqualValues(f, 21, sum)
		f.store.setReadHook(func(request *protocol.ReadRequest) {
			amount := int64(1)
			if bytes.HasPrefix(f.table.getKey(firstRow), request.Key) {
				amount = 0
			}
			f.store.mutateLocked(f.table.newMutation(Put, firstRow.withColumn(columnAmount, 10-amount)))
			f.store.mutateLocked(f.table.newMutation(Put, secondRow.withColumn(columnAmount, 10+amount)))
		})
		isUnchanged, err := set.IsUnchanged(f.Context())
		if isUnchanged {
			return knownissue.NewViolation("the validation accepted the sum %d, which was always 20", sum)
		}
		return err
	})
}

func testUncheckedDuplicate(f *shortcutFixture) {
	knownissue.Expect(f, "unchecked_insert_hides_row_from_snapshot_query", func() error {
		transaction, set := f.beginTransaction(TransactionOptions{}), f.client.NewReadSet()
		duplicate := firstRow.withColumn(columnAmount, 0)
		require.NoError(f, f.mutateRows(transaction, Insert, duplicate))
		require.Equal(f, duplicate, f.readRow(set.Attach(f.Context()), transaction, firstRow))
		isUnchanged, err := transaction.AreReadsUnchanged(f.Context(), set)
		if isUnchanged {
			return knownissue.NewViolation("the query returned %v instead of the stored %v", duplicate, firstRow)
		}
		return err
	})
}

// queryDeletedRow deletes firstRow, queries it, and reports whether the validation under ctx succeeds.
func queryDeletedRow(ctx context.Context, f *shortcutFixture, transaction *Transaction, set *ReadSet) bool {
	require.NoError(f, f.mutateRows(transaction, Delete, firstRow))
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
				assert.NoError(f, f.mutateRows(f.store.newClient(Config{}), Put, proposed))
			}
		}
	}
	f.mu.Unlock()
	transaction := f.beginTransaction(TransactionOptions{LocksRows: true, PipelinesLocks: true})
	return queryDeletedRow(f.Context(), f, transaction, f.client.NewReadSet())
}
