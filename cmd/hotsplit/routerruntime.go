package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	defaultRouterMemory = 2 << 30
	minRouterMemory     = 256 << 20

	minRouterProcessorCount = 2
	// routerReleaseDelay is how long the load must be lower before a processor or memory goes.
	routerReleaseDelay = time.Second

	// While a router uses minBusyCPUs, its heap may grow by busyHeapGrowthBytes between
	// collections. The live heap is so small that the default collects every second.
	minBusyCPUs         = 0.25
	busyHeapGrowthBytes = 64 << 20
)

// adaptRouterRuntime fits the Go runtime to the CPU time in use until ctx ends, except
// for what GOMAXPROCS and GOGC set. See journal/router-cpu.md.
func adaptRouterRuntime(ctx context.Context) {
	sizer := processorSizer{minCount: minRouterProcessorCount, maxCount: runtime.GOMAXPROCS(0), releaseDelay: routerReleaseDelay}
	var lastBusy time.Time
	sampleCPUUsage(ctx, func(usedCPUs float64) {
		sizer.resize(usedCPUs)
		if usedCPUs >= minBusyCPUs {
			lastBusy = time.Now()
		}
		if time.Since(lastBusy) <= routerReleaseDelay {
			osutil.SetMinHeapGrowth(busyHeapGrowthBytes)
		} else {
			osutil.SetMinHeapGrowth(0)
		}
	})
}

// limitRouterMemory sets the Go runtime's limit, unless GOMEMLIMIT does, and returns the part of
// memoryBytes that connections may reserve. The rest is for garbage, routes and cached plans.
func limitRouterMemory(memoryBytes int64) int64 {
	heapBudget := getHeapBudget(memoryBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		// The limit is soft, and large statements allocate in bursts.
		debug.SetMemoryLimit(heapBudget * 4 / 5)
	}
	return heapBudget / 2
}
