package multiraft

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// MustChildRecover reports whether the children of the split at index need
// GroupConfig.Recover.
func (g *Group) MustChildRecover(index uint64) bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	return g.recovery.mustChildRecover(index)
}

// IsUnconfirmed reports whether GroupConfig.IsUnconfirmed still applies.
func (g *Group) IsUnconfirmed() bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	return g.recovery.isStillUnconfirmed()
}

// PrepareSplit must precede AddGroup for the children of the split at index.
func (g *Group) PrepareSplit(index uint64, childIDs []uint64) {
	g.node.mu.Lock()
	defer g.node.unlock()
	g.node.lineage.inheritClaim(g.id, index, childIDs)
}

// ReceiveWitnesses delivers the answers to Host.RequestWitness. forgottenCount is the result of
// CountForgottenStores from before the request: a store that was forgotten since may have outdated them.
func (n *Node) ReceiveWitnesses(forgottenCount int, witnesses []*protocol.MembershipWitness) {
	n.mu.Lock()
	defer n.unlock()
	for _, witness := range witnesses {
		g := n.groups[witness.PartitionId]
		if g == nil || forgottenCount != len(n.forgotten) {
			continue
		}
		if g.proxy.check != nil {
			g.proxy.check.answers.witness, g.proxy.lastProbe = proto.CloneOf(witness), time.Time{}
		}
		if g.recovery.waiting {
			g.executeRecovery(g.recovery.receiveWitness(g.getLocalState(), proto.CloneOf(witness), time.Now()))
		} else if witness.Substitution != nil {
			g.receiveGrant(witness.Substitution)
		}
	}
}

func (g *Group) getLocalState() localState {
	return localState{g.partition, g.pendingPartitions, entryID{g.storage.lastTerm, g.storage.lastIndex}}
}

func (g *Group) startRecovery(isUnconfirmed bool) {
	now, marker := time.Now(), g.node.lineage.marker
	claim := marker.GetReplica(g.id)
	g.recovery = newRecovery(recoveryConfig{
		replicaID: g.replicaID, forgotten: g.node.forgotten, startTime: now, startTerm: g.hardState.Term,
		startEntry: g.lastQueued, startGeneration: max(g.partition.Generation, g.logGeneration),
		claim: claim, hasLostRecords: claim.ReplicaID == 0 && marker.HasLostRecords(),
		mayReplaySplit: g.logGeneration > g.partition.Generation, isUnconfirmed: isUnconfirmed,
	})
	g.tickRecovery(now)
}

// tickRecovery reports whether recovery is still active.
func (g *Group) tickRecovery(now time.Time) bool {
	if g.recovery.isActive() {
		g.recovery.pollInterval = g.getProbeInterval()
		g.executeRecovery(g.recovery.tick(g.getLocalState(), now))
	}
	return g.recovery.isActive()
}

func (g *Group) receiveReport(p *peer, report *protocol.RaftNotice) {
	if g.proxy.check != nil && report.BootId == g.proxy.checkID {
		g.proxy.check.answers.reports[p.storeID] = report
	} else if g.recovery.isActive() && report.BootId == g.node.bootID {
		if report.From != 0 && report.Partition.GetPartitionId() == g.id {
			g.catchUp.commitIndex = max(g.catchUp.commitIndex, report.CommitIndex)
		}
		g.executeRecovery(g.recovery.receiveReport(g.getLocalState(), p.storeID, report, time.Now()))
	}
}

func (g *Group) executeRecovery(actions recoveryActions) {
	if actions.shouldProbe {
		g.sendProbes()
	}
	if actions.shouldLookUp {
		g.requestWitness(nil)
	}
	if actions.hasLostEntries {
		g.node.config.Logger.Error("the only voter lacks committed entries and does not serve; its disk is an old copy",
			"partition", g.id, "last_index", g.lastQueued.index)
	}
	if actions.hasEndedWait {
		g.raiseTerm(g.recovery.floorTerm)
		g.electionDeadline = time.Now().Add(time.Duration(1+g.getElectionRank()) * electionStagger)
		g.broadcastNotice(protocol.NoticeKind_NOTICE_PING, g.recovery.floorTerm)
		g.wake()
	}
	if actions.hasEndedWait && !actions.isClaimConfirmed {
		g.node.lineage.deleteClaim(g.id)
	}
	if actions.hasFinished {
		g.addClaim()
	}
}

func (g *Group) addClaim() {
	g.node.lineage.addClaim(g.id, restartmarker.Replica{
		ReplicaID: g.replicaID, FloorTerm: g.recovery.floorTerm, InheritIndex: g.recovery.inheritIndex,
	})
}

func (g *Group) sendProbes() {
	local := g.getLocalState()
	g.probeReplicas(g.recovery.listProbeTargets(local), g.node.bootID, g.recovery.fenceTerm)
	if g.recovery.needsWitness(local) {
		g.requestWitness(nil)
	}
}

// probeReplicas asks for reports, which return probeID as their BootId.
func (g *Group) probeReplicas(replicas []*protocol.Replica, probeID, fenceTerm uint64) {
	for _, replica := range replicas {
		g.node.sendNotice(g.node.getPeer(replica.StoreId, replica.Address), &protocol.RaftNotice{
			PartitionId: g.id, Kind: protocol.NoticeKind_NOTICE_PROBE, To: replica.ReplicaId, From: g.replicaID,
			Term: fenceTerm, BootId: probeID, Unverified: g.recovery.waiting,
		})
	}
}

func (g *Group) requestWitness(substitution *protocol.Substitution) {
	n, query := g.node, &protocol.WitnessQuery{Partition: g.partition, Substitution: substitution}
	n.callbacks = append(n.callbacks, func() { n.config.Host.RequestWitness(query) })
}

// answerProbe reports what this store knows of a partition. Replicas that are
// waiting answer too, so that a restart of all stores recovers unattended.
func (n *Node) answerProbe(p *peer, probe *protocol.RaftNotice) {
	report := &protocol.RaftNotice{
		PartitionId: probe.PartitionId, Kind: protocol.NoticeKind_NOTICE_REPORT, To: probe.From, BootId: probe.BootId,
		Unverified: true, LineageConfirmed: p.lineage.isRecorded,
	}
	if g := n.groups[probe.PartitionId]; g != nil {
		if prober := g.findMember(probe.From); prober != nil && prober.peer == p {
			prober.isWaiting = probe.Unverified
		}
		g.shareProcessNumbers(p)
		g.raiseTerm(probe.Term)
		g.processReady()
		// A reported term fences the prober's forgotten votes, which it must still do after a crash. Nothing
		// depends on a later term yet, so a replica with a full or stalled disk can still report.
		if g.durableTerm < g.hardState.Term {
			g.deferProbe(p, probe)
		}
		// An idle leader believes that the prober is up to date, and an old descriptor
		// may not name this replica, so that no ping of the prober reaches it.
		g.sendHeartbeats()
		report.From, report.Term, report.Unverified = g.replicaID, g.durableTerm, g.recovery.isActive()
		report.LogTerm, report.Index, report.CommitIndex = g.lastQueued.term, g.lastQueued.index, g.hardState.Commit
		report.Partition, report.Pending = g.partition, slices.Clone(g.pendingPartitions)
		report.IsUnconfirmed = g.recovery.isStillUnconfirmed()
	} else if stored, exists := n.config.Log.GetState(probe.PartitionId); exists {
		// The log is an orphan: its state machine is being replaced or destroyed, was lost, or
		// awaits the replay of a split. If it is the longest log, no leader can be elected
		// until it has a state machine again, so the prober must offer a snapshot.
		n.reportMissing(p, probe.PartitionId, probe.To, probe.From)
		report.Partition = n.tombstones[probe.PartitionId]
		report.From, report.Term = stored.ReplicaID, stored.HardState.Term
		report.LogTerm, report.Index, report.CommitIndex = stored.LastTerm, stored.LastIndex, stored.HardState.Commit
	} else if report.Partition = n.tombstones[probe.PartitionId]; !isRemovedBy(report.Partition, probe) {
		report.From = probe.To // The replica has never run, or the disk has lost all record of it; see recovery.
	}
	n.sendNotice(p, report)
}

// deferredProbe is answered again after the log write of a term that its first report lacked.
type deferredProbe struct {
	from  *peer
	probe *protocol.RaftNotice
}

// deferProbe keeps only the last probe of each prober, since a log write can stall for any time.
func (g *Group) deferProbe(p *peer, probe *protocol.RaftNotice) {
	g.deferredProbes = slices.DeleteFunc(g.deferredProbes, func(earlier deferredProbe) bool { return earlier.from == p })
	g.deferredProbes = append(g.deferredProbes, deferredProbe{p, probe})
}

// recordDurableTerm follows each log write of the group. term is the one that it has saved.
func (g *Group) recordDurableTerm(term uint64) {
	probes := g.deferredProbes
	g.durableTerm, g.deferredProbes = term, nil
	for _, deferred := range probes {
		g.node.answerProbe(deferred.from, deferred.probe)
	}
}

// isRemovedBy reports whether tombstone, which may be nil, ended the probed
// replica and not just an earlier one on the same store.
func isRemovedBy(tombstone *protocol.Descriptor, probe *protocol.RaftNotice) bool {
	if tombstone.GetPartitionId() != probe.PartitionId {
		return tombstone != nil // Merged away.
	}
	return probe.To < tombstone.NextReplicaId && tombstone.FindReplica(probe.To) == nil
}

// recordEntries remembers the end of the log and the changes of the descriptor in it.
func (g *Group) recordEntries(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		g.lastQueued = entryID{last.GetTerm(), last.GetIndex()}
	}
	for _, entry := range entries {
		var payload protocol.LogEntry
		if hasWrites(entry) || decodeEntry(entry, &payload) != nil {
			continue
		}
		if membership := payload.Control.GetMembership(); membership != nil {
			g.pendingPartitions = append(g.pendingPartitions, membership)
		}
		g.logGeneration = max(g.logGeneration, payload.Control.GetNextGeneration())
	}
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
	g.recordCopies(heartbeat.Copies)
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

// ListWaits returns, in id order, the stores whose reports waiting replicas have not received.
func (n *Node) ListWaits() []*protocol.RecoveryWait {
	n.mu.Lock()
	defer n.unlock()
	waits := map[uint64]*protocol.RecoveryWait{}
	for _, g := range n.groups {
		for _, replica := range g.listAwaitedReplicas() {
			waits[replica.StoreId] = &protocol.RecoveryWait{
				Node:         &protocol.NodeAddress{StoreId: replica.StoreId, Address: replica.Address},
				ReplicaCount: waits[replica.StoreId].GetReplicaCount() + 1,
			}
		}
	}
	return slices.SortedFunc(maps.Values(waits), func(a, b *protocol.RecoveryWait) int {
		return cmp.Compare(a.Node.StoreId, b.Node.StoreId)
	})
}

// listAwaitedReplicas returns the replicas whose reports the recovery or the proxy check lacks.
func (g *Group) listAwaitedReplicas() []*protocol.Replica {
	var targets []*protocol.Replica
	answers := &g.recovery
	if g.recovery.waiting {
		targets = g.recovery.listProbeTargets(g.getLocalState())
	} else if g.proxy.check != nil {
		answers = &g.proxy.check.answers
		targets, _ = g.proxy.check.listSources(g.getLocalState())
	}
	return slices.DeleteFunc(targets, func(replica *protocol.Replica) bool { return !answers.isSilent(replica) })
}
