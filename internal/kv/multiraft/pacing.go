package multiraft

import (
	"sync/atomic"
	"time"
)

// A log write, and a round of read confirmations, costs about the same CPU time for
// one request as for ten: system calls and wake-ups on up to three stores. So the
// busier the CPUs, the longer a store collects requests. With idle CPUs, or with
// one request at a time, it never waits. See journal/store-cpu.md.
const (
	// The interval grows linearly from zero to its maximum between these utilizations.
	minPacedUtilization = 0.35
	maxPacedUtilization = 0.75
	maxLogWriteInterval = 6 * time.Millisecond
	maxConfirmInterval  = time.Millisecond
	utilizationPeriod   = 200 * time.Millisecond
)

// pacer turns CPU utilization into the intervals between batches.
type pacer struct {
	getUtilization func() float64
	percent        atomic.Int64 // Of the maximum intervals.
	isUsed         atomic.Bool  // An interval was requested since the last sample.
	lastSample     time.Time    // Owned by the ticker.
	utilization    float64      // The last sample. Owned by the ticker.
}

func (p *pacer) scale(maxInterval time.Duration) time.Duration {
	if !p.isUsed.Load() {
		p.isUsed.Store(true)
	}
	return maxInterval * time.Duration(p.percent.Load()) / 100
}

func (p *pacer) tick(now time.Time) {
	if p.getUtilization == nil || now.Sub(p.lastSample) < utilizationPeriod {
		return
	}
	p.lastSample = now
	target := 0.0
	if p.isUsed.Swap(false) { // An idle store takes no samples.
		p.utilization = p.getUtilization()
		target = min(max((p.utilization-minPacedUtilization)/(maxPacedUtilization-minPacedUtilization), 0), 1)
	}
	p.percent.Store((p.percent.Load() + int64(100*target)) / 2)
}

// IsBusy reports whether the utilization of the store's CPUs is past the middle of the paced range. It does not lock.
func (n *Node) IsBusy() bool { return n.pacer.scale(maxConfirmInterval) >= maxConfirmInterval/2 }
