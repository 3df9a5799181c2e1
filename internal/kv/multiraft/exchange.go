package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A frame costs its sender and its receiver far more than the messages in it. So the messages of deferrable
// requests are held, and leave with the next batch for their peer. To Raft they are delayed by the network,
// in order, so holding them cannot break its safety. See journal/shared-frames.md.
//
//	Message                            Held at most until
//	Confirmation of a read             The next exchange, sharedReads.interval after the last one with reads
//	Append to the preferred follower   The same
//	Append to the other follower       The next tick, or until the commit is late
//	Acknowledgement                    One interval after the leader's next confirmation is expected
const (
	// maxHeldBytes bounds the held entries of one peer, and so the run of its applier.
	maxHeldBytes = maxReleaseBytes
	// A commit through a follower that is farther than maxSoleRoundTrip would be found late only after a long time.
	maxSoleRoundTrip = 5 * time.Millisecond
	// commitSlack covers a follower's log write.
	commitSlack = 2 * time.Millisecond
)

// exchangeSchedule decides when held messages leave. It is guarded by Node.mu.
type exchangeSchedule struct {
	timer     *time.Timer
	timerTime time.Time // Zero unless timer is running.
	// nextTime is the earliest time of the next exchange.
	nextTime     time.Time
	holdingPeers []*peer
	commits      []expectedCommit // In the order of their proposals.
}

// heldOutput describes the messages in peer.output that have not made the peer dirty.
type heldOutput struct {
	dueTime   time.Time // Zero if they wait for a tick.
	byteCount int
	isListed  bool // In exchangeSchedule.holdingPeers.
	// lastConfirmTime is when the peer's last batch with a confirmation request arrived.
	lastConfirmTime time.Time
}

// expectedCommit is an entry that is held for other, and that preferred should acknowledge by deadline.
type expectedCommit struct {
	group            *Group
	index            uint64
	deadline         time.Time
	preferred, other *peer
}

// holdMessage reports whether wire, which is in the output of to, may wait there.
func (g *Group) holdMessage(to *member, wire *protocol.RaftMessage) bool {
	n, p := g.node, to.peer
	isDeferrableAck := raftpb.MessageType(wire.Type) == raftpb.MsgAppResp && !wire.Reject && wire.Index > g.immediateIndex
	if !wire.IsDeferrable && !isDeferrableAck || g.hasLogOnlyMember || n.config.MinLogWriteInterval == 0 {
		return false
	}
	for _, entry := range wire.Entries {
		p.held.byteCount += len(entry.Data)
	}
	now, dueTime := time.Now(), n.exchanges.nextTime
	switch {
	case p.held.byteCount > maxHeldBytes:
		return false
	case isDeferrableAck:
		dueTime = p.held.lastConfirmTime.Add(2 * n.sharedReads.interval)
	case g.expectCommitWithout(to, wire.Index+uint64(len(wire.Entries)), now):
		n.listHoldingPeer(p)
		n.ticks.requestTick()
		return true
	case len(n.sharedReads.queued) > 0 && !now.Before(dueTime):
		dueTime = now.Add(1) // The timer is about to fire.
	}
	if !now.Before(dueTime) {
		return false
	}
	if n.listHoldingPeer(p); p.held.dueTime.IsZero() || dueTime.Before(p.held.dueTime) {
		p.held.dueTime = dueTime
		n.scheduleExchange(dueTime)
	}
	return true
}

func (n *Node) listHoldingPeer(p *peer) {
	if !p.held.isListed {
		p.held.isListed, n.exchanges.holdingPeers = true, append(n.exchanges.holdingPeers, p)
	}
}

// expectCommitWithout reports whether the entry at index should commit through another follower than other.
func (g *Group) expectCommitWithout(other *member, index uint64, now time.Time) bool {
	const replicaCount = 3
	n := g.node
	if len(g.members) != replicaCount {
		return false
	}
	memberIndex := n.chooseFollower(g.members, 0, false)
	if memberIndex < 0 {
		return false
	}
	preferred := g.members[memberIndex]
	roundTrip := preferred.peer.distance.recentRoundTrip
	if preferred == other || roundTrip > maxSoleRoundTrip {
		return false
	}
	if n.sharedReads.isOffered.Load() {
		roundTrip = max(roundTrip, n.sharedReads.roundTrip)
	}
	// The append and its acknowledgement are held for up to three intervals, and the follower defers its log write.
	timeout := 3*n.sharedReads.interval + max(n.config.MinLogWriteInterval, n.pacer.scale(maxLogWriteInterval)) + roundTrip + commitSlack
	n.exchanges.commits = append(n.exchanges.commits, expectedCommit{g, index, now.Add(timeout), preferred.peer, other.peer})
	n.scheduleExchange(now.Add(timeout))
	return true
}

// scheduleExchange makes runExchange run at dueTime, or with the next exchange if that is later.
func (n *Node) scheduleExchange(dueTime time.Time) {
	s := &n.exchanges
	if dueTime.Before(s.nextTime) {
		dueTime = s.nextTime
	}
	if s.timerTime.IsZero() || dueTime.Before(s.timerTime) {
		s.timerTime = dueTime
		s.timer.Reset(time.Until(dueTime))
	}
}

// requestExchange runs the next exchange at once if it may.
func (n *Node) requestExchange(now time.Time) {
	if now.Before(n.exchanges.nextTime) {
		n.scheduleExchange(now)
	} else {
		n.runExchange(now)
	}
}

func (n *Node) handleExchangeTimer() {
	n.mu.Lock()
	defer n.unlock()
	n.runExchange(time.Now())
}

// runExchange marks the peers dirty for which anything is due, and schedules itself for the rest.
func (n *Node) runExchange(now time.Time) {
	s := &n.exchanges
	s.timerTime = time.Time{}
	if n.halted {
		return
	}
	n.sharedReads.hedgeLateRequests(now)
	hasReads := len(n.sharedReads.queued) > 0 && !now.Before(s.nextTime)
	if hasReads {
		s.nextTime = now.Add(n.sharedReads.interval)
	}
	n.checkCommits(now)
	s.holdingPeers = slices.DeleteFunc(s.holdingPeers, func(p *peer) bool {
		switch dueTime := p.held.dueTime; {
		case dueTime.IsZero():
		case dueTime.After(now):
			n.scheduleExchange(dueTime)
		default:
			n.markPeerDirty(p)
		}
		p.held.isListed = len(p.output.Messages) > 0 && !p.dirty
		return !p.held.isListed
	})
	if hasReads {
		n.sendSharedReads(now)
	} else if len(n.sharedReads.queued) > 0 {
		n.scheduleExchange(now)
	}
	if index := slices.IndexFunc(n.sharedReads.requests, func(request *sharedRequest) bool { return !request.isHedged }); index >= 0 {
		n.scheduleExchange(n.sharedReads.getDeadline(n.sharedReads.requests[index]))
	}
}

// checkCommits releases the appends of late commits.
func (n *Node) checkCommits(now time.Time) {
	s := &n.exchanges
	s.commits = slices.DeleteFunc(s.commits, func(expected expectedCommit) bool {
		switch {
		case expected.group.removed || expected.group.hardState.Commit >= expected.index || len(expected.other.output.Messages) == 0:
		case now.Before(expected.deadline):
			n.scheduleExchange(expected.deadline)
			return false
		default:
			expected.preferred.distance.lateTime = now
			n.markPeerDirty(expected.other)
		}
		return true
	})
}

// releaseHeldOutput runs at each tick.
func (n *Node) releaseHeldOutput() {
	for _, p := range n.exchanges.holdingPeers {
		if len(p.output.Messages) > 0 {
			n.markPeerDirty(p)
		}
	}
}
