package main

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/hotsplit/hotsplit/internal/osutil"
)

const (
	minProcessorCount     = 2
	processorSamplePeriod = 100 * time.Millisecond
	// targetProcessorUtilization leaves room for bursts within a sample period.
	targetProcessorUtilization = 0.7
	// processorReleaseDelay is how long the load must be lower before a processor goes.
	processorReleaseDelay = time.Second
)

// adaptProcessorCount keeps GOMAXPROCS just above the CPU time in use until ctx ends.
// The Go scheduler wakes an idle thread for almost every request if it has one, which
// costs more than the request. See journal/store-cpu.md.
func adaptProcessorCount(ctx context.Context) {
	maxCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || maxCount <= minProcessorCount {
		return
	}
	ticker := time.NewTicker(processorSamplePeriod)
	defer ticker.Stop()
	count, lastSample, lastCPUTime, lastNeeded := maxCount, time.Now(), osutil.GetProcessCPUTime(), time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), osutil.GetProcessCPUTime()
		usedCores := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastSample))
		lastSample, lastCPUTime = now, cpuTime
		needed := min(max(int(math.Ceil(usedCores/targetProcessorUtilization)), minProcessorCount), maxCount)
		if needed >= count || now.Sub(lastNeeded) > processorReleaseDelay {
			count, lastNeeded = needed, now
			runtime.GOMAXPROCS(count)
		}
	}
}
