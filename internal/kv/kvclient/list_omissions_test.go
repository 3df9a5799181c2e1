package kvclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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
	must(client.Mutate(t.Context(), listedTable.newMutation(Insert, order{1, 1})))
	return &joinFixture{t: t, store: store, client: client, lastID: 99}
}

func (f *joinFixture) commitMutations(mutations ...Mutation) {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.commitCount++
	f.store.commitLocked(f.commitCount, mutations...)
}

func (f *joinFixture) newOrderInsert() Mutation {
	f.lastID++
	return listedTable.newMutation(Insert, order{0, f.lastID})
}

func newProductUpdate(amount int64) Mutation {
	return listedTable.newMutation(Update, order{1, 1, 0, 0, amount})
}

func (f *joinFixture) listOrders(ctx context.Context) []order {
	return must(listedTable.collectOrders(f.client.Scan(ctx, newList(listedTable.Primary, 5))))
}

func (f *joinFixture) readProduct(ctx context.Context) order {
	return listedTable.decodeOrder(must(f.client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(order{1, 1})}))[0])
}

// runJoin runs a query that reads the list, calls afterList and reads the product. It returns the number of attempts.
func (f *joinFixture) runJoin(afterList func(attemptCount int)) (attemptCount int) {
	must(f.client.RunQuery(f.t.Context(), func(ctx context.Context, _ *ReadSet) error {
		f.listOrders(ctx)
		attemptCount++
		afterList(attemptCount)
		f.readProduct(ctx)
		return nil
	}))
	return attemptCount
}

func TestListIsValidatedAfterOtherQueriesRefreshCursors(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	insertOrder := func(int) { f.commitMutations(f.newOrderInsert()) }
	f.runJoin(insertOrder) // Gives the client a cursor of the product's partition.
	require.Equal(t, 1, f.runJoin(func(attemptCount int) {
		for index := 0; attemptCount == 1 && index < 4; index++ {
			time.Sleep(cursorRefreshPeriod + time.Millisecond)
			f.runJoin(insertOrder)
		}
	}))
}

// The product changes in each attempt until the query has locked it. An order is inserted in each attempt.
func TestJoinedListDoesNotLockItsRange(t *testing.T) {
	t.Parallel()
	f := newJoinFixture(t)
	isLocked := false
	must(f.client.RunQuery(t.Context(), func(ctx context.Context, _ *ReadSet) error {
		require.False(t, isLocked, "the attempt under locks was repeated")
		isLocked = f.store.countMetadata("pr") > 0
		f.listOrders(ctx)
		f.readProduct(ctx)
		f.commitMutations(f.newOrderInsert()) // Fails if the range is locked.
		if !isLocked {
			f.commitMutations(newProductUpdate(1))
			time.Sleep(starvationTime)
			waitUntil(t, "all locks are released", func() bool { return f.store.countMetadata("pr") == 0 })
		}
		return nil
	}))
	require.True(t, isLocked)
}

// In the attempt that the query commits, the rows that it has read have their values again, but
// depend on a transaction that the list omits. Each transaction keeps the product's amount
// equal to the number of new orders plus the change of the amount of order 99.
func TestCommittedListShowsNoWriteOfOmittedTransaction(t *testing.T) {
	t.Parallel()
	newOrderUpdate := func(amount int64) Mutation { return listedTable.newMutation(Update, order{0, 99, 0, 0, amount}) }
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
			must(f.client.RunQuery(t.Context(), func(ctx context.Context, _ *ReadSet) error {
				newest = f.listOrders(ctx)[0]
				if attemptCount++; attemptCount == 2 {
					writeAfterList(f)
				}
				if product = f.readProduct(ctx); attemptCount <= 2 {
					f.commitMutations(newProductUpdate(1))
					f.commitMutations(newProductUpdate(-1))
				}
				if attemptCount == 2 {
					time.Sleep(starvationTime)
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
	must(f.client.Mutate(t.Context(), listedTable.newMutation(Insert, order{1, 99})))
	f.runJoin(func(int) {}) // Gives the client a cursor of the rows' partition.
	var newest, row order
	must(f.client.RunQuery(t.Context(), func(ctx context.Context, _ *ReadSet) error {
		if newest = f.listOrders(ctx)[0]; f.lastID == 99 {
			f.commitMutations(f.newOrderInsert(), listedTable.newMutation(Insert, order{1, 100}))
			f.commitMutations(listedTable.newMutation(Update, order{1, 100, 0, 0, 1}), listedTable.newMutation(Update, order{1, 99, 0, 0, 1}))
		}
		row = listedTable.decodeOrder(must(f.client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(order{1, 99})}))[0])
		return nil
	}))
	knownissue.Expect(t, "global_list_shows_half_an_update", func() error {
		if row[columnAmount] == 1 && newest[columnID] != 100 {
			return knownissue.NewViolation("row 99 is updated, and row 100 of the same update is not listed")
		}
		return nil
	})
}

// The query's rows change during each of its attempts.
func TestReadOnlyTransactionCommitsQueryOfBusyRows(t *testing.T) {
	t.Parallel()
	for name, scan := range map[string]Scan{
		"sellers sorted at the router": listedTable.newScan(listedTable.Primary),
		"list joined with a busy row":  newList(listedTable.Primary, 5),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newJoinFixture(t)
			transaction := f.client.Begin()
			transaction.SetReadOnly()
			must(transaction.RunFirstQuery(t.Context(), func(ctx context.Context, _ *ReadSet) error {
				must(listedTable.collectOrders(transaction.Scan(ctx, scan)))
				must(transaction.Get(ctx, listedTable.Schema, listedTable.getKey(order{1, 1})))
				if f.commitMutations(f.newOrderInsert()); scan.Limit > 0 {
					f.commitMutations(newProductUpdate(1))
					time.Sleep(maxFirstQueryTime / maxListRetries)
				}
				return nil
			}))
			knownissue.Expect(t, "read_only_busy_query_fails_commit", func() error {
				err := transaction.Commit(t.Context())
				if sqlerror.HasCode(err, sqlerror.Retryable) {
					return knownissue.NewViolation("COMMIT after one query: %v", err)
				}
				return err
			})
		})
	}
}
