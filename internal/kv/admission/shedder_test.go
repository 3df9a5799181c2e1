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
	// By class, for the statements that have arrived since measuredTime.
	measuredTime  time.Time
	servedCounts  [2]int
	refusalDelays [2][]time.Duration
}

const modelStatementCost, modelRefusalCost = time.Millisecond, 20 * time.Microsecond

func runProcessModel(t *testing.T, body func(*testing.T, *processModel)) {
	synctest.Test(t, func(t *testing.T) {
		p := &processModel{tasks: make(chan func(), 1<<16), random: rand.New(rand.NewPCG(1, 1))}
		p.shedder = NewShedder(func() {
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
			p.tasks <- func() {
				if time.Sleep(modelStatementCost); isMeasured {
					p.servedCounts[class]++
				}
			}
		} else if isMeasured {
			p.refusalDelays[class] = append(p.refusalDelays[class], time.Since(arrival))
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
		func(p *processModel) { p.offerLoad(4, 200*time.Millisecond) }, // Its work takes less than minBacklogDuration.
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
