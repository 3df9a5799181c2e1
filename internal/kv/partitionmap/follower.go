package partitionmap

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

const (
	// A round trip below nearRoundTrip takes less time than the system calls that would save it.
	nearRoundTrip = 200 * time.Microsecond
	// The round trip of a follower that is not chosen shrinks by 1/decayDivisor, so that it is measured again.
	decayDivisor = 128
	// A router whose reads of a store are minSparseReadGap apart on average shares no packet between them.
	minSparseReadGap = 10 * time.Millisecond
	readGapWeight    = 16
)

// readPattern describes a router's point reads of one store. A lost update only delays the mean.
type readPattern struct {
	sharesConfirmations atomic.Bool  // The hint of the store's latest read.
	lastTime            atomic.Int64 // In Unix nanoseconds.
	meanGap             atomic.Int64
}

// SetSharesConfirmations records the hint of the store's latest read; see protocol.ReadResponse.
func (s *Store) SetSharesConfirmations(isShared bool) {
	if s.reads.sharesConfirmations.Load() != isShared {
		s.reads.sharesConfirmations.Store(isShared)
	}
}

// RecordRead counts a point read that starts at now, and reports whether a deferrable one should leave its confirmation to
// the store. A busy store with few routers is limited by the latency of its reads, not by their messages.
func (s *Store) RecordRead(now time.Time) (isConfirmationShared bool) {
	gap := min(max(now.UnixNano()-s.reads.lastTime.Swap(now.UnixNano()), 0), int64(4*minSparseReadGap))
	meanGap := s.reads.meanGap.Load()
	meanGap += (gap - meanGap) / readGapWeight
	s.reads.meanGap.Store(meanGap)
	return s.reads.sharesConfirmations.Load() && (meanGap >= int64(minSparseReadGap) || !s.isBusy.Load())
}

// RecordRoundTrip records how long the store took, or has taken so far, to report a term.
func (s *Store) RecordRoundTrip(roundTrip time.Duration) {
	s.measuredRoundTrip.Store(int64(roundTrip))
	if s.roundTrip.Store(int64(roundTrip)); roundTrip < nearRoundTrip {
		s.isNear.Store(true)
	}
}

// EndReport follows the answer, or the failure, of each request to the result of ChooseFollower.
func (s *Store) EndReport() { s.unansweredSince.Store(0) }

// estimateRoundTrip rises as soon as the store stalls, whereas a measurement would end only after the stall.
func (s *Store) estimateRoundTrip(now time.Time) int64 {
	if since := s.unansweredSince.Load(); since != 0 {
		return max(s.roundTrip.Load(), now.UnixNano()-since)
	}
	return s.roundTrip.Load()
}

// DeleteSlowStores removes the stores whose last term report took so much longer than another's that they are probably marked slow.
func DeleteSlowStores(stores []*Store) []*Store {
	var shortest int64
	for _, store := range stores {
		if roundTrip := store.measuredRoundTrip.Load(); roundTrip > 0 {
			shortest = min(cmp.Or(shortest, roundTrip), roundTrip)
		}
	}
	return slices.DeleteFunc(stores, func(store *Store) bool {
		return slowness.IsOutlier(time.Duration(store.measuredRoundTrip.Load()), time.Duration(shortest))
	})
}

// SetBusy records the hint of the store's latest read; see protocol.ReadResponse.
func (s *Store) SetBusy(isBusy bool) {
	if s.isBusy.Load() != isBusy {
		s.isBusy.Store(isBusy)
	}
}

func (e *Entry) getLearners() uint8 {
	if state := e.recovery.Load(); state != nil {
		return state.learners
	}
	return 0
}

func (e *Entry) setLearners(learners uint8) {
	if learners != 0 {
		e.getRecoveryState().learners = learners
	}
}

// GetOtherRoundTrip returns the last measured round trip of a follower that could confirm a read in place of chosen.
// It returns zero if there is none, or if leader is busy and so would not confirm as quickly.
func (e *Entry) GetOtherRoundTrip(leader, chosen *Store) time.Duration {
	for index, store := range e.Stores {
		if store != leader && store != chosen && e.getLearners()&(1<<index) == 0 && !store.IsSilent() && !leader.isBusy.Load() {
			return time.Duration(store.measuredRoundTrip.Load())
		}
	}
	return 0
}

// ChooseFollower returns the follower that a read should ask for its term, in parallel with leader. It is no learner and is not silent.
// It returns nil if the leader should ask: one follower is no quorum, or both are near and leader is not busy.
// Between busy stores, each of the three steps of the leader's confirmation waits for a CPU. See journal/busy-reads.md.
func (e *Entry) ChooseFollower(leader *Store, now time.Time) *Store {
	const maxVoterCount = 3
	var chosen, other *Store
	learners := e.getLearners()
	if len(e.Stores)-bits.OnesCount8(learners) > maxVoterCount {
		return nil
	}
	for index, store := range e.Stores {
		if store != leader && learners&(1<<index) == 0 && !store.IsSilent() {
			chosen, other = cmp.Or(chosen, store), store
		}
	}
	if chosen == nil || chosen.isNear.Load() && other.isNear.Load() && !leader.isBusy.Load() {
		return nil
	}
	if other.estimateRoundTrip(now) < chosen.estimateRoundTrip(now) {
		chosen, other = other, chosen
	}
	chosen.unansweredSince.CompareAndSwap(0, now.UnixNano())
	if other != chosen {
		other.roundTrip.Add(-other.roundTrip.Load() / decayDivisor)
	}
	// Only one read measures a follower again, since each waits for a timeout if it is still slow.
	if measured := chosen.measuredRoundTrip.Load(); chosen.roundTrip.Load() != measured {
		chosen.roundTrip.Store(measured)
	}
	return chosen
}
