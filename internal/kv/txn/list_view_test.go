package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

func TestViewListIsSnapshot(t *testing.T) {
	t.Parallel()
	checkListSnapshots(t, scan.ViewsAlways, 60)
}

// newViewFixture is newSnapshotListFixture with a view for every list.
func newViewFixture(t *testing.T, orderCount, pieceCount int) (*fakeStore, *Client) {
	store, client := newSnapshotListFixture(t, orderCount, pieceCount)
	client.ViewPolicy = scan.ViewsAlways
	return store, client
}

// The lists need more rows than the first has loaded, and the rows then leave the view.
func TestViewAnswersFiltersAndPages(t *testing.T) {
	t.Parallel()
	const orderCount = 400
	store, client := newViewFixture(t, orderCount, 4)
	var groupStepCount atomic.Int64
	store.setReadHook(func(request *protocol.ReadRequest) {
		if request.List.GetView() == nil {
			groupStepCount.Add(1)
		}
	})
	listIDs := func(tableScan scan.Scan) (ids []int64) {
		for _, o := range runList(t, client, tableScan) {
			ids = append(ids, o[columnID])
		}
		return ids
	}
	require.Equal(t, []int64{399, 398}, listIDs(newList(listedTable.Primary, 2)))
	page := newList(listedTable.Primary, 2)
	page.Range = page.Schema.NewRange(listedTable.Primary, []rowcodec.Value{rowcodec.NewInt(0)}, rowcodec.Bound{}, rowcodec.Bound{Value: rowcodec.NewInt(300)})
	require.Equal(t, []int64{299, 298}, listIDs(page))

	store.mu.Lock()
	store.mutateLocked(listedTable.newMutation(kvclient.Replace, order{0, 3, 0, 7, 1000}))
	store.mutateLocked(listedTable.newMutation(kvclient.Delete, order{0, 398}))
	store.mu.Unlock()
	filtered := newList(listedTable.Primary, 2)
	filtered.Filter = listedTable.newFilter(columnCode, 7)
	require.Equal(t, []int64{3}, listIDs(filtered))
	require.Equal(t, []int64{3, 399, 397}, listIDs(newList(listedTable.Indexes[0], 3)))

	store.mu.Lock()
	store.mutateLocked(listedTable.newMutation(kvclient.Replace, order{0, 3, 0, 0, 0}))
	store.mu.Unlock()
	require.Empty(t, listIDs(filtered))
	require.Equal(t, []int64{399, 397, 396}, listIDs(newList(listedTable.Indexes[0], 3)))
	require.Zero(t, groupStepCount.Load())
}

// Each list has another range, so that views would multiply the rounds.
func TestViewsOfOneSellerAreLimited(t *testing.T) {
	t.Parallel()
	const listCount = 20
	store, client := newViewFixture(t, 100, 4)
	runList(t, client, newList(listedTable.Primary, 1)) // Loads the routes.
	viewUppers, hasGroupStep := map[string]bool{}, false
	var lists sync.WaitGroup
	store.setReadHook(func(request *protocol.ReadRequest) {
		if view := request.List.GetView(); view != nil {
			viewUppers[string(view.Upper)] = true
		} else {
			hasGroupStep = true
		}
	})
	for id := range int64(listCount) {
		lists.Go(func() {
			page := newList(listedTable.Primary, 1)
			lower, upper := rowcodec.Bound{Value: rowcodec.NewInt(id), Inclusive: true}, rowcodec.Bound{Value: rowcodec.NewInt(id + 10)}
			page.Range = page.Schema.NewRange(listedTable.Primary, []rowcodec.Value{rowcodec.NewInt(0)}, lower, upper)
			assert.Equal(t, []order{{0, id + 9, 0, 0, id + 9}}, runList(t, client, page))
		})
	}
	lists.Wait()
	store.setReadHook(nil)
	require.True(t, hasGroupStep)
	require.Less(t, len(viewUppers), listCount/2)
}

// The primary is on another store, whose clock is ahead, and the list begins before the resolutions.
func TestViewShowsAcknowledgedCommitWithLaterTimestamp(t *testing.T) {
	t.Parallel()
	store, client := newViewFixture(t, 100, 4)
	store.split(getSellerPrefix(1))
	store.split(append(getSellerPrefix(1), 255, 255))
	runList(t, client, newList(listedTable.Primary, 1))
	store.mu.Lock()
	requests, decisionIndex := planSpanningInserts(store, order{1, 1})
	store.applyAll(requests[:decisionIndex+1])
	store.mu.Unlock()
	store.clock.getReportedTimestamp = func(hlc.Timestamp) hlc.Timestamp { return store.clock.advance() }
	pollCount := 0
	store.setReadHook(func(*protocol.ReadRequest) {
		if pollCount++; pollCount == 12 {
			store.applyAll(requests[decisionIndex+1:])
		}
	})
	require.Equal(t, []order{{0, 109}}, runList(t, client, newList(listedTable.Primary, 1)))
}

// The view is loaded beside the lock of a dead router's transaction, and the store's clock stands still.
func TestNewViewOutlastsExpiredLock(t *testing.T) {
	t.Parallel()
	store, client := newViewFixture(t, 100, 4)
	store.split(getSellerPrefix(1))
	store.split(append(getSellerPrefix(1), 255, 255))
	store.mu.Lock()
	store.clockOffset.Store(-int64(kvclient.LockTimeout))
	requests, decisionIndex := planSpanningInserts(store, order{1, 1})
	store.applyAll(requests[:decisionIndex+1])
	store.clockOffset.Store(0)
	store.mu.Unlock()
	require.Equal(t, []order{{0, 109}}, runList(t, client, newList(listedTable.Primary, 1)))
}

// The view's first answers have the version of an earlier read. That row and then a listed one are replaced while the view loads more rows.
func TestViewOfMergedPiecesIsValidatedWithEarlierRead(t *testing.T) {
	t.Parallel()
	store, client := newViewFixture(t, 400, 2)
	runList(t, client, newList(listedTable.Indexes[0], 1)) // Loads the routes.
	store.mu.Lock()
	store.mergeLocked(0)
	store.reportsVersions = true
	store.mu.Unlock()
	pollCount := 0
	store.setReadHook(func(request *protocol.ReadRequest) {
		if request.List.GetView() == nil {
			return
		} else if pollCount++; pollCount == 3 {
			store.mutateLocked(listedTable.newMutation(kvclient.Replace, order{0, 0, 0, 7, 0}))
			store.mutateLocked(listedTable.newMutation(kvclient.Replace, order{0, 399, 0, 7, 399}))
		}
	})
	var first, listed []order
	require.NoError(t, client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) (err error) {
		oldest, page := listedTable.newScan(listedTable.Primary, 0, 0), newList(listedTable.Primary, 1)
		if first, err = listedTable.collectOrders(client.Scan(ctx, oldest)); err == nil {
			page.Filter = listedTable.newFilter(columnCode, 7)
			listed, err = listedTable.collectOrders(client.Scan(ctx, page))
		}
		return err
	}))
	require.Equal(t, []order{{0, 0, 0, 7, 0}, {0, 399, 0, 7, 399}}, append(first, listed...))
}

func TestFilteredListStaysWithinStoreShare(t *testing.T) {
	t.Parallel()
	store, client := newViewFixture(t, 100, 4)
	statement := &cpushare.Statement{}
	statement.SetStoreShare(&cpushare.Share{AccountKey: "analyst", Percent: 10})
	ctx, page := cpushare.WithStatement(t.Context(), statement), newList(listedTable.Primary, 1)
	page.Filter = listedTable.newFilter(columnAmount, 50)
	store.setReadHook(func(request *protocol.ReadRequest) {
		if request.List == nil || request.List.View != nil || len(request.List.Scans) > 0 {
			assert.EqualValues(t, 10, request.MaxStorePercent)
		}
	})
	require.NoError(t, client.RunQuery(ctx, func(ctx context.Context, _ *scan.ReadSet) error {
		orders, err := listedTable.collectOrders(client.Scan(ctx, page))
		assert.Equal(t, []order{{0, 99, 0, 0, 99}}, orders)
		return err
	}))
}
