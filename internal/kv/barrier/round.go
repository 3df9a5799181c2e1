package barrier

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

type reply struct {
	*protocol.BarrierRoundResponse
	storeID uint64
	err     error
}

// replyQueue collects the replies of one round, whose number of requests may grow.
type replyQueue struct {
	wakeup chan struct{}

	mu      sync.Mutex
	replies []reply // Guarded by mu.
}

func newReplyQueue() *replyQueue { return &replyQueue{wakeup: make(chan struct{}, 1)} }

func (c *Coordinator) sendRequest(queue *replyQueue, storeID uint64, request *protocol.BarrierRoundRequest) {
	c.send(transport.Target{NodeID: storeID, Address: c.addresses[storeID]}, request, func(response *protocol.BarrierRoundResponse, err error) {
		queue.mu.Lock()
		defer queue.mu.Unlock()
		queue.replies = append(queue.replies, reply{response, storeID, err})
		wait.Notify(queue.wakeup)
	})
}

// takeReplies waits for further replies. It may return none.
func (q *replyQueue) takeReplies(ctx context.Context) ([]reply, error) {
	select {
	case <-q.wakeup:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	replies := q.replies
	q.replies = nil
	return replies, nil
}

// runRound sends request to all participants. It returns their replies, or the first error.
func (c *Coordinator) runRound(ctx context.Context, request *protocol.BarrierRoundRequest, timeout time.Duration) ([]reply, error) {
	r := &round{queue: newReplyQueue(), request: request}
	c.extendRound(r, c.proof.storeIDs)
	return r.collectReplies(ctx, timeout)
}

var errRoundTimeout = errors.New("timeout")

// round is one request to some participants.
type round struct {
	queue     *replyQueue
	request   *protocol.BarrierRoundRequest
	sentCount int
	replies   []reply
}

func (c *Coordinator) extendRound(r *round, storeIDs []uint64) {
	r.request.WatchId, r.sentCount = c.proof.watchID, r.sentCount+len(storeIDs)
	for _, storeID := range storeIDs {
		c.sendRequest(r.queue, storeID, r.request)
	}
}

// collectReplies returns all replies, or the first error. After errRoundTimeout it may be called again.
func (r *round) collectReplies(ctx context.Context, timeout time.Duration) ([]reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(r.replies) < r.sentCount {
		replies, err := r.queue.takeReplies(ctx)
		if err != nil {
			return nil, fmt.Errorf("barrier round %v: %d of %d stores replied within the %w of %v", r.request.Round, len(r.replies), r.sentCount, errRoundTimeout, timeout)
		}
		for _, received := range replies {
			if received.err != nil {
				return nil, fmt.Errorf("barrier round %v: %w", r.request.Round, received.err)
			}
		}
		r.replies = append(r.replies, replies...)
	}
	return r.replies, nil
}

// checkIntact returns err, or an error for the first of replies that is not intact.
func checkIntact(replies []reply, err error) error {
	for _, received := range replies {
		if !received.IsIntact {
			return fmt.Errorf("barrier: the pause of store %d has expired, or it has heard of a leader that did not participate", received.storeID)
		}
	}
	return err
}
