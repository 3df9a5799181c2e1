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
	// Shedding starts once three rounds have taken over longRoundDuration for minBacklogDuration and do not shrink
	// by a tenth, or one after the first lasts minBacklogDuration. It also needs minBacklogCount statements in a round.
	longRoundDuration  = 150 * time.Millisecond
	minBacklogDuration = time.Second
	minBacklogCount    = 256
	// The quota then follows targetRoundDuration.
	targetRoundDuration = 30 * time.Millisecond
	// Shedding ends after a quotaPeriod in which at most one of statementsPerRefusal was refused.
	quotaPeriod          = 500 * time.Millisecond
	statementsPerRefusal = 16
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

// detectOverload returns false once the rounds are not long. A pause of the process or a burst makes long
// rounds too, but the next ones are shorter. A statement takes two rounds, so odd and even ones can differ.
func (s *Shedder) detectOverload() bool {
	var durations [2]time.Duration // Of the previous two rounds.
	var previousCount uint32
	for backlogStart, index := time.Now(), 0; ; index++ {
		startTime, initialCount, ended := time.Now(), s.statementCount.Load(), s.startRound()
		if index > 0 {
			timeout := minBacklogDuration
			if index > 1 {
				timeout = min(max(max(durations[0], durations[1])*9/10, minBacklogDuration-time.Since(backlogStart)), timeout)
			}
			select {
			case <-ended:
			case <-time.After(timeout):
				if max(previousCount, s.statementCount.Load()-initialCount) >= minBacklogCount {
					return true
				}
			}
		}
		<-ended
		durations[index%2], previousCount = time.Since(startTime), s.statementCount.Load()-initialCount
		if max(durations[0], durations[1]) < longRoundDuration {
			return false
		}
	}
}

// adaptQuota sheds until the overload has ended.
func (s *Shedder) adaptQuota() {
	defer s.quota.Store(0)
	for quota := 1.0; ; {
		var totalCount, refusalCount int32
		for periodStart := time.Now(); time.Since(periodStart) < quotaPeriod; {
			s.quota.Store(int32(quota))
			startTime, maxCount := time.Now(), int32(0)
			<-s.startRound()
			for class := range s.classCounts {
				count := s.classCounts[class].Swap(0)
				maxCount, totalCount, refusalCount = max(maxCount, count), totalCount+count, refusalCount+max(count-int32(quota), 0)
			}
			// The root damps the oscillation, since most of a statement's cost arises in the next rounds. An unused quota does not grow.
			factor := math.Cbrt(float64(targetRoundDuration) / float64(time.Since(startTime)))
			quota = max(min(quota*factor, max(quota, 2*float64(maxCount))), 1)
		}
		if refusalCount*statementsPerRefusal <= totalCount {
			return
		}
	}
}
