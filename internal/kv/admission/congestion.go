package admission

import "time"

// A connection is congested while an inquiry, which the store answers at once, takes congestedRoundTrip. Its queue is then in
// the sockets or the network, where nothing can drop a request that has expired, nor the reply to it. So the router holds its
// requests instead, and those that expire there have cost the store nothing. See journal/remedy-budgets.md.
const (
	congestedRoundTrip = 500 * time.Millisecond
	// Holding can fail a request that would have been answered. So it starts only with a timeout or at collapsedRoundTrip, and ends with the congestion.
	collapsedRoundTrip = 1400 * time.Millisecond
	// The connection may then have minCongestedCount outstanding requests, and one more for each answer of maxCongestedDelay.
	minCongestedCount = 2
	maxCongestedDelay = 750 * time.Millisecond
)

// IsCongested must be true for AllowsAttempt to return false.
func (l *Limiter) IsCongested() bool { return l.isCongested.Load() }

// RecordTimeout notes that a request has expired while the store had its attempt.
func (l *Limiter) RecordTimeout() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isHolding = l.isCongested.Load()
}

// AllowsAttempt reports whether a first or repeated attempt may be sent to store, for a request that expires after remaining.
// The expected delay may take half of remaining, so under overload new requests pass old ones, and every reply is in time.
func (l *Limiter) AllowsAttempt(store LimitedStore, remaining time.Duration) bool {
	counts := store.GetCallCounts()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sampleIfDue(time.Since(l.start), store, counts)
	limit := minCongestedCount + l.meanRate*min(maxCongestedDelay, remaining/2).Seconds()
	return !l.isHolding || float64(counts.UnansweredCount+counts.AbandonedCount) < limit
}

func (l *Limiter) updateCongestion(now time.Duration) {
	roundTrip := l.loadTime - l.inquiryTime
	if l.isInquiring {
		roundTrip = now - l.inquiryTime
	}
	// A pending inquiry can show only that the connection is congested.
	l.isCongested.Store(roundTrip >= congestedRoundTrip || l.isInquiring && l.isCongested.Load())
	l.isHolding = l.isCongested.Load() && (l.isHolding || roundTrip >= collapsedRoundTrip)
}
