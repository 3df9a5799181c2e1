package multiraft

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// When most wall clocks step back, as at the end of a forward jump, the clock leads them, and commits have timestamps
// above their wall times. The stores record that, save it with the ceiling, and pass it on in every batch. So a leader
// has the record of each replica that confirms its reads. See journal/commit-timestamps.md.

const (
	// maxClockLead exceeds the lead that a minority of fast wall clocks and a restart can cause together.
	maxClockLead = 2*hlc.Timestamp(maxClockOffset) + ceilingMargin
	// jumpEndMargin covers the commits between two checks, and limits how often the record changes.
	jumpEndMargin = 2 * ceilingMargin
)

// GetClockJumps returns the zero value if no jump is known.
func (n *Node) GetClockJumps() hlc.ClockJumps {
	if jumps := n.clock.jumps.Load(); jumps != nil {
		return *jumps
	}
	return hlc.ClockJumps{}
}

func (n *Node) isWallClockBehind(wallTime int64) bool {
	return !n.config.IgnoresPhysicalTime && n.clock.Get() > hlc.Timestamp(max(wallTime, 0))+maxClockLead
}

// detectClockJump records a jump if the clock leads the wall clocks of this store and of most live ones.
// Each peer reports its own comparison, so a delayed batch cannot resemble a jump.
func (n *Node) detectClockJump() {
	n.recordMajorityStep()
	clock := n.clock.Get()
	if clock+jumpEndMargin/2 <= n.GetClockJumps().End || len(n.groups) == 0 || !n.isWallClockBehind(n.config.Now().UnixNano()) {
		return
	}
	liveCount, behindCount := 1, 1
	for _, p := range n.peers {
		if time.Since(p.lastHeard) < peerTimeout {
			if liveCount++; p.isWallClockBehind {
				behindCount++
			}
		}
	}
	if 2*behindCount > liveCount && (liveCount > 1 || len(n.peers) == 0) {
		n.addClockJumps(hlc.ClockJumps{End: clock + jumpEndMargin})
	}
}

func (n *Node) addClockJumps(added hlc.ClockJumps) {
	known := n.GetClockJumps()
	if merged := known.Merge(added); merged != known {
		n.clock.jumps.Store(new(merged))
		n.requestLogWrite()
	}
}

func (n *Node) completeClockReport(batch *protocol.RaftBatch) {
	batch.WallTime = n.config.Now().UnixNano()
	batch.IsWallClockBehind = n.isWallClockBehind(batch.WallTime)
	batch.ClockJumpEnd, batch.RepeatedTimesStart, batch.RepeatedTimesEnd = n.GetClockJumps().Encode()
	step, _ := n.detectOwnStep()
	batch.ClockStepStart, batch.ClockStepEnd = uint64(step.start), uint64(step.end)
}

func (n *Node) receiveClockReport(p *peer, batch *protocol.RaftBatch, now time.Time) {
	n.recordWallTime(p, batch, now)
	n.addClockJumps(hlc.DecodeClockJumps(batch))
	if step := (clockStep{hlc.Timestamp(batch.ClockStepStart), hlc.Timestamp(batch.ClockStepEnd)}); step != n.clock.peerSteps[p.storeID] {
		if n.clock.peerSteps == nil {
			n.clock.peerSteps = map[uint64]clockStep{}
		}
		n.clock.peerSteps[p.storeID] = step
		n.recordMajorityStep()
	}
	wasBehind := p.isWallClockBehind
	if p.isWallClockBehind = batch.IsWallClockBehind; p.isWallClockBehind && !wasBehind {
		n.detectClockJump()
	}
}
