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
	// The rest of the budget is for memory that the Go runtime does not count,
	// such as the executable.
	storeRuntimeMemoryPercent = 90
	// With one P, a goroutine that blocks in fsync stops all others until the
	// runtime's monitor notices.
	minStoreProcessorCount = 2
)

// tuneStoreRuntime configures the Go runtime for a store with the given memory
// budget, except for what GOGC, GOMEMLIMIT and GOMAXPROCS set.
func tuneStoreRuntime(memoryBytes int64) {
	adviseHugePages(memoryBytes / 100 * storeRuntimeMemoryPercent)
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
