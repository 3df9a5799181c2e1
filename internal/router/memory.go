package router

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// ballastBytes of untouched memory count as live heap but take no pages. A
	// router's real live heap is a few megabytes, which alone would start a
	// collection many times a second. A higher GOGC would instead multiply the
	// memory of large statements too.
	ballastBytes = 32 << 20

	// A process that allocates less than idleAllocationBytes in idleCheckInterval
	// is idle. It returns its garbage to the operating system once that exceeds
	// minReleaseBytes.
	idleCheckInterval   = 5 * time.Second
	idleAllocationBytes = 512 << 10
	minReleaseBytes     = 8 << 20
)

// TuneGarbageCollector configures the Go runtime of a process that runs only a
// router, until the process exits. It does nothing if the environment sets GOGC.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") != "" {
		return
	}
	ballast := make([]byte, ballastBytes)
	go func() {
		releaseMemoryWhenIdle()
		runtime.KeepAlive(ballast)
	}()
}

func releaseMemoryWhenIdle() {
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var allocatedAtCheck, allocatedAtRelease uint64
	for range time.Tick(idleCheckInterval) {
		runtimemetrics.Read(sample)
		allocated := sample[0].Value.Uint64()
		if allocated-allocatedAtCheck < idleAllocationBytes && allocated-allocatedAtRelease > minReleaseBytes {
			runtime.GC() // A sync.Pool keeps its contents through one collection.
			debug.FreeOSMemory()
			allocatedAtRelease = allocated
		}
		allocatedAtCheck = allocated
	}
}
