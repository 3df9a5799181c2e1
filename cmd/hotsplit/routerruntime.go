package main

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	defaultRouterMemory = 2 << 30
	minRouterMemory     = 256 << 20

	// A router with a long statement has a processor for it, and one for the others.
	routerLongWorkProcessorCount = 2
	// routerReleaseDelay is how long the load must be lower before memory goes.
	routerReleaseDelay = time.Second

	// While a router uses minBusyCPUs, its heap may grow by busyHeapGrowthBytes between
	// collections. The live heap is so small that the default collects every second.
	minBusyCPUs         = 0.25
	busyHeapGrowthBytes = 64 << 20
	// From minVeryBusyCPUs, a collection takes a processor that the requests need, for about 10 ms. The memory limit still applies.
	minVeryBusyCPUs         = 1
	veryBusyHeapGrowthBytes = 192 << 20
)

// adaptRouterRuntime fits the Go runtime to the CPU time in use until ctx ends, except
// for what GOMAXPROCS and GOGC set. See journal/router-cpu.md.
func adaptRouterRuntime(ctx context.Context, sizer *processorSizer) {
	var lastBusy, lastVeryBusy time.Time
	sizer.run(ctx, func(usedCPUs float64) {
		if usedCPUs >= minBusyCPUs {
			lastBusy = time.Now()
		}
		if usedCPUs >= minVeryBusyCPUs {
			lastVeryBusy = lastBusy
		}
		switch {
		case time.Since(lastVeryBusy) <= routerReleaseDelay:
			osutil.SetMinHeapGrowth(veryBusyHeapGrowthBytes)
		case time.Since(lastBusy) <= routerReleaseDelay:
			osutil.SetMinHeapGrowth(busyHeapGrowthBytes)
		default:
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
