package main

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/hotsplit/hotsplit/internal/osutil"
)

const (
	loadSamplePeriod = 100 * time.Millisecond
	// releaseDelay is how long the load must be lower before a processor or memory goes.
	releaseDelay = time.Second

	minProcessorCount = 2
	// targetProcessorUtilization leaves room for bursts within a sample period.
	targetProcessorUtilization = 0.7

	// A router is busy while it uses minBusyCPUs. Its heap may then grow by at least
	// busyHeapGrowthBytes between collections.
	minBusyCPUs           = 0.25
	busyHeapGrowthBytes   = 64 << 20
	defaultGarbagePercent = 100
	// minLiveBytes is the least heap size to which the runtime applies its percentage.
	minLiveBytes = 4 << 20
)

// adaptRouterRuntime fits the Go runtime to the CPU time in use until ctx ends, except
// for what GOMAXPROCS and GOGC set. See journal/router-cpu.md.
func adaptRouterRuntime(ctx context.Context) {
	processors, heap := newProcessorTuner(), newHeapTuner()
	ticker := time.NewTicker(loadSamplePeriod)
	defer ticker.Stop()
	lastSample, lastCPUTime := time.Now(), osutil.GetProcessCPUTime()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), osutil.GetProcessCPUTime()
		usedCPUs := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastSample))
		lastSample, lastCPUTime = now, cpuTime
		processors.adapt(now, usedCPUs)
		heap.adapt(now, usedCPUs)
	}
}

// processorTuner keeps GOMAXPROCS just above the CPUs in use. The Go scheduler wakes an
// idle thread for almost every request if it has one, which costs more than the request.
type processorTuner struct {
	count, minCount, maxCount int
	lastNeeded                time.Time
}

func newProcessorTuner() *processorTuner {
	count := runtime.GOMAXPROCS(0)
	t := &processorTuner{count: count, minCount: min(count, minProcessorCount), maxCount: count}
	if os.Getenv("GOMAXPROCS") != "" {
		t.minCount = count
	}
	return t
}

func (t *processorTuner) adapt(now time.Time, usedCPUs float64) {
	needed := min(max(int(math.Ceil(usedCPUs/targetProcessorUtilization)), t.minCount), t.maxCount)
	if needed < t.count && now.Sub(t.lastNeeded) <= releaseDelay {
		return
	}
	if t.lastNeeded = now; needed != t.count {
		t.count = needed
		runtime.GOMAXPROCS(needed)
	}
}

// heapTuner trades memory for CPU time and latency while the router is busy. The live
// heap is so small that the default would collect several times a second.
type heapTuner struct {
	isPercentFixed bool
	percent        int
	lastBusy       time.Time
}

func newHeapTuner() *heapTuner {
	return &heapTuner{isPercentFixed: os.Getenv("GOGC") != "", percent: defaultGarbagePercent}
}

func (t *heapTuner) adapt(now time.Time, usedCPUs float64) {
	if usedCPUs >= minBusyCPUs {
		t.lastBusy = now
	}
	percent := defaultGarbagePercent
	if now.Sub(t.lastBusy) <= releaseDelay {
		// The runtime applies the percentage to the sum of these.
		samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
		runtimemetrics.Read(samples)
		liveBytes := samples[0].Value.Uint64() + samples[1].Value.Uint64() + samples[2].Value.Uint64()
		percent = max(percent, int(100*busyHeapGrowthBytes/max(liveBytes, minLiveBytes)))
	}
	// Each change stops the world, so small ones are skipped.
	isNeeded := 4*percent > 5*t.percent || 5*percent < 4*t.percent || percent == defaultGarbagePercent && percent != t.percent
	if isNeeded && !t.isPercentFixed {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
}
