package multiraft

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// proxy lets a partition that was down to two voters regain a quorum once one of them is forgotten,
// and replace it: the local replica answers in place of the forgotten one.
//
// Invariant: a proxyCheck has shown that the local log has all that the forgotten voter helped to commit,
// and that voter completes no further quorum. Each quorum that counts it includes the other one of the
// two voters, and shares a real replica with each quorum of the configuration that follows. With three
// voters that does not hold, and nothing is proxied.
//
// Of four voters with two forgotten, one is proxied. Each quorum then includes both remaining voters,
// and so intersects every quorum of three.
type proxy struct {
	checkedStoreIDs map[uint64]bool // The stores that were forgotten when the last check passed.
	check           *proxyCheck     // Nil unless one is in progress.
	// checkID replaces the boot id in the probes of check, so that no earlier report counts.
	checkID   uint64
	lastProbe time.Time
}

func (g *Group) canProxy(partition *protocol.Descriptor, member *protocol.Replica) bool {
	self := partition.FindReplica(g.replicaID)
	return partition.CanProxy(member, g.node.isForgotten) && member != self &&
		self != nil && self.Role != protocol.ReplicaRole_ROLE_LEARNER
}

// isProxied reports whether the local replica answers in place of member.
func (g *Group) isProxied(partition *protocol.Descriptor, member *protocol.Replica) bool {
	return g.proxy.checkedStoreIDs[member.StoreId] && g.canProxy(partition, member)
}

// tickProxy runs a check while a member could be proxied but is not, and reports whether it needs another tick.
func (g *Group) tickProxy(now time.Time) bool {
	if len(g.node.forgotten) == 0 || !slices.ContainsFunc(g.members, func(m *member) bool {
		return m.peer != nil && g.canProxy(g.partition, m.Replica)
	}) {
		g.proxy.check = nil
		return false
	}
	if g.proxy.check == nil {
		g.proxy.check, g.proxy.checkID = newProxyCheck(g.replicaID, g.node.forgotten), rand.Uint64()
		g.proxy.lastProbe = time.Time{}
	}
	local := g.getLocalState()
	hasPassed, source := g.proxy.check.evaluate(local, g.hardState.Commit, max(g.partition.Generation, g.logGeneration))
	if hasPassed {
		g.proxy = proxy{checkedStoreIDs: maps.Clone(g.node.forgotten)}
		g.setMembers(g.partition)
		g.wake()
	} else if now.Sub(g.proxy.lastProbe) >= probeInterval {
		g.proxy.lastProbe = now
		sources, _ := g.proxy.check.listSources(local)
		g.probeReplicas(sources, g.proxy.checkID, 0)
		if g.proxy.check.needsWitness(local) {
			g.requestWitness(nil)
		}
		if source != nil {
			g.pullFromSubstitute(source)
		}
	}
	return true
}

// pullFromSubstitute copies the entries that a substitute has committed. It is a learner, and cannot send them as a leader.
func (g *Group) pullFromSubstitute(substitute *protocol.Replica) {
	report := g.proxy.check.answers.reports[substitute.StoreId]
	g.node.receivePull(g.node.getPeer(substitute.StoreId, substitute.Address), g, &protocol.RaftNotice{
		PartitionId: g.id, Kind: protocol.NoticeKind_NOTICE_PULL, To: g.replicaID, From: substitute.ReplicaId,
		Index: report.CommitIndex, Partition: report.Partition, Urgent: true,
	})
}

// stopProxying follows the return of a forgotten store.
func (g *Group) stopProxying(storeID uint64) {
	replica := g.partition.FindReplicaOnStore(storeID)
	wasProxied := replica != nil && g.findMember(replica.ReplicaId).peer == nil
	delete(g.proxy.checkedStoreIDs, storeID)
	g.proxy.check = nil
	if wasProxied {
		g.setMembers(g.partition)
		g.raiseTerm(g.raw.BasicStatus().GetTerm() + 1) // Raft discards the invented vote and acknowledgements.
		g.wake()
	}
}

// answerAsProxy steps the consent to request.
func (g *Group) answerAsProxy(request *raftpb.Message) {
	if response := g.newConsent(request); response != nil {
		g.step(response)
	}
}

// newConsent returns the response of an up-to-date voter to request, or nil.
func (g *Group) newConsent(request *raftpb.Message) *raftpb.Message {
	response := &raftpb.Message{From: request.To, To: request.From, Term: request.Term}
	switch request.GetType() {
	case raftpb.MsgPreVote:
		response.Type = raftpb.MsgPreVoteResp.Enum()
	case raftpb.MsgVote:
		response.Type = raftpb.MsgVoteResp.Enum()
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		response.Type, response.Index = raftpb.MsgAppResp.Enum(), new(g.lastProposed)
	default:
		return nil
	}
	return response
}
