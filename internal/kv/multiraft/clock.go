package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

const (
	// maxClockOffset is how far a store's physical time may be from the median of its own and its peers'.
	maxClockOffset = 250 * time.Millisecond
	// ceilingMargin is how far above the clock a new ceiling is, and so how far a restart can advance the clock.
	ceilingMargin = hlc.Timestamp(time.Second)
)

// storeClock is a store's hybrid logical clock. See journal/commit-timestamps.md.
type storeClock struct {
	*hlc.Clock
	// Invariant: ceiling is durable, and at least every timestamp that the store has logged or confirmed.
	// The clock restarts there. Otherwise a restarted voter could elect a leader that commits below a finished read.
	ceiling atomic.Uint64

	// The remaining fields are guarded by Node.mu.
	waiters []ceilingWaiter
	// medianOrigin is the median of the wall times of the Node's start, as the store's and its
	// peers' clocks imply them, in Unix nanoseconds. It is zero while no peer has reported a time.
	medianOrigin int64
}

type ceilingWaiter struct {
	timestamp hlc.Timestamp
	done      func(isDurable bool)
}

// advanceClock reserves count consecutive timestamps and returns the first, or zero before cluster version 4.
func (n *Node) advanceClock(count int) hlc.Timestamp {
	if n.clock.Get() == 0 && n.config.GetClusterVersion != nil && n.config.GetClusterVersion() >= clusterversion.V4 {
		n.clock.Raise(1)
	}
	return n.clock.Advance(n.getPhysicalTime(), count)
}

// getPhysicalTime returns the wall time that the clock follows, or zero. One wrong clock
// in the future would otherwise stop every clock of the cluster until that time.
func (n *Node) getPhysicalTime() hlc.Timestamp {
	now := n.config.Now()
	switch {
	case n.config.IgnoresPhysicalTime:
		return 0
	case n.clock.medianOrigin != 0:
		median := time.Unix(0, n.clock.medianOrigin).Add(time.Since(n.ticks.startTime))
		return hlc.FromTime(median.Add(max(-maxClockOffset, min(now.Sub(median), maxClockOffset))))
	case len(n.peers) == 0 && len(n.groups) > 0: // It has only sole replicas.
		return hlc.FromTime(now)
	}
	return 0
}

// getOrigin returns the wall time of the Node's start on a clock that now shows wallTime.
func (n *Node) getOrigin(wallTime int64) int64 {
	return wallTime - int64(time.Since(n.ticks.startTime))
}

// exchangeWallTimes runs with each heartbeat. It also keeps the clock of an idle store near the wall time.
func (n *Node) exchangeWallTimes(peers []*peer) {
	wallTime := n.config.Now().UnixNano()
	origins := []int64{n.getOrigin(wallTime)}
	for _, p := range peers {
		if p.output.WallTime = wallTime; p.clockOrigin != 0 {
			origins = append(origins, p.clockOrigin)
		}
	}
	if n.clock.medianOrigin = 0; len(origins) > 1 {
		slices.Sort(origins)
		n.clock.medianOrigin = origins[(len(origins)-1)/2]
	}
	n.advanceClock(1)
}

// awaitCeiling raises the clock to timestamp, and calls done once a restart can no longer
// lower it below that, or the Node has halted. The caller must not hold Node.mu.
func (n *Node) awaitCeiling(timestamp hlc.Timestamp, done func(isDurable bool)) {
	if n.clock.Raise(timestamp); uint64(timestamp) <= n.clock.ceiling.Load() {
		done(true)
		return
	}
	n.mu.Lock()
	defer n.unlock()
	n.clock.waiters = append(n.clock.waiters, ceilingWaiter{timestamp, done})
	if n.halted {
		n.releaseCeilingWaiters()
	}
	n.skipPacing()
	n.requestLogWrite()
}

// renewCeiling adds a higher ceiling to the log write that is about to start, if the clock is near the current one.
func (n *Node) renewCeiling(queue *logQueue) {
	queue.ceiling = hlc.Timestamp(n.clock.ceiling.Load())
	if clock := n.clock.Get(); clock != 0 && clock+ceilingMargin/2 > queue.ceiling {
		queue.ceiling = clock + ceilingMargin
		queue.batch.SetClockCeiling(queue.ceiling)
	}
}

func (n *Node) releaseCeilingWaiters() {
	n.clock.waiters = slices.DeleteFunc(n.clock.waiters, func(waiter ceilingWaiter) bool {
		isDurable := uint64(waiter.timestamp) <= n.clock.ceiling.Load()
		if isDurable || n.halted {
			n.callbacks = append(n.callbacks, func() { waiter.done(isDurable) })
		}
		return isDurable || n.halted
	})
}
