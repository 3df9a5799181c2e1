package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestOnlyTheFirstLargeLockRequestStartsBulkWrite(t *testing.T) {
	f := newShortcutFixture(t)
	transaction := f.beginTransaction(TransactionOptions{LocksRows: true})
	defer transaction.Rollback()
	nextID := int64(100)
	for _, step := range []struct {
		rowCount   int
		isExpected bool
	}{{1, false}, {2, false}, {50, true}, {50, false}} {
		var orders []order
		for range step.rowCount {
			orders, nextID = append(orders, firstRow.withColumn(1, nextID)), nextID+1
		}
		startsBulkWrite := false
		f.mu.Lock()
		f.beforeLock = func(request *protocol.LockRequest) { startsBulkWrite = startsBulkWrite || request.StartsBulkWrite }
		f.mu.Unlock()
		require.NoError(t, f.mutateRows(transaction, kvclient.Put, orders...))
		f.mu.Lock()
		require.Equal(t, step.isExpected, startsBulkWrite, "%d rows", step.rowCount)
		f.mu.Unlock()
	}
}
