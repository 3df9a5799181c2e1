package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxClockOffset is how far a store's physical time may be from the median of its own and its peers'.
	maxClockOffset = 250 * time.Millisecond
	// Two monotonic clocks drift apart by at most the elapsed time divided by driftDivisor.
	driftDivisor = 1000
	// ceilingMargin is how far above the clock a new ceiling is, and so how long a restart can wait.
	ceilingMargin = hlc.Timestamp(250 * time.Millisecond)
)

// storeClock is a store's hybrid logical clock. See journal/commit-timestamps.md.
type storeClock struct {
	*hlc.Clock
	// Invariant: ceiling is durable, and at least every timestamp that the store has logged or confirmed.
	// The clock restarts there. Otherwise a restarted voter could elect a leader that commits below a finished read.
	ceiling atomic.Uint64
	jumps   atomic.Pointer[hlc.ClockJumps] // See GetClockJumps. It is replaced under Node.mu.
	// medianOrigin is the median of the wall times of the Node's start, as the store's and its
	// peers' clocks imply them, in Unix nanoseconds. It is zero while no peer has reported a time. It is written under Node.mu.
	medianOrigin atomic.Int64
	steps        stepDetector

	// The remaining fields are guarded by Node.mu.
	waiters    []ceilingWaiter
	savedJumps hlc.ClockJumps       // That of the last log write.
	peerSteps  map[uint64]clockStep // By store id.
}

type ceilingWaiter struct {
	timestamp hlc.Timestamp
	done      func(isDurable bool)
}

// restoreClock starts the clock at the saved ceiling. It waits for the wall time to reach that,
// because all commits of the cluster would otherwise have timestamps in the future.
func (n *Node) restoreClock() {
	ceiling, jumps := n.config.Log.GetClockCeiling()
	if lead := ceiling.ToTime().Sub(n.config.Now()); lead > 0 && lead <= time.Duration(ceilingMargin)+maxClockOffset {
		time.Sleep(lead)
	} else if lead > 0 && !n.config.IgnoresPhysicalTime { // The wall clock has stepped back while the store was stopped.
		n.clock.steps.last = clockStep{end: ceiling}
	}
	n.clock.Raise(ceiling)
	n.clock.ceiling.Store(uint64(ceiling))
	n.clock.jumps.Store(&jumps)
	n.clock.savedJumps = jumps
}

// advanceClock reserves count consecutive timestamps and returns the first, or zero before cluster version 4.
func (n *Node) advanceClock(count int, physicalTime hlc.Timestamp) hlc.Timestamp {
	if n.clock.Get() == 0 && n.config.GetClusterVersion != nil && n.config.GetClusterVersion() >= clusterversion.V4 {
		n.clock.Raise(1)
	}
	return n.clock.Advance(physicalTime, count)
}

// AdvanceClock returns a new timestamp for an event that is not logged, or zero before cluster version 4. It takes no lock.
func (n *Node) AdvanceClock() hlc.Timestamp {
	if n.clock.medianOrigin.Load() == 0 {
		return n.clock.Advance(0, 1)
	}
	return n.clock.Advance(n.getProposalTime(), 1)
}

// IsLeadingIn reports whether the replica leads in term, and has seen no later one.
func (g *Group) IsLeadingIn(term uint64) bool {
	return g.status.Load().Leading && g.term.Load() == term
}

// getPhysicalTime returns the wall time that the clock follows, or zero while no peer has reported one. One wrong
// clock in the future would otherwise stop every clock of the cluster until that time.
func (n *Node) getPhysicalTime() hlc.Timestamp {
	if n.clock.medianOrigin.Load() == 0 && (len(n.peers) > 0 || len(n.groups) == 0) {
		return 0
	}
	return n.getProposalTime()
}

// getProposalTime is getPhysicalTime for a leader. Only a sole voter leads before a peer has reported a time, and it trusts its own.
func (n *Node) getProposalTime() hlc.Timestamp {
	now, medianOrigin := n.config.Now(), n.clock.medianOrigin.Load()
	if n.config.IgnoresPhysicalTime {
		return 0
	} else if medianOrigin == 0 {
		return hlc.FromTime(now)
	}
	median := time.Unix(0, medianOrigin).Add(time.Since(n.ticks.startTime))
	return hlc.FromTime(median.Add(max(-maxClockOffset, min(now.Sub(median), maxClockOffset))))
}

// getOrigin returns the wall time of the Node's start on a clock that now shows wallTime.
func (n *Node) getOrigin(wallTime int64) int64 {
	return wallTime - int64(time.Since(n.ticks.startTime))
}

// recordWallTime takes the wall time of a batch from p. A delay only lowers the origin that it implies, so that
// falls only as fast as clocks drift, unless the wall clock of p has stepped back against its monotonic clock or p has restarted.
func (n *Node) recordWallTime(p *peer, batch *protocol.RaftBatch, now time.Time) {
	if batch.WallTime == 0 {
		return
	}
	origin, startWallTime := n.getOrigin(batch.WallTime), batch.WallTime-batch.Timestamp
	isChanged := time.Duration(startWallTime-p.startWallTime).Abs() > maxClockOffset/2 || hlc.Timestamp(batch.ClockStepEnd) != n.clock.peerSteps[p.storeID].end
	p.startWallTime = startWallTime
	if !isChanged {
		origin = max(origin, p.clockOrigin-int64(now.Sub(p.clockOriginTime)/driftDivisor))
	}
	rise := time.Duration(origin - p.clockOrigin)
	if p.clockOrigin, p.clockOriginTime = origin, now; isChanged || rise > maxClockOffset/2 {
		n.updateMedianOrigin()
	}
}

func (n *Node) updateMedianOrigin() {
	origins := []int64{n.getOrigin(n.config.Now().UnixNano())}
	for _, p := range n.peers {
		if p.clockOrigin != 0 {
			origins = append(origins, p.clockOrigin)
		}
	}
	if slices.Sort(origins); len(origins) > 1 {
		n.clock.medianOrigin.Store(origins[(len(origins)-1)/2])
	} else {
		n.clock.medianOrigin.Store(0)
	}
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

// renewCeiling adds a higher ceiling to the log write that is about to start, if the clock is near the current one or the jumps have changed.
func (n *Node) renewCeiling(queue *logQueue) {
	queue.ceiling = hlc.Timestamp(n.clock.ceiling.Load())
	if clock, jumps := n.clock.Get(), n.GetClockJumps(); clock != 0 && clock+ceilingMargin/2 > queue.ceiling || jumps != n.clock.savedJumps {
		queue.ceiling, n.clock.savedJumps = clock+ceilingMargin, jumps
		queue.batch.SetClockCeiling(queue.ceiling, jumps)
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
