package multiraft

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// DelegateConfirmation replaces ConfirmLeadership for a client that asks a follower itself.
// It returns the report that the client needs, or nil unless the replica leads and forms a
// quorum with that follower. A leader with leases needs no report, and also returns nil.
//
// Invariant: the client uses the read only if a report that it requested after the read began
// satisfies required. As for Read, a quorum has then seen no higher term since the read began;
// the order of the two statements does not matter.
func (g *Group) DelegateConfirmation(followerStoreID uint64) (required *protocol.TermReport, readIndex uint64) {
	status := g.status.Load()
	index := slices.IndexFunc(status.members, func(m *member) bool { return m.StoreId == followerStoreID })
	if !status.Leading || g.node.config.LeaseReads || index < 0 || status.members[index].peer == nil ||
		!(&confirmation{members: status.members}).hasQuorum(1<<index) {
		return nil, 0
	}
	g.node.sharedReads.readCount.Add(1)
	return &protocol.TermReport{
		ClusterId: g.node.config.Identity.ClusterId, PartitionId: g.id,
		ReplicaId: status.members[index].ReplicaId, Term: status.Term,
		ProcessNumber: g.node.processes.getNumber(followerStoreID), LeaderProcessNumber: g.node.processes.ownNumber,
	}, status.ReadIndex
}

func (n *Node) handleReportTerm(call transport.Call) {
	var request, report protocol.TermReport
	if request.UnmarshalVTUnsafe(call.Payload) == nil {
		n.groupsMu.RLock()
		g := n.groups[request.PartitionId]
		n.groupsMu.RUnlock()
		if g != nil {
			report.ClusterId, report.PartitionId = n.config.Identity.ClusterId, g.id
			report.ReplicaId, report.Term = g.replicaID, g.term.Load()
			report.ProcessNumber, report.LeaderProcessNumber = n.processes.ownNumber, n.processes.getNumber(request.LeaderStoreId)
		}
	}
	call.Reply(&report)
}
