package collector

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// leaseRenewalInterval is a quarter of the controller's lease.
	leaseRenewalInterval   = 500 * time.Millisecond
	initialMaxStepDuration = 4 * time.Second
)

// leaseRenewer decides how long a Collector keeps its lease while a step of its session, the opening or an interval, is slow.
//
// A step that hangs leaves the lease to a standby after maxStepDuration. That then doubles,
// so with an archive that is slow for all collectors, one of them soon keeps the lease.
type leaseRenewer struct {
	mu              sync.Mutex // Guards the rest.
	stepStartTime   time.Time  // Zero outside a session, and after maxStepDuration.
	maxStepDuration time.Duration
}

func (r *leaseRenewer) beginStep() { r.setStepStartTime(time.Now()) }

func (r *leaseRenewer) endSession() { r.setStepStartTime(time.Time{}) }

func (r *leaseRenewer) setStepStartTime(startTime time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stepStartTime = startTime
}

func (r *leaseRenewer) isRenewalDue() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stepStartTime.IsZero() && time.Since(r.stepStartTime) > r.maxStepDuration {
		r.stepStartTime, r.maxStepDuration = time.Time{}, 2*r.maxStepDuration
	}
	return !r.stepStartTime.IsZero() && time.Since(r.stepStartTime) >= leaseRenewalInterval
}

// renewLease calls the controller during slow steps, until ctx ends.
func (c *Collector) renewLease(ctx context.Context) {
	for wait.Sleep(ctx, leaseRenewalInterval) == nil {
		if c.lease.isRenewalDue() {
			_, _ = c.syncFeed(ctx, &protocol.SyncFeedRequest{}) // The session reports a failure that lasts.
		}
	}
}
