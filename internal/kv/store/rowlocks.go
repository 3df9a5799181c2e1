package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

const (
	lockExpiryInterval = 200 * time.Millisecond
	// After predecessorTimeout, a write that is out of order is refused, and its router retries it.
	predecessorTimeout = 100 * time.Millisecond
)

// rowLocks connects the store's lock table to its requests.
type rowLocks struct {
	mu    sync.Mutex
	table *rowlock.Table // Guarded by mu.
	// polls holds the unanswered request of each waiter, by owner. Guarded by mu.
	polls   map[uint64]lockWaiter
	removed []removedReplica // Guarded by mu.

	requestCount, waitCount, expiredCount atomic.Uint64
}

// lockWaiter is a request in rowLocks.polls.
type lockWaiter interface {
	// resume repeats the request, unless it has left polls.
	resume(isTimedOut bool)
}

// removePoll reports whether waiter was in polls. Only then does it return with mu held.
func (l *rowLocks) removePoll(owner uint64, waiter lockWaiter) bool {
	if l.mu.Lock(); l.polls[owner] != waiter {
		l.mu.Unlock()
		return false
	}
	delete(l.polls, owner)
	return true
}

func (l *rowLocks) initialize() {
	l.table, l.polls = rowlock.NewTable(), map[uint64]lockWaiter{}
}

func (l *rowLocks) countLocks() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(l.table.CountLocks())
}

// unlock releases mu and returns the requests that the caller must resume.
func (l *rowLocks) unlock() (woken []lockWaiter) {
	for _, owner := range l.table.TakeWoken() {
		if c := l.polls[owner]; c != nil {
			woken = append(woken, c)
		}
	}
	l.mu.Unlock()
	return woken
}

func resumeLockCalls(calls []lockWaiter) {
	for _, c := range calls {
		c.resume(false)
	}
}

func (s *Store) runLockExpiry() {
	for l := &s.rowLocks; wait.Sleep(s.ctx, lockExpiryInterval) == nil; {
		l.mu.Lock()
		now := time.Since(s.start)
		l.expiredCount.Add(uint64(l.table.Expire(now)))
		l.removed = slices.DeleteFunc(l.removed, func(former removedReplica) bool { return former.expiry <= now })
		resumeLockCalls(l.unlock())
	}
}

// usesRowLocks reports whether the write has to pass the lock table.
func (w *write) usesRowLocks() bool {
	return w.request.LockOwner != 0 || len(w.request.Mutations) > 0 && w.replica.id != protocol.ControllerPartitionID
}

// submitInOrder submits a write once the previous holders of its locks have proposed theirs.
// They are preparing other partitions, which takes about one log write.
func (w *write) submitInOrder() {
	if w.store.rowLocks.mu.Lock(); w.delayOrSubmit(false) {
		time.AfterFunc(predecessorTimeout, func() { w.resume(true) })
	}
}

func (w *write) resume(isTimedOut bool) {
	if w.store.rowLocks.removePoll(w.request.LockOwner, w) {
		w.delayOrSubmit(isTimedOut)
	}
}

// delayOrSubmit releases rowLocks.mu.
func (w *write) delayOrSubmit(isTimedOut bool) (isDelayed bool) {
	l, owner := &w.store.rowLocks, w.request.LockOwner
	if isDelayed = !isTimedOut && l.polls[owner] == nil && l.table.IsOutOfOrder(owner, w.replica.getPartition()); isDelayed {
		l.polls[owner] = w
	}
	if l.mu.Unlock(); !isDelayed {
		w.submit()
	}
	return isDelayed
}

// proposeUnderLocks proposes the write, unless another transaction has locked one of its
// rows. It does not wait for that lock: the router does, outside admission control.
func (w *write) proposeUnderLocks() {
	r, l := w.replica, &w.store.rowLocks
	if !r.group.GetStatus().Leading { // It must not take the locks from its successor.
		w.Refuse(false)
		return
	} else if !r.hasRowLocks() {
		r.fetchRowLocks(w.propose)
		return
	}
	l.mu.Lock()
	verdict, mutationIndex := l.table.StartWrite(&w.locks, &w.request, r.getPartition())
	w.proposal.IsUrgent = w.proposal.IsUrgent || w.locks.HasWaiters()
	// The commit of a woken waiter must follow this one in the log.
	defer resumeLockCalls(l.unlock())
	switch verdict {
	case rowlock.RowLocked:
		w.finish(&protocol.WriteResponse{
			Failure: protocol.NewFailure(protocol.FailureCode_ROW_LOCKED, "another transaction has locked the row"),
			Detail:  &protocol.FailureDetail{MutationIndex: uint32(mutationIndex)},
		})
	case rowlock.OutOfOrder:
		w.finish(&protocol.WriteResponse{Failure: newOutOfOrderFailure(protocol.FailureCode_UNAVAILABLE)})
	default:
		w.startReplication()
	}
}

func newOutOfOrderFailure(code protocol.FailureCode) *protocol.Failure {
	return protocol.NewFailure(code, "the commit of the lock's previous holder is not yet applied")
}

// finishLocks reports the outcome to the lock table and returns the response for the router.
func (w *write) finishLocks(response *protocol.WriteResponse) *protocol.WriteResponse {
	if !w.locks.HasLocks() {
		return response
	}
	l := &w.store.rowLocks
	l.mu.Lock()
	isOutOfOrder := l.table.FinishWrite(&w.locks, response.Failure == nil)
	resumeLockCalls(l.unlock())
	if isOutOfOrder && response.Failure.Code == protocol.FailureCode_CONFLICT {
		// The router retries this under a new request id.
		return &protocol.WriteResponse{Failure: newOutOfOrderFailure(protocol.FailureCode_LOCKED)}
	}
	return response
}
