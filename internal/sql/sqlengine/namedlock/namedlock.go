// Package namedlock holds a session's locks of GET_LOCK, which are leases at the controller.
//
// A session whose lease cannot be renewed loses its connection well before the
// controller grants the lock again. See journal/named-locks.md.
package namedlock

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

const (
	maxNameLength       = 64
	maxLocksPerSession  = 100
	renewalInterval     = protocol.NamedLockLease / 10
	renewalTimeout      = protocol.NamedLockLease / 2
	cancellationTimeout = time.Second
	// deadlockDelay is how long a cycle must last. The wait of a client or router that has just ended lasts a little longer.
	deadlockDelay   = 4 * time.Second
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
)

// Set is the locks of one session. It is not safe for concurrent use. Its exported fields must not change: a release reads them in the background.
type Set struct {
	Controller   *controlclient.Client
	ConnectionID uint32
	// CloseConnection is called, from another goroutine, when a lease is lost.
	CloseConnection func()
	// OwnsTables is that of protocol.NamedLock.
	OwnsTables bool

	held map[string]*heldLock
}

type heldLock struct {
	lock *protocol.NamedLock
	// acquisitionCount is the number of releases that free the lock.
	acquisitionCount int
	stopRenewing     context.CancelFunc
	released         chan struct{}
}

// NormalizeName validates a lock's name and returns the form that the methods of Set take.
func NormalizeName(name string) (string, error) {
	if name == "" || !utf8.ValidString(name) || utf8.RuneCountInString(name) > maxNameLength {
		return "", sqlerror.New(sqlerror.WrongLockName,
			"Incorrect user-level lock name %.80q: expected 1 to %d characters", name, maxNameLength)
	}
	return strings.ToLower(name), nil
}

// Acquire returns false if another session still holds the lock after timeout, and error 3058 if that session waits for this one.
func (s *Set) Acquire(ctx context.Context, name string, timeout time.Duration) (bool, error) {
	if held := s.held[name]; held != nil {
		held.acquisitionCount++
		return true, nil
	} else if len(s.held) == maxLocksPerSession {
		return false, sqlerror.New(sqlerror.CapacityExceeded, "a session can have %d locks of GET_LOCK", len(s.held))
	}
	lock := &protocol.NamedLock{Name: name, Token: rand.Uint64() | 1, ConnectionId: s.ConnectionID, OwnsTables: s.OwnsTables}
	deadline, acyclicTime := time.Now().Add(timeout), time.Now()
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		sendTime := time.Now()
		var heldLocks []*protocol.NamedLock
		if sendTime.Before(deadline) {
			for _, held := range s.held {
				heldLocks = append(heldLocks, held.lock)
			}
		}
		holder, err := s.sendRequest(ctx, sendTime, protocol.NamedLockRequest_ACQUIRE, lock, heldLocks...)
		isInCycle := sqlerror.HasCode(err, sqlerror.NamedLockDeadlock)
		if !isInCycle {
			acyclicTime = sendTime
		}
		switch {
		case isInCycle && sendTime.Sub(acyclicTime) < deadlockDelay:
		case err != nil:
			s.cancelAcquisition(lock) // The request may have been applied.
			return false, err
		case holder.Token == lock.Token:
			s.startHolding(lock, sendTime)
			return true, nil
		case !sendTime.Before(deadline):
			return false, nil
		}
		if err := wait.Sleep(ctx, min(interval, time.Until(deadline))); err != nil {
			s.cancelAcquisition(lock)
			return false, err
		}
	}
}

// cancelAcquisition ends the lease or the wait of lock. A wait that outlasts its statement could be taken
// for part of a deadlock. The request continues in the background after cancellationTimeout.
func (s *Set) cancelAcquisition(lock *protocol.NamedLock) {
	ctx, cancel := context.WithTimeout(context.Background(), cancellationTimeout)
	go func() {
		defer cancel()
		s.releaseLease(lock)
	}()
	<-ctx.Done()
}

// sendRequest gives up renewalTimeout after startTime.
func (s *Set) sendRequest(
	ctx context.Context, startTime time.Time, action protocol.NamedLockRequest_Action, lock *protocol.NamedLock, heldLocks ...*protocol.NamedLock,
) (*protocol.NamedLock, error) {
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(renewalTimeout))
	defer cancel()
	return s.Controller.ChangeNamedLock(ctx, action, lock, heldLocks...)
}

func (s *Set) startHolding(lock *protocol.NamedLock, renewTime time.Time) {
	ctx, cancel := context.WithCancel(context.Background())
	held := &heldLock{lock: lock, acquisitionCount: 1, stopRenewing: cancel, released: make(chan struct{})}
	if s.held == nil {
		s.held = map[string]*heldLock{}
	}
	s.held[lock.Name] = held
	go func() {
		defer close(held.released)
		if s.renewLease(ctx, lock, renewTime); ctx.Err() == nil {
			s.CloseConnection()
			<-ctx.Done() // The session's running statement must end first.
		}
		s.releaseLease(lock)
	}()
}

// renewLease returns when ctx ends or the lease is lost.
func (s *Set) renewLease(ctx context.Context, lock *protocol.NamedLock, renewTime time.Time) {
	for wait.Sleep(ctx, renewalInterval) == nil {
		sendTime := time.Now()
		holder, err := s.sendRequest(ctx, renewTime, protocol.NamedLockRequest_RENEW, lock)
		if err != nil || holder.Token != lock.Token {
			return
		}
		renewTime = sendTime
	}
}

func (s *Set) releaseLease(lock *protocol.NamedLock) {
	// After a failure the lease expires.
	_, _ = s.sendRequest(context.Background(), time.Now(), protocol.NamedLockRequest_RELEASE, lock)
}

// waitForRelease follows stopRenewing. The release continues if ctx ends.
func (h *heldLock) waitForRelease(ctx context.Context) {
	select {
	case <-h.released:
	case <-ctx.Done():
	}
}

// Release undoes one acquisition. It returns false if the session does not hold the lock.
func (s *Set) Release(ctx context.Context, name string) bool {
	held := s.held[name]
	if held == nil {
		return false
	}
	if held.acquisitionCount--; held.acquisitionCount == 0 {
		held.stopRenewing()
		held.waitForRelease(ctx)
		delete(s.held, name)
	}
	return true
}

// ReleaseAll undoes all acquisitions and returns their number.
func (s *Set) ReleaseAll(ctx context.Context) (acquisitionCount int) {
	for _, held := range s.held {
		held.stopRenewing()
	}
	for _, held := range s.held {
		held.waitForRelease(ctx)
		acquisitionCount += held.acquisitionCount
	}
	s.held = nil
	return acquisitionCount
}

// FindHolder returns the id of the connection that holds the lock, or zero.
func (s *Set) FindHolder(ctx context.Context, name string) (connectionID uint32, err error) {
	holder, err := s.sendRequest(ctx, time.Now(), protocol.NamedLockRequest_RENEW, &protocol.NamedLock{Name: name})
	return holder.GetConnectionId(), err
}
