package main

import (
	"runtime/debug"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/cluster"
)

// adviseHugePages asks the kernel to back the next byteCount bytes of the Go heap
// with huge pages, which most distributions provide only on request. Memtable
// searches are bound by TLB misses. The region is freed untouched, and the
// allocator then reuses it before it grows the heap. See journal/store-cpu.md.
func adviseHugePages(byteCount int64) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // Fails if the kernel has none.
	debug.FreeOSMemory()
}

// newUtilizationSampler returns a function that reports the busy fraction, since
// its previous call, of the CPUs that this process may use, whichever process kept
// them busy. It reports zero if the kernel does not tell.
func newUtilizationSampler() func() float64 {
	var lastBusy, lastTotal float64
	return func() float64 {
		cpus, _ := cluster.GetCPUAffinity()
		statistics, _ := procfs.NewStat() //nolint:staticcheck // The replacement only adds a mount point parameter.
		var busy, total float64
		for _, cpu := range cpus {
			times := statistics.CPU[int64(cpu)]
			cpuBusy := times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
			busy, total = busy+cpuBusy, total+cpuBusy+times.Idle+times.Iowait
		}
		busyDelta, totalDelta := busy-lastBusy, total-lastTotal
		lastBusy, lastTotal = busy, total
		if totalDelta <= 0 {
			return 0
		}
		return busyDelta / totalDelta
	}
}
