package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	probeInterval = 200 * time.Millisecond
	// fenceDelay is how long a replica waits for all voters before it fences the
	// silent ones.
	fenceDelay = 400 * time.Millisecond
	// fenceTermGap exceeds the terms that a silent candidate can be ahead.
	fenceTermGap = 1024
)

// recovery protects a group from a replica whose disk was rolled back or cloned.
// Such a disk looks healthy, so every replica that may have existed before this
// process started is treated as one. See journal/old-disks.md.
//
// Invariant: the replica neither votes nor acknowledges until other voters that
// intersect every quorum have reported their term and log. Every vote and
// acknowledgement that it may have forgotten was part of a quorum, so it is at or
// below those floors. It then grants no vote in floorTerm or below, and none for
// a log behind the floor.
//
// A voter that did not report may hold a forgotten vote or acknowledgement that
// is not part of a quorum yet. Reports then count only after their senders have
// moved to fenceTerm, so that it can never complete that quorum.
//
// Five voters tolerate two old disks, so a report may itself come from one. It is
// unverified until its sender's log has reached the sender's own floor.
type recovery struct {
	waiting bool
	// reports is nil once the replica's own log has reached the floor. Until then
	// probing continues, because a reported entry may never be committed.
	reports   map[uint64]*protocol.RaftNotice // By store id.
	start     time.Time
	lastProbe time.Time
	fenceTerm uint64

	floorTerm                   uint64
	floorLogTerm, floorLogIndex uint64
	// inheritIndex is the highest reported log index. Children of splits up to it
	// may have existed before this process started.
	inheritIndex uint64
}

func (r *recovery) isActive() bool { return r.reports != nil }

func (r *recovery) admitsLog(logTerm, logIndex uint64) bool {
	return !r.waiting && (logTerm > r.floorLogTerm || (logTerm == r.floorLogTerm && logIndex >= r.floorLogIndex))
}

func (r *recovery) admitsVote(request *protocol.RaftMessage) bool {
	return request.Term > r.floorTerm && r.admitsLog(request.LogTerm, request.Index)
}

// MustChildRecover reports whether the children of the split at index need
// GroupConfig.Recover.
func (g *Group) MustChildRecover(index uint64) bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	return g.recovery.waiting || index <= g.recovery.inheritIndex
}

// ForgetStores stops waiting for reports from stores that are gone for good.
func (n *Node) ForgetStores(storeIDs []uint64) {
	n.mu.Lock()
	defer n.unlock()
	for _, storeID := range storeIDs {
		if n.forgotten[storeID] {
			continue
		}
		n.forgotten[storeID] = true
		for _, g := range n.listGroups() {
			if g.partition.FindReplicaOnStore(storeID) != nil {
				g.setMembers(g.partition)
				g.wake()
			}
		}
	}
}

func (g *Group) startRecovery() {
	now := time.Now()
	g.recovery = recovery{waiting: true, reports: map[uint64]*protocol.RaftNotice{}, start: now}
	g.tickRecovery(now)
}

// tickRecovery repeats the probes, and reports whether recovery is still active.
func (g *Group) tickRecovery(now time.Time) bool {
	r := &g.recovery
	if !r.isActive() {
		return false
	}
	g.evaluateReports(now)
	if r.admitsLog(g.storage.lastTerm, g.storage.lastIndex) {
		r.reports = nil
		return false
	}
	if now.Sub(r.lastProbe) >= probeInterval {
		r.lastProbe = now
		g.sendProbes()
	}
	return true
}

func (g *Group) sendProbes() {
	n := g.node
	probed := []uint64{n.config.Identity.StoreId}
	for _, partition := range g.listPossibleMemberships() {
		for _, replica := range partition.Replicas {
			if replica.Role != protocol.ReplicaRole_ROLE_LEARNER && !slices.Contains(probed, replica.StoreId) {
				probed = append(probed, replica.StoreId)
				n.sendNotice(n.getPeer(replica.StoreId, replica.Address), &protocol.RaftNotice{
					PartitionId: g.id, Kind: protocol.NoticeKind_NOTICE_PROBE, To: replica.ReplicaId, From: g.replicaID,
					Term: g.recovery.fenceTerm, BootId: n.bootID,
				})
			}
		}
	}
}

// answerProbe reports what this store knows of a partition. Replicas that are
// waiting answer too, so that a restart of all stores recovers unattended.
func (n *Node) answerProbe(p *peer, probe *protocol.RaftNotice) {
	report := &protocol.RaftNotice{PartitionId: probe.PartitionId, Kind: protocol.NoticeKind_NOTICE_REPORT, To: probe.From, BootId: probe.BootId, Unverified: true}
	if g := n.groups[probe.PartitionId]; g != nil {
		g.raiseTerm(probe.Term)
		g.processReady()
		// An idle leader believes that the prober is up to date, and an old descriptor
		// may not name this replica, so that no ping of the prober reaches it.
		g.sendHeartbeats()
		report.From, report.Term, report.Unverified = g.replicaID, g.hardState.Term, g.recovery.isActive()
		report.LogTerm, report.Index = g.lastQueued.term, g.lastQueued.index
		report.Partition, report.Pending = g.partition, slices.Clone(g.pendingPartitions)
	} else if stored, exists := n.config.Log.GetState(probe.PartitionId); exists {
		// The log is an orphan: its state machine is being replaced or destroyed, was lost, or
		// awaits the replay of a split. If it is the longest log, no leader can be elected
		// until it has a state machine again, so the prober must offer a snapshot.
		n.reportMissing(p, probe.PartitionId, probe.To, probe.From)
		report.Partition = n.config.Host.GetTombstone(probe.PartitionId)
		report.From, report.Term = stored.ReplicaID, stored.HardState.Term
		report.LogTerm, report.Index = stored.LastTerm, stored.LastIndex
	} else if report.Partition = n.config.Host.GetTombstone(probe.PartitionId); !isRemovedBy(report.Partition, probe) {
		report.From = probe.To // The replica has never run.
	}
	n.sendNotice(p, report)
}

// isRemovedBy reports whether tombstone, which may be nil, ended the probed
// replica and not just an earlier one on the same store.
func isRemovedBy(tombstone *protocol.Descriptor, probe *protocol.RaftNotice) bool {
	if tombstone.GetPartitionId() != probe.PartitionId {
		return tombstone != nil // Merged away.
	}
	return probe.To < tombstone.NextReplicaId && tombstone.FindReplica(probe.To) == nil
}

func (g *Group) receiveReport(p *peer, report *protocol.RaftNotice) {
	if g.recovery.isActive() {
		g.recovery.reports[p.storeID] = report
		g.evaluateReports(time.Now())
	}
}

// recordEntries remembers the end of the log and the membership changes in it.
func (g *Group) recordEntries(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		g.lastQueued = entryID{last.GetTerm(), last.GetIndex()}
	}
	for _, entry := range entries {
		var payload protocol.LogEntry
		if entry.GetType() == raftpb.EntryConfChangeV2 && decodeEntry(entry, &payload) == nil && payload.Control.GetMembership() != nil {
			g.pendingPartitions = append(g.pendingPartitions, payload.Control.GetMembership())
		}
	}
}

// listPossibleMemberships returns the newest membership known to be committed and
// the later ones that may be. A committed one is in the log of a voter of its
// predecessor, so the logs of other replicas do not matter.
func (g *Group) listPossibleMemberships() []*protocol.Descriptor {
	newest := g.partition
	for _, report := range g.recovery.reports {
		if report.Partition.GetPartitionId() == g.id && report.Partition.Generation > newest.Generation {
			newest = report.Partition
		}
	}
	memberships := []*protocol.Descriptor{newest}
	addPending := func(pending []*protocol.Descriptor) {
		for _, partition := range pending {
			if partition.Generation > newest.Generation && !slices.Contains(memberships, partition) {
				memberships = append(memberships, partition)
			}
		}
	}
	addPending(g.pendingPartitions)
	for index := 0; index < len(memberships); index++ {
		for _, report := range g.listVoterReports(memberships[index]) {
			addPending(report.Pending)
		}
	}
	return memberships
}

// listVoterReports returns the reports of partition's old voters, a majority of
// which has every entry committed under it. An entry that only a learner, an
// incoming voter or a forgotten store has may never reach another log, so waiting
// for it could block every election.
func (g *Group) listVoterReports(partition *protocol.Descriptor) (reports []*protocol.RaftNotice) {
	for _, replica := range partition.Replicas {
		if report := g.recovery.reports[replica.StoreId]; report != nil && replica.IsOldVoter() && !g.node.forgotten[replica.StoreId] {
			reports = append(reports, report)
		}
	}
	return reports
}

// countReports reports whether the reports intersect every quorum of the voters
// of partition that satisfy isVoter, and whether a voter that may hold this
// replica's vote is silent.
func (g *Group) countReports(partition *protocol.Descriptor, isVoter func(*protocol.Replica) bool) (isSufficient, hasSilentVoter bool) {
	var voterCount, selfCount, silentCount, unfencedCount, unverifiedCount int
	for _, replica := range partition.Replicas {
		if !isVoter(replica) {
			continue
		}
		voterCount++
		report := g.recovery.reports[replica.StoreId]
		switch {
		case replica.ReplicaId == g.replicaID:
			selfCount++
		case g.node.forgotten[replica.StoreId]:
			unverifiedCount++
		case report.GetFrom() != replica.ReplicaId:
			silentCount++
		case report.Term < g.recovery.fenceTerm:
			unfencedCount++
		case report.Unverified:
			unverifiedCount++
		}
	}
	// A replica that has never run cannot be fenced, and after a restart of all stores
	// none is verified. So neither matters once every voter has reported.
	if silentCount == 0 {
		return true, false
	}
	// A minority of the disks may have lost entries, and this one counts among them.
	otherLossCount := min(unverifiedCount, max((voterCount-1)/2-1, 0))
	// No quorum may consist of such disks and silent voters only.
	return selfCount+otherLossCount+silentCount+unfencedCount <= voterCount/2, selfCount > 0
}

// evaluateReports sets the floors, and ends the wait, once the reports suffice.
func (g *Group) evaluateReports(now time.Time) {
	r := &g.recovery
	needsFence := false
	var voterReports []*protocol.RaftNotice
	for _, partition := range g.listPossibleMemberships() {
		voterReports = append(voterReports, g.listVoterReports(partition)...)
		for _, isVoter := range []func(*protocol.Replica) bool{(*protocol.Replica).IsOldVoter, (*protocol.Replica).IsNewVoter} {
			isSufficient, hasSilentVoter := g.countReports(partition, isVoter)
			if !isSufficient {
				return
			}
			needsFence = needsFence || hasSilentVoter
		}
	}
	var term, logTerm, logIndex, maxIndex uint64
	for _, report := range r.reports {
		term, maxIndex = max(term, report.Term), max(maxIndex, report.Index)
	}
	for _, report := range voterReports {
		if report.LogTerm > logTerm || (report.LogTerm == logTerm && report.Index > logIndex) {
			logTerm, logIndex = report.LogTerm, report.Index
		}
	}
	if needsFence && r.fenceTerm == 0 {
		if r.waiting && now.Sub(r.start) >= fenceDelay {
			r.fenceTerm = term + fenceTermGap
			g.sendProbes()
		}
		return
	}
	if !r.waiting {
		// Any sufficient set of reports gives a valid floor, so the lowest is kept.
		if !r.admitsLog(logTerm, logIndex) {
			r.floorLogTerm, r.floorLogIndex = logTerm, logIndex
		}
		return
	}
	r.waiting, r.floorTerm, r.floorLogTerm, r.floorLogIndex = false, term, logTerm, logIndex
	r.inheritIndex = max(maxIndex, g.lastQueued.index)
	g.raiseTerm(term)
	g.electionDeadline = now.Add(time.Duration(1+g.getElectionRank()) * electionStagger)
	g.broadcastNotice(protocol.NoticeKind_NOTICE_PING, term)
	g.wake()
}

// admitHeartbeat guards against a leader that remembers an acknowledgement which
// this replica's disk has lost. Its heartbeat would commit entries that are absent
// or different here, and it would never send them again. A new term makes the
// leader discard that memory.
func (g *Group) admitHeartbeat(heartbeat *protocol.RaftMessage) bool {
	if heartbeat.Term < g.hardState.Term {
		return true
	}
	g.liveMatch, g.allMatch = heartbeat.LiveMatch, heartbeat.AllMatch
	for _, verified := range []entryID{{heartbeat.Term, g.hardState.Commit}, g.lastQueued, g.lastAcknowledged} {
		if verified.term == heartbeat.Term && verified.index >= heartbeat.Commit {
			return true
		}
	}
	g.node.config.Logger.Warn("replica lost acknowledged entries; forcing an election",
		"partition", g.id, "last_index", g.lastQueued.index, "acknowledged_index", heartbeat.Commit)
	g.raiseTerm(heartbeat.Term + 1)
	return true
}
