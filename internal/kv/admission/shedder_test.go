package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// processModel is a process with one CPU and one queue. An admitted statement passes that queue again for most of its work.
type processModel struct {
	shedder *Shedder
	tasks   chan func()
	random  *rand.Rand
	// passCount is the number of times that an admitted statement passes the queue again.
	passCount int
	// By class, for the statements that have arrived since measuredTime.
	measuredTime  time.Time
	servedCounts  [2]int
	refusalDelays [2][]time.Duration
}

const modelStatementCost, modelRefusalCost = time.Millisecond, 20 * time.Microsecond

func runProcessModel(t *testing.T, body func(*testing.T, *processModel)) {
	synctest.Test(t, func(t *testing.T) {
		p := &processModel{tasks: make(chan func(), 1<<16), random: rand.New(rand.NewPCG(1, 1)), passCount: 1}
		p.shedder = NewShedder(func() int { return 1 }, func() {
			ended := make(chan struct{})
			p.tasks <- func() { close(ended) }
			<-ended
		})
		go func() {
			for task := <-p.tasks; task != nil; task = <-p.tasks {
				task()
			}
		}()
		defer func() { p.tasks <- nil }()
		defer time.Sleep(time.Minute)
		body(t, p)
	})
}

// offerLoad sends statements of class 0 for the given multiple of the capacity, and 50 a second of class 1.
func (p *processModel) offerLoad(load float64, duration time.Duration) {
	interval := time.Duration(float64(modelStatementCost) / load)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += interval {
		if p.submitStatement(0); elapsed%(20*time.Millisecond) < interval {
			p.submitStatement(1)
		}
		time.Sleep(time.Duration(p.random.ExpFloat64() * float64(interval)))
	}
}

func (p *processModel) submitStatement(class uint8) {
	arrival := time.Now()
	isMeasured := !arrival.Before(p.measuredTime)
	p.tasks <- func() {
		if time.Sleep(modelRefusalCost); !p.shedder.RecordStatement() || p.shedder.Admits(class) {
			p.submitPass(class, isMeasured, p.passCount)
		} else if isMeasured {
			p.refusalDelays[class] = append(p.refusalDelays[class], time.Since(arrival))
		}
	}
}

func (p *processModel) submitPass(class uint8, isMeasured bool, remainingCount int) {
	p.tasks <- func() {
		if time.Sleep(modelStatementCost / time.Duration(p.passCount)); remainingCount > 1 {
			p.submitPass(class, isMeasured, remainingCount-1)
		} else if isMeasured {
			p.servedCounts[class]++
		}
	}
}

// drainQueue makes the counts safe to read.
func (p *processModel) drainQueue() {
	p.shedder.waitForReadyWork()
	p.shedder.waitForReadyWork()
}

func TestShedderRefusesTheFrequentClassAtOnce(t *testing.T) {
	runProcessModel(t, func(t *testing.T, p *processModel) {
		p.measuredTime = time.Now().Add(4 * time.Second)
		p.offerLoad(3, 7*time.Second)
		p.drainQueue()
		require.Greater(t, p.servedCounts[0]+p.servedCounts[1], 2700)
		require.Less(t, slices.Max(p.refusalDelays[0]), 100*time.Millisecond)
		require.Empty(t, p.refusalDelays[1])
		p.offerLoad(0.7, 1500*time.Millisecond)
		require.False(t, p.shedder.RecordStatement())
	})
}

func TestShedderAdmitsTheBacklogOfABurstOrAPause(t *testing.T) {
	for _, startBacklog := range []func(*processModel){
		func(p *processModel) { p.offerLoad(4, 300*time.Millisecond) },
		func(p *processModel) { p.tasks <- func() { time.Sleep(800 * time.Millisecond) } },
	} {
		runProcessModel(t, func(t *testing.T, p *processModel) {
			p.offerLoad(0.6, time.Second)
			startBacklog(p)
			p.offerLoad(0.6, 5*time.Second)
			p.drainQueue()
			require.Zero(t, len(p.refusalDelays[0]))
		})
	}
}

// For 2.5 s the host withholds half of the CPU. The backlog grows, but no statement waits for minBacklogDuration.
func TestShedderAdmitsTheBacklogOfWithheldCPUTime(t *testing.T) {
	for seed := range uint64(5) {
		runProcessModel(t, func(t *testing.T, p *processModel) {
			p.random = rand.New(rand.NewPCG(seed, 1))
			for range 25 {
				p.tasks <- func() { time.Sleep(50 * time.Millisecond) }
				p.offerLoad(0.7, 100*time.Millisecond)
			}
			p.offerLoad(0.7, 3*time.Second)
			p.drainQueue()
			require.Zero(t, len(p.refusalDelays[0]), "seed %d", seed)
		})
	}
}

// startClosedLoop runs statement on the model's CPU again and again, each time at the end of the queue, until duration has passed.
func (p *processModel) startClosedLoop(duration time.Duration, statement func(repeat func())) {
	endTime := time.Now().Add(duration)
	var repeat func()
	repeat = func() {
		if time.Now().Before(endTime) {
			p.tasks <- func() { statement(repeat) }
		}
	}
	repeat()
}

func TestShedderServesClientsThatRetryAtOnce(t *testing.T) {
	runProcessModel(t, func(t *testing.T, p *processModel) {
		measuredTime, servedCount := time.Now().Add(8*time.Second), 0
		for range 2000 {
			p.startClosedLoop(10*time.Second, func(repeat func()) {
				if time.Sleep(modelRefusalCost); p.shedder.RecordStatement() && !p.shedder.Admits(0) {
					repeat()
					return
				}
				p.tasks <- func() {
					if time.Sleep(modelStatementCost); time.Now().After(measuredTime) {
						servedCount++
					}
					repeat()
				}
			})
		}
		time.Sleep(10 * time.Second)
		p.drainQueue()
		require.Greater(t, servedCount, 1000, "half of the capacity")
	})
}

// Five queries take time slices of 20 ms, so no round is short.
func TestSheddingEndsAfterOverloadBesideLongQueries(t *testing.T) {
	runProcessModel(t, func(t *testing.T, p *processModel) {
		p.measuredTime = time.Now().Add(9 * time.Second)
		for range 5 {
			p.startClosedLoop(12*time.Second, func(repeat func()) {
				time.Sleep(20 * time.Millisecond)
				repeat()
			})
		}
		p.offerLoad(3, 5*time.Second)
		p.offerLoad(0.2, 7*time.Second)
		p.drainQueue()
		require.Zero(t, len(p.refusalDelays[0])+len(p.refusalDelays[1]))
	})
}

// A statement with ten dependent reads passes the queue ten times, so the admitted backlog lasts for over overheadRoundCount rounds.
func TestShedderKeepsTheQueueShortAfterALongBacklog(t *testing.T) {
	runProcessModel(t, func(t *testing.T, p *processModel) {
		p.passCount, p.measuredTime = 10, time.Now().Add(9*time.Second)
		p.offerLoad(2, 12*time.Second)
		time.Sleep(time.Minute)
		p.drainQueue()
		require.Greater(t, p.servedCounts[0]+p.servedCounts[1], 2400)
		require.Less(t, slices.Max(p.refusalDelays[0]), 150*time.Millisecond)
	})
}
