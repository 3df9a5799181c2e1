package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// A transaction deletes an order that the list has prefetched, and counts that in a row which the query reads next.
func TestReadOnlyTransactionReadsNoPrefetchedRowOfItsList(t *testing.T) {
	t.Parallel()
	for _, isInFirstQuery := range []bool{false, true} {
		store, client := newListFixture(t, 100, 4)
		store.split(getSellerPrefix(1))
		store.split(append(getSellerPrefix(1), 255, 255))
		counterKey, deletedKey := listedTable.getKey(order{1, 1}), listedTable.getKey(order{0, 50})
		must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Insert, order{1, 1})))
		must(client.Get(t.Context(), listedTable.Schema, counterKey))
		transaction := client.Begin()
		transaction.SetReadOnly()
		var counter, deleted []byte
		attemptCount := 0
		require.NoError(t, transaction.RunReadOnlyQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
			scanner := transaction.Scan(ctx, newList(listedTable.Primary, 0))
			defer scanner.Close()
			_, hasRow := scanner.Next()
			require.True(t, hasRow)
			if attemptCount++; attemptCount == 1 {
				store.mu.Lock()
				store.commitLocked(1, listedTable.newMutation(kvclient.Delete, order{0, 50}), listedTable.newMutation(kvclient.Update, order{1, 1, 0, 0, 1}))
				store.mu.Unlock()
			}
			if counter = must(transaction.Get(ctx, listedTable.Schema, counterKey)); isInFirstQuery {
				deleted = must(transaction.Get(ctx, listedTable.Schema, deletedKey))
			}
			return nil
		}))
		if !isInFirstQuery {
			deleted = must(transaction.Get(t.Context(), listedTable.Schema, deletedKey))
		}
		require.EqualValues(t, 1, listedTable.decodeOrder(counter)[columnAmount])
		require.Nil(t, deleted)
		transaction.Rollback()
	}
}
