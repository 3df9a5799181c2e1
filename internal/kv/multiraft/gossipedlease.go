package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// GossipedLease is a deadline that every RaftBatch passes on, so a store has its voters' before it
// leads. Each renewal has a version, without which the stores would extend the deadline for ever by
// the latency of their batches. The zero value is an expired lease. It is safe for concurrent use.
type GossipedLease struct {
	current atomic.Pointer[leaseRenewal] // Nil once it has expired.

	mu      sync.Mutex
	version hlc.Timestamp // The highest so far. Guarded by mu.
}

type leaseRenewal struct {
	version  hlc.Timestamp
	deadline time.Time
}

// Renew makes the lease last for at least duration, if version is higher than all earlier ones.
func (l *GossipedLease) Renew(version hlc.Timestamp, duration time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if version > l.version {
		_, remaining := l.getRemaining()
		l.version = version
		l.current.Store(&leaseRenewal{version, time.Now().Add(max(duration, remaining))})
	}
}

// IsActive reports whether the deadline is in the future.
func (l *GossipedLease) IsActive() bool {
	_, remaining := l.getRemaining()
	return remaining > 0
}

// getRemaining returns zeros if the lease has expired, or l is nil.
func (l *GossipedLease) getRemaining() (version hlc.Timestamp, remaining time.Duration) {
	if l == nil {
		return 0, 0
	}
	if renewal := l.current.Load(); renewal != nil {
		if remaining := time.Until(renewal.deadline); remaining > 0 {
			return renewal.version, remaining
		}
		l.current.CompareAndSwap(renewal, nil)
	}
	return 0, 0
}

func (l *GossipedLease) completeBatch(batch *protocol.RaftBatch) {
	version, remaining := l.getRemaining()
	batch.HistoryLeaseVersion, batch.HistoryLeaseNanoseconds = uint64(version), int64(remaining)
}

func (l *GossipedLease) receiveBatch(batch *protocol.RaftBatch) {
	if l != nil && batch.HistoryLeaseVersion != 0 {
		l.Renew(hlc.Timestamp(batch.HistoryLeaseVersion), time.Duration(batch.HistoryLeaseNanoseconds))
	}
}
