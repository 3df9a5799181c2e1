package txn

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// upgradeFixture is a new router at cluster version 4. Orders are inserted one by one before each of its requests.
type upgradeFixture struct {
	client                    *Client
	hasOldPieces, hasOldRelay atomic.Bool
	hasUsedSnapshot           atomic.Bool
}

func newUpgradeFixture(t *testing.T, pieceCount int, policy scan.ViewPolicy) *upgradeFixture {
	store, client := newListFixture(t, 100, pieceCount)
	f, relay := &upgradeFixture{client: client}, scan.NewListRelay(client.Config.Pool, time.Now, 1<<30)
	t.Cleanup(relay.Close)
	transport.HandleUnary(store.server, protocol.MethodRelayList, func(ctx context.Context, request *protocol.RelayListRequest) (*protocol.RelayListResponse, error) {
		if !f.hasOldRelay.Load() {
			return relay.ServeList(ctx, request)
		}
		request.UsesTimestamp, request.OmitsCursors, request.IsProbe = false, false, false
		response, err := relay.ServeList(ctx, request)
		if err == nil {
			response.HasApplyTimestamps = false
		}
		return response, err
	})
	client.ViewPolicy = policy
	must(listedTable.collectOrders(client.Scan(t.Context(), listedTable.newScan(listedTable.Primary, 0)))) // Loads the routes.
	lastID := int64(99)
	store.setReadHook(func(request *protocol.ReadRequest) {
		store.isUpgraded = !f.hasOldPieces.Load() || store.findPartition(request.Key)%2 == 0
		if step := request.List; step != nil && !store.isUpgraded {
			step.KeepsValues, step.Timestamp, step.StartTimestamp, step.View = false, 0, 0, nil
		}
		if usesSnapshot(request) {
			f.hasUsedSnapshot.Store(true)
		}
		for count := 0; count < 4 && len(store.pins.snapshotIDs) == 0; count++ { // A snapshot holds the writes.
			lastID++
			store.mutateLocked(listedTable.newMutation(kvclient.Insert, order{0, lastID}))
		}
	})
	t.Cleanup(func() { store.setReadHook(nil) })
	return f
}

func (f *upgradeFixture) requireListsWithoutGaps(t *testing.T) {
	const limit = 20
	for range 3 {
		var listed []order
		require.NoError(t, f.client.RunQuery(t.Context(), func(ctx context.Context, reads *scan.ReadSet) (err error) {
			reads.HasOneScan = true
			listed, err = listedTable.collectOrders(f.client.Scan(ctx, newList(listedTable.Primary, limit)))
			return err
		}))
		require.Len(t, listed, limit)
		require.Equal(t, listed[0][columnID]-limit+1, listed[limit-1][columnID], "list %v", listed)
	}
}

// A store of version 4 can join or take over a piece after the router has started to use timestamps.
func TestListsBelowVersion5TakeSnapshotsOnlyBesideOldStores(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pieceCount  int
		policy      scan.ViewPolicy
		hasOldRelay bool
	}{{4, scan.ViewsNever, false}, {4, scan.ViewsAlways, false}, {40, scan.ViewsIfFrequent, false}, {40, scan.ViewsIfFrequent, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := newUpgradeFixture(t, test.pieceCount, test.policy)
			f.requireListsWithoutGaps(t)
			require.False(t, f.hasUsedSnapshot.Load())
			f.hasOldPieces.Store(true)
			f.hasOldRelay.Store(test.hasOldRelay)
			f.requireListsWithoutGaps(t)
			require.True(t, f.hasUsedSnapshot.Load())
		})
	}
}
