package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// joinFixture has the orders 0 to 99 of seller 0 in four pieces, and a product in a partition of its own.
type joinFixture struct {
	t           *testing.T
	store       *fakeStore
	client      *Client
	lastID      int64
	commitCount uint64
}

func newJoinFixture(t *testing.T) *joinFixture {
	store, client := newListFixture(t, 100, 4)
	store.split(getSellerPrefix(1))
	store.split(append(getSellerPrefix(1), 255, 255))
	must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Insert, order{1, 1})))
	return &joinFixture{t: t, store: store, client: client, lastID: 99}
}

func (f *joinFixture) commitMutations(mutations ...kvclient.Mutation) {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.commitCount++
	f.store.commitLocked(f.commitCount, mutations...)
}

func (f *joinFixture) newOrderInsert() kvclient.Mutation {
	f.lastID++
	return listedTable.newMutation(kvclient.Insert, order{0, f.lastID})
}

func newProductUpdate(amount int64) kvclient.Mutation {
	return listedTable.newMutation(kvclient.Update, order{1, 1, 0, 0, amount})
}

func (f *joinFixture) listOrders(ctx context.Context) []order {
	return must(listedTable.collectOrders(f.client.Scan(ctx, newList(listedTable.Primary, 5))))
}

func (f *joinFixture) readProduct(ctx context.Context) order {
	return f.readRow(ctx, 1)
}

// readRow reads an order of seller 1, which stands for another table.
func (f *joinFixture) readRow(ctx context.Context, id int64) order {
	return listedTable.decodeOrder(must(f.client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(order{1, id})}))[0])
}

// An order is inserted and the product changes in each attempt.
func TestJoinedListOfBusyRowsLocksNothing(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	var newest, product order
	writeCount := f.store.writeCount.Load()
	require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
		newest = f.listOrders(ctx)[0]
		f.commitMutations(f.newOrderInsert(), newProductUpdate(1))
		product = f.readProduct(ctx)
		return nil
	}))
	require.Equal(t, newest[columnID]-99, product[columnAmount], "new orders in the list and in the product")
	require.Equal(t, writeCount, f.store.writeCount.Load(), "writes of the query")
}

// Its snapshot would delay the writes of too many partitions, so the query locks its reads.
func TestJoinedListOfManyPartitionsTakesNoSnapshot(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	for seller := range int64(scan.MaxListPins) {
		f.store.split(getSellerPrefix(seller + 2))
	}
	tableScan := listedTable.newScan(listedTable.Primary)
	tableScan.Order, tableScan.Limit = scan.Descending, 5
	var newest, product order
	require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
		newest = must(listedTable.collectOrders(f.client.Scan(ctx, tableScan)))[1]
		if f.lastID < 102 {
			f.commitMutations(f.newOrderInsert(), newProductUpdate(1))
		}
		product = f.readProduct(ctx)
		return nil
	}))
	require.Equal(t, []order{{0, 102}, {1, 1, 0, 0, 3}}, []order{newest, product})
	require.Zero(t, f.store.countSnapshots())
}

// In the second attempt, the rows that it has read have their values again, but
// depend on a transaction that the list omits. Each transaction keeps the product's amount
// equal to the number of new orders plus the change of the amount of order 99.
func TestCommittedListShowsNoWriteOfOmittedTransaction(t *testing.T) {
	t.Parallel()
	newOrderUpdate := func(amount int64) kvclient.Mutation {
		return listedTable.newMutation(kvclient.Update, order{0, 99, 0, 0, amount})
	}
	for name, writeAfterList := range map[string]func(f *joinFixture){
		"joined row": func(f *joinFixture) { f.commitMutations(f.newOrderInsert(), newProductUpdate(1)) },
		"listed row": func(f *joinFixture) {
			f.commitMutations(f.newOrderInsert(), newOrderUpdate(-1))
			f.commitMutations(newOrderUpdate(1), newProductUpdate(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newJoinFixture(t)
			var newest, product order
			attemptCount := 0
			require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
				newest = f.listOrders(ctx)[0]
				if attemptCount++; attemptCount == 2 {
					writeAfterList(f)
				}
				if product = f.readProduct(ctx); attemptCount <= 2 {
					f.commitMutations(newProductUpdate(1))
					f.commitMutations(newProductUpdate(-1))
				}
				return nil
			}))
			require.Equal(t, newest[columnID]-99, product[columnAmount], "new orders in the list and in the product")
		})
	}
}

// The orders of seller 0 stand for the entries of a global index, and those of seller 1 for their rows. After the list,
// one transaction inserts an entry and its row. A second updates that row and a listed one, and no entry.
func TestListWithLookupsShowsWholeUpdates(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	must(f.client.Mutate(t.Context(), listedTable.newMutation(kvclient.Insert, order{1, 99})))
	require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error { // Starts the partitions' logs of changes.
		f.listOrders(ctx)
		f.readRow(ctx, 99)
		return nil
	}))
	var newest, row order
	require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
		if newest = f.listOrders(ctx)[0]; f.lastID == 99 {
			f.commitMutations(f.newOrderInsert(), listedTable.newMutation(kvclient.Insert, order{1, 100}))
			f.commitMutations(listedTable.newMutation(kvclient.Update, order{1, 100, 0, 0, 1}), listedTable.newMutation(kvclient.Update, order{1, 99, 0, 0, 1}))
		}
		row = f.readRow(ctx, 99)
		return nil
	}))
	require.Equal(t, newest[columnID]-99, row[columnAmount], "new entries in the list and updates of row 99")
}

// During the first round, after one piece has answered, an order is inserted there. A second transaction then
// updates a row in that piece and one in the next, which stand for the items of the new order and of a listed one.
func TestListJoinedInItsPiecesShowsWholeUpdates(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	f.listOrders(t.Context()) // Loads the routes.
	findID := func(firstID int64, isAccepted func(partitionIndex int) bool) int64 {
		for !isAccepted(f.store.findPartition(listedTable.getKey(order{0, firstID}))) {
			firstID++
		}
		return firstID
	}
	var newID, itemID int64
	answeredIndex := -1
	f.store.setReadHook(func(request *protocol.ReadRequest) {
		if index := f.store.findPartition(request.Key); answeredIndex < 0 {
			answeredIndex = index
		} else if newID == 0 {
			isAnswered := func(index int) bool { return index == answeredIndex }
			newID, itemID = findID(100, isAnswered), findID(0, func(other int) bool { return other == index })
			f.store.commitLocked(1, listedTable.newMutation(kvclient.Insert, order{0, newID}))
			f.store.commitLocked(2, listedTable.newMutation(kvclient.Update, order{0, findID(0, isAnswered), 0, 0, 1}),
				listedTable.newMutation(kvclient.Update, order{0, itemID, 0, 0, 1}))
		}
	})
	var newest, item order
	require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
		newest = must(listedTable.collectOrders(f.client.Scan(ctx, newList(listedTable.Primary, 5))))[0]
		item = listedTable.decodeOrder(must(f.client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(order{0, itemID})}))[0])
		return nil
	}))
	require.Equal(t, []order{{0, newID}, {0, itemID, 0, 0, itemID + 1}}, []order{newest, item})
}

// The orders of seller 0 stand for the entries of a covering index. After the first round, one transaction inserts
// an entry. A second changes a listed entry, and in the new row only a column that the index lacks.
func TestCoveringListShowsWholeUpdates(t *testing.T) {
	t.Parallel()
	definition := listedTable.Table.CloneVT()
	definition.HoldsIndexEntries = true
	scan := newList(listedTable.Primary, 5)
	scan.Schema = must(rowcodec.NewSchema(definition))
	f := newJoinFixture(t)
	f.listOrders(t.Context()) // Loads the routes.
	f.store.setReadHook(func(request *protocol.ReadRequest) {
		if len(request.List.GetKeys()) > 0 && f.lastID == 99 {
			f.store.commitLocked(1, f.newOrderInsert())
			f.store.commitLocked(2, listedTable.newMutation(kvclient.Update, order{0, 99, 0, 0, 1}), newProductUpdate(1))
		}
	})
	listed, _ := runQueryUntil(t, f.client, scan, scan.Limit, func(order) bool { return true })
	require.Equal(t, []order{{0, 100}, {0, 99, 0, 0, 100}}, listed[:2])
}
