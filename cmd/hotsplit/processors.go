package main

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	loadSamplePeriod = 100 * time.Millisecond
	// A process that used less than minActiveCPUs samples less often, to save wake-ups.
	idleSamplePeriod = 500 * time.Millisecond
	minActiveCPUs    = 0.05
	// targetProcessorUtilization is low because a thread that waits for a shared CPU
	// holds its processor without using CPU time.
	targetProcessorUtilization = 0.45
)

// isProcessorCountFixed is read at start, because getCPUQuota removes the variable.
var isProcessorCountFixed = os.Getenv("GOMAXPROCS") != ""

// sampleCPUUsage calls visit with the CPUs that this process used in each period, until ctx ends.
func sampleCPUUsage(ctx context.Context, visit func(usedCPUs float64)) {
	lastSample, lastCPUTime := time.Now(), osutil.GetProcessCPUTime()
	for period := loadSamplePeriod; wait.Sleep(ctx, period) == nil; {
		now, cpuTime := time.Now(), osutil.GetProcessCPUTime()
		usedCPUs := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastSample))
		visit(usedCPUs)
		if period = loadSamplePeriod; usedCPUs < minActiveCPUs {
			period = idleSamplePeriod
		}
		lastSample, lastCPUTime = now, cpuTime
	}
}

// processorSizer keeps GOMAXPROCS in proportion to the CPU time in use, unless the
// environment sets it. The scheduler wakes an idle thread for almost every request if it
// has one, which costs more than the request. See journal/store-cpu.md and journal/router-cpu.md.
type processorSizer struct {
	minCount, maxCount int
	// releaseDelay is how long the load must be lower before a processor goes.
	releaseDelay time.Duration
	lastNeeded   time.Time
}

func (s *processorSizer) resize(usedCPUs float64) {
	needed := min(max(int(math.Ceil(usedCPUs/targetProcessorUtilization)), s.minCount), s.maxCount)
	if !isProcessorCountFixed && (needed >= runtime.GOMAXPROCS(0) || time.Since(s.lastNeeded) > s.releaseDelay) {
		s.lastNeeded = time.Now()
		runtime.GOMAXPROCS(needed)
	}
}
