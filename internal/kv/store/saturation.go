package store

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// Saturation control starts after congestionCheckCount successive checks find congestion.
	congestionCheckInterval = 250 * time.Millisecond
	congestionCheckCount    = 6
	// A read waits for a CPU three times, so maxSchedulingDelay keeps it inside 10 ms.
	maxSchedulingDelay      = 2 * time.Millisecond
	schedulingProbeInterval = 5 * time.Millisecond
	// Smaller batches cost more CPU time for each request. Below this they no longer lower the delay.
	minLimitFraction = 1.0 / 8
)

// runSaturationControl keeps an overloaded partition from delaying the others. Its batches grow with
// its admitted requests, and everything else waits for a CPU behind them. So under lasting congestion
// the limit of each partition shrinks until goroutines are scheduled promptly. Only the busiest
// partitions reach that limit, and their queues then shed. See journal/overload.md.
func (s *Store) runSaturationControl() {
	ticker := time.NewTicker(congestionCheckInterval)
	defer ticker.Stop()
	for congestedCount := 0; wait.ForTick(s.ctx, ticker) == nil; {
		if congestedCount++; !s.gates.isCongested() {
			congestedCount = 0
		} else if congestedCount >= congestionCheckCount {
			s.limitSchedulingDelay()
		}
	}
}

// limitSchedulingDelay returns once the congestion has ended.
func (s *Store) limitSchedulingDelay() {
	defer s.gates.scaleLimits(1)
	fraction, startTime, startCPUTime := 1.0, time.Now(), s.config.GetCPUTime()
	for lastCongested := startTime; time.Since(lastCongested) < congestionCheckInterval; {
		probeTime := time.Now()
		if wait.Sleep(s.ctx, schedulingProbeInterval) != nil {
			return
		}
		s.config.Yield()
		isDelayed := time.Since(probeTime) > schedulingProbeInterval+maxSchedulingDelay
		// A lower limit would not help if other processes keep the CPUs busy.
		usedCPUs := float64(s.config.GetCPUTime()-startCPUTime) / float64(time.Since(startTime))
		if isDelayed && usedCPUs > float64(s.config.CPUCount)/2 {
			fraction = max(fraction*0.9, minLimitFraction)
		} else {
			fraction = min(fraction*1.02, 1)
		}
		if s.gates.scaleLimits(fraction); s.gates.isCongested() {
			lastCongested = time.Now()
		}
	}
}

func (g *gates) isCongested() bool { return g.writes.IsCongested() || g.reads.IsCongested() }

func (g *gates) scaleLimits(fraction float64) {
	g.writes.ScaleQueueLimits(min(2*fraction, 1)) // Half of them wait for the log, not for a CPU.
	g.reads.ScaleQueueLimits(fraction)
}
