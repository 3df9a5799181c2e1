package multiraft

import (
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// A backward step of the wall clocks repeats some times, even if it is too small for detectClockJump.
// Each store finds its own steps with its monotonic clock, and those of a majority count as a jump.

const (
	// minClockStep exceeds the drift between a wall clock and the monotonic one within a heartbeat interval.
	minClockStep = 5 * time.Millisecond
	// stepWindow is how long a store's step counts towards a majority.
	stepWindow = hlc.Timestamp(time.Hour)
)

type stepDetector struct {
	mu sync.Mutex
	// minOrigin is a lower bound of the wall time of the Node's start, as the last reading implied it.
	minOrigin     time.Time
	end           hlc.Timestamp // The clock when the last step was found, or zero.
	detectionTime time.Time
}

// detectOwnStep returns the end of the last backward step of the store's wall clock. isRecent says that
// the peers may yet report theirs. A pause between the readings only widens the bounds, so it is no step.
func (n *Node) detectOwnStep() (end hlc.Timestamp, isRecent bool) {
	if n.config.IgnoresPhysicalTime {
		return 0, false
	}
	d := &n.clock.steps
	d.mu.Lock()
	defer d.mu.Unlock()
	earlierAge := time.Since(n.ticks.startTime)
	wallTime := n.config.Now().Round(0) // Without its monotonic reading.
	now := time.Now()
	if drop := d.minOrigin.Sub(wallTime.Add(-earlierAge)); drop > minClockStep {
		d.end, d.detectionTime = n.clock.Get(), now
	}
	d.minOrigin = wallTime.Add(-now.Sub(n.ticks.startTime))
	return d.end, now.Sub(d.detectionTime) < peerTimeout
}

// GetReadClockJumpEnd is GetClockJumpEnd for a read. It includes a step of this store that may turn out to be one of a majority.
func (n *Node) GetReadClockJumpEnd() hlc.Timestamp {
	if end, isRecent := n.detectOwnStep(); isRecent {
		return max(end, n.GetClockJumpEnd())
	}
	return n.GetClockJumpEnd()
}

// recordMajorityStep records a jump if the wall clocks of most live stores have stepped back within stepWindow.
func (n *Node) recordMajorityStep() {
	var liveCount, stepCount int
	var lastEnd hlc.Timestamp
	addStore := func(end hlc.Timestamp) {
		if liveCount++; end != 0 && end+stepWindow > n.clock.Get() {
			stepCount, lastEnd = stepCount+1, max(lastEnd, end)
		}
	}
	ownEnd, _ := n.detectOwnStep()
	addStore(ownEnd)
	for _, p := range n.peers {
		if time.Since(p.lastHeard) < peerTimeout {
			addStore(n.clock.peerStepEnds[p.storeID])
		}
	}
	if 2*stepCount > liveCount && len(n.groups) > 0 && (liveCount > 1 || len(n.peers) == 0) {
		n.raiseClockJumpEnd(lastEnd)
	}
}
