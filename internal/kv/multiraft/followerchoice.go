package multiraft

import "time"

const (
	// Followers whose round trips differ by less than roundTripTolerance are equally near.
	roundTripTolerance = time.Millisecond
	// The usual round trip to a near peer may be queueingFactor times Config.MaxConfirmRoundTrip. It includes the waits for both stores' polls.
	queueingFactor  = 4
	nearShareWeight = 8
)

// peerDistance is how promptly a peer answers. It is guarded by Node.mu.
type peerDistance struct {
	// recentRoundTrip is the shortest of the last heartbeat interval that had one, or zero.
	recentRoundTrip time.Duration
	// nearShare is the smoothed share of the heartbeat intervals in which the peer was near.
	nearShare float64
	// lateTime is when a confirmation or a commit was last overdue, or zero after a heartbeat interval.
	lateTime time.Time
}

// endPeriod runs once in each heartbeat interval. minRoundTrip is zero if none was measured.
func (d *peerDistance) endPeriod(minRoundTrip, latestRoundTrip, maxNearRoundTrip time.Duration, now time.Time) {
	if minRoundTrip > 0 {
		sample := 0.0
		if minRoundTrip <= maxNearRoundTrip && latestRoundTrip <= queueingFactor*maxNearRoundTrip {
			sample = 1
		}
		if d.recentRoundTrip == 0 {
			d.nearShare = sample
		}
		d.recentRoundTrip, d.nearShare = minRoundTrip, d.nearShare+(sample-d.nearShare)/nearShareWeight
	}
	if now.Sub(d.lateTime) >= heartbeatInterval {
		d.lateTime = time.Time{}
	}
}

func (d *peerDistance) isNear() bool { return d.nearShare >= 0.5 }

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
