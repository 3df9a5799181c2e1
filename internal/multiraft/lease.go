package multiraft

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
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

func (g *Group) hasLease(status *Status, now time.Time) bool {
	current := g.lease.Load()
	// The voters do not refuse the target of a leadership transfer, and its message
	// can arrive at any later time in the term.
	return current != nil && current.status == status && now.Before(current.expiry) && g.transferTerm.Load() != status.Term
}

// grantLease promises, together with a confirmation, to refuse elections. It reports
// whether the replica has seen no term above term.
func (g *Group) grantLease(term uint64) bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	g.leaseGrantTime = time.Now()
	return g.node.config.LeaseReads && g.term.Load() <= term
}

// isBoundByLease reports whether a lease that this replica granted, possibly before
// it started, may still be in use.
func (g *Group) isBoundByLease() bool {
	return g.node.config.LeaseReads && time.Since(g.leaseGrantTime) < leaseDuration
}

func isTransferVote(request *protocol.RaftMessage) bool { return len(request.Context) > 0 }
