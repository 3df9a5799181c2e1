package admission

import (
	"slices"
	"time"
)

// A Gate with Limits.ActiveQueueCount takes Request.ByteCount as an estimate of the cost. It runs Limits.Running.ByteCount
// more than it has released in throughputPeriod, so by Little's law a request takes about that period, whatever limits
// the store. Its queues shed together, and only once a request has waited for maxBacklogDelay. See journal/overload-by-cost.md.
const (
	throughputPeriod = 250 * time.Millisecond
	maxBacklogDelay  = MaxDelay - 2*checkInterval
)

func (g *Gate) followsThroughput() bool { return g.limits.ActiveQueueCount > 0 }

// getByteLimit returns the limit on the running requests.
func (g *Gate) getByteLimit(now time.Duration) int {
	return g.limits.Running.ByteCount + g.releasedBytes.get(now, throughputPeriod)
}

// getWaitingByteLimit returns the limit on the waiters of a shedding Gate.
func (g *Gate) getWaitingByteLimit(now time.Duration) int { return g.getByteLimit(now) / 2 }

// hasSpareThroughput lets ActiveQueueCount queues run regardless of the limit, so a stalled partition stops no other.
func (g *Gate) hasSpareThroughput(queue *Queue) bool {
	return g.running.ByteCount <= g.getByteLimit(time.Since(g.start)) || queue.running.Count == 0 && g.activeQueueCount < g.limits.ActiveQueueCount
}

// exceedsThroughput reports whether a shedding Gate has no room for another waiter of queue. Half of
// the room is for the first waiter of each queue, so an overloaded partition leaves some to the others.
func (g *Gate) exceedsThroughput(queue *Queue, now time.Duration) bool {
	limit := g.getWaitingByteLimit(now)
	return g.waiting.ByteCount > limit || len(queue.waiters) > 0 && g.waiting.ByteCount > limit/2
}

// removeExcess starts the shedding if a request is about to expire, and then returns the waiters
// beyond the limit, the oldest first. The last waiter of a queue is removed only if that does not suffice.
func (g *Gate) removeExcess(now time.Duration) (excess []Owner) {
	if !slices.ContainsFunc(g.queues, func(queue *Queue) bool { return now-queue.waiters[0].arrival >= maxBacklogDelay }) {
		return nil
	}
	g.sheddingUntil = now + sheddingPeriod
	limit := g.getWaitingByteLimit(now)
	for _, keptCount := range []int{1, 0} {
		for _, queue := range g.queues {
			for ; len(queue.waiters) > keptCount && g.waiting.ByteCount > limit; queue.waiters = slices.Delete(queue.waiters, 0, 1) {
				excess = append(excess, queue.waiters[0].Owner)
				g.addWaiting(queue, -1, -queue.waiters[0].ByteCount)
			}
		}
	}
	g.queues = slices.DeleteFunc(g.queues, func(queue *Queue) bool { return len(queue.waiters) == 0 })
	return excess
}
