package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// substitution lets a partition regain a quorum when one of its two voters fails while a learner
// is live, such as the third voter that was demoted for being dead. With the controller's grant,
// the learner's votes and acknowledgements count for the absent voter, until it is promoted.
//
// Invariant: the local replica is in every quorum, and with the learner is a true majority of any
// new voters. The controller grants one voter and one learner, and tells a restarted voter to wait
// for the learners' reports. No write is accepted meanwhile. See journal/substitution.md.
type substitution struct {
	learnerID    uint64 // Zero without a grant.
	absentID     uint64
	lastRequest  time.Time
	requestCount int
}

// findAbsentVoter returns the voter that learnerID may replace for voterID, or nil.
func findAbsentVoter(members []*member, voterID, learnerID uint64) *member {
	others := slices.DeleteFunc(slices.Clone(members), func(m *member) bool {
		return !m.IsOldVoter() || m.ReplicaId == voterID
	})
	if len(others) != 1 || others[0].isLive() {
		return nil
	}
	var hasVoter, hasLearner, isJoint bool
	newBalance := 0
	for _, m := range members {
		hasVoter = hasVoter || (m.ReplicaId == voterID && m.IsOldVoter())
		hasLearner = hasLearner || (m.ReplicaId == learnerID && !m.IsOldVoter() && m.HasRows() && m.peer != nil && m.isLive())
		isJoint = isJoint || m.IsOldVoter() != m.IsNewVoter()
		if m.IsNewVoter() && (m.ReplicaId == voterID || m.ReplicaId == learnerID) {
			newBalance++
		} else if m.IsNewVoter() {
			newBalance--
		}
	}
	if !hasVoter || !hasLearner || (isJoint && newBalance <= 0) {
		return nil
	}
	return others[0]
}

func (g *Group) hasLiveQuorum() bool {
	return g.substitution.learnerID != 0 || hasQuorum(g.members, (*member).isLive)
}

// findReplaceableVoter is findAbsentVoter, except for a learner that the log removes. It would commit
// that entry and then delete its copy, which leaves only one.
func (g *Group) findReplaceableVoter(learnerID uint64) *member {
	if slices.ContainsFunc(g.pendingPartitions, func(pending *protocol.Descriptor) bool {
		return pending.FindReplica(learnerID) == nil
	}) {
		return nil
	}
	return findAbsentVoter(g.members, g.replicaID, learnerID)
}

// admitsProposal refuses, during a substitution, all but the membership changes that keep the learner.
func (s *substitution) admitsProposal(proposal *Proposal) bool {
	membership := proposal.Control.GetMembership()
	return s.learnerID == 0 || membership != nil && membership.FindReplica(s.learnerID) != nil
}

// setSubstitute starts or keeps the substitution by learnerID if its conditions hold, and otherwise ends it.
func (g *Group) setSubstitute(learnerID uint64) {
	g.substitution.learnerID, g.substitution.absentID = 0, 0
	if absent := g.findReplaceableVoter(learnerID); absent != nil {
		g.substitution.learnerID, g.substitution.absentID = learnerID, absent.ReplicaId
	}
	g.markDirty()
}

// tickSubstitution requests a grant if one would help, and reports whether it needs another tick.
func (g *Group) tickSubstitution(now time.Time) bool {
	if g.substitution.learnerID != 0 {
		g.setSubstitute(g.substitution.learnerID)
	}
	if g.hasLiveQuorum() || g.recovery.isActive() || g.id == protocol.ControllerPartitionID {
		return false
	}
	learners := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return g.findReplaceableVoter(m.ReplicaId) == nil })
	if len(learners) > 0 && now.Sub(g.substitution.lastRequest) >= probeInterval {
		learner := learners[g.substitution.requestCount%len(learners)] // The controller refuses one in the voter's zone.
		g.substitution.lastRequest = now
		g.substitution.requestCount++
		g.requestWitness(&protocol.Substitution{Generation: g.partition.Generation, VoterId: g.replicaID, LearnerId: learner.ReplicaId})
	}
	return len(learners) > 0
}

func (g *Group) receiveGrant(grant *protocol.Substitution) {
	if grant.Generation != g.partition.Generation || grant.VoterId != g.replicaID || g.hasLiveQuorum() {
		return
	}
	if g.setSubstitute(grant.LearnerId); g.substitution.learnerID != 0 {
		g.node.config.Logger.Info("a learner substitutes for the absent voter",
			"partition", g.id, "learner", grant.LearnerId)
		g.raiseTerm(g.hardState.Term + 1) // The learner repeats its acknowledgements only in a new term.
		g.wake()
	}
}

// redirectVoteRequest sends the absent voter's request to the learner, which Raft does not ask.
func (s *substitution) redirectVoteRequest(m *raftpb.Message) {
	if m.GetTo() == s.absentID && (m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgVote) {
		m.To = new(s.learnerID)
	}
}

// repeatResponse returns the absent voter's copy of the learner's consent, or nil.
func (s *substitution) repeatResponse(wire *protocol.RaftMessage) *raftpb.Message {
	if wire.From != s.learnerID || wire.Reject {
		return nil
	}
	switch m := decodeMessage(wire); m.GetType() {
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgAppResp:
		m.From = new(s.absentID)
		return m
	default:
		return nil
	}
}
