package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
)

// processReady routes the group's output to the log, the applier and the peers.
func (g *Group) processReady() {
	if !g.raw.HasReady() {
		g.publishStatus()
		return
	}
	ready := g.raw.Ready()
	previous := g.hardState
	if state := ready.HardState; state != nil {
		g.hardState = raftlog.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	}
	if g.hardState.Term != previous.Term {
		g.refuseProposals()
	}
	wasLeader := g.state == raft.StateLeader && g.hardState.Term == previous.Term
	if ready.SoftState != nil {
		g.state, g.leaderID = ready.RaftState, ready.Lead
	}
	if g.state == raft.StateLeader && !wasLeader {
		g.startLeading(ready.Entries)
	} else if g.state != raft.StateLeader && wasLeader { // It has lost its vote, and no new term tells the followers.
		g.broadcastNotice(protocol.NoticeKind_NOTICE_NOT_LEADER, g.hardState.Term)
	}
	// The status is published first: it must show a new term before a vote in
	// that term leaves, and a new ReadIndex before its entry does.
	g.publishStatus()
	if len(g.uncommittedReads) > 0 {
		g.uncommittedReads = slices.DeleteFunc(g.uncommittedReads, g.releaseIfCommitted)
	}

	sendEmptyAppends := g.sendEmptyAppends || previous.Commit < g.announceIndex || g.applied < g.announceIndex
	g.sendEmptyAppends = false
	var voteRequests []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, m)
		case raftpb.MsgStorageAppend:
			g.handleStorageAppend(m, previous)
		case raftpb.MsgStorageApply:
			g.queueApply(m)
		case raftpb.MsgApp:
			// An empty append only announces a commit, and with its response would
			// double the messages of a write. The next append or heartbeat announces
			// it instead; followers serve no reads.
			if len(m.Entries) > 0 || sendEmptyAppends {
				g.sendMessage(m)
			}
		default:
			g.sendMessage(m)
		}
	}
	// Invariant: a vote request leaves only after the candidate's term and vote are durable. Raft
	// delays just the vote for itself, and wins on the votes of its peers alone. After a crash it
	// could win the same term again, and write other entries at the same indexes.
	if len(voteRequests) > 0 {
		g.handleStorageAppend(&raftpb.Message{Responses: voteRequests}, g.hardState)
	}
}

// startLeading runs when the replica has won an election. entries ends with the
// empty entry that starts its term.
func (g *Group) startLeading(entries []*raftpb.Entry) {
	g.readIndex = entries[len(entries)-1].GetIndex()
	g.announceIndex, g.lastProposed, g.immediateIndex = g.readIndex, g.readIndex, g.readIndex
	g.electionCount, g.termStart = 0, termStart{g.readIndex, g.node.lastTick}
	for _, m := range g.members {
		m.applied, m.lag = 0, lagTracker{snapshotBytes: m.lag.snapshotBytes}
	}
	g.publishLaggingStores()
	g.settledTicks, g.lazy = 0, lazySchedule{isWaiting: g.lazy.isWaiting}
}

func (g *Group) handleStorageAppend(m *raftpb.Message, previous raftlog.HardState) {
	// Reads wait for the writes of an election, and for the empty entry that follows it.
	isElection := g.hardState.Term != previous.Term || g.hardState.Vote != previous.Vote
	if isElection || (g.hasRows() && len(m.Entries) > 0 && len(m.Entries[0].Data) == 0) {
		g.node.skipPacing()
	}
	// A commit index is saved only together with entries. That suffices for
	// membership safety: a change is appended after the previous one committed.
	if len(m.Entries) > 0 || isElection {
		g.recordEntries(m.Entries)
		g.queuePrefetch(m.Entries)
		g.node.logQueue.requestCount += len(m.Entries)
		g.node.logQueue.batch.Append(g.id, g.hardState, m.Entries)
		if !slices.ContainsFunc(g.members, (*member).isOtherOldVoter) {
			g.node.logQueue.batch.RequireSeal() // No peer would report the loss of these entries.
		}
		g.queueLogWrite(m, !isElection && m.Entries[0].GetIndex() > g.immediateIndex)
	} else if g.writeCount == 0 {
		g.deliverResponses(m.Responses)
	} else if len(m.Responses) > 0 {
		g.queueLogWrite(m, false)
	}
}

// deliverResponses sends messages that had to wait for a log write.
func (g *Group) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() != g.replicaID {
			g.sendMessage(response)
		} else if response.GetType() != raftpb.MsgPreVoteResp || g.admitsPreVoteResponse(response.GetReject()) {
			g.step(response)
		}
	}
}

func (g *Group) sendMessage(m *raftpb.Message) {
	g.substitution.redirectVoteRequest(m)
	to := g.findMember(m.GetTo())
	if to == nil {
		return
	}
	if to.peer == nil {
		g.answerAsProxy(m)
		return
	}
	if to.isAssumed {
		g.assumeResponse(to, m)
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		to.held.grant = nil
	case raftpb.MsgApp:
		if to.LogVoterMode == protocol.LogVoterMode_LOG_VOTER_LAZY {
			to.held.holdAppend(m)
			return
		}
	}
	g.transmitMessage(to, m)
}

// transmitMessage queues m for the store of to, and returns its wire form.
func (g *Group) transmitMessage(to *member, m *raftpb.Message) *protocol.RaftMessage {
	output, isBulk := &to.peer.output.Messages, m.GetType() == raftpb.MsgApp && g.routeAppend(to, m)
	if isBulk {
		output = &to.peer.bulk.messages
	}
	wire := appendMessage(output, g.id, m)
	switch m.GetType() {
	case raftpb.MsgAppResp:
		if !wire.Reject && (wire.Term > g.lastAcknowledged.term || wire.Index > g.lastAcknowledged.index) {
			g.lastAcknowledged = entryID{wire.Term, wire.Index}
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		wire.LiveMatch, wire.AllMatch = g.liveMatch, g.allMatch
		if len(m.Entries) > 0 && m.GetIndex() < g.announceIndex { // The entries may make it a voter.
			g.shareProcessNumbers(to.peer)
		}
		if m.GetType() == raftpb.MsgHeartbeat {
			wire.Copies = g.listCopies()
		}
		wire.IsUrgent = len(m.Entries) > 0 && m.GetIndex() < g.urgentIndex
		// A follower that lacks committed entries is catching up.
		wire.IsDeferrable = len(m.Entries) > 0 && m.GetIndex() >= max(g.immediateIndex, g.hardState.Commit)
		if len(m.Entries) == 0 {
			g.release.index = g.applied
		}
		wire.Applied, wire.Hint = g.release.index, g.stateMachine.GetHint()
		if g.applied >= g.announceIndex {
			// Followers apply writes after the leader, so that its hint covers them.
			wire.Commit = min(wire.Commit, max(g.release.index, g.announceIndex))
		}
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		wire.Applied = g.applied
		wire.AppliedTerm, _ = g.storage.Term(g.applied) // The log always contains the applied entry.
	case raftpb.MsgHeartbeatResp:
		wire.Applied = g.applied
	}
	if isBulk || !g.holdMessage(to, wire) {
		g.node.markPeerDirty(to.peer)
	}
	return wire
}
