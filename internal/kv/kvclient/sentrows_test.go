package kvclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// streamOrders passes the orders of seller to send, as a query that is too large to hold them back.
func streamOrders(ctx context.Context, reads *ReadSet, seller int64, send func(order)) error {
	if _, err := reads.MayStream(maxHeldRowCount, 0); err != nil {
		return err
	}
	scan := listedTable.newScan(listedTable.Primary, seller)
	scan.Order = Ascending
	orders, err := listedTable.collectOrders(reads.client.Scan(ctx, scan))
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
	insert := listedTable.newMutation(Insert, order{1, 1})
	for name, test := range map[string]struct {
		mutations []Mutation
		isResumed bool
	}{
		"unsent row":       {[]Mutation{insert}, true},
		"updated sent row": {[]Mutation{insert, listedTable.newMutation(Update, order{0, 0, 0, 0, 1})}, false},
		"deleted sent row": {[]Mutation{insert, listedTable.newMutation(Delete, order{0, 0})}, false},
		"shorter result":   {[]Mutation{listedTable.newMutation(Delete, order{0, 1})}, false},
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
					store.pins.close()
				}
			}
			err := client.RunQuery(t.Context(), func(ctx context.Context, reads *ReadSet) error {
				reads.ListExtents = func() []Extent { return []Extent{{Scan: Scan{Schema: listedTable.Schema}}} }
				if err := streamOrders(ctx, reads, 0, send); err != nil {
					return err
				}
				return streamOrders(ctx, reads, 1, send)
			})
			expected, expectedErr := []order{{0, 0}, {0, 1, 0, 0, 1}}, error(errSentRowsChanged)
			if test.isResumed {
				expected, expectedErr = append(expected, order{1, 1}), nil
			}
			require.Equal(t, expectedErr, err)
			require.Equal(t, expected, sent)
		})
	}
}
