package multiraft

import (
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/coalesce"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const (
	maxEarlyMessages    = 1024
	earlyMessageTimeout = 500 * time.Millisecond
)

// earlyMessage is a vote request for a group that a split is about to create here.
type earlyMessage struct {
	from    *peer
	wire    *protocol.RaftMessage
	arrival time.Time
}

func (n *Node) handleBatch(call transport.Call) { n.receiveBatch(call.Payload, call.GetSender()) }

func (n *Node) receiveBatch(payload []byte, sender transport.Sender) {
	var batch protocol.RaftBatch
	identity := n.config.Identity
	if batch.UnmarshalVTUnsafe(payload) != nil || batch.ClusterId != identity.ClusterId ||
		batch.ToStoreId != identity.StoreId || batch.FromStoreId == identity.StoreId {
		return
	}
	// An older binary on an old copy of its disk would misapply newer commands. Its replicas
	// take no entries before they have reports, even while no controller can refuse it.
	if n.config.GetClusterVersion != nil && clusterversion.Decode(batch.BinaryVersion) < max(clusterversion.Oldest, n.config.GetClusterVersion()) {
		return
	}
	n.lockWithTombstones(&batch)
	defer n.unlock()
	if n.halted || n.forgotten[batch.FromStoreId] && !n.admitForgottenStore(batch.FromStoreId) {
		return
	}
	p := n.peers[batch.FromStoreId]
	if batch.IsBulk {
		n.receiveBulkBatch(p, &batch)
		return
	}
	if p == nil {
		p = n.getPeer(batch.FromStoreId, strings.Clone(batch.FromAddress))
	}
	if !n.admitProcess(p, &batch) {
		return
	}
	p.sender = sender
	n.hearPeer(p, &batch)
	if batch.ConfirmRequest != nil {
		n.answerSharedRequest(p, batch.ConfirmRequestId, batch.ConfirmRequest)
	}
	if batch.ConfirmResponse != nil {
		n.receiveSharedResponse(p, batch.ConfirmResponseId, batch.ConfirmResponse)
	}
	for _, wire := range batch.Messages {
		n.receiveMessage(p, wire)
	}
	n.receiveNotices(p, &batch)
}

func (n *Node) receiveMessage(p *peer, wire *protocol.RaftMessage) {
	g := n.groups[wire.PartitionId]
	if g == nil || g.replicaID != wire.To {
		n.reportMissing(p, wire.PartitionId, wire.To, wire.From)
		if raftpb.MessageType(wire.Type) == raftpb.MsgVote && g == nil && len(n.earlyMessages) < maxEarlyMessages {
			n.earlyMessages = append(n.earlyMessages, earlyMessage{p, wire, time.Now()})
		}
		return
	}
	sender := g.identifySender(p, wire.From)
	if sender != nil && isWellFormed(wire) && g.admitMessage(sender, wire) {
		if kind := raftpb.MessageType(wire.Type); (kind == raftpb.MsgApp || kind == raftpb.MsgVote) && wire.Term >= g.hardState.Term {
			n.barrier.recordContact(p.storeID)
		}
		if g.holdResponse(sender, wire) {
			return
		}
		g.step(decodeMessage(wire))
		if repeated := g.substitution.repeatResponse(wire); repeated != nil {
			g.step(repeated)
		}
	}
}

// isWellFormed reports whether wire has the form that the Raft library assumes. It
// treats term 0 as a local message, and panics on entries that are not consecutive.
func isWellFormed(wire *protocol.RaftMessage) bool {
	previous := entryID{max(wire.LogTerm, 1), wire.Index}
	for _, entry := range wire.Entries {
		if entry.Index != previous.index+1 || entry.Term < previous.term || entry.Term > wire.Term {
			return false
		}
		previous = entryID{entry.Term, entry.Index}
	}
	return wire.Term != 0 && wire.From != raft.None && wire.From != wire.To && !raft.IsLocalMsgTarget(wire.From)
}

// reportMissing tells p that its message for replicaID found no running replica.
func (n *Node) reportMissing(p *peer, partitionID, replicaID, senderID uint64) {
	notice := &protocol.RaftNotice{PartitionId: partitionID, Kind: protocol.NoticeKind_NOTICE_MISSING, To: senderID, From: replicaID}
	if g := n.groups[partitionID]; g != nil {
		notice.Partition = g.partition
	} else {
		notice.Partition = n.tombstones[partitionID]
		// The snapshot that continues an orphan log may need an entry that p has not applied.
		if stored, exists := n.config.Log.GetState(partitionID); exists {
			notice.Index = min(max(stored.HardState.Commit, stored.BaseIndex), stored.LastIndex)
			notice.LogTerm, _ = n.config.Log.GetTerm(partitionID, notice.Index) // Zero if the log changed meanwhile.
		}
	}
	n.sendNotice(p, notice)
}

// identifySender returns the member that sent a message. It returns nil for a
// removed replica, and tells it so.
func (g *Group) identifySender(p *peer, replicaID uint64) *member {
	sender := g.findMember(replicaID)
	if replicaID >= g.partition.NextReplicaId {
		p.lastRequired = g.node.lastTick
		if sender == nil || sender.peer != p {
			sender = &member{Replica: &protocol.Replica{ReplicaId: replicaID, StoreId: p.storeID}, peer: p}
			g.newcomers = append(slices.DeleteFunc(g.newcomers, func(m *member) bool {
				return m.StoreId == p.storeID || m.ReplicaId == replicaID
			}), sender)
		}
		return sender
	}
	if sender == nil || sender.peer != p {
		g.node.sendNotice(p, &protocol.RaftNotice{PartitionId: g.id, Kind: protocol.NoticeKind_NOTICE_DESCRIPTOR, Partition: g.partition})
		return nil
	}
	return sender
}

// admitMessage reports whether Raft may see a message, and may amend it.
func (g *Group) admitMessage(sender *member, wire *protocol.RaftMessage) bool {
	if sender.isWaiting {
		sender.isWaiting = false
		g.wake()
	}
	if g.recovery.waiting {
		return false
	}
	// A replica that has the longest log, but does not know that a membership change in it
	// is committed, could neither win an election nor let another win.
	if wire.AppliedTerm != 0 && len(g.pendingPartitions) > 0 {
		g.learnCommit(entryID{wire.AppliedTerm, wire.Applied})
	}
	messageType := raftpb.MessageType(wire.Type)
	// A stalled or half-connected leader keeps sending, which would end each pre-vote.
	if (messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat) && g.state == raft.StatePreCandidate && !g.canFollow(sender) {
		return false
	}
	switch messageType {
	case raftpb.MsgApp:
		if g.checkDivergence(wire) {
			return false
		}
		if g.leaderHint = (LeaderHint{wire.Applied, wire.Hint}); wire.IsUrgent {
			g.node.skipPacing()
		}
		if len(wire.Entries) > 0 && !wire.IsDeferrable {
			coalesce.RecordRequest(false)
			g.immediateIndex = max(g.immediateIndex, wire.Index+uint64(len(wire.Entries)))
		}
		return !g.node.stalled.Load() && g.hasSpaceForAppend(wire)
	case raftpb.MsgAppResp:
		g.sendEmptyAppends = g.sendEmptyAppends || wire.Reject
		sender.recordAppendResponse(wire)
		if wire.Reject {
			g.wake()
			g.checkRejection(sender, wire)
		}
		return true
	case raftpb.MsgHeartbeat:
		g.leaderHint = LeaderHint{wire.Applied, wire.Hint}
		return g.admitHeartbeat(wire)
	case raftpb.MsgHeartbeatResp:
		sender.applied, sender.responseTime = wire.Applied, time.Now()
		if sender.lag.needsSnapshot && wire.Applied >= g.storage.baseIndex {
			sender.lag.needsSnapshot = false
			g.confirmCopy(sender)
		}
		g.sendEmptyAppends = true
		return true
	case raftpb.MsgPreVote:
		// A pre-vote is for the term after the candidate's own. If that is above this
		// replica's, its leader is deposed, and may have no member left to tell it so.
		isAhead := wire.Term-1 > g.hardState.Term
		if !isAhead && g.isLeaderStable(sender) {
			return false
		}
		if !isAhead && g.isPreferredTo(sender, wire) {
			g.forgetLeader(g.leaderID) // The candidate's request shows that waiting for the leader's timeout is useless.
			g.sendHeartbeats()
			return false
		}
		g.resolveConcurrentPreVote(wire)
		// Raft rejects a pre-vote for a past term with the current one. The candidate may have no other voter to learn it from.
		// A pre-vote for floorTerm itself may be granted, which is no vote and only brings the candidate to that term.
		return wire.Term <= g.recovery.floorTerm || g.recovery.admitsVote(wire)
	case raftpb.MsgVote:
		// A candidate with a shorter log may have deposed the leader, and be unable to win.
		if g.lastQueued.compare(entryID{wire.LogTerm, wire.Index}) <= 0 {
			g.postponeCampaign()
		}
		return g.recovery.admitsVote(wire) && (isTransferVote(wire) || !g.isBoundByLease())
	case raftpb.MsgPreVoteResp:
		return g.admitsPreVoteResponse(wire.Reject)
	case raftpb.MsgVoteResp:
		return true
	case raftpb.MsgTimeoutNow:
		return g.canCampaign()
	default:
		return false
	}
}

// admitsPreVoteResponse reports whether a response may count. Any of them, including the
// replica's own, can be the one that starts an election and so a vote for itself.
func (g *Group) admitsPreVoteResponse(isRejection bool) bool {
	return !g.isBoundByLease() && (isRejection || !g.hasYielded)
}

// isLeaderStable reports whether a leader other than candidate appears to work,
// in which case a pre-vote must not disturb it. It also verifies that belief.
func (g *Group) isLeaderStable(candidate *member) bool {
	g.forgetLeader(candidate.ReplicaId)
	if g.leaderID == candidate.ReplicaId || g.status.Load().LeaderStoreID == 0 {
		return false
	}
	// Two followers notice a silent leader at different times, and the candidate would repeat its request only after a timeout.
	if leader := g.findMember(g.leaderID); leader != nil && leader.peer != nil && time.Since(leader.peer.lastHeard) > leader.peer.getTimeout()-2*heartbeatInterval {
		return false
	}
	g.sendHeartbeats()
	g.pingLeader()
	return true
}

func (n *Node) replayEarlyMessages(partitionID uint64) {
	n.earlyMessages = slices.DeleteFunc(n.earlyMessages, func(early earlyMessage) bool {
		if early.wire.PartitionId != partitionID {
			return false
		}
		n.receiveMessage(early.from, early.wire)
		return true
	})
}

func (n *Node) expireEarlyMessages(now time.Time) {
	n.earlyMessages = slices.DeleteFunc(n.earlyMessages, func(early earlyMessage) bool {
		return now.Sub(early.arrival) > earlyMessageTimeout
	})
}

func (n *Node) receiveNotice(p *peer, notice *protocol.RaftNotice) {
	g := n.groups[notice.PartitionId]
	if g != nil && g.replicaID != notice.To {
		g = nil
	}
	if newer := notice.Partition; newer != nil {
		if local := n.groups[notice.PartitionId]; local == nil || local.isObsolete(newer) {
			n.callbacks = append(n.callbacks, func() { n.config.Host.LearnDescriptor(notice.PartitionId, newer) })
		}
	}
	switch notice.Kind {
	case protocol.NoticeKind_NOTICE_PROBE:
		n.answerProbe(p, notice)
	case protocol.NoticeKind_NOTICE_PULL:
		n.receivePull(p, g, notice)
	case protocol.NoticeKind_NOTICE_PING:
		if g == nil {
			n.reportMissing(p, notice.PartitionId, notice.To, notice.From)
		} else if sender := g.identifySender(p, notice.From); sender != nil && g.state != raft.StateLeader {
			g.sendNotice(sender, protocol.NoticeKind_NOTICE_NOT_LEADER, g.hardState.Term)
		} else if sender != nil {
			g.sendHeartbeats()
			g.checkFollowers()
		}
	case protocol.NoticeKind_NOTICE_REPORT:
		if g != nil {
			g.receiveReport(p, notice)
		}
	default:
		if g != nil {
			g.receiveMemberNotice(p, notice)
		}
	}
}

// isObsolete reports whether newer shows that the replica was removed or merged away.
func (g *Group) isObsolete(newer *protocol.Descriptor) bool {
	return newer.Generation > g.partition.Generation && (newer.PartitionId != g.id || newer.FindReplica(g.replicaID) == nil)
}

func (g *Group) receiveMemberNotice(p *peer, notice *protocol.RaftNotice) {
	// This may apply the entry that makes the sender a member.
	if notice.Kind == protocol.NoticeKind_NOTICE_MISSING && notice.LogTerm != 0 && !g.recovery.waiting {
		g.learnCommit(entryID{notice.LogTerm, notice.Index})
	}
	sender := g.findMember(notice.From)
	if sender == nil || sender.peer != p {
		return
	}
	switch notice.Kind {
	case protocol.NoticeKind_NOTICE_NOT_LEADER:
		if notice.Term >= g.hardState.Term {
			g.forgetLeader(notice.From)
		}
	case protocol.NoticeKind_NOTICE_MISSING:
		g.forgetLeader(notice.From)
		// A voter of a new group is about to be created by its own store.
		isDue := sender.Role == protocol.ReplicaRole_ROLE_LEARNER || g.node.lastTick.Sub(g.startTime) > earlyMessageTimeout
		// The log of a log-only follower may start after what the sources of a snapshot have applied.
		canOffer := g.hasRows() || g.state == raft.StateLeader
		if isDue && canOffer && !slices.Contains(g.newcomers, sender) && notice.Partition.GetGeneration() <= g.partition.Generation {
			g.requestPull(sender)
			g.wake()
		}
	case protocol.NoticeKind_NOTICE_PROGRESS:
		sender.copiedBytes, sender.totalBytes, sender.hasStartedPull = notice.CopiedBytes, notice.TotalBytes, true
		sender.lag.snapshotBytes = max(sender.lag.snapshotBytes, notice.CopiedBytes) // CopiedBytes restarts at 0 in each attempt.
	}
}

// receivePull starts a snapshot, or tells the leader that none is needed.
func (n *Node) receivePull(p *peer, g *Group, notice *protocol.RaftNotice) {
	if g != nil && g.hardState.Commit >= notice.Index {
		// Applied entries are committed, so they match the log of any leader.
		if !g.recovery.waiting && !g.isDiverged && notice.Term == g.hardState.Term && notice.From == g.leaderID {
			g.sendMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: &notice.From, From: &notice.To, Term: &notice.Term, Index: new(g.applied)})
		}
		return
	}
	if notice.Partition == nil || g != nil && g.recovery.isAwaitingConfirmation(time.Now()) {
		return
	}
	// Invariant: a snapshot discards no entry that may be committed after it. One that
	// precedes the log's first entry, or is for an earlier replica, would reset the log.
	if stored, _ := n.config.Log.GetState(notice.PartitionId); stored.ReplicaID > notice.To {
		return
	} else if stored.ReplicaID == notice.To {
		notice.Index = max(notice.Index, stored.BaseIndex)
	}
	n.callbacks = append(n.callbacks, func() {
		progress := &protocol.RaftNotice{PartitionId: notice.PartitionId, Kind: protocol.NoticeKind_NOTICE_PROGRESS, To: notice.From, From: notice.To}
		progress.CopiedBytes, progress.TotalBytes = n.config.Host.PullSnapshot(notice)
		n.mu.Lock()
		defer n.unlock()
		n.sendNotice(p, progress)
	})
}

// checkRejection handles the rejected appends that Raft cannot resolve.
func (g *Group) checkRejection(sender *member, wire *protocol.RaftMessage) {
	if g.state != raft.StateLeader || wire.Term != g.hardState.Term {
		return
	}
	g.visitFollowers(func(m *member, progress tracker.Progress) {
		switch {
		case m != sender:
		case wire.Index == progress.Match && progress.State == tracker.StateProbe:
			g.raiseTerm(wire.Term + 1) // The follower lost entries; see admitHeartbeat.
		case wire.RejectHint < g.storage.baseIndex && wire.Index > progress.Match:
			g.requestPull(sender)
		}
	})
}
