package scan

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// sharedSnapshots lets the concurrent queries of the same spans use one snapshot, so that the lists of a busy
// seller cost its writers one hold. The zero value is ready to use.
type sharedSnapshots struct {
	mu      sync.Mutex
	pending map[string]*snapshotCall // By the arguments of acquireSnapshot. Guarded by mu.
}

// snapshotCall is one call of takeSnapshot or takePins. Its context ends when it has no user left.
type snapshotCall struct {
	key       string
	cancel    context.CancelFunc
	userCount int // Guarded by sharedSnapshots.mu.

	done  chan struct{}    // Closed once the fields below are set.
	taken *timestampSource // Nil for a hold.
	// freshTime is a time before which taken has every acknowledged write.
	freshTime time.Time
	err       error
}

// acquireSnapshot returns a snapshot of spans, which UniteSpans has returned, whose instant
// follows the call. The caller releases it. If keptHoldDuration is positive, as in takePins, it only holds writes, and serves no read.
func (c *Reader) acquireSnapshot(ctx context.Context, spans []kvclient.KeySpan, keptHoldDuration time.Duration) (*Snapshot, error) {
	if len(spans) == 0 {
		return &Snapshot{Release: func() {}}, nil
	}
	for start, isRetry := time.Now(), false; ; isRetry = true {
		call := c.joinSnapshotCall(spans, keptHoldDuration)
		select {
		case <-call.done:
		case <-ctx.Done():
			c.snapshots.leaveCall(call)
			return nil, new(c.NewOperation(ctx)).CheckDeadline("no snapshot")
		}
		// A call that began earlier may lack an acknowledged write, or have used up its timeout.
		if call.err == nil && (isRetry || !call.freshTime.Before(start)) {
			return &Snapshot{spanSet: slices.Clone(spans), source: call.taken, Release: func() { c.snapshots.leaveCall(call) }}, nil
		}
		c.snapshots.leaveCall(call)
		if call.err != nil && (isRetry || !sqlerror.HasCode(call.err, sqlerror.Retryable) || time.Since(start) >= snapshotTimeout/2) {
			return nil, call.err
		}
	}
}

// joinSnapshotCall returns the call that is taking a snapshot of spans, which it starts if there is none.
func (c *Reader) joinSnapshotCall(spans []kvclient.KeySpan, keptHoldDuration time.Duration) *snapshotCall {
	shared, key := &c.snapshots, fmt.Sprintf("%x %d", spans, keptHoldDuration)
	shared.mu.Lock()
	defer shared.mu.Unlock()
	call := shared.pending[key]
	if call == nil {
		ctx, cancel := context.WithCancel(c.Background)
		call = &snapshotCall{key: key, cancel: cancel, done: make(chan struct{})}
		if shared.pending == nil {
			shared.pending = map[string]*snapshotCall{}
		}
		shared.pending[key] = call
		go c.runSnapshotCall(ctx, call, slices.Clone(spans), keptHoldDuration)
	}
	call.userCount++
	return call
}

func (c *Reader) runSnapshotCall(ctx context.Context, call *snapshotCall, spans []kvclient.KeySpan, keptHoldDuration time.Duration) {
	var release func()
	if keptHoldDuration == 0 {
		call.taken, call.freshTime, call.err = c.takeSnapshot(ctx, spans)
		release = call.taken.close
	} else if hold, err := c.takePins(ctx, spans, keptHoldDuration); err == nil {
		release, call.freshTime = hold.close, hold.lastRoundTime
	} else {
		call.err = err
	}
	c.snapshots.mu.Lock()
	c.snapshots.removeCall(call)
	c.snapshots.mu.Unlock()
	if close(call.done); call.err == nil {
		context.AfterFunc(ctx, release)
	}
}

func (s *sharedSnapshots) leaveCall(call *snapshotCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if call.userCount--; call.userCount == 0 {
		s.removeCall(call)
		call.cancel()
	}
}

// removeCall keeps further queries from joining call. The caller holds mu.
func (s *sharedSnapshots) removeCall(call *snapshotCall) {
	if s.pending[call.key] == call {
		delete(s.pending, call.key)
	}
}
