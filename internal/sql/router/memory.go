package router

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"google.golang.org/protobuf/proto"
)

// A router that runs no statement in idleCheckInterval is idle. It returns its
// garbage, as from route changes, each time that exceeds minReleaseBytes.
const (
	idleCheckInterval = 5 * time.Second
	minReleaseBytes   = 4 << 20
)

// ReleaseMemoryWhenIdle returns free memory to the operating system after each
// burst of work, until ctx ends. The Go runtime alone takes minutes to do so. It
// acts on the whole process, which should therefore run only a router.
func (r *Router) ReleaseMemoryWhenIdle(ctx context.Context) {
	ticker := time.NewTicker(idleCheckInterval)
	defer ticker.Stop()
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var allocatedAtRelease uint64
	totalsAtCheck := r.metrics.readTotals()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		runtimemetrics.Read(sample)
		allocated, totals := sample[0].Value.Uint64(), r.metrics.readTotals()
		if proto.Equal(totals, totalsAtCheck) && (allocatedAtRelease == 0 || allocated-allocatedAtRelease > minReleaseBytes) {
			runtime.GC() // A sync.Pool keeps its contents through one collection.
			debug.FreeOSMemory()
			unmapExecutablePages()
			allocatedAtRelease = allocated
		}
		totalsAtCheck = totals
	}
}
