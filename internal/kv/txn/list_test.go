package txn

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

var listedTable = newTestTable(20, 1, newAmountIndex(21))

// splitSeller cuts seller 0 into pieceCount pieces.
func (f *fakeStore) splitSeller(pieceCount int) {
	for index := 1; index < pieceCount; index++ {
		f.split(append(getSellerPrefix(0), byte(index*256/pieceCount)))
	}
}

// newListFixture gives seller 0 the orders 0 to orderCount-1, whose amounts equal their ids.
func newListFixture(t *testing.T, orderCount, pieceCount int) (*fakeStore, *Client) {
	store := newFakeStore(t, 1)
	listedTable.insertOrders(
		t,
		store.newClient(kvclient.Config{}),
		orderCount,
		func(id int64) order { return order{0, id, 0, 0, id} },
	)
	store.splitSeller(pieceCount)
	client := store.newClient(kvclient.Config{})
	return store, client
}

func newList(index *rowcodec.Index, limit int) scan.Scan {
	tableScan := listedTable.newScan(index, 0)
	tableScan.Order, tableScan.Limit = scan.Descending, limit
	return tableScan
}

// errUnvalidated ends a query before its validation.
var errUnvalidated = errors.New("the rounds of the list have ended")

// runList fails the test unless the first attempt of the query is its result. Below cluster version 5 it returns the
// result of the list's rounds, which a relay gives the routers of that version, and TestListIsSnapshotBelowVersion5 covers the validation.
func runList(t *testing.T, client *Client, tableScan scan.Scan) (orders []order) {
	attemptCount := 0
	err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) (err error) {
		attemptCount++
		if orders, err = listedTable.collectOrders(client.Scan(ctx, tableScan)); err == nil && client.GetClusterVersion() < clusterversion.V5 {
			return errUnvalidated
		}
		return err
	})
	if err != nil && !errors.Is(err, errUnvalidated) || attemptCount != 1 {
		t.Errorf("list returned error %v after %d attempts", err, attemptCount)
	}
	return orders
}

// setReadHook makes the store call hook, with its lock held, before each read.
func (f *fakeStore) setReadHook(hook func(*protocol.ReadRequest)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.beforeRead = hook
}

// mutateLocked applies m without a client, so that writeCount stays the same.
func (f *fakeStore) mutateLocked(m kvclient.Mutation) {
	work := workload{mutations: []*protocol.Mutation{{}}[:0]}
	work.addMutation(&m)
	require.Nil(f.t, f.applyWrite(work.fillRequest(&protocol.WriteRequest{}, nil)).Failure)
}

// listModel holds each state of seller 0 since a list began.
type listModel struct{ states []map[int64]order }

// isValid reports whether actual is the list of a state, without some rows that were not in its range throughout.
func (m *listModel) isValid(
	actual []order,
	limit int,
	isSelected func(order) bool,
	compare func(left, right order) int,
) bool {
	isInRange := func(state map[int64]order, id int64) bool {
		o, exists := state[id]
		return exists && isSelected(o) && (len(actual) < limit || compare(o, actual[limit-1]) <= 0)
	}
	isValidAt := func(position int) bool {
		for id := range m.states[position] {
			isRequired := isInRange(m.states[position], id)
			for index := 0; index < position && isRequired && len(actual) == limit; index++ {
				isRequired = isInRange(m.states[index], id) && compare(m.states[index][id], m.states[position][id]) == 0
			}
			if isRequired && !slices.Contains(actual, m.states[position][id]) {
				return false
			}
		}
		return !slices.ContainsFunc(
			actual,
			func(o order) bool { return m.states[position][o[columnID]] != o || !isSelected(o) },
		)
	}
	if len(actual) > limit || !slices.IsSortedFunc(actual, compare) ||
		len(slices.Compact(slices.Clone(actual))) < len(actual) {
		return false
	}
	for position := range m.states {
		if isValidAt(position) {
			return true
		}
	}
	return false
}

// Rows are inserted, changed and deleted, and partitions split and merge, between any two requests of a list.
func TestListShowsOneInstant(t *testing.T) {
	t.Parallel()
	const orderCount = 120
	store, client := newListFixture(t, orderCount, 4)
	random, writeRandom := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4))
	rows, lastID := map[int64]order{}, int64(orderCount)
	for id := range lastID {
		rows[id] = order{0, id, 0, 0, id}
	}
	model, writeCount := &listModel{}, store.writeCount.Load()
	store.repartitionBetweenRequests(200)
	for step := range 400 {
		store.setReadHook(nil)
		model.states = []map[int64]order{rows}
		store.setReadHook(func(*protocol.ReadRequest) {
			for len(model.states) < 40 && writeRandom.IntN(2) == 0 {
				lastID += writeRandom.Int64N(200) / 199
				o := order{
					0,
					lastID - writeRandom.Int64N(30),
					0,
					writeRandom.Int64N(1000),
					lastID - writeRandom.Int64N(40),
				}
				kind := []protocol.MutationKind{kvclient.Replace, kvclient.Replace, kvclient.Delete}[writeRandom.IntN(3)]
				store.mutateLocked(listedTable.newMutation(kind, o))
				if rows = maps.Clone(rows); kind == kvclient.Delete {
					delete(rows, o[columnID])
				} else {
					rows[o[columnID]] = o
				}
				model.states = append(model.states, rows)
			}
		})
		index := append(listedTable.Indexes, listedTable.Primary)[random.IntN(2)]
		tableScan, minimumCode := newList(index, 1+random.IntN(20)), []int64{0, 0, 300, 900}[random.IntN(4)]
		if minimumCode > 0 {
			tableScan.Filter = listedTable.newFilter(columnCode, minimumCode)
		}
		actual := runList(t, client, tableScan)
		store.setReadHook(nil)
		isSelected := func(o order) bool { return o[columnCode] >= minimumCode }
		compare := func(left, right order) int {
			return (&modelRun{table: listedTable}).compareOrders(index, scan.Descending, left, right)
		}
		require.True(
			t,
			model.isValid(actual, tableScan.Limit, isSelected, compare),
			"step %d: list %v of %d states",
			step,
			actual,
			len(model.states),
		)
	}
	require.Equal(t, writeCount, store.writeCount.Load(), "write requests")
}

func TestListToleratesPieceThatNeverPauses(t *testing.T) {
	t.Parallel()
	store, client := newListFixture(t, 100, 8)
	store.setReadHook(func(request *protocol.ReadRequest) {
		require.Zero(t, request.List.GetHoldId())
		store.mutateLocked(listedTable.newMutation(kvclient.Update, order{0, 99, 0, 0, 1}))
	})
	require.Len(t, runList(t, client, newList(listedTable.Primary, 50)), 50)
	require.LessOrEqual(t, store.readCount.Load(), int64(3*8))
}

func TestStarvedListHoldsWritesAndReleasesThem(t *testing.T) {
	t.Parallel()
	store, client := newListFixture(t, 100, 2)
	isHolding, start := map[string]bool{}, time.Now()
	store.setReadHook(func(request *protocol.ReadRequest) {
		isHolding[string(request.Key)] = request.List.IsHolding
		for id := int64(90); id < 100 && !request.List.IsHolding; id++ {
			store.mutateLocked(listedTable.newMutation(kvclient.Update, order{0, id, 0, 0, 1}))
		}
	})
	require.Len(t, runList(t, client, newList(listedTable.Primary, 10)), 10)
	require.Greater(t, time.Since(start), scan.StarvationTime)
	waitUntil(t, "the holds are released", func() bool {
		store.mu.Lock()
		defer store.mu.Unlock()
		return !slices.Contains(slices.Collect(maps.Values(isHolding)), true)
	})
}

func TestConcurrentListsShareRounds(t *testing.T) {
	t.Parallel()
	const listCount, pieceCount = 100, 8
	store, client := newListFixture(t, 2000, pieceCount)
	store.mu.Lock()
	store.readDelay = 100 * time.Millisecond
	store.mu.Unlock()
	var lists sync.WaitGroup
	for limit := 1; limit <= listCount; limit++ {
		lists.Go(func() {
			if orders := runList(
				t,
				client,
				newList(listedTable.Primary, limit),
			); len(orders) != limit ||
				orders[0][columnID] != 1999 {
				t.Errorf("list of %d returned %v", limit, orders)
			}
		})
	}
	lists.Wait()
	require.Less(t, store.readCount.Load(), int64(listCount*pieceCount/4))
}

// The router of a committed transaction dies before it resolves the other pieces.
func TestListIncludesCommittedRowsThatAreStillPrepared(t *testing.T) {
	t.Parallel()
	store, client := newListFixture(t, 100, 8)
	store.setFaults(func(request *protocol.WriteRequest) writeFault {
		if request.GetStep().GetAction() == protocol.TransactionStep_RESOLVE_COMMITTED {
			return faultDropRequest
		}
		return faultNone
	})
	writer := store.newClient(kvclient.Config{})
	listedTable.insertOrders(t, writer, 20, func(index int64) order { return order{0, 100 + index, 0, 0, 100 + index} })
	writer.Close()
	store.setFaults(nil)
	for position, listed := range runList(t, client, newList(listedTable.Indexes[0], 30)) {
		require.Equal(t, int64(119-position), listed[columnID])
	}
}

func TestScannedKeyLimitIgnoresBoundaries(t *testing.T) {
	t.Parallel()
	const orderCount, pageSize = 30_000, 20
	store, _ := newListFixture(t, orderCount, 1)
	// countPages returns how many pages a transaction can read before it is too large.
	countPages := func(scanOrder protocol.ScanOrder) int {
		transaction := store.newClient(kvclient.Config{}).Begin()
		// Grouping would count the checks again, without these initial keys.
		transaction.size.scannedKeyCount, transaction.skipsGrouping = scan.MaxScannedKeys*7/8, true
		for pageCount := 0; ; pageCount++ {
			upper := rowcodec.Bound{Value: rowcodec.NewInt(int64(orderCount - pageCount*pageSize))}
			tableScan := scan.Scan{Schema: listedTable.Schema, Order: scanOrder, Limit: pageSize}
			var lower rowcodec.Bound
			if scanOrder == scan.Unordered {
				lower.Value = rowcodec.NewInt(upper.Value.Int() - pageSize)
			}
			tableScan.Range = listedTable.NewRange(listedTable.Primary, toValues(0), lower, upper)
			must(listedTable.collectOrders(transaction.Scan(t.Context(), tableScan)))
			if err := transaction.size.check(); err != nil {
				expectCode(t, err, sqlerror.TransactionTooLarge)
				return pageCount
			}
		}
	}
	expected := []int{countPages(scan.Descending), countPages(scan.Unordered)}
	require.Greater(t, slices.Min(expected), 50)
	store.splitSeller(128)
	require.Equal(t, expected, []int{countPages(scan.Descending), countPages(scan.Unordered)})
}

// The caller of a scan without a limit stops early, or reads past the rows that ran as a list.
func TestDescendingScanWithoutLimit(t *testing.T) {
	t.Parallel()
	const orderCount = scan.FirstRoundRows + 100
	for _, pieceCount := range []int{1, 8} {
		store, client := newSnapshotListFixture(t, orderCount, pieceCount)
		for rowCount, expectedAttempts := range map[int]int{20: 1, scan.FirstRoundRows + 1: 2, orderCount + 1: 2} {
			var orders []order
			attemptCount := 0
			err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
				scanner := client.Scan(ctx, newList(listedTable.Primary, 0))
				defer scanner.Close()
				for orders = nil; len(orders) < rowCount; {
					row, hasRow := scanner.Next()
					if !hasRow {
						break
					}
					orders = append(orders, listedTable.decodeOrder(row.Value))
				}
				if attemptCount++; attemptCount == 1 {
					must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Update, order{0, orderCount - 1, 0, 0, 1})))
				}
				return scanner.Err()
			})
			require.NoError(t, err)
			require.Equal(t, expectedAttempts, attemptCount, "%d rows of %d pieces", rowCount, pieceCount)
			require.Len(t, orders, min(rowCount, orderCount))
			for position, listed := range orders {
				require.EqualValues(t, orderCount-1-position, listed[columnID])
			}
			waitUntil(t, "all locks are released", func() bool { return store.countMetadata("pr") == 0 })
		}
	}
}

// Each probe would wait in the queue of a store that a sale has just saturated.
func TestListDoesNotProbeKnownPiecesOfASplit(t *testing.T) {
	store, client := newListFixture(t, 100, 2)
	expected := runList(t, client, newList(listedTable.Primary, 10))
	probeCount, isSplit := 0, false
	store.setReadHook(func(request *protocol.ReadRequest) {
		if len(request.List.GetScans())+len(request.List.GetPhantomChecks()) == 0 {
			probeCount++
		}
		if isSplit {
			return
		}
		isSplit = true
		for index := 1; index < 16; index++ {
			store.splitLocked(append(getSellerPrefix(0), byte(index*16)))
		}
		for _, partition := range store.partitions {
			client.UpdateRoutes([]*protocol.Route{{Partition: partition}})
		}
	})
	require.Equal(t, expected, runList(t, client, newList(listedTable.Primary, 10)))
	store.setReadHook(nil)
	require.Zero(t, probeCount)
}
