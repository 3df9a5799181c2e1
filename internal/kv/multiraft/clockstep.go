package multiraft

import (
	"math"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// A backward step of the wall clocks repeats some times, even if it is too small for detectClockJump.
// Each store finds its own steps with its monotonic clock, and those of a majority are recorded.

const (
	// minClockStep exceeds the drift between a wall clock and the monotonic one within a heartbeat interval.
	minClockStep = 5 * time.Millisecond
	// stepWindow is how long a store's step counts towards a majority.
	stepWindow = hlc.Timestamp(time.Hour)
)

// clockStep has the times that one or more steps have repeated. start is zero if all earlier times are in doubt.
type clockStep struct{ start, end hlc.Timestamp }

// isInWindow reports whether s counts towards a majority at clock.
func (s clockStep) isInWindow(clock hlc.Timestamp) bool {
	return s.end != 0 && s.end+stepWindow > clock
}

func (s clockStep) toJumps() hlc.ClockJumps {
	return hlc.ClockJumps{RepeatedStart: s.start, RepeatedEnd: s.end}
}

type stepDetector struct {
	mu sync.Mutex
	// minOrigin is a lower bound of the wall time of the Node's start, as the last reading implied it.
	minOrigin     time.Time
	readingTime   time.Time // Of that reading, on the monotonic clock.
	last          clockStep // Zero without a step.
	detectionTime time.Time
}

// detectOwnStep returns the last backward step of the store's wall clock. isRecent says that
// the peers may yet report theirs. A pause between the readings only widens the bounds, so it is no step.
func (n *Node) detectOwnStep() (last clockStep, isRecent bool) {
	if n.config.IgnoresPhysicalTime {
		return last, false
	}
	d := &n.clock.steps
	d.mu.Lock()
	defer d.mu.Unlock()
	earlierAge := time.Since(n.ticks.startTime)
	wallTime := n.config.Now().Round(0) // Without its monotonic reading.
	now := time.Now()
	if drop := d.minOrigin.Sub(wallTime.Add(-earlierAge)); drop > minClockStep {
		// The step followed the last reading. A large one may end a jump, whose start is unknown.
		clock := n.clock.Get()
		step := clockStep{hlc.FromTime(wallTime.Add(-now.Sub(d.readingTime))), clock}
		if clock != 0 { // An idle store's clock lags its wall clock, which may also have been far ahead.
			step.end = max(clock, min(hlc.FromTime(wallTime.Add(drop)), clock+ceilingMargin))
		}
		if hlc.Timestamp(drop) > maxClockLead {
			step.start = 0
		} else if d.last.isInWindow(step.end) {
			step.start = min(step.start, d.last.start)
		}
		d.last, d.detectionTime = step, now
	}
	d.minOrigin, d.readingTime = wallTime.Add(-now.Sub(n.ticks.startTime)), n.ticks.startTime.Add(earlierAge)
	return d.last, now.Sub(d.detectionTime) < peerTimeout
}

// GetReadClockJumps is GetClockJumps for a read. It includes a step of this store that may turn out to be one of a majority.
func (n *Node) GetReadClockJumps() hlc.ClockJumps {
	if step, isRecent := n.detectOwnStep(); isRecent {
		return n.GetClockJumps().Merge(step.toJumps())
	}
	return n.GetClockJumps()
}

// recordMajorityStep records the repeated times if the wall clocks of most live stores have stepped back within stepWindow.
func (n *Node) recordMajorityStep() {
	var liveCount, stepCount int
	all := clockStep{start: math.MaxInt64}
	addStore := func(step clockStep) {
		if liveCount++; step.isInWindow(n.clock.Get()) {
			stepCount, all = stepCount+1, clockStep{min(all.start, step.start), max(all.end, step.end)}
		}
	}
	own, _ := n.detectOwnStep()
	addStore(own)
	for _, p := range n.peers {
		if time.Since(p.lastHeard) < peerTimeout {
			addStore(n.clock.peerSteps[p.storeID])
		}
	}
	if 2*stepCount > liveCount && len(n.groups) > 0 && (liveCount > 1 || len(n.peers) == 0) {
		n.addClockJumps(all.toJumps())
	}
}
