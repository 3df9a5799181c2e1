package main

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	defaultStoreMemory = 1 << 30
	// Most of a store's heap is cache and memtables without pointers, which cost
	// the collector little. The memory limit takes over once they are full.
	storeGarbageCollectionPercent = 200
	// executableBytes covers the executable's resident pages, which the Go runtime
	// does not count. It is not deducted from the first minHeapBudget bytes, because
	// a smaller limit would keep the collector running.
	executableBytes = 48 << 20
	minHeapBudget   = 128 << 20
	// The runtime's limit is soft, and bursts of allocation exceed it.
	storeRuntimeMemoryPercent = 92
	// With one P, a goroutine that blocks in fsync stops all others until the
	// runtime's monitor notices.
	minStoreProcessorCount = 2
)

// getHeapBudget returns the part of a process's memory budget that it may allocate.
func getHeapBudget(memoryBytes int64) int64 {
	return max(memoryBytes-executableBytes, min(memoryBytes, minHeapBudget))
}

// tuneStoreRuntime configures the Go runtime for a store with the given memory
// budget, except for what GOGC, GOMEMLIMIT and GOMAXPROCS set.
func tuneStoreRuntime(memoryBytes int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(storeGarbageCollectionPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(cmp.Or(memoryBytes, defaultStoreMemory) / 100 * storeRuntimeMemoryPercent)
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minStoreProcessorCount {
		runtime.GOMAXPROCS(minStoreProcessorCount)
	}
}
