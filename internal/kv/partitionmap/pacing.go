package partitionmap

import (
	"math/rand/v2"
	"time"
)

// A partition is paced from a late refusal until its leader answers. A router then sends it one round of
// attempts at a time, and the other requests wait for the result. Otherwise the retries of many routers would keep
// the stores' links too full for an election. See journal/retry-congestion.md.
const (
	// After a refusal, the next round waits for roundTripsPerRound times the refusal's round trip.
	roundTripsPerRound = 4
	maxRoundInterval   = time.Second
)

// IsPaced reports whether a round of attempts needs TryBeginRound.
func (e *Entry) IsPaced() bool { return e.nextRoundTime.Load() != nil }

// TryBeginRound reports whether the caller may send one attempt to each store.
func (e *Entry) TryBeginRound() bool {
	next := e.nextRoundTime.Load()
	return next == nil || time.Until(*next) <= 0 && e.nextRoundTime.CompareAndSwap(next, new(time.Now().Add(maxRoundInterval)))
}

// DelayNextRound starts or continues the pacing after a refusal that took roundTrip.
func (e *Entry) DelayNextRound(roundTrip time.Duration) {
	interval := min(roundTripsPerRound*roundTrip, maxRoundInterval)
	e.nextRoundTime.Store(new(time.Now().Add(interval/2 + rand.N(interval+1))))
}

// EndPacing records that the partition has a leader.
func (e *Entry) EndPacing() {
	if e.IsPaced() {
		e.nextRoundTime.Store(nil)
	}
}

// RecordLateAnswer records that the store has just answered a request after the request's first timeout.
func (s *Store) RecordLateAnswer() { s.lateAnswerTime.Store(new(time.Now())) }

// HasAnsweredLate reports whether RecordLateAnswer was called within period.
func (s *Store) HasAnsweredLate(period time.Duration) bool {
	answerTime := s.lateAnswerTime.Load()
	return answerTime != nil && time.Since(*answerTime) < period
}
