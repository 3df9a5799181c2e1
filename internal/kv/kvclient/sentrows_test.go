package kvclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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
			_, err := client.RunQuery(t.Context(), func(ctx context.Context, reads *ReadSet) error {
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

// The extent is that of a joined table. The prepared write stands for a stream of another seller's large commits.
func TestLargeJoinDoesNotWaitForOtherSellers(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	f.store.mu.Lock()
	requests, _ := f.store.planCommit(1, listedTable.newMutation(Insert, order{2, 1}), newProductUpdate(1))
	require.Equal(t, protocol.TransactionStep_PREPARE, requests[0].GetStep().GetAction())
	require.Nil(t, f.store.applyWrite(requests[0]).Failure)
	f.store.mu.Unlock()
	must(f.client.RunQuery(t.Context(), func(ctx context.Context, reads *ReadSet) error {
		reads.ListExtents = func() []Extent { return []Extent{{Scan: Scan{Schema: listedTable.Schema}}} }
		return streamOrders(ctx, reads, 0, func(order) {})
	}))
	knownissue.Expect(t, "large_join_waits_for_other_sellers", func() error {
		if f.store.countMetadata("p") == 0 {
			return knownissue.NewViolation("the query of seller 0 waited until it could abort a prepared write of seller 1")
		}
		return nil
	})
}
