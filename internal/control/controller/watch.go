package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	maxWatchCount = 20000
	// A watch without news is answered after 3 to 5 s, which proves the
	// controller alive and spreads the routers' requests out.
	minWatchTimeout    = 3 * time.Second
	watchTimeoutJitter = 2 * time.Second

	// Changes are batched for longer the more routers there are, which bounds
	// the reply rate at 1/watchIntervalPerRouter whatever their number.
	minWatchInterval       = 10 * time.Millisecond
	watchIntervalPerRouter = 300 * time.Microsecond
	// maxRouteDeliveries bounds routes times routers in one batch.
	maxRouteDeliveries = 300000
	maxBatchRoutes     = 2000
	retainedBatchCount = 16
)

// watchHub answers the routers' long polls. Concatenated protobuf messages
// decode as their union, so each catalog and each batch of routes is encoded
// once, and all routers with the same cursor share one reply.
type watchHub struct {
	clusterID, epoch uint64
	listAddresses    func() []string
	wakeups          signal

	mu            sync.Mutex // Guards the fields below.
	isClosed      bool
	watches       []parkedWatch
	routerCount   int // The most watches seen in the last few seconds.
	routerCountAt time.Time
	catalog       *protocol.Catalog
	queuedRoutes  map[uint64]*protocol.Route // By partition id.
	// urgentIDs are the queued splits and merges. They go first, because a new table or
	// a lost machine queues routes for many batches.
	urgentIDs []uint64
	sequence  uint64 // Of the last of batches.
	batches   [][]byte
	// addresses are the members that the replies name. A change counts as a batch, so that
	// every router has the new members before the old ones can be gone.
	addresses []string

	// Used only by deliverChanges.
	encodedCatalog        []byte
	encodedCatalogVersion uint64
}

type parkedWatch struct {
	call     transport.Call
	cursor   watchCursor
	deadline time.Time
}

type watchCursor struct {
	catalogVersion, sequence uint64
}

func newWatchHub(clusterID, term uint64, listAddresses func() []string) *watchHub {
	// A service can restart within a term, so the term alone is no epoch.
	epoch := term<<32 | uint64(rand.Uint32())
	return &watchHub{clusterID: clusterID, epoch: epoch, listAddresses: listAddresses, wakeups: make(signal, 1), queuedRoutes: map[uint64]*protocol.Route{}}
}

func (h *watchHub) addWatch(call transport.Call, request *protocol.WatchRequest) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isClosed {
		return errNotLeader
	}
	if len(h.watches) >= maxWatchCount {
		return errors.New("too many routers are watching")
	}
	cursor := watchCursor{request.CatalogVersion, request.Sequence}
	if request.Epoch == 0 || request.Epoch == h.epoch && cursor.sequence > h.sequence {
		cursor.sequence = h.sequence
	} else if request.Epoch != h.epoch {
		cursor.sequence = 0 // The router gets what changed while it looked for this leader.
	}
	h.watches = append(h.watches, parkedWatch{call, cursor, time.Now().Add(minWatchTimeout + rand.N(watchTimeoutJitter))})
	if request.Epoch != h.epoch {
		h.watches[len(h.watches)-1].deadline = time.Time{} // The members may have changed with the leader.
	}
	if request.Epoch != h.epoch || h.hasNews(cursor) {
		h.wakeups.notify()
	}
	return nil
}

func (h *watchHub) hasNews(cursor watchCursor) bool {
	return cursor.sequence < h.sequence || cursor.catalogVersion < h.catalog.GetVersion()
}

func (h *watchHub) queueRoute(route *protocol.Route, isUrgent bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queuedRoutes[route.Partition.PartitionId] = route
	if isUrgent {
		h.urgentIDs = append(h.urgentIDs, route.Partition.PartitionId)
	}
	h.wakeups.notify()
}

func (h *watchHub) publishCatalog(catalog *protocol.Catalog) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.catalog = catalog
	h.wakeups.notify()
}

func (h *watchHub) getRouterCount() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.routerCount, len(h.watches))
}

// deliverChanges answers watches until ctx ends, and then turns the rest away.
func (h *watchHub) deliverChanges(ctx context.Context) {
	for h.wakeups.wait(ctx, watchTimeoutJitter/8) {
		answeredCount := h.answerWatches()
		_ = wait.Sleep(ctx, minWatchInterval+time.Duration(answeredCount)*watchIntervalPerRouter)
	}
	h.mu.Lock()
	watches := h.watches
	h.watches, h.isClosed = nil, true
	h.mu.Unlock()
	for _, watch := range watches {
		watch.call.Reply(&protocol.ControllerReply{RetryReason: errNotLeader.Error()})
	}
}

// answerWatches answers the watches that have news or have timed out.
func (h *watchHub) answerWatches() int {
	now := time.Now()
	var dueWatches []parkedWatch
	addresses := h.listAddresses()
	h.mu.Lock()
	if len(h.watches) >= h.routerCount || now.Sub(h.routerCountAt) > minWatchTimeout {
		h.routerCount, h.routerCountAt = len(h.watches), now
	}
	h.sealBatch(h.addresses != nil && !slices.Equal(addresses, h.addresses))
	h.addresses = addresses
	h.watches = slices.DeleteFunc(h.watches, func(watch parkedWatch) bool {
		isDue := h.hasNews(watch.cursor) || now.After(watch.deadline)
		if isDue {
			dueWatches = append(dueWatches, watch)
		}
		return isDue
	})
	catalog, sequence, batches := h.catalog, h.sequence, h.batches
	h.mu.Unlock()
	if len(dueWatches) == 0 {
		return 0
	}

	header := encodeWatchResponse(&protocol.WatchResponse{Epoch: h.epoch, Sequence: sequence, ClusterId: h.clusterID, ControllerAddresses: addresses})
	if h.encodedCatalogVersion != catalog.Version {
		h.encodedCatalog, h.encodedCatalogVersion = encodeWatchResponse(&protocol.WatchResponse{Catalog: catalog}), catalog.Version
	}
	replies := map[watchCursor]*protocol.ControllerReply{}
	for _, watch := range dueWatches {
		reply := replies[watch.cursor]
		if reply == nil {
			missedCount := int(min(sequence-watch.cursor.sequence, uint64(len(batches))))
			reply = &protocol.ControllerReply{Payload: append(slices.Concat(batches[len(batches)-missedCount:]...), header...)}
			if watch.cursor.catalogVersion < catalog.Version {
				reply.Payload = append(reply.Payload, h.encodedCatalog...)
			}
			replies[watch.cursor] = reply
		}
		watch.call.Reply(reply)
	}
	return len(dueWatches)
}

// sealBatch turns queued routes into the next batch. The caller holds mu.
func (h *watchHub) sealBatch(hasNewMembers bool) {
	if len(h.queuedRoutes) == 0 && !hasNewMembers {
		return
	}
	limit := min(maxBatchRoutes, maxRouteDeliveries/max(1, h.routerCount))
	batch := &protocol.WatchResponse{}
	takeRoute := func(partitionID uint64) {
		if route := h.queuedRoutes[partitionID]; route != nil {
			batch.Routes = append(batch.Routes, route)
			delete(h.queuedRoutes, partitionID)
		}
	}
	for ; len(h.urgentIDs) > 0 && len(batch.Routes) < limit; h.urgentIDs = h.urgentIDs[1:] {
		takeRoute(h.urgentIDs[0])
	}
	for partitionID := range h.queuedRoutes {
		if len(batch.Routes) == limit {
			h.wakeups.notify()
			break
		}
		takeRoute(partitionID)
	}
	h.sequence++
	h.batches = append(h.batches[max(0, len(h.batches)-retainedBatchCount+1):], encodeWatchResponse(batch))
}

func encodeWatchResponse(response *protocol.WatchResponse) []byte {
	encoded, err := response.MarshalVT()
	if err != nil {
		panic("controller: encode WatchResponse: " + err.Error())
	}
	return encoded
}
