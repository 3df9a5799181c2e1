package main

import (
	"cmp"
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	defaultStoreMemory = 1 << 30
	// Most of a store's heap is cache and memtables without pointers, which cost
	// the collector little. Growth costs more: each allocation then touches a new page.
	// See journal/background-work.md.
	storeGarbageCollectionPercent = 25
	// Cold reads allocate a block each, at a rate that does not depend on the budget. A small
	// heap, which is about half of it, may therefore grow by this much between collections.
	minStoreHeapGrowthBytes = 64 << 20
	// executableBytes covers the executable's resident pages, which the Go runtime
	// does not count. It is not deducted from the first minHeapBudget bytes, because
	// a smaller limit would keep the collector running.
	executableBytes = 48 << 20
	minHeapBudget   = 128 << 20
	// The runtime's limit is soft, and bursts of allocation exceed it.
	storeRuntimeMemoryPercent = 92
	// minQuotaCPUCount is the runtime's smallest default under a quota.
	minQuotaCPUCount = 2
	// A store with long work has a processor each for it, the requests and the log.
	storeLongWorkProcessorCount = 3
	// A store always has some short scans and bursts, and coalesces its wake-ups only on one processor. So it takes
	// further ones only after about 24 ms of long work, and returns them sooner than a router. See journal/wake-ups.md.
	minStoreLongWorkYields     = 96
	storeProcessorReleaseDelay = 250 * time.Millisecond
)

func newStoreProcessorSizer() *processorSizer {
	sizer := newProcessorSizer(storeLongWorkProcessorCount)
	sizer.minYieldCount, sizer.releaseDelay = minStoreLongWorkYields, storeProcessorReleaseDelay
	return sizer
}

// cpuUsage holds mean numbers of CPUs.
type cpuUsage struct{ busyCount, idleCount float64 }

// getHeapBudget returns the part of a process's memory budget that it may allocate.
func getHeapBudget(memoryBytes int64) int64 {
	return max(memoryBytes-executableBytes, min(memoryBytes, minHeapBudget))
}

// tuneStoreRuntime configures the Go runtime for a store with the given memory
// budget, except for what GOGC, GOMEMLIMIT and GOMAXPROCS set, and adapts it until ctx
// ends. It returns the number of CPUs that the store may use.
func tuneStoreRuntime(ctx context.Context, memoryBytes int64, sizer *processorSizer) int {
	memoryBytes = cmp.Or(memoryBytes, defaultStoreMemory)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(max(storeGarbageCollectionPercent, int(100*minStoreHeapGrowthBytes/(memoryBytes/2))))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryBytes / 100 * storeRuntimeMemoryPercent)
	}
	go pollDuringSweeps(ctx)
	if sizer.maxCount > 1 {
		go sizer.run(ctx, func(float64) {})
	}
	// The runtime derives its default from the quota in the same way.
	quotaCount := max(math.Ceil(getCPUQuota()), minQuotaCPUCount)
	return int(min(float64(runtime.NumCPU()), float64(sizer.maxCount), quotaCount))
}
