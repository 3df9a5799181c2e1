package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// The first query runs on a snapshot and passes MaxScannedKeys. The limit applies only if the commit must repeat it.
func TestReadOnlyTransactionCommitsQueryAboveScanLimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		laterReadIDs []int64
		isCommitted  bool
	}{
		"no later read":       {isCommitted: true},
		"unchanged later row": {laterReadIDs: []int64{2}, isCommitted: true},
		"changed later row":   {laterReadIDs: []int64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newJoinFixture(t)
			transaction := f.client.Begin()
			transaction.SetReadOnly()
			require.NoError(t, transaction.RunReadOnlyQuery(t.Context(), func(ctx context.Context, reads *scan.ReadSet) error {
				must(transaction.Count(ctx, listedTable.newScan(listedTable.Primary, 0)))
				transaction.size.scannedKeyCount += scan.MaxScannedKeys
				reads.Abandon()
				return nil
			}))
			f.commitMutations(listedTable.newMutation(kvclient.Update, order{0, 1, 0, 0, 1}))
			for _, id := range test.laterReadIDs {
				must(transaction.Get(t.Context(), listedTable.Schema, listedTable.getKey(order{0, id})))
			}
			if err := transaction.Commit(t.Context()); test.isCommitted {
				require.NoError(t, err)
			} else {
				expectCode(t, err, sqlerror.TransactionTooLarge)
			}
		})
	}
}
