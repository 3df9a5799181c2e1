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
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// UncoveredError reports the first requested table group that is dropped, or has an unavailable partition.
type UncoveredError struct{ TableGroupID uint32 }

func (e *UncoveredError) Error() string {
	return fmt.Sprintf("take a snapshot: a partition of table group %d has no leader", e.TableGroupID)
}

// Client requests barriers. It is safe for concurrent use.
type Client struct {
	pool       *transport.Pool
	listStores func() []transport.Target
	selector   coordinatorSelector
}

// NewClient returns a Client. listStores may omit any store that shares a partition with a listed one.
func NewClient(pool *transport.Pool, listStores func() []transport.Target) *Client {
	return &Client{pool: pool, listStores: listStores, selector: coordinatorSelector{send: NewPoolSender(pool), failureTimes: map[uint64]time.Time{}}}
}

// TakeTimestamp returns a timestamp that separates the commits before some instant of the call from those
// after it, and starts a history lease for it. tableGroupIDs must list all table groups of the catalog, because
// any can hold the primary of a transaction. It retries until ctx ends, unless it returns an UncoveredError.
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

func (c *Client) callCoordinator(ctx context.Context, tableGroupIDs []uint32) (*protocol.TakeBarrierResponse, error) {
	stores := c.listStores()
	target, err := c.selector.selectCoordinator(ctx, stores)
	if err != nil {
		return nil, err
	}
	request, response := &protocol.TakeBarrierRequest{TableGroupIds: tableGroupIDs}, &protocol.TakeBarrierResponse{}
	for _, store := range stores {
		request.Stores = append(request.Stores, &protocol.Replica{StoreId: store.NodeID, Address: store.Address})
	}
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		c.selector.waitForSilence(callCtx, target)
		cancel()
	}()
	if err = c.pool.Call(callCtx, target, protocol.MethodTakeBarrier, request, response); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		c.selector.recordFailure(target)
	}
	return response, err
}
