package kvclient

import (
	"sync/atomic"
	"time"
)

const (
	// A retryBudget allows retryBurst retries, and then one for each successesPerRetry successes.
	retryBurst        = 16
	successesPerRetry = 50
	// maxRetryPenalty keeps the interval between polls below the lifetime of a key reservation.
	maxRetryPenalty = 2 * MaxBackoff
)

// retryBudget keeps optional retries in proportion to successes, so that they cannot prolong the overload that causes them.
// The zero value is full, and a success then writes no shared memory. See journal/remedy-budgets.md.
type retryBudget struct {
	debt atomic.Int32 // In successes.
}

// chargeRetry returns what to add to the backoff of a request that a lock or an overload has refused. The
// first retries are free, because most waits end within milliseconds. The last ones must still meet the deadline.
func (c *Client) chargeRetry(op *Operation) time.Duration {
	switch {
	case op.Backoff < MaxBackoff:
		return 0
	case c.slowRetries.allowsRetry():
		c.slowRetries.recordRetry()
		return 0
	}
	return max(0, min(maxRetryPenalty, (time.Until(op.Deadline)-minOverloadRetryTime)/4))
}

func (b *retryBudget) allowsRetry() bool { return b.debt.Load() < retryBurst*successesPerRetry }

// recordRetry also counts a retry that began before the budget was exhausted. The bound lets the budget recover soon after an outage.
func (b *retryBudget) recordRetry() {
	if b.debt.Load() < 2*retryBurst*successesPerRetry {
		b.debt.Add(successesPerRetry)
	}
}

func (b *retryBudget) recordSuccess() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}
