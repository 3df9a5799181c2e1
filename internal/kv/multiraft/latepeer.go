package multiraft

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// A peer that is not live loses its leaderships to the other voters. But where a group has no quorum without that
// peer, giving it up gains nothing: the leader would refuse requests that it can still serve slowly, and their
// retries would add to the delay. So a peer that is probably only slow counts as late, and completes the quorum
// of such a group. No safety depends on it. See journal/late-peers.md.
const (
	// lateTimeout is how long a peer can be late after its last healthy batch.
	lateTimeout = transport.MaxSilence
	// A peer that has become live again without a restart counts as slow for falseLossRetention.
	falseLossRetention = 30 * time.Second
)

// isPeerLate returns the new value of p.isLate. The silence of a prompt peer is taken for a failure,
// because each write that a leader accepts without a quorum ends in error 1180.
func (n *Node) isPeerLate(p *peer, now time.Time) bool {
	isSlow := p.performance.IsSlow || n.isSlow() || now.Sub(p.falseLossTime) < falseLossRetention ||
		p.performance.standingRoundTrip > congestedRoundTrip
	return isSlow && !p.live && !p.unreachable && now.Sub(p.lastHealthyBatch) < lateTimeout
}

func (m *member) isLiveOrLate() bool { return m.isLive() || m.peer.isLate }

// canCompleteElection reports whether a campaign may get enough responses.
func (g *Group) canCompleteElection() bool {
	return g.hasLiveQuorum() || hasQuorum(g.members, (*member).isLiveOrLate)
}

// canFollow reports whether the replica should wait for leader instead of seeking another.
func (g *Group) canFollow(leader *member) bool {
	return leader.isLive() || leader.peer.isLate && !g.hasLiveQuorum()
}

// canCommitWithLateVoters reports whether late voters complete a leader's quorum. It is false if a quorum of
// the others fell silent together, since the leader is then probably cut off, and is being replaced.
func (g *Group) canCommitWithLateVoters() bool {
	if !hasQuorum(g.members, func(m *member) bool { return m.isLiveOrLate() && (m.peer == nil || !m.isWaiting) }) {
		return false
	}
	var lastHeard time.Time
	for _, m := range g.members {
		if m.peer != nil && m.peer.isLate && m.peer.lastHealthyBatch.After(lastHeard) {
			lastHeard = m.peer.lastHealthyBatch
		}
	}
	return !hasQuorum(g.members, func(m *member) bool {
		return m.peer != nil && !m.peer.isHandoverBlocked() && lastHeard.Sub(m.peer.lastHealthyBatch) < 2*heartbeatInterval
	})
}
