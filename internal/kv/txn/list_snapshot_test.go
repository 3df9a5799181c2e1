package txn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// fakeClock gives the writes of a fakeStore their timestamps, and passes those of commits to their resolutions.
type fakeClock struct {
	hlc.Clock
	commitTimestamps, applyTimestamps map[string]hlc.Timestamp // By transaction id.
	// getReportedTimestamp, if set, replaces the apply timestamp of a resolution.
	getReportedTimestamp func(actual hlc.Timestamp) hlc.Timestamp
}

func (c *fakeClock) advance() hlc.Timestamp { return c.Advance(0, 1) }

func (c *fakeClock) startWrite(replicas [2]fakeReplica, request *protocol.WriteRequest) (finish func()) {
	timestamp, step := c.advance(), request.GetStep()
	id := string(step.GetTransaction().GetId())
	replicas[0].applier.Timestamp, replicas[1].applier.Timestamp = timestamp, timestamp
	if step.GetAction() == protocol.TransactionStep_RESOLVE_COMMITTED && step.CommitTimestamp == 0 {
		if step.CommitTimestamp, step.ApplyTimestamp = uint64(c.commitTimestamps[id]), uint64(c.applyTimestamps[id]); c.getReportedTimestamp != nil {
			step.ApplyTimestamp = uint64(c.getReportedTimestamp(c.applyTimestamps[id]))
		}
	}
	return func() {
		if applied := replicas[0].applier.GetDecisionTimestamp(); applied != 0 {
			c.commitTimestamps[id], c.applyTimestamps[id] = timestamp, applied
		}
	}
}

// newSnapshotListFixture is newListFixture at cluster version 5.
func newSnapshotListFixture(t *testing.T, orderCount, pieceCount int) (*fakeStore, *Client) {
	store, client := newListFixture(t, orderCount, pieceCount)
	setClusterVersion(client, clusterversion.V5)
	return store, client
}

// The steps of transactions are applied between any two requests. Each list must equal that of one state during its run.
func TestListIsSnapshot(t *testing.T) {
	t.Parallel()
	checkListSnapshots(t, scan.ViewsIfFrequent, 300)
}

func TestGroupListIsSnapshot(t *testing.T) {
	t.Parallel()
	checkListSnapshots(t, scan.ViewsNever, 300)
}

func checkListSnapshots(t *testing.T, policy scan.ViewPolicy, listCount int) {
	for name, test := range map[string]struct {
		pieceCount, readerCount, repartitionPeriod int
		hasSeller, lacksApplyTimestamps            bool
	}{
		"one list at a time":     {4, 1, 0, true, false},
		"shared rounds":          {4, 4, 0, true, false},
		"pages of a table":       {4, 1, 0, false, false},
		"splits and merges":      {4, 2, 100, true, false},
		"resolutions by readers": {4, 2, 0, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, client := newSnapshotListFixture(t, 40, test.pieceCount)
			if client.ViewPolicy = policy; test.lacksApplyTimestamps {
				store.clock.getReportedTimestamp = func(hlc.Timestamp) hlc.Timestamp { return 0 }
			}
			initial := must(listedTable.collectOrders(client.Scan(t.Context(), listedTable.newScan(listedTable.Primary))))
			var writers []*lineWriter
			for line := range int64(12) {
				writers = append(writers, &lineWriter{line: line + 1, versions: [][]order{nil}})
			}
			states, writeRandom, lastID, allowedCount := [][]order{initial}, rand.New(rand.NewPCG(3, 4)), int64(50), 0
			store.setReadHook(func(*protocol.ReadRequest) {
				isIdle := !slices.ContainsFunc(writers, func(w *lineWriter) bool { return len(w.requests) > 0 })
				if test.repartitionPeriod > 0 && isIdle && writeRandom.IntN(test.repartitionPeriod) < 10 {
					store.repartitionLocked()
				}
				for _, w := range writers {
					if len(w.requests) == 0 && allowedCount > 0 && writeRandom.IntN(12) == 0 {
						allowedCount, lastID = allowedCount-1, lastID+writeRandom.Int64N(2)
						w.begin(store, writeRandom, lastID)
					}
					versionCount := len(w.versions)
					if w.advance(store, []int{0, 1, 2, 100}[writeRandom.IntN(4)]); len(w.versions) > versionCount {
						others := slices.DeleteFunc(slices.Clone(states[len(states)-1]), func(o order) bool { return o[columnLine] == w.line })
						states = append(states, append(others, w.next...))
					}
				}
			})
			var readers sync.WaitGroup
			for seed := range uint64(test.readerCount) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 2))
					for step := 0; step < listCount/test.readerCount && !t.Failed(); step++ {
						index := []*rowcodec.Index{listedTable.Indexes[0], listedTable.Primary}[random.IntN(2)]
						tableScan, minimumCode := newList(index, 1+random.IntN(12)), []int64{0, 0, 300, 900}[random.IntN(4)]
						if tableScan.Filter = listedTable.newFilter(columnCode, minimumCode); !test.hasSeller {
							tableScan.Range = listedTable.newScan(index).Range
						}
						store.mu.Lock()
						firstIndex := len(states) - 1
						allowedCount = 10
						store.mu.Unlock()
						listed := runList(t, client, tableScan)
						store.mu.Lock()
						candidates := states[firstIndex:]
						store.mu.Unlock()
						assert.True(t, slices.ContainsFunc(candidates, func(state []order) bool {
							expected := slices.DeleteFunc(slices.Clone(state), func(o order) bool { return o[columnCode] < minimumCode })
							slices.SortFunc(expected, func(left, right order) int {
								return (&modelRun{table: listedTable}).compareOrders(index, scan.Descending, left, right)
							})
							return slices.Equal(listed, expected[:min(len(expected), tableScan.Limit)])
						}), "step %d: list %v is none of %d states", step, listed, len(candidates))
					}
				})
			}
			readers.Wait()
		})
	}
}

// Before each request, orders are inserted one by one, and the newest ones are updated.
func TestListOfBusyRowsTakesTwoRounds(t *testing.T) {
	t.Parallel()
	const pieceCount, limit = 8, 20
	store, client := newSnapshotListFixture(t, 100, pieceCount)
	runList(t, client, newList(listedTable.Primary, limit)) // Loads the routes.
	lastID, readCount := int64(99), store.readCount.Load()
	store.setReadHook(func(request *protocol.ReadRequest) {
		assert.Zero(t, request.List.GetHoldId())
		for range 3 {
			lastID++
			store.mutateLocked(listedTable.newMutation(kvclient.Insert, order{0, lastID}))
			store.mutateLocked(listedTable.newMutation(kvclient.Replace, order{0, lastID - 5, 0, 1, 0}))
		}
	})
	listed := runList(t, client, newList(listedTable.Primary, limit))
	store.setReadHook(nil)
	require.Equal(t, int64(2*pieceCount), store.readCount.Load()-readCount)
	require.Len(t, listed, limit)
	for position, o := range listed {
		require.Equal(t, order{0, listed[0][columnID] - int64(position), 0, min(int64(position)/5, 1), 0}, o)
	}
}

// Orders are inserted one by one before each request, also while the cluster version rises. A snapshot of them has no gap.
func TestListIsSnapshotBelowVersion5(t *testing.T) {
	t.Parallel()
	const limit = 20
	for _, switchReadCount := range []int{0, 1, 3, 6, 10, 14} {
		store, client := newListFixture(t, 100, 4)
		runList(t, client, newList(listedTable.Primary, limit)) // Loads the routes.
		lastID, readCount := int64(99), 0
		store.setReadHook(func(*protocol.ReadRequest) {
			if readCount++; readCount == switchReadCount {
				setClusterVersion(client, clusterversion.V5)
			}
			for count := 0; count < 3 && len(store.pins.snapshotIDs) == 0; count++ { // A snapshot holds the writes.
				lastID++
				store.mutateLocked(listedTable.newMutation(kvclient.Insert, order{0, lastID}))
			}
		})
		var listed []order
		require.NoError(t, client.RunQuery(t.Context(), func(ctx context.Context, reads *scan.ReadSet) (err error) {
			reads.HasOneScan = true
			listed, err = listedTable.collectOrders(client.Scan(ctx, newList(listedTable.Primary, limit)))
			return err
		}))
		require.Len(t, listed, limit)
		require.Equal(t, listed[0][columnID]-limit+1, listed[limit-1][columnID], "version 5 from read %d: list %v", switchReadCount, listed)
	}
}

// planSpanningInserts returns the requests of a transaction that inserts the orders from 100 on, with primary as its primary.
func planSpanningInserts(store *fakeStore, primary order) (requests []*protocol.WriteRequest, decisionIndex int) {
	mutations := []kvclient.Mutation{listedTable.newMutation(kvclient.Insert, primary)}
	for id := range int64(10) {
		mutations = append(mutations, listedTable.newMutation(kvclient.Insert, order{0, 100 + id}))
	}
	return store.planCommit(1, mutations...)
}

func (f *fakeStore) applyAll(requests []*protocol.WriteRequest) {
	for _, request := range requests {
		assert.Nil(f.t, f.applyWrite(request).Failure)
	}
}

// The primary is on another store, whose clock is ahead, and the list begins before the resolutions.
func TestListShowsAcknowledgedCommitWithLaterTimestamp(t *testing.T) {
	t.Parallel()
	store, client := newSnapshotListFixture(t, 100, 4)
	store.split(getSellerPrefix(1))
	store.split(append(getSellerPrefix(1), 255, 255))
	store.mu.Lock()
	requests, decisionIndex := planSpanningInserts(store, order{1, 1})
	store.applyAll(requests[:decisionIndex+1])
	store.mu.Unlock()
	store.clock.getReportedTimestamp = func(hlc.Timestamp) hlc.Timestamp { return store.clock.advance() }
	store.setReadHook(func(request *protocol.ReadRequest) {
		if request.List.GetTimestamp() != 0 && requests != nil {
			store.applyAll(requests[decisionIndex+1:])
			requests = nil
		}
	})
	require.Equal(t, []order{{0, 109}}, runList(t, client, newList(listedTable.Primary, 1)))
}

// A deposed leader has reported an apply timestamp that is later than that of its successor.
func TestListShowsWholeCommitDespiteLateTimestamp(t *testing.T) {
	t.Parallel()
	const pieceCount = 4
	store, client := newSnapshotListFixture(t, 100, pieceCount)
	runList(t, client, newList(listedTable.Primary, 11)) // Loads the routes.
	store.clock.getReportedTimestamp = func(hlc.Timestamp) hlc.Timestamp { return store.clock.advance() }
	requests, decisionIndex := planSpanningInserts(store, order{0, 110})
	requestCount := 0
	store.setReadHook(func(request *protocol.ReadRequest) {
		if requestCount++; requestCount == pieceCount+1 {
			// The prepares follow the list's start, and the primary's step precedes its timestamp.
			store.applyAll(requests[:decisionIndex])
			store.replicas[0].applier.AdvanceClock = func() hlc.Timestamp { return hlc.Timestamp(request.List.Timestamp) }
			store.applyAll(requests[decisionIndex : decisionIndex+1])
			store.replicas[0].applier.AdvanceClock = store.clock.advance
			store.applyAll(requests[decisionIndex+1:])
		}
	})
	listed := runList(t, client, newList(listedTable.Primary, 11))
	require.Equal(t, []order{{0, 110}, {0, 100}}, []order{listed[0], listed[10]})
}

// checkListedOrder returns a violation if listed has the order laterID without earlierID.
func checkListedOrder(listed []order, earlierID, laterID int64) error {
	if slices.Contains(listed, order{0, laterID}) && !slices.Contains(listed, order{0, earlierID}) {
		return knownissue.NewViolation("the list has order %d without the earlier order %d", laterID, earlierID)
	}
	return nil
}

// Two inserts follow the list's timestamp, and precede round 2. The clock of the second one's store has not reached that timestamp.
func TestListKeepsOrderOfWritesDespiteSlowClock(t *testing.T) {
	t.Parallel()
	store, client := newSnapshotListFixture(t, 100, 4)
	runList(t, client, newList(listedTable.Primary, 2)) // Loads the routes.
	hasInserted := false
	store.setReadHook(func(request *protocol.ReadRequest) {
		if request.List.GetTimestamp() != 0 && !hasInserted {
			store.mutateLocked(listedTable.newMutation(kvclient.Insert, order{0, 100}))
			store.replicas[0].applier.AdvanceClock = func() hlc.Timestamp { return hlc.Timestamp(request.List.Timestamp) }
			store.mutateLocked(listedTable.newMutation(kvclient.Insert, order{0, 101}))
			store.replicas[0].applier.AdvanceClock, hasInserted = store.clock.advance, true
		}
	})
	listed := runList(t, client, newList(listedTable.Primary, 2))
	knownissue.Expect(t, "list_orders_unrelated_writes_by_clocks", func() error { return checkListedOrder(listed, 100, 101) })
}

// A first commit makes the list take a later timestamp. A second one is decided before an insert that
// precedes that timestamp, and resolved after it. Its primary's deposed leader reports no apply timestamp.
func TestListKeepsOrderOfCommitOfDeposedLeader(t *testing.T) {
	t.Parallel()
	store, client := newSnapshotListFixture(t, 100, 4)
	store.split(getSellerPrefix(1))
	store.split(append(getSellerPrefix(1), 255, 255))
	store.mu.Lock()
	first, firstIndex := planSpanningInserts(store, order{1, 1})
	store.applyAll(first[:firstIndex+1])
	second, secondIndex := store.planCommit(2, listedTable.newMutation(kvclient.Insert, order{1, 2}), listedTable.newMutation(kvclient.Insert, order{0, 200}))
	store.mu.Unlock()
	store.clock.getReportedTimestamp = func(hlc.Timestamp) hlc.Timestamp { return 0 }
	store.setReadHook(func(request *protocol.ReadRequest) {
		if step := request.List; step.GetTimestamp() != 0 && first != nil {
			store.applyAll(slices.Concat(first[firstIndex+1:], second[:secondIndex+1]))
			store.mutateLocked(listedTable.newMutation(kvclient.Insert, order{0, 201}))
			first = nil
		} else if step.GetTimestamp() > step.GetStartTimestamp() && second != nil {
			store.applyAll(second[secondIndex+1:])
			second = nil
		}
	})
	require.Equal(t, []order{{0, 201}, {0, 200}}, runList(t, client, newList(listedTable.Primary, 2)))
}

// The router of a transaction whose primary is another seller's row has died. A relay has no route to that row.
func TestRelayedListResolvesExpiredLocks(t *testing.T) {
	t.Parallel()
	store, client := newSnapshotListFixture(t, 100, 40)
	store.split(getSellerPrefix(1))
	store.split(append(getSellerPrefix(1), 255, 255))
	relay := scan.NewListRelay(client.Config.Pool, time.Now, 1<<30)
	defer relay.Close()
	transport.HandleUnary(store.server, protocol.MethodRelayList, relay.ServeList)
	runList(t, client, newList(listedTable.Primary, 1)) // Loads the routes.
	store.mu.Lock()
	store.clockOffset.Store(-int64(kvclient.LockTimeout))
	requests, decisionIndex := planSpanningInserts(store, order{1, 1})
	store.applyAll(requests[:decisionIndex+1])
	store.clockOffset.Store(0)
	store.mu.Unlock()
	client.Config.Timeout = kvclient.DefaultTimeout // The router does not outlast the relay.
	require.Equal(t, []order{{0, 109}}, runList(t, client, newList(listedTable.Primary, 1)))
}
