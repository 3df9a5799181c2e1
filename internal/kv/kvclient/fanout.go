package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// maxRequestsAtOnce limits the unanswered requests of tryReads.
const maxRequestsAtOnce = 64

// fanOutTimeout is how long tryReads waits. It is longer than a saturated store's latency,
// since a repeated request adds to its load, and shorter than the election of a new leader.
const fanOutTimeout = 3 * attemptTimeout

// newRetryOperation deducts the time that a request spent in tryReads from its timeout.
func (c *Client) newRetryOperation(ctx context.Context, spent time.Duration) operation {
	op := c.newOperation(ctx)
	op.deadline = op.deadline.Add(-min(spent, fanOutTimeout))
	return op
}

// readAll returns a response to each request. It calls retry for each whose first attempt fails.
func (c *Client) readAll(
	ctx context.Context,
	requests []*protocol.ReadRequest,
	retry func(op operation, index int) (*protocol.ReadResponse, error),
) ([]*protocol.ReadResponse, error) {
	start := time.Now()
	responses := c.tryReads(ctx, requests)
	spent := time.Since(start)
	var failedIndexes []int
	for index, response := range responses {
		if response == nil {
			failedIndexes = append(failedIndexes, index)
		}
	}
	return responses, runUntilError(len(failedIndexes), func(position int) (err error) {
		index := failedIndexes[position]
		responses[index], err = retry(c.newRetryOperation(ctx, spent), index)
		return err
	})
}

// tryReads makes one attempt at each request, at its presumed leader unless that is silent.
// It needs no goroutines, and the requests for one store share a write. A response is nil
// unless it succeeded; the caller repeats such a request under newRetryOperation.
func (c *Client) tryReads(ctx context.Context, requests []*protocol.ReadRequest) []*protocol.ReadResponse {
	findFirstRead(ctx).disprove()
	type indexedReply struct {
		index int
		reply
	}
	responses := make([]*protocol.ReadResponse, len(requests))
	if len(requests) <= 1 {
		return responses
	}
	replies := make(chan indexedReply, maxRequestsAtOnce)
	op, timer := c.newOperation(ctx), time.NewTimer(fanOutTimeout)
	defer timer.Stop()
	for sentCount, answeredCount := 0, 0; answeredCount < len(requests); answeredCount++ {
		for ; sentCount < min(len(requests), answeredCount+maxRequestsAtOnce); sentCount++ {
			index := sentCount
			entry, err := c.findRoute(&op, requests[index].Key)
			if err != nil {
				return responses
			}
			leader, _ := entry.GetLeader()
			if leader.IsSilent() {
				replies <- indexedReply{index, reply{err: transport.ErrNotSent}}
				continue
			}
			c.config.Pool.CallAsync(
				leader.Address,
				protocol.MethodRead,
				requests[index],
				func(payload []byte, err error) {
					replies <- indexedReply{index, reply{payload: payload, err: err}}
				},
			)
			if sentCount > maxRequestsAtOnce {
				timer.Reset(fanOutTimeout)
			}
		}
		select {
		case received := <-replies:
			response := &protocol.ReadResponse{}
			switch {
			case received.err != nil || response.UnmarshalVTUnsafe(received.payload) != nil:
			case response.Failure == nil:
				responses[received.index] = response
			case len(response.Failure.Routes) > 0:
				c.routes.Insert(response.Failure.Routes)
			}
		case <-timer.C:
			return responses
		case <-ctx.Done():
			return responses
		}
	}
	return responses
}
