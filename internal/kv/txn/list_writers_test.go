package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// planCommit returns the requests that commit mutations: one if they share a partition, and
// otherwise those of a two-phase commit. decisionIndex is the request that commits. f.mu must be held.
func (f *fakeStore) planCommit(number uint64, mutations ...kvclient.Mutation) (requests []*protocol.WriteRequest, decisionIndex int) {
	transaction := &protocol.TransactionRef{
		Id: binary.BigEndian.AppendUint64(make([]byte, 8), number), PrimaryKey: mutations[0].Key, StartedAt: time.Now().UnixNano(),
	}
	addRequest := func(step *protocol.TransactionStep, mutations ...kvclient.Mutation) *protocol.WriteRequest {
		work := workload{mutations: make([]*protocol.Mutation, len(mutations))}
		for index := range mutations {
			work.mutations[index] = &protocol.Mutation{}
		}
		work.mutations = work.mutations[:0]
		for index := range mutations {
			work.addMutation(&mutations[index])
		}
		requests = append(requests, work.fillRequest(&protocol.WriteRequest{}, step))
		return requests[len(requests)-1]
	}
	newStep := func(action protocol.TransactionStep_Action) *protocol.TransactionStep {
		return &protocol.TransactionStep{Action: action, Transaction: transaction}
	}
	if !slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool { return f.findPartition(m.Key) != f.findPartition(mutations[0].Key) }) {
		addRequest(nil, mutations...)
		return requests, 0
	}
	for _, m := range mutations[1:] {
		addRequest(newStep(protocol.TransactionStep_PREPARE), m)
	}
	addRequest(newStep(protocol.TransactionStep_COMMIT), mutations[0])
	for _, m := range mutations[1:] {
		addRequest(newStep(protocol.TransactionStep_RESOLVE_COMMITTED), m).Mutations = nil
	}
	return requests, len(mutations) - 1
}

// lineWriter replaces the orders of seller 0 that share a line number, in one transaction at a time.
type lineWriter struct {
	line     int64
	versions [][]order // The committed ones.
	// The transaction in progress.
	next          []order
	requests      []*protocol.WriteRequest
	decisionIndex int
}

// begin plans a transaction that changes or deletes each order, and inserts some near lastID.
func (w *lineWriter) begin(store *fakeStore, random *rand.Rand, lastID int64) {
	var mutations []kvclient.Mutation
	w.next = nil
	setOrder := func(id int64) {
		o := order{0, id, w.line, random.Int64N(1000), lastID - random.Int64N(40)}
		w.next, mutations = append(w.next, o), append(mutations, listedTable.newMutation(kvclient.Replace, o))
	}
	previous := w.versions[len(w.versions)-1]
	for _, o := range previous {
		if random.IntN(3) == 0 {
			setOrder(o[columnID])
		} else {
			mutations = append(mutations, listedTable.newMutation(kvclient.Delete, o))
		}
	}
	for id, endCount := lastID-random.Int64N(20), len(w.next)+1+random.IntN(2); len(w.next) < endCount; id++ {
		if !slices.ContainsFunc(previous, func(o order) bool { return o[columnID] == id }) {
			setOrder(id)
		}
	}
	random.Shuffle(len(mutations), func(i, j int) { mutations[i], mutations[j] = mutations[j], mutations[i] })
	w.requests, w.decisionIndex = store.planCommit(random.Uint64(), mutations...)
}

// advance applies up to count requests of the transaction in progress.
func (w *lineWriter) advance(store *fakeStore, count int) {
	for ; count > 0 && len(w.requests) > 0; count-- {
		if failure := store.applyWrite(w.requests[0]).Failure; failure != nil {
			// A list aborts a transaction that has blocked it for LockTimeout.
			assert.Equal(store.t, protocol.FailureCode_ABORTED, failure.Code)
			w.requests, w.decisionIndex = w.requests[w.decisionIndex+1:], -1
			for _, request := range w.requests {
				request.GetStep().Action = protocol.TransactionStep_RESOLVE_ABORTED
			}
			return
		}
		if w.decisionIndex == 0 {
			w.versions = append(w.versions, w.next)
		}
		w.requests, w.decisionIndex = w.requests[1:], w.decisionIndex-1
	}
}

// The steps of transactions that insert, move and delete rows are applied between any two requests of lists.
func TestListShowsWholeTransactions(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pieceCount, readerCount int
		hasSeller               bool
	}{
		"one list at a time": {4, 1, true},
		"shared rounds":      {4, 4, true},
		"pages of one piece": {1, 1, true},
		"pages of a table":   {4, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, client := newListFixture(t, 40, test.pieceCount)
			writers := []*lineWriter{{versions: [][]order{must(listedTable.collectOrders(client.Scan(t.Context(), listedTable.newScan(listedTable.Primary))))}}}
			for line := range int64(12) {
				writers = append(writers, &lineWriter{line: line + 1, versions: [][]order{nil}})
			}
			writeRandom, lastID, allowedCount := rand.New(rand.NewPCG(3, 4)), int64(50), 0
			store.setReadHook(func(*protocol.ReadRequest) {
				for _, w := range writers[1:] {
					if len(w.requests) == 0 && allowedCount > 0 && writeRandom.IntN(12) == 0 {
						allowedCount, lastID = allowedCount-1, lastID+writeRandom.Int64N(2)
						w.begin(store, writeRandom, lastID)
					}
					w.advance(store, []int{0, 1, 2, 100}[writeRandom.IntN(4)])
				}
			})
			var readers sync.WaitGroup
			for seed := range uint64(test.readerCount) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 2))
					for step := 0; step < 300/test.readerCount && !t.Failed(); step++ {
						index := []*rowcodec.Index{listedTable.Indexes[0], listedTable.Primary}[random.IntN(2)]
						tableScan, minimumCode := newList(index, 1+random.IntN(12)), []int64{0, 0, 300, 900}[random.IntN(4)]
						if tableScan.Filter = listedTable.newFilter(columnCode, minimumCode); !test.hasSeller {
							tableScan.Range = listedTable.newScan(index).Range
						}
						store.mu.Lock()
						var firstVersions []int
						for _, w := range writers {
							firstVersions = append(firstVersions, len(w.versions)-1)
						}
						allowedCount = 10
						store.mu.Unlock()
						listed := runList(t, client, tableScan)
						compare := func(left, right order) int {
							return (&modelRun{table: listedTable}).compareOrders(index, scan.Descending, left, right)
						}
						store.mu.Lock()
						for line, w := range writers {
							actual := slices.DeleteFunc(slices.Clone(listed), func(o order) bool { return o[columnLine] != w.line })
							if versions := w.versions[firstVersions[line]:]; !slices.ContainsFunc(versions, func(version []order) bool {
								return slices.Equal(actual, slices.DeleteFunc(slices.SortedFunc(slices.Values(version), compare), func(o order) bool {
									return o[columnCode] < minimumCode || len(listed) == tableScan.Limit && compare(o, listed[tableScan.Limit-1]) > 0
								}))
							}) {
								t.Errorf("step %d: list %v has none of the versions %v of line %d", step, listed, versions, line)
							}
						}
						store.mu.Unlock()
					}
				})
			}
			readers.Wait()
		})
	}
}

// Two orders are inserted before each request. The list completes the transactions of its first rounds only.
func TestListDoesNotFollowInserts(t *testing.T) {
	t.Parallel()
	const pieceCount = 4
	store, client := newListFixture(t, 100, pieceCount)
	runList(t, client, newList(listedTable.Primary, 20)) // Loads the routes.
	lastID, readCount := int64(99), store.readCount.Load()
	store.setReadHook(func(request *protocol.ReadRequest) {
		require.Zero(t, request.List.GetHoldId())
		lastID += 2
		store.commitLocked(uint64(lastID),
			listedTable.newMutation(kvclient.Insert, order{0, lastID - 1}), listedTable.newMutation(kvclient.Insert, order{0, lastID}))
	})
	listed := runList(t, client, newList(listedTable.Primary, 20))
	require.LessOrEqual(t, store.readCount.Load()-readCount, int64(4*pieceCount))
	for _, o := range listed[:len(listed)-1] {
		require.Contains(t, listed, order{0, o[columnID] ^ 1, 0, 0, min(o[columnAmount], 1) * (o[columnID] ^ 1)})
	}
}

// commitLocked applies all requests of a commit without a client.
func (f *fakeStore) commitLocked(number uint64, mutations ...kvclient.Mutation) {
	requests, _ := f.planCommit(number, mutations...)
	for _, request := range requests {
		require.Nil(f.t, f.applyWrite(request).Failure)
	}
}

// runQueryUntil returns the first rowCount orders of scan that isSelected accepts, and the number of attempts.
func runQueryUntil(t *testing.T, client *Client, tableScan scan.Scan, rowCount int, isSelected func(order) bool) (orders []order, attemptCount int) {
	err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
		scanner := client.Scan(ctx, tableScan)
		defer scanner.Close()
		for orders, attemptCount = nil, attemptCount+1; len(orders) < rowCount; {
			row, hasRow := scanner.Next()
			if !hasRow {
				break
			}
			if o := listedTable.decodeOrder(row.Value); isSelected(o) {
				orders = append(orders, o)
			}
		}
		return scanner.Err()
	})
	require.NoError(t, err)
	return orders, attemptCount
}

// The newest match moves from a page that is still to be read to one that has been.
func TestFilteredListFindsMovedRow(t *testing.T) {
	t.Parallel()
	for name, orderCount := range map[string]int64{"filter at router": scan.FirstRoundRows + 100, "filter at stores": 3 * scan.MaxQueryKeys} {
		store, client := newListFixture(t, int(orderCount), 1)
		for id := range int64(4) {
			must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Replace, order{0, id, 0, 1, id})))
		}
		tableScan := newList(listedTable.Indexes[0], 0)
		if orderCount > scan.MaxQueryKeys {
			tableScan.Limit, tableScan.Filter = 3, listedTable.newFilter(columnCode, 1)
		}
		// Order 3 is the first match under both amounts, and has the other one whenever a page could have it.
		moved := order{0, 3, 0, 1, orderCount}
		entryKey, _ := listedTable.AppendIndexKey(nil, listedTable.Indexes[0], toValues(moved[:]...))
		store.setReadHook(func(request *protocol.ReadRequest) {
			selection := request.Scan.Selection
			if request.List == nil && moved[columnAmount] == orderCount && store.readCount.Load() > 1 &&
				(len(tableScan.Filter) == 0 || bytes.Compare(entryKey, selection.Start) < 0 || !selection.ContainsKey(entryKey)) {
				store.mutateLocked(listedTable.newMutation(kvclient.Replace, moved))
				moved[columnAmount] = 0
			}
		})
		orders, _ := runQueryUntil(t, client, tableScan, 3, func(o order) bool { return o[columnCode] == 1 })
		store.setReadHook(nil)
		require.Zero(t, moved[columnAmount], name)
		assert.Equal(t, []order{{0, 3, 0, 1, orderCount}, {0, 2, 0, 1, 2}, {0, 1, 0, 1, 1}}, orders, name)
	}
}

// A transaction inserts an order after the list has ended, and before the query reads a row of another seller.
func TestQueryShowsNoWriteOfTransactionThatItsListOmits(t *testing.T) {
	t.Parallel()
	for _, writesReadRow := range []bool{true, false} {
		store, client := newListFixture(t, 100, 4)
		store.split(getSellerPrefix(1))
		store.split(append(getSellerPrefix(1), 255, 255))
		must(client.Mutate(t.Context(), listedTable.newMutation(kvclient.Insert, order{1, 1}), listedTable.newMutation(kvclient.Insert, order{1, 2})))
		waitUntil(t, "all locks are released", func() bool { return store.countMetadata("pr") == 0 })
		writtenID, lastID, attemptCount := map[bool]int64{true: 1, false: 2}[writesReadRow], int64(99), 0
		var newest, counter order
		require.NoError(t, client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
			scanner := client.Scan(ctx, newList(listedTable.Primary, 5))
			defer scanner.Close()
			newest, attemptCount = must(listedTable.collectOrders(scanner))[0], attemptCount+1
			if store.mu.Lock(); attemptCount == 1 {
				lastID++
				store.commitLocked(uint64(lastID),
					listedTable.newMutation(kvclient.Insert, order{0, lastID}), listedTable.newMutation(kvclient.Update, order{1, writtenID, 0, 0, 1}))
			}
			store.mu.Unlock()
			rows, err := client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(order{1, 1})})
			counter = listedTable.decodeOrder(rows[0])
			return err
		}))
		require.Equal(t, order{0, 100}, newest)
		require.Equal(t, 2-writtenID, counter[columnAmount])
	}
}

// A bulk insert commits while the pieces answer the first round.
func TestListWatchesOnlyFirstRowsOfLargeTransaction(t *testing.T) {
	t.Parallel()
	const limit, insertCount = 10, 400
	store, client := newListFixture(t, 100, 4)
	runList(t, client, newList(listedTable.Primary, limit)) // Loads the routes.
	var inserts []kvclient.Mutation
	for id := range int64(insertCount) {
		inserts = append(inserts, listedTable.newMutation(kvclient.Insert, order{0, 100 + id}))
	}
	requestCount, maxKeyCount := 0, 0
	store.setReadHook(func(request *protocol.ReadRequest) {
		if requestCount, maxKeyCount = requestCount+1, max(maxKeyCount, len(request.List.GetKeys())); requestCount == 2 {
			store.commitLocked(1, inserts...)
		}
	})
	listed := runList(t, client, newList(listedTable.Primary, limit))
	store.setReadHook(nil)
	require.Equal(t, runList(t, client, newList(listedTable.Primary, limit)), listed)
	require.LessOrEqual(t, maxKeyCount, 3*limit)
}
