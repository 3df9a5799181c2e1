package kvclient

import "sync/atomic"

const (
	// A retryBudget allows retryBurst retries, and then one for each successesPerRetry successes.
	retryBurst        = 16
	successesPerRetry = 50
)

// retryBudget keeps optional retries in proportion to successes, so that they cannot prolong the overload that causes them.
// The zero value is full, and a success then writes no shared memory. See journal/remedy-budgets.md.
type retryBudget struct {
	debt atomic.Int32 // In successes.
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
