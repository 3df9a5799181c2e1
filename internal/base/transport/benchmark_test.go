package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// BenchmarkCall echoes 200 bytes on loopback. The CPU time covers both ends.
func BenchmarkCall(b *testing.B) {
	for _, shape := range []struct{ callerCount, connectionCount int }{{1, 1}, {16, 16}, {16, 1}, {256, 1}, {256, 12}} {
		b.Run(fmt.Sprintf("callers=%d/connections=%d", shape.callerCount, shape.connectionCount), func(b *testing.B) {
			addresses := make([]string, shape.connectionCount)
			for i := range addresses {
				_, addresses[i] = startServer(b, TCP{})
			}
			pool, payload := newTestPool(b, TCP{}), make([]byte, 200)
			var callCount atomic.Int64
			var group sync.WaitGroup
			b.ReportAllocs()
			b.ResetTimer()
			startCPU := osutil.GetProcessCPUTime()
			for caller := range shape.callerCount {
				group.Go(func() {
					for callCount.Add(1) <= int64(b.N) {
						if err := callEcho(b.Context(), pool, addresses[caller%len(addresses)], payload); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(osutil.GetProcessCPUTime()-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkSparseCall lets both ends go idle between calls.
func BenchmarkSparseCall(b *testing.B) {
	_, address := startServer(b, TCP{})
	pool, payload := newTestPool(b, TCP{}), make([]byte, 200)
	startCPU := osutil.GetProcessCPUTime()
	for b.Loop() {
		time.Sleep(time.Millisecond)
		if err := callEcho(b.Context(), pool, address, payload); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(osutil.GetProcessCPUTime()-startCPU)/float64(b.N), "cpu-ns/op")
}

// BenchmarkLargeCall echoes the size of a snapshot chunk.
func BenchmarkLargeCall(b *testing.B) {
	_, address := startServer(b, TCP{})
	pool, payload := newTestPool(b, TCP{}), make([]byte, 400<<10)
	b.ReportAllocs()
	for b.Loop() {
		if err := callEcho(b.Context(), pool, address, payload); err != nil {
			b.Fatal(err)
		}
	}
}
