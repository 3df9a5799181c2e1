package store

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	sheddingCheckInterval = 200 * time.Millisecond
	// A read waits for a CPU three times, so maxSchedulingDelay keeps it inside 10 ms.
	maxSchedulingDelay      = 3 * time.Millisecond
	schedulingProbeInterval = 5 * time.Millisecond
	// Below saturatedUtilization, a disk or another process is the cause of a backlog, and a throttle does not help.
	saturatedUtilization     = 0.75
	utilizationAveragingTime = 100 * time.Millisecond
	// These are the times in a busy store that has no backlog. A write waits for two paced log writes.
	usualReadLatency, usualWriteLatency = 6 * time.Millisecond, 20 * time.Millisecond
)

// saturationControl keeps an overloaded partition from delaying the others. A CPU that is never idle
// cannot be prompt. So once a queue sheds, and requests fail anyway, it throttles the busiest
// partitions until goroutines are scheduled promptly. See journal/overload.md.
type saturationControl struct {
	*lifecycle
	gates       *gates
	sampleTime  time.Time
	cpuTime     time.Duration
	utilization float64 // Of the store's CPUs, by its own process.
}

func (s *Store) runSaturationControl() {
	c := saturationControl{lifecycle: s.lifecycle, gates: &s.gates}
	for g, throughput := c.gates, 0.0; wait.Sleep(s.ctx, sheddingCheckInterval) == nil; {
		throughput += (g.writes.GetThroughput() + g.reads.GetThroughput() - throughput) / 2
		if c.sampleUtilization(); (g.writes.IsShedding() || g.reads.IsShedding()) && c.utilization > saturatedUtilization {
			g.throttle.Start(throughput)
			c.adjustThrottle()
			g.throttle.Stop()
		}
	}
}

// adjustThrottle returns once the overload has ended.
func (c *saturationControl) adjustThrottle() {
	for isNeeded := true; isNeeded && wait.Sleep(c.ctx, schedulingProbeInterval) == nil; {
		c.config.Yield()
		delay := c.sampleUtilization() - schedulingProbeInterval
		if c.utilization < saturatedUtilization {
			delay = 0
		}
		isNeeded = c.gates.throttle.Adjust(float64(delay) / float64(maxSchedulingDelay))
	}
}

// sampleUtilization returns the time since its previous call.
func (c *saturationControl) sampleUtilization() (elapsed time.Duration) {
	elapsed, cpuTime := time.Since(c.sampleTime), c.config.GetCPUTime()
	sample := float64(cpuTime-c.cpuTime) / float64(elapsed) / float64(c.config.CPUCount)
	c.utilization += (sample - c.utilization) * min(1, float64(elapsed)/float64(utilizationAveragingTime))
	c.sampleTime, c.cpuTime = time.Now(), cpuTime
	return elapsed
}

func (g *gates) canStartWrite(q *queues) bool {
	return g.throttle.Admit(g.writes, &q.writes, usualWriteLatency)
}

func (g *gates) canStartRead(q *queues) bool {
	return g.throttle.Admit(g.reads, &q.reads, usualReadLatency)
}

func (g *gates) isCongested() bool { return g.writes.IsCongested() || g.reads.IsCongested() }
