package store

import (
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

const (
	leaderPollInterval = 2 * time.Millisecond
	maxLeaderWait      = time.Second
	// A waiting request counts its payload and leaderWaiterBytes towards maxLeaderWaitBytes. Further requests are refused at once.
	leaderWaiterBytes  = 1 << 10
	maxLeaderWaitBytes = 16 << 20
)

// leaderWaits holds the requests that wait for an election; see protocol.LeaderWait. To the router and the partition, such
// a request is one that the network has delayed, so no result depends on the wait. See journal/election-waits.md.
type leaderWaits struct {
	mu       sync.Mutex
	arrivals []*leaderWaiter // Guarded by mu.
	usage    admission.Usage // Guarded by mu. Nonzero while runLeaderWaits runs.
}

func (l *leaderWaits) countRequests() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.usage.Count
}

type leaderWaiter struct {
	options *protocol.LeaderWait
	call    transport.Call
	// restart runs if the replica has become the leader, and refuse otherwise.
	restart func()
	refuse  func(*protocol.Failure)

	replica                 *replica
	startTime, redirectTime time.Duration // Since lifecycle.start.
}

// awaitLeader takes a request for which findLeader has returned r and a failure. If it returns false, the caller refuses the request.
func (s *Store) awaitLeader(r *replica, w *leaderWaiter) bool {
	if r == nil || !r.group.ExpectsNewLeader(w.options) {
		return false
	}
	w.replica, w.startTime = r, time.Since(s.start)
	w.redirectTime = w.startTime
	waits, byteCount := &s.leaderWaits, leaderWaiterBytes+len(w.call.Payload)
	waits.mu.Lock()
	defer waits.mu.Unlock()
	if waits.usage.ByteCount+byteCount > maxLeaderWaitBytes || waits.usage.Count == 0 && !s.spawn(s.runLeaderWaits) {
		return false
	}
	waits.arrivals = append(waits.arrivals, w)
	waits.usage.Add(1, byteCount)
	return true
}

// runLeaderWaits returns once no request waits.
func (s *Store) runLeaderWaits() {
	var waiters []*leaderWaiter
	for waits, isIdle := &s.leaderWaits, false; !isIdle; {
		isClosing := wait.Sleep(s.ctx, leaderPollInterval) != nil
		now, ended := time.Since(s.start), admission.Usage{}
		waits.mu.Lock()
		waiters, waits.arrivals = append(waiters, waits.arrivals...), nil
		waits.mu.Unlock()
		waiters = slices.DeleteFunc(waiters, func(w *leaderWaiter) bool {
			if !isClosing && w.continueWaiting(now) {
				return false
			}
			ended.Add(1, leaderWaiterBytes+len(w.call.Payload))
			w.endWait(now)
			return true
		})
		waits.mu.Lock()
		waits.usage.Add(-ended.Count, -ended.ByteCount)
		isIdle = waits.usage.Count == 0
		waits.mu.Unlock()
	}
}

// continueWaiting does in each period what the polls of a router would.
func (w *leaderWaiter) continueWaiting(now time.Duration) bool {
	group := w.replica.group
	if now-w.startTime >= min(time.Duration(w.options.TimeoutMs)*time.Millisecond, maxLeaderWait) || !group.ExpectsNewLeader(w.options) {
		return false
	}
	if now-w.redirectTime >= slowness.Period {
		w.redirectTime = now
		group.RecordRedirect()
	}
	return true
}

func (w *leaderWaiter) endWait(now time.Duration) {
	// The election may have told the store of a revocation that preceded the request.
	if w.replica.group.GetStatus().Leading && !w.call.HasStaleAccounts() {
		w.restart()
		return
	}
	failure := w.replica.newRefusal(false)
	failure.WaitedMs = uint32((now - w.startTime).Milliseconds())
	w.refuse(failure)
}
