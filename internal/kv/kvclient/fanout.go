package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// MaxRequestsAtOnce limits the unanswered requests of TryReads.
const MaxRequestsAtOnce = 64

// FanOutTimeout is how long TryReads waits. It is longer than a saturated store's latency,
// since a repeated request adds to its load, and shorter than the election of a new leader.
const FanOutTimeout = 3 * AttemptTimeout

// NewRetryOperation deducts the time that a request spent in TryReads from its timeout.
func (c *Client) NewRetryOperation(ctx context.Context, spent time.Duration) Operation {
	op := c.NewOperation(ctx)
	op.Deadline = op.Deadline.Add(-min(spent, FanOutTimeout))
	return op
}

// TryReads makes one attempt at each request, at its presumed leader unless that is silent or congested, or the partition is paced.
// It needs no goroutines, and the requests for one store share a write. It passes each successful
// response to handle on arrival, and returns only an error of handle. The caller repeats the
// other requests under NewRetryOperation.
func (c *Client) TryReads(
	ctx context.Context,
	requests []*protocol.ReadRequest,
	handle func(index int, response *protocol.ReadResponse) error,
) error {
	type indexedReply struct {
		index int
		reply
	}
	if len(requests) <= 1 {
		return nil
	}
	replies := make(chan indexedReply, MaxRequestsAtOnce)
	op, timer := c.NewOperation(ctx), time.NewTimer(FanOutTimeout)
	defer timer.Stop()
	calls, answeredCount := make([]transport.AsyncCall, 0, MaxRequestsAtOnce), 0
	defer func() {
		if answeredCount < len(requests) { // A pending call would keep all late replies in memory.
			for index := range calls {
				calls[index].Cancel()
			}
		}
	}()
	for sentCount := 0; answeredCount < len(requests); answeredCount++ {
		for ; sentCount < min(len(requests), answeredCount+MaxRequestsAtOnce); sentCount++ {
			index := sentCount
			entry, err := c.FindRoute(&op, requests[index].Key)
			if err != nil {
				return nil //nolint:nilerr // The caller's retry reports it.
			}
			leader, _ := entry.GetLeader()
			if leader.IsSilent() || c.isPaced(entry) || !c.allowsAttempt(leader, op.Deadline) {
				replies <- indexedReply{index, reply{err: transport.ErrNotSent}}
				continue
			}
			call := c.Config.Pool.CallAsync(
				leader.GetTarget(),
				protocol.MethodRead,
				requests[index],
				func(payload []byte, err error) {
					replies <- indexedReply{index, reply{payload: payload, err: err}}
				},
			)
			if calls = append(calls, call); sentCount > MaxRequestsAtOnce {
				timer.Reset(FanOutTimeout)
			}
		}
		select {
		case received := <-replies:
			response := &protocol.ReadResponse{}
			switch {
			case received.err != nil || response.UnmarshalVTUnsafe(received.payload) != nil:
			case response.Failure == nil:
				c.recordRouterTime(response.RouterTime)
				CountVisitedKeys(ctx, response)
				if err := handle(received.index, response); err != nil {
					return err
				}
			case len(response.Failure.Routes) > 0:
				c.Routes.Insert(response.Failure.Routes)
			}
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
