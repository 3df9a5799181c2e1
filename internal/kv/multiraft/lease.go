package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// leaseDuration is how long a voter that confirmed a read refuses to help elect
	// another leader. It is below peerTimeout, so it rarely delays a failover.
	leaseDuration = 500 * time.Millisecond
	// usableLeaseDuration tolerates clock rates that differ by 20%.
	usableLeaseDuration = leaseDuration * 4 / 5
)

// lease lets a leader serve reads without confirming each; see Config.LeaseReads.
type lease struct {
	status *Status // The lease ends with any change of status.
	expiry time.Time
}

// leaseState holds a replica's lease as a leader, and its promise as a voter. It is a pure
// state machine: it does no I/O and reads no clock.
//
// Invariant: while hasLease holds, a quorum is bound and so elects no other leader.
type leaseState struct {
	held         atomic.Pointer[lease]
	transferTerm atomic.Uint64 // The last term in which this leader began a transfer.
	grantTime    time.Time     // Guarded by Node.mu.
}

// acquire records the grants of a quorum that was asked at requestTime or later.
func (l *leaseState) acquire(status *Status, requestTime time.Time) {
	l.held.Store(&lease{status, requestTime.Add(usableLeaseDuration)})
}

func (l *leaseState) startTransfer(term uint64) { l.transferTerm.Store(term) }

func (l *leaseState) hasLease(status *Status, now time.Time) bool {
	current := l.held.Load()
	// The voters do not refuse the target of a leadership transfer, and its message
	// can arrive at any later time in the term.
	return current != nil && current.status == status && now.Before(current.expiry) &&
		l.transferTerm.Load() != status.Term
}

// grant promises to refuse elections.
func (l *leaseState) grant(now time.Time) { l.grantTime = now }

// isBound reports whether a lease that this replica granted may still be in use.
func (l *leaseState) isBound(now time.Time) bool { return now.Sub(l.grantTime) < leaseDuration }

// grantLease accompanies a confirmation. It reports whether the replica has seen no term above term.
func (g *Group) grantLease(term uint64) bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	g.lease.grant(time.Now())
	return g.node.config.LeaseReads && g.term.Load() <= term
}

func (g *Group) isBoundByLease() bool { return g.node.config.LeaseReads && g.lease.isBound(time.Now()) }

func isTransferVote(request *protocol.RaftMessage) bool { return len(request.Context) > 0 }
