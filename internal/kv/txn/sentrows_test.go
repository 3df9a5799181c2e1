package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// streamOrders passes the orders of seller to send, as a query that is too large to hold them back.
func streamOrders(ctx context.Context, reads *scan.ReadSet, seller int64, send func(order)) error {
	if _, err := reads.MayStream(scan.MaxHeldRowCount, 0); err != nil {
		return err
	}
	tableScan := listedTable.newScan(listedTable.Primary, seller)
	tableScan.Order = scan.Ascending
	orders, err := listedTable.collectOrders(reads.Client.Scan(ctx, tableScan))
	for index := 0; index < len(orders) && err == nil; index++ {
		var isUnsent bool
		if isUnsent, err = reads.RecordStreamedRow(toValues(orders[index][:]...)); isUnsent {
			send(orders[index])
		}
	}
	return err
}

// A query sends the orders 0 and 1 of seller 0. A transaction then adds an order of seller 1, and all pins are lost.
func TestQueryResumesOnlyIfSentRowsAreUnchanged(t *testing.T) {
	t.Parallel()
	insert := listedTable.newMutation(kvclient.Insert, order{1, 1})
	for name, test := range map[string]struct {
		mutations []kvclient.Mutation
		isResumed bool
	}{
		"unsent row":       {[]kvclient.Mutation{insert}, true},
		"updated sent row": {[]kvclient.Mutation{insert, listedTable.newMutation(kvclient.Update, order{0, 0, 0, 0, 1})}, false},
		"deleted sent row": {[]kvclient.Mutation{insert, listedTable.newMutation(kvclient.Delete, order{0, 0})}, false},
		"shorter result":   {[]kvclient.Mutation{listedTable.newMutation(kvclient.Delete, order{0, 1})}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, client := newListFixture(t, 2, 1)
			var sent []order
			send := func(o order) {
				if sent = append(sent, o); len(sent) == 2 {
					store.mu.Lock()
					defer store.mu.Unlock()
					store.commitLocked(1, test.mutations...)
					store.pins.lostTimestamp = uint64(store.clock.advance() - 1)
				}
			}
			err := client.RunQuery(t.Context(), func(ctx context.Context, reads *scan.ReadSet) error {
				reads.ListExtents = func() []scan.Extent { return []scan.Extent{{Scan: scan.Scan{Schema: listedTable.Schema}}} }
				if err := streamOrders(ctx, reads, 0, send); err != nil {
					return err
				}
				return streamOrders(ctx, reads, 1, send)
			})
			expected, expectedErr := []order{{0, 0}, {0, 1, 0, 0, 1}}, error(scan.ErrSentRowsChanged)
			if test.isResumed {
				expected, expectedErr = append(expected, order{1, 1}), nil
			}
			require.Equal(t, expectedErr, err)
			require.Equal(t, expected, sent)
		})
	}
}
