package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The orders of seller 1 stand for another table. The joined row changes between the transaction's first read and its
// list, and the listed range after that. Only a change of the first row prevents the commit, even one that is undone.
func TestReadOnlyJoinAfterPointReadCommitsBesideInserts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isSplit, changesEarlierRead bool }{
		"same partition":                        {},
		"other partition":                       {isSplit: true},
		"same partition, changed earlier read":  {changesEarlierRead: true},
		"other partition, changed earlier read": {isSplit: true, changesEarlierRead: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, client := newListFixture(t, 3, 1)
			if test.isSplit {
				store.split(getSellerPrefix(1))
				store.split(append(getSellerPrefix(1), 255, 255))
			}
			earlierKey, joinedKey := order{1, 1}, order{1, 2}
			must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Insert, earlierKey)))
			must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Insert, joinedKey)))
			f := &joinFixture{t: t, store: store, client: client, lastID: 2}
			addAmount := func(key order, amount int64) {
				key[columnAmount] = amount
				f.commitMutations(listedTable.newMutation(kvclient.Update, key))
			}
			transaction := client.Begin()
			transaction.SetReadOnly()
			must(transaction.Get(t.Context(), listedTable.Schema, listedTable.getKey(earlierKey)))
			if addAmount(joinedKey, 1); test.changesEarlierRead {
				addAmount(earlierKey, 1)
			}
			runReadOnlyQuery(t, transaction, func(ctx context.Context) {
				must(listedTable.collectOrders(transaction.Scan(ctx, newList(listedTable.Primary, 5))))
				must(transaction.Get(ctx, listedTable.Schema, listedTable.getKey(joinedKey)))
			})
			if f.commitMutations(f.newOrderInsert()); test.changesEarlierRead {
				addAmount(earlierKey, -1)
				require.ErrorIs(t, transaction.Commit(t.Context()), kvclient.ErrConflict)
			} else {
				require.NoError(t, transaction.Commit(t.Context()))
			}
		})
	}
}
