// Package barrier finds a timestamp at which a read of all tables is strictly serializable.
//
// Any store can coordinate. It probes the stores, and the responsive ones participate: all stop
// assigning timestamps, and then resume above the highest of their clocks. So at one instant, every
// timestamp that they had assigned was at or below the result, and every later one is above it.
//
// That suffices if only participants lead. The coordinator proves so without a list of all stores:
// leaders that a quorum of participants confirms must cover every key. Each participant then keeps a
// watch, which breaks if another store may have led. While all watches are intact, later barriers
// reuse the proof, and cost three messages for each store. See journal/barrier.md.
package barrier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// failoverDuration is how long a Client avoids the coordinators that have failed.
const failoverDuration = 30 * time.Second

// UncoveredError reports a table group that is dropped, or has an unavailable partition.
type UncoveredError struct{ TableGroupID uint32 }

func (e *UncoveredError) Error() string {
	return fmt.Sprintf("take a snapshot: a partition of table group %d has no leader", e.TableGroupID)
}

// Client requests barriers. It is safe for concurrent use.
type Client struct {
	pool       *transport.Pool
	listStores func() []transport.Target

	mu            sync.Mutex
	failedStoreID uint64    // Guarded by mu.
	failureTime   time.Time // Guarded by mu.
}

// NewClient returns a Client. listStores may omit any store that shares a partition with a listed one.
func NewClient(pool *transport.Pool, listStores func() []transport.Target) *Client {
	return &Client{pool: pool, listStores: listStores}
}

// TakeTimestamp returns a timestamp that separates the commits before some instant of the call from those
// after it, and starts a history lease for it. tableGroupIDs must list all table groups of the catalog, because
// any can hold the primary of a transaction. It retries until ctx ends, unless it returns an UncoveredError.
// It requires cluster version 4.
func (c *Client) TakeTimestamp(ctx context.Context, tableGroupIDs []uint32) (hlc.Timestamp, error) {
	for {
		response, err := c.callCoordinator(ctx, tableGroupIDs)
		switch {
		case err == nil && response.Timestamp != 0:
			return hlc.Timestamp(response.Timestamp), nil
		case err == nil:
			return 0, &UncoveredError{response.UncoveredTableGroupId}
		case wait.Sleep(ctx, retryInterval) != nil:
			return 0, fmt.Errorf("take a snapshot: %w: %w", ctx.Err(), err)
		}
	}
}

// callCoordinator calls the store with the lowest id, so that all routers share its barriers, or the next after a failure.
func (c *Client) callCoordinator(ctx context.Context, tableGroupIDs []uint32) (*protocol.TakeBarrierResponse, error) {
	request, response := &protocol.TakeBarrierRequest{TableGroupIds: tableGroupIDs}, &protocol.TakeBarrierResponse{}
	for _, target := range c.listStores() {
		request.Stores = append(request.Stores, &protocol.Replica{StoreId: target.NodeID, Address: target.Address})
	}
	if len(request.Stores) == 0 {
		return nil, errors.New("no store is known")
	}
	slices.SortFunc(request.Stores, func(left, right *protocol.Replica) int { return cmp.Compare(left.StoreId, right.StoreId) })
	c.mu.Lock()
	index := slices.IndexFunc(request.Stores, func(store *protocol.Replica) bool {
		return store.StoreId > c.failedStoreID || time.Since(c.failureTime) > failoverDuration
	})
	c.mu.Unlock()
	target := transport.NewTarget(request.Stores[max(index, 0)])
	err := c.pool.Call(ctx, target, protocol.MethodTakeBarrier, request, response)
	if err != nil && !errors.Is(err, context.Canceled) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.failedStoreID, c.failureTime = target.NodeID, time.Now()
	}
	return response, err
}
