package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// isProxied reports whether the local replica answers in place of member: a voter
// on a forgotten store whose only fellow voter is the local replica. That lets a
// partition that was down to two voters regain a quorum and replace the lost one.
//
// Invariant: every quorum that includes member also includes the local replica, so
// this log has every committed entry and no other leader can commit or confirm
// anything. With three voters that does not hold, and nothing is proxied.
func (g *Group) isProxied(partition *protocol.Descriptor, member *protocol.Replica) bool {
	self := partition.FindReplica(g.replicaID)
	if !g.node.forgotten[member.StoreId] || member == self || member.Role == protocol.ReplicaRole_ROLE_LEARNER {
		return false
	}
	isPair := func(isVoter func(*protocol.Replica) bool) bool {
		return isVoter(member) && isVoter(self) && !slices.ContainsFunc(partition.Replicas, func(other *protocol.Replica) bool {
			return other != member && other != self && isVoter(other)
		})
	}
	// A quorum of a joint configuration is one of each half, so either may be the pair.
	// Its successor may have no pair. But member is gone and completes no quorum there,
	// so each of those shares a real replica with one that counted member.
	return isPair((*protocol.Replica).IsNewVoter) || isPair((*protocol.Replica).IsOldVoter)
}

// answerAsProxy steps the response that an up-to-date voter would give to request.
func (g *Group) answerAsProxy(request *raftpb.Message) {
	response := &raftpb.Message{From: request.To, To: request.From, Term: request.Term}
	switch request.GetType() {
	case raftpb.MsgPreVote:
		response.Type = raftpb.MsgPreVoteResp.Enum()
	case raftpb.MsgVote:
		response.Type = raftpb.MsgVoteResp.Enum()
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		response.Type, response.Index = raftpb.MsgAppResp.Enum(), new(g.lastProposed)
	default:
		return
	}
	g.step(response)
}
