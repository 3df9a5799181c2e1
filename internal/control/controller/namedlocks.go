package controller

import (
	"cmp"
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

const maxNamedLockCount = 10_000

// namedLockTable holds the locks of GET_LOCK. They are replicated, but their leases are
// not: a new leader starts each again. The zero value is empty.
type namedLockTable struct {
	leases map[string]*namedLockLease
}

type namedLockLease struct {
	lock      *protocol.NamedLock
	renewTime time.Time
}

func (t *namedLockTable) addLock(lock *protocol.NamedLock) {
	if t.leases == nil {
		t.leases = map[string]*namedLockLease{}
	}
	t.leases[lock.Name] = &namedLockLease{lock, time.Now()}
}

// getHolder returns an empty lock if name is free.
func (t *namedLockTable) getHolder(name string) *protocol.NamedLock {
	if lease := t.leases[name]; lease != nil && time.Since(lease.renewTime) < protocol.NamedLockLease {
		return lease.lock
	}
	return &protocol.NamedLock{}
}

func (s *service) changeNamedLock(
	ctx context.Context, request *protocol.NamedLockRequest,
) (holder *protocol.NamedLock, err error) {
	lock := cmp.Or(request.Lock, &protocol.NamedLock{})
	// A deposed leader must not extend a lease that its successor lets expire.
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	err = s.commitUpdate(ctx, func(u *update) error {
		holder = s.namedLocks.getHolder(lock.Name)
		switch isHolder := holder.Token != 0 && holder.Token == lock.Token; {
		case isHolder && request.Action == protocol.NamedLockRequest_RELEASE:
			holder = &protocol.NamedLock{}
			u.deleteNamedLock(lock.Name)
		case isHolder:
			s.namedLocks.addLock(holder)
		case holder.Token == 0 && request.Action == protocol.NamedLockRequest_ACQUIRE:
			holder = lock
			return u.putNamedLock(lock)
		}
		return nil
	})
	return holder, err
}

func (u *update) putNamedLock(lock *protocol.NamedLock) error {
	if u.service.getClusterVersion() < clusterversion.V2 {
		return sqlerror.New(sqlerror.NotSupported, "GET_LOCK is unavailable until every node is upgraded")
	}
	table, heldCount := &u.service.namedLocks, 0
	for name := range table.leases {
		if table.getHolder(name).Token != 0 {
			heldCount++
		} else if name != lock.Name {
			u.deleteNamedLock(name)
		}
	}
	if heldCount >= maxNamedLockCount {
		return sqlerror.New(sqlerror.CapacityExceeded, "a cluster can have %d locks of GET_LOCK", maxNamedLockCount)
	}
	u.putRecord(newKey(namedLockTag, []byte(lock.Name)...), lock)
	u.afterCommit(func() { table.addLock(lock) })
	return nil
}

func (u *update) deleteNamedLock(name string) {
	u.deleteRecord(newKey(namedLockTag, []byte(name)...))
	u.afterCommit(func() { delete(u.service.namedLocks.leases, name) })
}
