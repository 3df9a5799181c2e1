package txn

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Two rows that predate an unfinished unique index are duplicates in it. The writes change no indexed column.
func TestCommitDefersDuplicateInUnfinishedIndex(t *testing.T) {
	t.Parallel()
	duplicateRow := firstRow.withColumn(columnLine, 1)
	f := newShortcutFixture(t)
	f.writeRows(kvclient.Insert, duplicateRow)
	unfinished := newCodeIndex(21)
	unfinished.Public = false
	f.table = newTestTable(20, 2, unfinished)
	changedRows := []order{firstRow.withColumn(columnAmount, 11), duplicateRow.withColumn(columnAmount, 11)}

	expectCode(t, f.mutateRows(f.client, kvclient.Upsert, changedRows...), sqlerror.Retryable)
	for _, options := range []TransactionOptions{{}, {LocksRows: true}, lockingOptions} {
		transaction := f.beginTransaction(options)
		require.NoError(t, cmp.Or(f.mutateRows(transaction, kvclient.Delete, secondRow), f.mutateRows(transaction, kvclient.Put, changedRows...)))
		expectCode(t, transaction.Commit(t.Context()), sqlerror.Retryable)
	}
	for _, expected := range []order{firstRow, duplicateRow, secondRow} {
		require.Equal(t, expected, f.readRow(t.Context(), f.client, expected))
	}

	// A duplicate primary key in another table of the commit is still error 1062.
	insert := newTestTable(30, 1).newMutation(kvclient.Insert, firstRow)
	must(f.client.Mutate(t.Context(), insert))
	transaction := f.beginTransaction(TransactionOptions{})
	must(transaction.Mutate(t.Context(), insert))
	require.NoError(t, f.mutateRows(transaction, kvclient.Upsert, siblingRow))
	expectCode(t, transaction.Commit(t.Context()), sqlerror.DuplicateKey)
}
