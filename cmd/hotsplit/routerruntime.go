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
	loadSamplePeriod = 100 * time.Millisecond
	// releaseDelay is how long the load must be lower before a processor or memory goes.
	releaseDelay = time.Second

	minProcessorCount = 2
	// targetProcessorUtilization is low because a thread that waits for a shared CPU
	// holds its processor without using CPU time.
	targetProcessorUtilization = 0.45

	// While a router uses minBusyCPUs, its heap may grow by busyHeapGrowthBytes between
	// collections. The live heap is so small that the default collects every second.
	minBusyCPUs         = 0.25
	busyHeapGrowthBytes = 64 << 20
)

// adaptRouterRuntime fits the Go runtime to the CPU time in use until ctx ends, except
// for what GOMAXPROCS and GOGC set. It keeps GOMAXPROCS in proportion to that time, because
// the scheduler wakes an idle thread for almost every request if it has one, which costs
// more than the request. See journal/store-cpu.md and journal/router-cpu.md.
func adaptRouterRuntime(ctx context.Context) {
	maxCount, isCountFixed := runtime.GOMAXPROCS(0), os.Getenv("GOMAXPROCS") != ""
	ticker := time.NewTicker(loadSamplePeriod)
	defer ticker.Stop()
	lastSample, lastCPUTime := time.Now(), osutil.GetProcessCPUTime()
	var lastNeeded, lastBusy time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), osutil.GetProcessCPUTime()
		usedCPUs := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastSample))
		lastSample, lastCPUTime = now, cpuTime

		needed := min(max(int(math.Ceil(usedCPUs/targetProcessorUtilization)), minProcessorCount), maxCount)
		if !isCountFixed && (needed >= runtime.GOMAXPROCS(0) || now.Sub(lastNeeded) > releaseDelay) {
			lastNeeded = now
			runtime.GOMAXPROCS(needed)
		}
		if usedCPUs >= minBusyCPUs {
			lastBusy = now
		}
		if now.Sub(lastBusy) <= releaseDelay {
			osutil.SetMinHeapGrowth(busyHeapGrowthBytes)
		} else {
			osutil.SetMinHeapGrowth(0)
		}
	}
}
