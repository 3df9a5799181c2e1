package main

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	loadSamplePeriod = 100 * time.Millisecond
	// A process that used less than minActiveCPUs samples less often, to save wake-ups.
	idleSamplePeriod = 500 * time.Millisecond
	minActiveCPUs    = 0.1
	// One processor serves up to maxSingleProcessorCPUs, because its batches grow with its load. Two serve
	// up to maxTwoProcessorCPUs. Each further one adds only cpusPerProcessor, because a thread that waits
	// for a shared CPU holds its processor without using CPU time.
	maxSingleProcessorCPUs = 0.9
	maxTwoProcessorCPUs    = 1.45
	cpusPerProcessor       = 0.45
	// processorReleaseDelay is how long the load must be lower before a processor goes.
	processorReleaseDelay = time.Second
	// minLongWorkYields in one sample period are about 4 ms of a scan, a flush or a copy.
	minLongWorkYields = 16
)

// isProcessorCountFixed is read at start, because getCPUQuota removes the variable.
var isProcessorCountFixed = os.Getenv("GOMAXPROCS") != ""

// processorSizer keeps GOMAXPROCS as low as the CPU time in use allows, unless the environment
// sets it. The scheduler wakes an idle thread for almost every request if it has an idle
// processor, which costs more than the request. See journal/single-processor.md.
type processorSizer struct {
	maxCount int
	// longWorkCount is the minimum while long work runs, so that it does not delay the requests.
	longWorkCount int
	// Long work is minYieldCount yields in one sample period. A processor goes once it was not needed for releaseDelay.
	minYieldCount int64
	releaseDelay  time.Duration
	lastNeeded    time.Time
	yieldCount    atomic.Int64 // Since the last sample.
	hasLongWork   chan struct{}

	mu               sync.Mutex
	preemptibleCount int // The calls of runPreemptibly in progress. Guarded by mu.
}

func newProcessorSizer(longWorkCount int) *processorSizer {
	return &processorSizer{
		maxCount: runtime.GOMAXPROCS(0), longWorkCount: longWorkCount, hasLongWork: make(chan struct{}, 1),
		minYieldCount: minLongWorkYields, releaseDelay: processorReleaseDelay,
	}
}

// newYield returns an osutil.NewYield that also reports the long work of its callers.
func (s *processorSizer) newYield() func() {
	yield := osutil.NewYield()
	return func() {
		if s.yieldCount.Add(1) == s.minYieldCount {
			wait.Notify(s.hasLongWork)
		}
		yield()
	}
}

// reportLongWork lets run add the processors before its caller continues.
func (s *processorSizer) reportLongWork() {
	if s.yieldCount.Load() < s.minYieldCount {
		s.yieldCount.Add(s.minYieldCount)
		wait.Notify(s.hasLongWork)
		runtime.Gosched()
	}
}

// runPreemptibly gives a process with one CPU a second processor during work. The kernel then lets the
// requests interrupt it, which Go would do only every 10 ms. With more CPUs, reportLongWork has added one.
func (s *processorSizer) runPreemptibly(work func()) {
	if s.maxCount == 1 && !isProcessorCountFixed {
		s.addPreemptibleCalls(1)
		defer s.addPreemptibleCalls(-1)
	}
	work()
}

func (s *processorSizer) addPreemptibleCalls(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.preemptibleCount += count
	runtime.GOMAXPROCS(1 + min(s.preemptibleCount, 1))
}

// run adapts GOMAXPROCS until ctx ends. It calls visit with the CPUs that this process used in each period.
func (s *processorSizer) run(ctx context.Context, visit func(usedCPUs float64)) {
	lastSample, lastCPUTime, timer := time.Now(), osutil.GetProcessCPUTime(), time.NewTimer(loadSamplePeriod)
	defer timer.Stop()
	osutil.SetLongWorkHandler(s.reportLongWork)
	for usedCPUs := 0.0; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.hasLongWork:
			s.resize(s.countProcessors(usedCPUs, true))
			timer.Reset(max(loadSamplePeriod-time.Since(lastSample), 0))
		case <-timer.C:
			now, cpuTime := time.Now(), osutil.GetProcessCPUTime()
			usedCPUs = float64(cpuTime-lastCPUTime) / float64(now.Sub(lastSample))
			s.resize(s.countProcessors(usedCPUs, s.yieldCount.Swap(0) >= s.minYieldCount))
			visit(usedCPUs)
			period := loadSamplePeriod
			if usedCPUs < minActiveCPUs {
				period = idleSamplePeriod
			}
			timer.Reset(period)
			lastSample, lastCPUTime = now, cpuTime
		}
	}
}

// countProcessors returns how many processors a process needs that uses usedCPUs.
func (s *processorSizer) countProcessors(usedCPUs float64, hasLongWork bool) int {
	count := 1
	if usedCPUs > maxSingleProcessorCPUs {
		count = 2 + int(math.Ceil(max(usedCPUs-maxTwoProcessorCPUs, 0)/cpusPerProcessor))
	}
	if hasLongWork {
		count = max(count, s.longWorkCount)
	}
	return min(count, s.maxCount)
}

func (s *processorSizer) resize(neededCount int) {
	if !isProcessorCountFixed && (neededCount >= runtime.GOMAXPROCS(0) || time.Since(s.lastNeeded) > s.releaseDelay) {
		s.lastNeeded = time.Now()
		runtime.GOMAXPROCS(neededCount)
	}
}
