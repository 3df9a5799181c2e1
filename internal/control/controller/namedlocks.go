package controller

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	maxNamedLockCount  = 10_000
	lockExpiryInterval = time.Second
	// lockWaitLifetime ends the wait of a session that has stopped polling.
	lockWaitLifetime = 2 * time.Second
)

// namedLockTable holds the locks of GET_LOCK. They are replicated, but their leases are
// not: a new leader starts each again.
type namedLockTable struct {
	state  *clusterState
	leases map[string]*namedLockLease // Guarded by state.mu.
	waits  map[uint64]namedLockWait   // By the token of the acquisition. Guarded by state.mu.
	// cancelTimes has, by token, the releases that found no lease. Their acquisitions may still arrive. Guarded by state.mu.
	cancelTimes map[uint64]time.Time
}

// namedLockWait is the last refused acquisition of a session that holds other locks and will poll again.
type namedLockWait struct {
	name     string
	pollTime time.Time
}

type namedLockLease struct {
	lock      *protocol.NamedLock
	renewTime time.Time
	waitToken uint64 // The holder's key in waits, if it has one.
}

func (t *namedLockTable) addLock(lock *protocol.NamedLock) {
	t.leases[lock.Name] = &namedLockLease{lock: lock, renewTime: time.Now()}
}

// expireLocks deletes the locks whose leases have ended, which a new leader would start again.
func (t *namedLockTable) expireLocks() {
	for wait.Sleep(t.state.ctx, lockExpiryInterval) == nil {
		// A failed commit ends the service.
		_ = t.state.commitUpdate(t.state.ctx, func(u *update) error {
			t.deleteExpiredLocks(u, "")
			maps.DeleteFunc(t.waits, func(_ uint64, lockWait namedLockWait) bool { return time.Since(lockWait.pollTime) > lockWaitLifetime })
			maps.DeleteFunc(t.cancelTimes, func(_ uint64, cancelTime time.Time) bool { return time.Since(cancelTime) > protocol.NamedLockLease })
			return nil
		})
	}
}

// deleteExpiredLocks leaves the record of keptName alone, and returns the number of held locks of GET_LOCK.
func (t *namedLockTable) deleteExpiredLocks(u *update, keptName string) (heldCount int) {
	for name := range t.leases {
		if holder := t.getHolder(name); holder.Token != 0 && !holder.OwnsTables {
			heldCount++
		} else if holder.Token == 0 && name != keptName {
			t.deleteLock(u, name)
		}
	}
	return heldCount
}

// getHolder returns an empty lock if name is free.
func (t *namedLockTable) getHolder(name string) *protocol.NamedLock {
	if lease := t.leases[name]; lease != nil && time.Since(lease.renewTime) < protocol.NamedLockLease {
		return lease.lock
	}
	return &protocol.NamedLock{}
}

func (t *namedLockTable) changeNamedLock(
	ctx context.Context, request *protocol.NamedLockRequest,
) (holder *protocol.NamedLock, err error) {
	lock := cmp.Or(request.Lock, &protocol.NamedLock{})
	// A deposed leader must not extend a lease that its successor lets expire.
	if err := t.state.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	err = t.state.commitUpdate(ctx, func(u *update) error {
		holder = t.getHolder(lock.Name)
		delete(t.waits, lock.Token)
		isHolder := holder.Token != 0 && holder.Token == lock.Token
		if !isHolder && request.Action == protocol.NamedLockRequest_RELEASE {
			t.cancelTimes[lock.Token] = time.Now()
		}
		switch _, isCancelled := t.cancelTimes[lock.Token]; {
		case isCancelled && request.Action == protocol.NamedLockRequest_ACQUIRE:
		case isHolder && request.Action == protocol.NamedLockRequest_RELEASE:
			holder = &protocol.NamedLock{}
			t.deleteLock(u, lock.Name)
		case isHolder:
			t.leases[lock.Name].renewTime = time.Now()
		case holder.Token == 0 && request.Action == protocol.NamedLockRequest_ACQUIRE:
			holder = lock
			return t.putLock(u, lock)
		case request.Action == protocol.NamedLockRequest_ACQUIRE && len(request.HeldLocks) > 0:
			return t.addWait(lock, request.HeldLocks)
		case holder.Token == 0 && t.leases[lock.Name] != nil:
			t.deleteLock(u, lock.Name) // A lock that is reported as free must not get a new lease.
		}
		return nil
	})
	return holder, err
}

// addWait records that the holder of heldLocks waits for lock, unless that closes a cycle.
func (t *namedLockTable) addWait(lock *protocol.NamedLock, heldLocks []*protocol.NamedLock) error {
	for _, held := range heldLocks {
		if lease := t.leases[held.Name]; lease != nil && lease.lock.Token == held.Token {
			lease.waitToken = lock.Token
		}
	}
	lease := t.leases[lock.Name]
	for hopCount := 0; lease != nil && hopCount <= len(t.waits); hopCount++ {
		if lease.waitToken == lock.Token {
			return sqlerror.New(sqlerror.NamedLockDeadlock,
				"Deadlock found when trying to get user-level lock; try rolling back transaction/releasing locks and restarting lock acquisition.")
		}
		lease = t.leases[t.waits[lease.waitToken].name]
	}
	t.waits[lock.Token] = namedLockWait{lock.Name, time.Now()}
	return nil
}

func (t *namedLockTable) putLock(u *update, lock *protocol.NamedLock) error {
	if t.deleteExpiredLocks(u, lock.Name) >= maxNamedLockCount && !lock.OwnsTables {
		return sqlerror.New(sqlerror.CapacityExceeded, "a cluster can have %d locks of GET_LOCK", maxNamedLockCount)
	}
	u.putRecord(newKey(namedLockTag, []byte(lock.Name)...), lock)
	u.afterCommit(func() { t.addLock(lock) })
	return nil
}

func (t *namedLockTable) deleteLock(u *update, name string) {
	u.deleteRecord(newKey(namedLockTag, []byte(name)...))
	u.afterCommit(func() { delete(t.leases, name) })
}
