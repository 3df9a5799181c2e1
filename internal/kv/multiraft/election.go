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

const (
	// firstElectionDelay gives the designated leader of a new group time to win.
	firstElectionDelay = 300 * time.Millisecond
	// electionStagger separates the first campaigns of a group's voters.
	electionStagger = 100 * time.Millisecond
	// electionRetryInterval grows with each failed campaign, up to maxElectionRetries times.
	electionRetryInterval = 120 * time.Millisecond
	maxElectionRetries    = 8
	// Each step of an election also waits for voteDelayFactor times the measured time of a vote, at most maxVoteDelay.
	// A candidate that starts again discards the votes that are in flight. See journal/slow-elections.md.
	voteDelayFactor = 2
	maxVoteDelay    = 2 * time.Second
	// A voter withholds its pre-vote from a slow store until maxPreferredCampaigns of its own have failed.
	maxPreferredCampaigns = 4
	pingInterval          = 100 * time.Millisecond
	// copyResumeTimeout is how long the log is kept for a learner that fell silent
	// during its snapshot. Truncating it would make the learner start over.
	copyResumeTimeout = time.Minute
)

// tick advances the group's timers and reports whether it needs another tick.
func (g *Group) tick(now time.Time) bool {
	if g.tickRecovery(now) && g.recovery.waiting {
		return true
	}
	awaitsCheck, awaitsGrant := g.tickProxy(now), g.tickSubstitution(now)
	if g.state == raft.StateLeader {
		return g.tickLeader() || awaitsCheck || awaitsGrant
	}
	return g.tickElection(now) || g.recovery.isActive() || awaitsCheck || awaitsGrant
}

// tickLeader sends heartbeats until all live followers have the whole log and
// one more heartbeat has told them that it is committed.
func (g *Group) tickLeader() bool {
	isIdle := g.applied == g.lastProposed && len(g.pending) == 0 && g.raw.BasicStatus().LeadTransferee == raft.None
	if g.checkFollowers() && isIdle {
		g.settledTicks++
	} else if g.settledTicks = 0; isIdle && g.hasRows() && g.skipPollingTick() {
		return true
	}
	if g.lazy.isTickDue = true; g.hasRows() {
		g.handOverIfBacklogged()
	} else {
		g.handOverFromLogVoter()
		g.settledTicks = 0
	}
	g.raw.Tick()
	g.markDirty()
	if len(g.pending) > 0 {
		g.requestProposal()
	}
	g.evictEntries()
	return g.settledTicks < heartbeatTicks
}

// checkFollowers asks followers that the log cannot catch up to pull a snapshot.
// It reports whether all live followers have the whole log.
func (g *Group) checkFollowers() bool {
	g.liveMatch, g.allMatch = g.lastProposed, g.lastProposed
	isUnconfirmed := false
	g.visitFollowers(func(m *member, progress tracker.Progress) {
		g.allMatch = min(g.allMatch, progress.Match)
		m.lag.recordMatch(progress.Match, g.lastProposed, g.node.lastTick)
		if m.isLive() {
			g.liveMatch = min(g.liveMatch, progress.Match)
			if progress.Next <= g.storage.baseIndex {
				g.requestPull(m)
			}
			// After a restart, only an answer to a heartbeat shows that the replica still exists.
			// A follower that missed the commit of a split would block the snapshots of its children.
			isUnconfirmed = isUnconfirmed || m.applied < g.announceIndex || m.lag.needsSnapshot || m.isWaiting
		}
		// The log of a learner that copied a snapshot is kept until it is applied,
		// because the size of that log is the measure of the learner's lag.
		if m.Role == protocol.ReplicaRole_ROLE_LEARNER && m.hasStartedPull && g.node.lastTick.Sub(m.peer.lastHealthy) < copyResumeTimeout {
			g.liveMatch = min(g.liveMatch, progress.Match, m.applied)
		}
	})
	g.publishLaggingStores()
	return g.liveMatch == g.lastProposed && !isUnconfirmed
}

func (g *Group) requestPull(m *member) {
	m.lag.needsSnapshot = true
	g.shareProcessNumbers(m.peer)
	g.node.sendNotice(m.peer, &protocol.RaftNotice{
		PartitionId: g.id, Kind: protocol.NoticeKind_NOTICE_PULL, To: m.ReplicaId, From: g.replicaID,
		Term: g.hardState.Term, Index: g.storage.baseIndex, Partition: g.partition, Urgent: g.node.lastTick.Before(g.urgentEndTime),
		IsNeededForQuorum: hasQuorum(g.members, (*member).isLive) &&
			!hasQuorum(g.members, func(other *member) bool { return other != m && other.isLive() }),
	})
}

// sendHeartbeats makes a leader send heartbeats now.
func (g *Group) sendHeartbeats() {
	if g.state == raft.StateLeader {
		g.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
		g.wake()
	}
}

// tickElection campaigns while no live leader is known.
func (g *Group) tickElection(now time.Time) bool {
	if g.status.Load().LeaderStoreID != 0 {
		g.electionDeadline, g.electionCount = time.Time{}, 0
		return false
	}
	if !g.canCampaign() || !g.canCompleteElection() {
		g.electionDeadline, g.electionCount = time.Time{}, 0
		return false
	}
	if g.electionDeadline.IsZero() {
		g.electionDeadline = now.Add(time.Duration(g.getElectionRank()) * electionStagger)
	}
	// A campaign's time starts when its vote requests leave. On a slow disk it would otherwise end first.
	if g.state == raft.StateCandidate && g.timedTerm < g.hardState.Term {
		g.electionDeadline, g.timedTerm = now.Add(g.drawElectionTimeout()+g.getVoteDelay()), g.durableTerm
	}
	if !now.Before(g.electionDeadline) && !g.isBoundByLease() {
		// The responses to an earlier pre-vote still count, so its repetition need not wait for them.
		g.electionCount = min(g.electionCount+1, maxElectionRetries)
		g.electionDeadline, g.hasYielded = now.Add(g.drawElectionTimeout()), false
		g.step(&raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread)})
	}
	return true
}

func (g *Group) drawElectionTimeout() time.Duration {
	interval := time.Duration(max(g.electionCount, 1)) * electionRetryInterval
	return interval + rand.N(interval)
}

// getVoteDelay returns how long a vote of the slowest live voter may take. It includes that voter's log write.
func (g *Group) getVoteDelay() (delay time.Duration) {
	for _, m := range g.members {
		if p := m.peer; p != nil && m.isLiveOrLate() && m.Role != protocol.ReplicaRole_ROLE_LEARNER {
			delay = max(delay, p.performance.getRecentRoundTrip()+p.performance.Report.LogWrite)
		}
	}
	return min(voteDelayFactor*delay, maxVoteDelay)
}

// postponeCampaign gives another replica time to win. Without the random part, two candidates that split the vote would do so again.
func (g *Group) postponeCampaign() {
	g.electionDeadline = time.Now().Add(electionStagger + rand.N(firstElectionDelay) + g.getVoteDelay())
}

// resolveConcurrentPreVote decides which of two pre-candidates continues.
//
// A candidate with a shorter log cannot get this replica's vote, but would give one. So this
// replica campaigns at the next tick: it may be backing off from the time when the other still
// had a leader. With equal logs both would pass and split the vote, so the higher id yields.
func (g *Group) resolveConcurrentPreVote(request *protocol.RaftMessage) {
	if g.state != raft.StatePreCandidate {
		return
	}
	order := g.lastQueued.compare(entryID{request.LogTerm, request.Index})
	if order > 0 {
		g.electionDeadline = g.node.lastTick
	} else if request.From < g.replicaID && request.Term > g.hardState.Term {
		g.hasYielded = true
		g.electionDeadline = time.Now().Add(electionRetryInterval + g.getVoteDelay())
	}
}

func (g *Group) canCampaign() bool {
	self := g.findMember(g.replicaID)
	return self != nil && self.Role != protocol.ReplicaRole_ROLE_LEARNER && g.logVoterMode != protocol.LogVoterMode_LOG_VOTER_LAZY &&
		!g.node.draining && !g.node.stalled.Load() && !g.isDiverged && g.recovery.admitsLog(g.storage.lastTerm, g.storage.lastIndex)
}

// isPreferredTo reports whether this replica should lead instead of the candidate of a pre-vote, which is slow.
func (g *Group) isPreferredTo(candidate *member, request *protocol.RaftMessage) bool {
	return candidate.isSlow() && !g.node.isSlow() && g.hasRows() && g.canCampaign() && g.canCompleteElection() &&
		g.electionCount <= maxPreferredCampaigns && g.lastQueued.compare(entryID{request.LogTerm, request.Index}) >= 0
}

// getElectionRank orders the live voters, those with rows first. No voter waits for the turn of a slow store.
// That store keeps its own turn, because it may have the only complete log; see isPreferredTo.
func (g *Group) getElectionRank() int {
	voterCount, position := 0, 0
	for _, m := range g.members {
		if m.Role != protocol.ReplicaRole_ROLE_LEARNER && m.isLive() && m.HasRows() == g.hasRows() && (!m.isSlow() || g.node.isSlow()) {
			if m.ReplicaId == g.replicaID {
				position = voterCount
			}
			voterCount++
		}
	}
	rank := protocol.GetElectionRank(g.id, position, voterCount)
	if !g.hasRows() {
		rank += protocol.LogVoterDataCount
	}
	return rank
}

// forgetLeader makes a follower of replicaID seek another leader.
func (g *Group) forgetLeader(replicaID uint64) {
	if g.state == raft.StateFollower && g.leaderID == replicaID {
		g.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	}
}

// CheckLeader asks the presumed leader to confirm that it still leads. Call it
// when a client's request reaches a follower: an idle group has no heartbeats.
func (g *Group) CheckLeader() {
	// Refused requests must not queue for the mutex ahead of the Raft messages that would elect a leader.
	now, last := int64(time.Since(g.node.ticks.startTime)), g.lastLeaderCheck.Load()
	if now-last < int64(tickInterval) || !g.lastLeaderCheck.CompareAndSwap(last, now) {
		return
	}
	g.node.mu.Lock()
	defer g.node.unlock()
	if !g.removed {
		g.pingLeader()
	}
}

// ExpectsNewLeader reports whether wait should delay a request. It does not lock.
func (g *Group) ExpectsNewLeader(wait *protocol.LeaderWait) bool {
	status := g.status.Load()
	if status.LeaderStoreID == 0 {
		return status.canElect
	}
	return status.LeaderStoreID == wait.SilentStoreId && slices.ContainsFunc(status.members, func(m *member) bool {
		return m.StoreId == wait.SilentStoreId && m.peer != nil && (wait.IsPendingThere || g.node.isOverdue(m.peer))
	})
}

func (g *Group) pingLeader() {
	if now := g.node.lastTick; now.Sub(g.lastPing) >= pingInterval {
		g.lastPing = now
		if leader := g.findMember(g.leaderID); leader != nil && leader.peer != nil {
			g.sendNotice(leader, protocol.NoticeKind_NOTICE_PING, g.hardState.Term)
		}
		g.activate()
	}
}

// learnCommit advances the commit index to an entry that another store knows to be committed.
func (g *Group) learnCommit(committed entryID) {
	g.processReady()
	if committed.index <= g.hardState.Commit || g.writeCount > 0 || g.state == raft.StateLeader {
		return
	}
	if term, err := g.storage.Term(committed.index); err == nil && term == committed.term {
		g.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(g.leaderID), Term: new(g.hardState.Term), Commit: &committed.index})
	}
}

// raiseTerm makes the replica a follower without a leader in term, if that is
// higher than its own.
func (g *Group) raiseTerm(term uint64) {
	if term > g.raw.BasicStatus().GetTerm() {
		g.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

func (g *Group) sendNotice(to *member, kind protocol.NoticeKind, term uint64) {
	g.node.sendNotice(to.peer, &protocol.RaftNotice{PartitionId: g.id, Kind: kind, To: to.ReplicaId, From: g.replicaID, Term: term})
}

func (g *Group) broadcastNotice(kind protocol.NoticeKind, term uint64) {
	for _, m := range g.members {
		if m.peer != nil {
			g.sendNotice(m, kind, term)
		}
	}
}
