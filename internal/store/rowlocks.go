package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/clusterversion"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowlock"
	"github.com/hotsplit/hotsplit/internal/wait"
)

const lockExpiryInterval = 200 * time.Millisecond

// rowLocks connects the store's lock table to its requests.
type rowLocks struct {
	mu    sync.Mutex
	table *rowlock.Table // Guarded by mu.
	// polls holds the unanswered request of each waiter, by owner. Guarded by mu.
	polls   map[uint64]*lockCall
	removed []removedReplica // Guarded by mu.

	requestCount, waitCount, expiredCount atomic.Uint64
}

func (l *rowLocks) initialize() {
	l.table, l.polls = rowlock.NewTable(), map[uint64]*lockCall{}
}

func (l *rowLocks) countLocks() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(l.table.CountLocks())
}

// unlock releases mu and returns the requests that the caller must resume.
func (l *rowLocks) unlock() (woken []*lockCall) {
	for _, owner := range l.table.TakeWoken() {
		if c := l.polls[owner]; c != nil {
			woken = append(woken, c)
		}
	}
	l.mu.Unlock()
	return woken
}

func resumeLockCalls(calls []*lockCall) {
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
	return w.request.LockOwner != 0 || len(w.request.Mutations) > 0 &&
		w.replica.id != protocol.ControllerPartitionID && w.store.GetClusterVersion() >= clusterversion.V2
}

// proposeUnderLocks proposes the write, unless another transaction has locked one of its
// rows. It does not wait for that lock: the router does, outside admission control.
func (w *write) proposeUnderLocks() {
	r, l := w.replica, &w.store.rowLocks
	if !r.hasRowLocks() {
		r.fetchRowLocks(w.propose)
		return
	}
	l.mu.Lock()
	verdict, mutationIndex := l.table.StartWrite(&w.locks, &w.request, r.getPartition())
	// The commit of a woken waiter must follow this one in the log.
	defer resumeLockCalls(l.unlock())
	switch {
	case verdict == rowlock.RowLocked:
		w.finish(&protocol.WriteResponse{
			Failure: protocol.NewFailure(protocol.FailureCode_ROW_LOCKED, "another transaction has locked the row"),
			Detail:  &protocol.FailureDetail{MutationIndex: uint32(mutationIndex)},
		})
	case verdict == rowlock.OutOfOrder:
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
