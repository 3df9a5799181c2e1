package main

import (
	"math"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"go.uber.org/automaxprocs/maxprocs"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// quotaRefreshInterval applies because a container can be resized while it runs.
const quotaRefreshInterval = 5 * time.Second

// getCPUQuota returns the CPUs that the process's control group allows, or infinity.
func getCPUQuota() float64 {
	// The library reads no quota while this is set. The runtime has already applied it.
	_ = os.Unsetenv("GOMAXPROCS")
	quota := math.Inf(1)
	// The callback is the library's only way to return the quota. It keeps GOMAXPROCS.
	_, _ = maxprocs.Set(maxprocs.RoundQuotaFunc(func(cpuCount float64) int {
		quota = cpuCount
		return runtime.GOMAXPROCS(0)
	}))
	return quota
}

// newUtilizationSampler returns a function that reports, since its previous call, the
// used fraction of this process's CPUs or of its CPU quota, whichever is larger.
func newUtilizationSampler() func() float64 {
	var quota float64
	sampleCPUs, quotaRefreshes := newCPUSampler(), rate.Sometimes{Interval: quotaRefreshInterval}
	lastTime, lastCPUTime, lastPollTime := time.Now(), osutil.GetProcessCPUTime(), osutil.GetPollTime()
	return func() float64 {
		quotaRefreshes.Do(func() { quota = getCPUQuota() })
		now, cpuTime, pollTime, usage := time.Now(), osutil.GetProcessCPUTime(), osutil.GetPollTime(), sampleCPUs()
		elapsed := float64(max(1, now.Sub(lastTime)))
		usedCPUCount, pollingCPUCount := float64(cpuTime-lastCPUTime)/elapsed, float64(pollTime-lastPollTime)/elapsed
		lastTime, lastCPUTime, lastPollTime = now, cpuTime, pollTime
		return max(0, (usage.busyCount-pollingCPUCount)/max(usage.busyCount+usage.idleCount, 1), min(1, usedCPUCount/quota))
	}
}

// newCPUSampler returns a function that reports the usage, since
// its previous call, of the CPUs that this process may use, whichever process kept
// them busy. It reports zeros if the kernel does not tell.
func newCPUSampler() func() cpuUsage {
	var lastBusy, lastTotal float64
	return func() cpuUsage {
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
			return cpuUsage{}
		}
		busyCount := float64(len(cpus)) * busyDelta / totalDelta
		return cpuUsage{busyCount: busyCount, idleCount: float64(len(cpus)) - busyCount}
	}
}
