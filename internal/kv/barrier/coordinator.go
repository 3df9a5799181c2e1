package barrier

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// RequestTimeout is how long attempts are repeated for a request. It exceeds a failover.
	RequestTimeout = 3 * time.Second
	retryInterval  = 50 * time.Millisecond
)

// SendFunc sends request to a store without blocking, and calls done at most once. done does not block.
type SendFunc func(target transport.Target, request *protocol.BarrierRoundRequest, done func(*protocol.BarrierRoundResponse, error))

// NewPoolSender returns a SendFunc that uses pool.
func NewPoolSender(pool *transport.Pool) SendFunc {
	return func(target transport.Target, request *protocol.BarrierRoundRequest, done func(*protocol.BarrierRoundResponse, error)) {
		pool.CallAsync(target, protocol.MethodBarrierRound, request, func(payload []byte, err error) {
			response := &protocol.BarrierRoundResponse{}
			if err == nil {
				err = response.UnmarshalVT(payload)
			}
			done(response, err)
		})
	}
}

// Coordinator runs one barrier at a time, for all requests that arrived before its pause.
type Coordinator struct {
	send   SendFunc
	wakeup chan struct{}

	mu      sync.Mutex
	arrived []*waiter // Guarded by mu.

	// The remaining fields are owned by Run.
	waiters      []*waiter
	addresses    map[uint64]string // Of the stores to probe.
	proof        coverageProof
	failureCount int // Consecutive attempts that left a request unanswered after their pause.
	// slowestRoundTrip is that of a participant in the latest probe.
	slowestRoundTrip time.Duration
	meanRoundTrips   map[uint64]time.Duration // Of the probes, by store id.
}

type waiter struct {
	ctx      context.Context
	request  *protocol.TakeBarrierRequest
	deadline time.Time
	response protocol.TakeBarrierResponse
	done     chan error
}

// NewCoordinator returns a Coordinator, which answers requests while Run runs.
func NewCoordinator(send SendFunc) *Coordinator {
	return &Coordinator{send: send, wakeup: make(chan struct{}, 1), addresses: map[uint64]string{}, meanRoundTrips: map[uint64]time.Duration{}}
}

// ServeRequest handles protocol.MethodTakeBarrier.
func (c *Coordinator) ServeRequest(ctx context.Context, request *protocol.TakeBarrierRequest) (*protocol.TakeBarrierResponse, error) {
	w := &waiter{ctx: ctx, request: request, deadline: time.Now().Add(RequestTimeout), done: make(chan error, 1)}
	c.mu.Lock()
	c.arrived = append(c.arrived, w)
	c.mu.Unlock()
	wait.Notify(c.wakeup)
	select {
	case err := <-w.done:
		return &w.response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Run returns when ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if c.admitRequests(); len(c.waiters) > 0 {
			c.runAttempt(ctx)
			continue
		}
		select {
		case <-c.wakeup:
		case <-ctx.Done():
		}
	}
}

func (c *Coordinator) admitRequests() {
	c.mu.Lock()
	arrived := c.arrived
	c.arrived = nil
	c.mu.Unlock()
	for _, w := range arrived {
		for _, store := range w.request.Stores {
			if c.addresses[store.StoreId] == "" {
				c.addresses[store.StoreId] = strings.Clone(store.Address)
			}
		}
	}
	c.waiters = slices.DeleteFunc(append(c.waiters, arrived...), func(w *waiter) bool { return w.ctx.Err() != nil })
}

func (c *Coordinator) runAttempt(ctx context.Context) {
	storeIDs, delay, err := c.probeStores(ctx)
	if err != nil {
		c.answerRequests(0, err)
		delay = retryInterval
	}
	// After a long delay, the stores are probed again.
	if delay > 0 && wait.Sleep(ctx, delay) != nil || delay >= retryInterval {
		return
	}
	c.admitRequests()
	timestamp, err := c.pauseStores(ctx, storeIDs)
	if err == nil {
		err = c.proveCoverage(ctx, timestamp)
	}
	if err != nil {
		// A store may have restarted the watch without that being heard.
		c.proof = coverageProof{}
	}
	if c.failureCount++; c.answerRequests(timestamp, err) {
		c.failureCount = 0
	}
}

// answerRequests ends the requests that the attempt has served or that have timed out, and reports whether it served all.
func (c *Coordinator) answerRequests(timestamp uint64, err error) (hasServedAll bool) {
	hasServedAll = true
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		groupIDs := w.request.TableGroupIds
		uncovered := slices.IndexFunc(groupIDs, func(id uint32) bool { return !c.proof.isCovered[id] })
		if err == nil && uncovered < 0 {
			w.response.Timestamp = timestamp
		} else if hasServedAll = false; time.Now().Before(w.deadline) {
			return false
		} else if err == nil {
			w.response.UncoveredTableGroupId = groupIDs[uncovered]
		}
		w.done <- err
		return true
	})
	return hasServedAll
}
