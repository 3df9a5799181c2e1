package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// A round lasts minRoundDuration, plus the time that the work which is then ready takes.
	minRoundDuration = 10 * time.Millisecond
	// Rounds start with one of statementsPerProbe statements, at most once in probePause, and continue while they are long.
	statementsPerProbe = 64
	probePause         = 50 * time.Millisecond
	// Shedding starts once three rounds have taken over longRoundDuration for minBacklogDuration, do not
	// shrink by a tenth, and have minBacklogCount statements. It ends after sheddingPeriod without a refusal.
	longRoundDuration  = 150 * time.Millisecond
	minBacklogDuration = time.Second
	minBacklogCount    = 256
	// The quota then follows targetRoundDuration.
	targetRoundDuration = 30 * time.Millisecond
)

// Shedder refuses the statements for which its process has no CPU time. It measures rounds, in each of which everything that is
// ready runs once. While it sheds, every class of statements has the same quota for a round, so the most frequent are refused.
// It is safe for concurrent use. See journal/overload-by-cost.md.
type Shedder struct {
	waitForReadyWork func()
	statementCount   atomic.Uint32
	isProbing        atomic.Bool
	quota            atomic.Int32 // Zero unless it sheds.
	classCounts      [math.MaxUint8 + 1]atomic.Int32
}

// NewShedder takes a function that returns once all work that was ready at its call has had its turn.
func NewShedder(waitForReadyWork func()) *Shedder {
	return &Shedder{waitForReadyWork: waitForReadyWork}
}

// RecordStatement counts the start of any statement, and reports whether one that can be refused must pass Admits.
func (s *Shedder) RecordStatement() (isShedding bool) {
	if s.statementCount.Add(1)%statementsPerProbe == 0 && s.isProbing.CompareAndSwap(false, true) {
		go func() {
			if s.detectOverload() {
				s.adaptQuota()
			}
			time.Sleep(probePause)
			s.isProbing.Store(false)
		}()
	}
	return s.quota.Load() > 0
}

// Admits counts a statement of class against the quota.
func (s *Shedder) Admits(class uint8) bool {
	quota := s.quota.Load()
	return quota == 0 || s.classCounts[class].Add(1) <= quota
}

// startRound returns a channel that is closed at the end of the round.
func (s *Shedder) startRound() <-chan struct{} {
	ended := make(chan struct{})
	time.AfterFunc(minRoundDuration, func() {
		s.waitForReadyWork()
		close(ended)
	})
	return ended
}

// detectOverload returns false after the first round that is not long. A pause of the process
// or a burst makes long rounds too, but the next ones are shorter.
func (s *Shedder) detectOverload() bool {
	var previousDuration, earlierDuration time.Duration // A statement takes two rounds, so odd and even ones can differ.
	var previousCount uint32
	for backlogStart := time.Now(); ; {
		startTime, initialCount, ended := time.Now(), s.statementCount.Load(), s.startRound()
		if earlierDuration > 0 {
			select {
			case <-ended:
			case <-time.After(max(max(previousDuration, earlierDuration)*9/10, minBacklogDuration-time.Since(backlogStart))):
				if max(previousCount, s.statementCount.Load()-initialCount) >= minBacklogCount {
					return true
				}
			}
		}
		<-ended
		earlierDuration = previousDuration
		if previousDuration, previousCount = time.Since(startTime), s.statementCount.Load()-initialCount; previousDuration < longRoundDuration {
			return false
		}
	}
}

// adaptQuota sheds until the overload has ended.
func (s *Shedder) adaptQuota() {
	defer s.quota.Store(0)
	for quota, refusalTime := 1.0, time.Now(); time.Since(refusalTime) < sheddingPeriod; {
		s.quota.Store(int32(quota))
		startTime := time.Now()
		<-s.startRound()
		maxCount := 0.0
		for class := range s.classCounts {
			maxCount = max(maxCount, float64(s.classCounts[class].Swap(0)))
		}
		if maxCount > quota {
			refusalTime = time.Now()
		}
		// The root damps the oscillation, since most of a statement's cost arises in the next rounds.
		factor := math.Cbrt(float64(targetRoundDuration) / float64(time.Since(startTime)))
		quota = max(min(quota, 2*maxCount)*factor, 1)
	}
}
