package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// lateAckTimeout is how long a commit that a data quorum has acknowledged waits for
// the remaining voter with rows, before the lazy voters are sent its entries.
const lateAckTimeout = 4 * time.Millisecond

// heldMessages are the messages between a replica and one log-only member that wait for a data quorum.
// To Raft they are delayed by the network, so holding them cannot break its safety.
//
// Invariant: Raft counts a log-only member's vote or acknowledgement only after a data quorum has given
// the same. A lazy member is sent an entry only after that, so it never has one that a candidate needs.
// See protocol.QuorumTally and journal/log-only-voters.md.
type heldMessages struct {
	// grant is the last granted pre-vote or vote of any member, with rows or not.
	grant *raftpb.Message
	ack   *raftpb.Message
	// append joins the consecutive appends for a lazy member.
	append *raftpb.Message
}

// lazySchedule decides when a leader sends the held appends.
type lazySchedule struct {
	isTickDue bool
	// waitIndex has been acknowledged by a data quorum since waitTime.
	waitIndex uint64
	waitTime  time.Time
	// overdueIndex is the last waitIndex that timed out. No commit waits for a voter that still lacks it.
	overdueIndex uint64
	isWaiting    bool // The group is in Node.lateGroups.
}

// holdResponse reports whether a response from sender must wait for releaseHeldMessages.
func (g *Group) holdResponse(sender *member, wire *protocol.RaftMessage) bool {
	switch kind := raftpb.MessageType(wire.Type); {
	case !g.hasLogOnlyMember || wire.Reject:
		return false
	case kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp && wire.Term == g.hardState.Term:
		sender.held.grant = decodeMessage(wire)
	case kind == raftpb.MsgAppResp && wire.Term == g.hardState.Term && sender.IsLogOnly():
		if ack := sender.held.ack; ack.GetTerm() != wire.Term || ack.GetIndex() < wire.Index {
			sender.held.ack = decodeMessage(wire)
		}
	default:
		return false
	}
	g.markDirty()
	return sender.IsLogOnly()
}

// assumeResponse holds the consent of a log-only member on a forgotten store, so that two voters with rows can
// replace it. It needs no proxyCheck: it counts only beside a data quorum, and a recovery never relies on its report.
func (g *Group) assumeResponse(to *member, request *raftpb.Message) {
	switch response := g.newConsent(request); {
	case response == nil:
	case response.GetType() == raftpb.MsgAppResp:
		to.held.ack = response
	default:
		to.held.grant = response
		g.markDirty()
	}
}

// holdAppend joins m to the held append, or replaces that as if it were lost.
func (h *heldMessages) holdAppend(m *raftpb.Message) {
	if held := h.append; held.GetTerm() == m.GetTerm() && held.GetIndex()+uint64(len(held.Entries)) == m.GetIndex() {
		held.Entries = append(held.Entries, m.Entries...)
	} else {
		m.Entries, h.append = slices.Clip(m.Entries), m
	}
}

// takeAppend removes and returns the part of the held append up to index, or nil.
func (h *heldMessages) takeAppend(index uint64) *raftpb.Message {
	held := h.append
	if held == nil || held.GetIndex() > index || held.GetIndex() == index && len(held.Entries) > 0 {
		return nil
	}
	h.append = nil
	if count := index - held.GetIndex(); count < uint64(len(held.Entries)) {
		h.append = &raftpb.Message{
			Type: held.Type, To: held.To, From: held.From, Term: held.Term,
			Index: &index, LogTerm: held.Entries[count-1].Term, Entries: held.Entries[count:],
		}
		held.Entries = held.Entries[:count]
	}
	return held
}

// releaseHeldMessages follows each processReady of a group with a log-only member.
func (g *Group) releaseHeldMessages() {
	switch g.state {
	case raft.StatePreCandidate:
		g.releaseGrants(raftpb.MsgPreVoteResp, g.hardState.Term+1)
	case raft.StateCandidate:
		g.releaseGrants(raftpb.MsgVoteResp, g.hardState.Term)
	case raft.StateLeader:
		g.releaseReplication()
		return
	case raft.StateFollower:
	}
	for _, m := range g.members {
		m.held.ack, m.held.append = nil, nil
	}
}

func (g *Group) releaseGrants(kind raftpb.MessageType, term uint64) {
	hasGranted := func(m *member) bool {
		return m.held.grant != nil && m.held.grant.GetType() == kind && m.held.grant.GetTerm() == term
	}
	if !hasDataQuorum(g.members, func(m *member) bool { return m.peer == nil || hasGranted(m) }) {
		return
	}
	for _, m := range g.members {
		if m.IsLogOnly() && hasGranted(m) {
			g.step(m.held.grant)
			m.held.grant = nil
		}
	}
}

func (g *Group) releaseReplication() {
	g.raw.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		g.findMember(replicaID).matchIndex = progress.Match
	})
	var dataIndex uint64 // The last that a data quorum has acknowledged.
	for _, candidate := range g.members {
		if index := candidate.matchIndex; index > dataIndex && hasDataQuorum(g.members, func(m *member) bool { return m.matchIndex >= index }) {
			dataIndex = index
		}
	}
	if dataIndex < g.termStart.index {
		return // Entries of earlier terms may yet be replaced.
	}
	for _, m := range g.members {
		g.releaseAck(m, dataIndex)
	}
	if g.dirty {
		return // The commit index may have advanced, and Node.flush calls again.
	}
	isDue := g.lazy.isTickDue || g.isCommitLate(dataIndex)
	g.lazy.isTickDue = false
	for _, m := range g.members {
		if !isDue && m.applied >= g.announceIndex || m.held.append.GetTerm() != g.hardState.Term {
			continue
		}
		if message := m.held.takeAppend(dataIndex); message != nil {
			message.Commit = new(g.hardState.Commit)
			for index, wireEntry := range g.transmitMessage(m, message).Entries {
				if hasWrites(message.Entries[index]) {
					wireEntry.Data = nil
				}
			}
		}
	}
}

// releaseAck steps the part of the held acknowledgement up to dataIndex.
func (g *Group) releaseAck(m *member, dataIndex uint64) {
	switch ack := m.held.ack; {
	case ack == nil:
	case ack.GetIndex() <= dataIndex:
		m.held.ack = nil
		g.step(ack)
	case m.matchIndex < dataIndex && ack.GetTerm() == g.hardState.Term:
		g.step(&raftpb.Message{Type: ack.Type, To: ack.To, From: ack.From, Term: ack.Term, Index: &dataIndex})
	}
}

// isCommitLate reports whether the commit of dataIndex should no longer wait for the last voter with rows.
func (g *Group) isCommitLate(dataIndex uint64) bool {
	s, commitIndex := &g.lazy, g.hardState.Commit
	if commitIndex >= dataIndex || !slices.ContainsFunc(g.members, func(m *member) bool { return m.held.append != nil }) {
		return false
	}
	isBehind := func(m *member) bool {
		return m.HasRows() && m.Role != protocol.ReplicaRole_ROLE_LEARNER && (!m.canAcknowledge() || m.matchIndex < s.overdueIndex)
	}
	if commitIndex < g.urgentIndex || slices.ContainsFunc(g.members, isBehind) {
		return true
	}
	if now := time.Now(); commitIndex >= s.waitIndex || dataIndex < s.waitIndex {
		s.waitIndex, s.waitTime = dataIndex, now
	} else if now.Sub(s.waitTime) >= lateAckTimeout {
		s.overdueIndex = s.waitIndex
		return true
	}
	if n := g.node; !s.isWaiting {
		if s.isWaiting, n.lateGroups = true, append(n.lateGroups, g); len(n.lateGroups) == 1 {
			time.AfterFunc(lateAckTimeout, n.reviewLateGroups)
		}
	}
	return false
}

// reviewLateGroups serves all groups with one timer, so a commit waits for one to two times lateAckTimeout.
func (n *Node) reviewLateGroups() {
	n.mu.Lock()
	defer n.unlock()
	for _, g := range n.lateGroups {
		if g.lazy.isWaiting = false; g.hardState.Commit < g.lazy.waitIndex {
			g.markDirty()
		}
	}
	n.lateGroups = resetSlice(n.lateGroups)
}

// handOverFromLogVoter makes an eager voter, which won with the longest log, pass that log and the leadership on.
func (g *Group) handOverFromLogVoter() {
	if g.raw.BasicStatus().LeadTransferee != raft.None {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool {
		return m.IsLogOnly() || m.Role == protocol.ReplicaRole_ROLE_LEARNER || !m.isLive() || m.peer == nil || m.matchIndex < g.lastProposed
	})
	if len(candidates) > 0 { // A random choice passes over a voter that refuses.
		g.startTransfer(candidates[rand.N(len(candidates))].ReplicaId)
	}
}

// countReportsWithLogVoters is countReports for voters of which two are log-only. They tolerate
// one old disk, like the three with rows. If that is the local one, every report is true.
func (r *recovery) countReportsWithLogVoters(voters []*protocol.Replica) (isSufficient, hasSilentVoter bool) {
	isQuorum := func(isCounted func(*protocol.Replica) bool) bool {
		return protocol.IsQuorumOfHalf(voters, func(*protocol.Replica) bool { return true }, isCounted)
	}
	// A lazy voter never campaigns, so it holds no forgotten vote, and has no entry that a data quorum lacked.
	isAwaited := func(replica *protocol.Replica) bool {
		return r.isSilent(replica) && replica.LogVoterMode != protocol.LogVoterMode_LOG_VOTER_LAZY
	}
	isWaived := func(replica *protocol.Replica) bool {
		return r.isSilent(replica) && slices.Contains(r.witness.GetWaivedStoreIds(), replica.StoreId)
	}
	if !slices.ContainsFunc(voters, isAwaited) ||
		!slices.ContainsFunc(voters, func(replica *protocol.Replica) bool { return isAwaited(replica) && !isWaived(replica) }) &&
			isQuorum(func(replica *protocol.Replica) bool {
				return !isWaived(replica) && (replica.IsLogOnly() || !r.forgotten[replica.StoreId])
			}) {
		return true, false
	}
	isSelf := func(replica *protocol.Replica) bool { return replica.ReplicaId == r.replicaID }
	isDoubtful := func(replica *protocol.Replica) bool {
		return isSelf(replica) || r.forgotten[replica.StoreId] || r.isSilent(replica) || r.reports[replica.StoreId].Term < r.fenceTerm
	}
	return !isQuorum(isDoubtful), slices.ContainsFunc(voters, isSelf)
}
