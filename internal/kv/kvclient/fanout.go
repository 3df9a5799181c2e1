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
// It charges the rows of ListResults to memory, which may be nil, as they arrive.
func (c *Client) readAll(
	ctx context.Context,
	requests []*protocol.ReadRequest,
	memory *backgroundMemory,
	retry func(op operation, index int) (*protocol.ReadResponse, error),
) ([]*protocol.ReadResponse, error) {
	start := time.Now()
	responses := make([]*protocol.ReadResponse, len(requests))
	addResponse := func(index int, response *protocol.ReadResponse) error {
		if err := memory.addBytes(len(response.List.GetRows())); err != nil {
			return err
		}
		responses[index] = response
		return nil
	}
	if err := c.tryReads(ctx, requests, addResponse); err != nil {
		return nil, err
	}
	spent := time.Since(start)
	var failedIndexes []int
	for index, response := range responses {
		if response == nil {
			failedIndexes = append(failedIndexes, index)
		}
	}
	return responses, runUntilError(len(failedIndexes), func(position int) error {
		index := failedIndexes[position]
		response, err := retry(c.newRetryOperation(ctx, spent), index)
		if err != nil {
			return err
		}
		return addResponse(index, response)
	})
}

// tryReads makes one attempt at each request, at its presumed leader unless that is silent.
// It needs no goroutines, and the requests for one store share a write. It passes each successful
// response to handle on arrival, and returns only an error of handle. The caller repeats the
// other requests under newRetryOperation.
func (c *Client) tryReads(
	ctx context.Context,
	requests []*protocol.ReadRequest,
	handle func(index int, response *protocol.ReadResponse) error,
) error {
	findFirstRead(ctx).disprove()
	type indexedReply struct {
		index int
		reply
	}
	if len(requests) <= 1 || findSnapshot(ctx) != nil || checkMayRead(ctx) != nil {
		return nil
	}
	replies := make(chan indexedReply, maxRequestsAtOnce)
	op, timer := c.newOperation(ctx), time.NewTimer(fanOutTimeout)
	defer timer.Stop()
	calls, answeredCount := make([]transport.AsyncCall, 0, maxRequestsAtOnce), 0
	defer func() {
		if answeredCount < len(requests) { // A pending call would keep all late replies in memory.
			for index := range calls {
				calls[index].Cancel()
			}
		}
	}()
	for sentCount := 0; answeredCount < len(requests); answeredCount++ {
		for ; sentCount < min(len(requests), answeredCount+maxRequestsAtOnce); sentCount++ {
			index := sentCount
			entry, err := c.findRoute(&op, requests[index].Key)
			if err != nil {
				return nil //nolint:nilerr // The caller's retry reports it.
			}
			leader, _ := entry.GetLeader()
			if leader.IsSilent() {
				replies <- indexedReply{index, reply{err: transport.ErrNotSent}}
				continue
			}
			call := c.config.Pool.CallAsync(
				leader.GetTarget(),
				protocol.MethodRead,
				requests[index],
				func(payload []byte, err error) {
					replies <- indexedReply{index, reply{payload: payload, err: err}}
				},
			)
			if calls = append(calls, call); sentCount > maxRequestsAtOnce {
				timer.Reset(fanOutTimeout)
			}
		}
		select {
		case received := <-replies:
			response := &protocol.ReadResponse{}
			switch {
			case received.err != nil || response.UnmarshalVTUnsafe(received.payload) != nil:
			case response.Failure == nil:
				if err := handle(received.index, response); err != nil {
					return err
				}
			case len(response.Failure.Routes) > 0:
				c.routes.Insert(response.Failure.Routes)
			}
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
