package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Each new order of seller 0 stands for an entry of a global index, and has its row under another seller. An order is
// inserted in each attempt, except under a hold that works. The prepared write stands for a stream of large commits.
func TestListWithVaryingLookupsDoesNotWaitForOtherSellers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstVaryingID  int64
		isHoldEffective bool
		timeoutCount    int // Of the reads under a hold.
	}{
		"lookups vary before the snapshot": {firstVaryingID: 0, isHoldEffective: true},
		"lookups vary in the snapshot":     {firstVaryingID: 100, isHoldEffective: true},
		"a read times out":                 {isHoldEffective: true, timeoutCount: 1},
		"each hold expires":                {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const loadedSeller = 2
			f := newJoinFixture(t)
			f.store.split(getSellerPrefix(loadedSeller))
			f.store.split(append(getSellerPrefix(loadedSeller), 255, 255))
			if test.isHoldEffective {
				f.store.mu.Lock()
				requests, _ := f.store.planCommit(1000, listedTable.newMutation(kvclient.Insert, order{loadedSeller, 1}), newProductUpdate(1))
				require.Equal(t, protocol.TransactionStep_PREPARE, requests[0].GetStep().GetAction())
				require.Nil(t, f.store.applyWrite(requests[0]).Failure)
				f.store.mu.Unlock()
			}
			var newestID, lastID int64
			var row []byte
			require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
				newestID, lastID = f.listOrders(ctx)[0][columnID], f.lastID
				if !test.isHoldEffective || f.store.countSnapshots() == 0 {
					f.commitMutations(f.newOrderInsert(), listedTable.newMutation(kvclient.Insert, order{f.lastID, 1}))
				} else if test.timeoutCount--; test.timeoutCount >= 0 {
					return sqlerror.New(sqlerror.Retryable, "request timed out")
				}
				rows, err := f.client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(order{max(newestID, test.firstVaryingID), 1})})
				if err == nil {
					row = rows[0]
				}
				return err
			}))
			require.Equal(t, lastID, newestID)
			require.Equal(t, order{lastID, 1}, listedTable.decodeOrder(row))
			if test.isHoldEffective {
				require.Equal(t, 1, f.store.countMetadata("p"), "prepared writes that the query has not aborted")
			}
		})
	}
}
