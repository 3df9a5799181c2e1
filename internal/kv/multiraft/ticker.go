package multiraft

import (
	"sync/atomic"
	"time"
)

const tickInterval = 50 * time.Millisecond

// tickTimer fires at the next multiple of tickInterval from startTime, if a tick was
// requested since the last one. A wake-up costs far more than a tick without work, so
// an idle store ticks only with its heartbeats. See journal/idle-cost.md.
type tickTimer struct {
	timer       *time.Timer
	startTime   time.Time
	isRequested atomic.Bool
	dueTime     atomic.Int64 // Of the requested tick, since startTime.
}

// requestTick may be called from any goroutine.
func (t *tickTimer) requestTick() {
	if !t.isRequested.Load() && !t.isRequested.Swap(true) {
		elapsed := time.Since(t.startTime)
		delay := tickInterval - elapsed%tickInterval
		t.dueTime.Store(int64(elapsed + delay))
		t.timer.Reset(delay)
	}
}

// getHeartbeatDelay returns the time to the next multiple of heartbeatInterval on the
// wall clock. If clocks agree, a store then reads all its peers' heartbeats in one wake-up.
func (n *Node) getHeartbeatDelay() time.Duration {
	now := n.config.Now()
	// A timer that fires just before a multiple counts for that multiple.
	return heartbeatInterval - now.Sub(now.Add(tickInterval).Truncate(heartbeatInterval))
}

func (n *Node) runTicker() {
	heartbeatTimer, heartbeatTime := time.NewTimer(0), time.Now()
	defer heartbeatTimer.Stop()
	for {
		select {
		case <-n.stop:
			return
		case <-n.ticks.timer.C:
			dueTime := n.ticks.startTime.Add(time.Duration(n.ticks.dueTime.Load()))
			n.tick()
			n.performance.timerDelay = max(n.performance.timerDelay, time.Since(dueTime))
		case <-heartbeatTimer.C:
			if !n.ticks.isRequested.Load() {
				n.tick()
			}
			n.performance.timerDelay = max(n.performance.timerDelay, time.Since(heartbeatTime))
			n.sendHeartbeats()
			heartbeatTime = time.Now().Add(n.getHeartbeatDelay())
			heartbeatTimer.Reset(time.Until(heartbeatTime))
		}
	}
}

// tick advances all timeouts. Each part that still waits for one requests another tick.
func (n *Node) tick() {
	n.ticks.isRequested.Store(false)
	n.tickGroups()
	n.reads.tick()
	n.pacer.tick(time.Now())
}
