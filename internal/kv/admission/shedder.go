package admission

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A round lasts minRoundDuration, plus the time that the work which is then ready takes.
	minRoundDuration = 10 * time.Millisecond
	// Rounds start with one of statementsPerProbe statements, at most once in probePause, and continue while they are long.
	statementsPerProbe = 64
	probePause         = 50 * time.Millisecond
	// Shedding starts once three rounds over longRoundDuration do not shrink by a tenth and the last two, which are a statement's
	// delay, take minBacklogDuration, or once one after the first lasts that long. It also needs minBacklogCount statements in a round.
	longRoundDuration  = 150 * time.Millisecond
	minBacklogDuration = time.Second
	minBacklogCount    = 256
	// The quota then follows targetRoundDuration, plus refusalAllowance of one CPU for each refusal. That is
	// over twice its cost, so clients that retry at once leave most of the time to the admitted statements.
	targetRoundDuration = 30 * time.Millisecond
	refusalAllowance    = 50 * time.Microsecond
	// If overheadRoundCount rounds miss that target at a quota of one, their median is overhead, such as running queries,
	// which no refusal removes. Shedding ends, and for overheadLifetime a round may take twice the overhead longer.
	// The admitted backlog can look the same. So a far shorter round resets the overhead, and with minBacklogCount
	// refusals in a round the shedding ends only once the rounds miss the raised target too.
	overheadRoundCount = 6
	overheadLifetime   = 30 * time.Second
	maxOverhead        = longRoundDuration
	// Shedding ends after a quotaPeriod in which at most one of statementsPerRefusal was refused.
	quotaPeriod          = 500 * time.Millisecond
	statementsPerRefusal = 16
)

// Shedder refuses the statements for which its process has no CPU time. It measures rounds, in each of which everything that is
// ready runs once. While it sheds, every class of statements has the same quota for a round, so the most frequent are refused.
// It is safe for concurrent use. See journal/overload-by-cost.md.
type Shedder struct {
	waitForReadyWork func()
	getCPUCount      func() int
	statementCount   atomic.Uint32
	isProbing        atomic.Bool
	quota            atomic.Int32 // Zero unless it sheds.
	classCounts      [math.MaxUint8 + 1]atomic.Int32
	// Owned by the goroutine that has set isProbing.
	overhead     time.Duration
	overheadTime time.Time
}

// NewShedder returns a Shedder. waitForReadyWork returns once all work that was ready at its call has had its turn.
func NewShedder(getCPUCount func() int, waitForReadyWork func()) *Shedder {
	return &Shedder{waitForReadyWork: waitForReadyWork, getCPUCount: getCPUCount}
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
	for index := 0; ; index++ {
		startTime, initialCount, ended := time.Now(), s.statementCount.Load(), s.startRound()
		if index > 0 {
			timeout := minBacklogDuration
			if index > 1 {
				timeout = min(max(max(durations[0], durations[1])*9/10, minBacklogDuration-durations[(index-1)%2]), timeout)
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
		if max(durations[0], durations[1]) < longRoundDuration+s.getOverheadAllowance() {
			return false
		}
	}
}

func (s *Shedder) getOverheadAllowance() time.Duration {
	if time.Since(s.overheadTime) > overheadLifetime {
		return 0
	}
	return 2 * s.overhead
}

// adaptQuota sheds until the overload has ended, or has turned out to be overhead.
func (s *Shedder) adaptQuota() {
	defer s.quota.Store(0)
	var lateDurations []time.Duration // Of the latest rounds, if their quota was one.
	for quota := 1.0; ; {
		var totalCount, totalRefusalCount int32
		for periodStart := time.Now(); time.Since(periodStart) < quotaPeriod; {
			s.quota.Store(int32(quota))
			startTime, maxCount, refusalCount := time.Now(), int32(0), int32(0)
			<-s.startRound()
			for class := range s.classCounts {
				count := s.classCounts[class].Swap(0)
				maxCount, totalCount, refusalCount = max(maxCount, count), totalCount+count, refusalCount+max(count-int32(quota), 0)
			}
			totalRefusalCount += refusalCount
			duration := time.Since(startTime)
			if duration <= max(targetRoundDuration, s.overhead/2) {
				s.overhead = 0
			}
			target := targetRoundDuration + s.getOverheadAllowance() + time.Duration(refusalCount)*refusalAllowance/time.Duration(s.getCPUCount())
			if quota >= 2 || duration <= target {
				lateDurations = lateDurations[:0]
			} else if lateDurations = append(lateDurations, duration); len(lateDurations) == overheadRoundCount {
				slices.Sort(lateDurations)
				isLastAttempt := s.getOverheadAllowance() > 0 || refusalCount < minBacklogCount
				if s.overhead, s.overheadTime = min(lateDurations[overheadRoundCount/2], maxOverhead), time.Now(); isLastAttempt {
					return
				}
				lateDurations = lateDurations[:0]
			}
			// The root damps the oscillation, since most of a statement's cost arises in the next rounds. An unused quota does not grow.
			factor := math.Cbrt(float64(target) / float64(duration))
			quota = max(min(quota*factor, max(quota, 2*float64(maxCount))), 1)
		}
		if totalRefusalCount*statementsPerRefusal <= totalCount {
			return
		}
	}
}
