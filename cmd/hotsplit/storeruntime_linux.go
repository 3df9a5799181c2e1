package main

import (
	"github.com/prometheus/procfs"

	"github.com/hotsplit/hotsplit/internal/cluster"
)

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
