package multiraft

import (
	"cmp"
	"time"
)

const (
	// Followers whose round trips differ by less than roundTripTolerance are equally near.
	roundTripTolerance = time.Millisecond
	// baseRoundTripDrift is how much peerDistance.baseRoundTrip may rise in a heartbeat interval: 1 ms a minute.
	baseRoundTripDrift = time.Millisecond / (time.Minute / heartbeatInterval)
	// Two round trips of up to nearRoundTrip, and the wait for an exchange, are small beside the 10 ms in which a read should end.
	nearRoundTrip = 500 * time.Microsecond
	// A heartbeat interval is congested if its longest round trip is congestionFactor times what a shared confirmation adds to a read.
	congestionFactor = 3
	congestionWeight = 16
)

// peerDistance is how promptly a peer answers. It is guarded by Node.mu.
type peerDistance struct {
	// recentRoundTrip is the shortest of the last heartbeat interval that had one, or zero.
	recentRoundTrip time.Duration
	// baseRoundTrip is the shortest of the last minutes, or zero. It does not follow the queues of a congested network.
	baseRoundTrip  time.Duration
	congestedShare float64 // Of the recent heartbeat intervals.
	// lateTime is when a confirmation or a commit was last overdue, or zero after a heartbeat interval.
	lateTime time.Time
}

// endPeriod runs once in each heartbeat interval. minRoundTrip is zero if none was measured.
func (d *peerDistance) endPeriod(minRoundTrip, maxRoundTrip, confirmInterval time.Duration, now time.Time) {
	if minRoundTrip > 0 {
		d.recentRoundTrip, d.baseRoundTrip = minRoundTrip, min(minRoundTrip, cmp.Or(d.baseRoundTrip, minRoundTrip)+baseRoundTripDrift)
		if d.congestedShare -= d.congestedShare / congestionWeight; maxRoundTrip >= congestionFactor*(d.baseRoundTrip+confirmInterval) {
			d.congestedShare += 1.0 / congestionWeight
		}
	}
	if now.Sub(d.lateTime) >= heartbeatInterval {
		d.lateTime = time.Time{}
	}
}

// permitsSecondRoundTrip reports whether a read may ask the peer after it has reached the leader. Over a distant and steady
// network that would double its latency. Where packets wait in queues, it adds little to the slowest reads, and shortens the queues.
func (d *peerDistance) permitsSecondRoundTrip() bool {
	return d.baseRoundTrip > 0 && (d.baseRoundTrip <= nearRoundTrip || d.congestedShare >= 0.5)
}

// chooseFollower returns the index of the preferred one of the members that form a quorum with the local replica, or -1.
// If prefersDirty is set, one that is about to get a batch is preferred to any other that is as prompt.
func (n *Node) chooseFollower(members []*member, excluded memberSet, prefersDirty bool) int {
	chosenIndex, quorum := -1, confirmation{members: members, asked: excluded}
	for index, m := range members {
		if quorum.canAsk(index) && m.canAcknowledge() && !m.lag.isLagging && !m.lag.needsSnapshot && !m.peer.performance.IsSlow &&
			(chosenIndex < 0 || n.isPreferredPeer(m.peer, members[chosenIndex].peer, prefersDirty)) && quorum.hasQuorum(1<<index) {
			chosenIndex = index
		}
	}
	return chosenIndex
}

func (n *Node) isPreferredPeer(p, other *peer, prefersDirty bool) bool {
	switch difference := p.distance.recentRoundTrip - other.distance.recentRoundTrip; {
	case !p.distance.lateTime.Equal(other.distance.lateTime):
		return p.distance.lateTime.Before(other.distance.lateTime)
	case difference.Abs() > roundTripTolerance:
		return difference < 0
	case prefersDirty && p.dirty != other.dirty:
		return p.dirty
	case p.groupCount != other.groupCount:
		return p.groupCount > other.groupCount // Few peers then cover all groups.
	}
	// The next higher id, cyclically. Each of three stores is then preferred by one, and its answers carry its own appends to that one.
	return p.storeID-n.config.Identity.StoreId < other.storeID-n.config.Identity.StoreId
}
