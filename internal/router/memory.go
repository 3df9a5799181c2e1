package router

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// A router that runs no statement and allocates less than idleAllocationBytes in
// idleCheckInterval is idle. It returns its garbage once that exceeds minReleaseBytes.
const (
	idleCheckInterval   = 5 * time.Second
	idleAllocationBytes = 512 << 10
	minReleaseBytes     = 8 << 20
)

// ReleaseMemoryWhenIdle returns free memory to the operating system after each
// burst of work, until ctx ends. The Go runtime alone takes minutes to do so. It
// acts on the whole process, which should therefore run only a router.
func (r *Router) ReleaseMemoryWhenIdle(ctx context.Context) {
	ticker := time.NewTicker(idleCheckInterval)
	defer ticker.Stop()
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var allocatedAtCheck, allocatedAtRelease, statementsAtCheck uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		runtimemetrics.Read(sample)
		allocated, totals := sample[0].Value.Uint64(), r.metrics.readTotals()
		statementCount := totals.reads[len(totals.reads)-1] + totals.writes[len(totals.writes)-1]
		isIdle := statementCount == statementsAtCheck && allocated-allocatedAtCheck < idleAllocationBytes
		if isIdle && (allocatedAtRelease == 0 || allocated-allocatedAtRelease > minReleaseBytes) {
			runtime.GC() // A sync.Pool keeps its contents through one collection.
			debug.FreeOSMemory()
			unmapExecutablePages()
			allocatedAtRelease = allocated
		}
		allocatedAtCheck, statementsAtCheck = allocated, statementCount
	}
}
