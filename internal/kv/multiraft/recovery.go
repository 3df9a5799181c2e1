package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

const (
	probeInterval = 200 * time.Millisecond
	// fenceDelay is how long a replica waits for all voters before it fences the
	// silent ones.
	fenceDelay = 400 * time.Millisecond
	// directoryInterval separates a waiting replica's requests for a newer membership.
	directoryInterval = 2 * time.Second
	// confirmationTimeout is how long a replica with a claim postpones a snapshot.
	confirmationTimeout = 2 * time.Second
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
//
// A sole voter has no other voter to ask, and a forgotten one cannot answer, so the
// group may have moved on to members that no report names. A witness outside the
// group then supplies a membership from which the reports lead to the newest one.
//
// A store without state of a replica may never have run it, or may have lost its tombstone at any
// time, which nothing repairs. Its report, also after it has been given a new copy, therefore needs
// a witness too, unless verified voters intersect every quorum.
//
// A replica whose log is complete by the restart marker has forgotten nothing. It needs
// no floor, only a quorum that confirms its lineage.
//
// recovery is a pure state machine: it does no I/O, reads no clock and takes no lock.
// probe.go connects it to a Group.
type recovery struct {
	recoveryConfig
	waiting bool
	// reports is nil once the replica's own log has reached the floor. Until then
	// probing continues, because a reported entry may never be committed.
	reports   map[uint64]*protocol.RaftNotice // By store id.
	witness   *protocol.MembershipWitness
	lastProbe time.Time
	// pollInterval replaces probeInterval if it is longer. The caller may set it.
	pollInterval time.Duration
	lastLookup   time.Time
	fenceTerm    uint64

	floorTerm  uint64
	floorEntry entryID
	// inheritIndex is the highest reported log index. Children of splits up to it
	// may have existed before this process started.
	inheritIndex uint64
}

// recoveryConfig describes a replica at its start.
type recoveryConfig struct {
	replicaID  uint64
	forgotten  map[uint64]bool // By store id. The caller may add to it.
	startTime  time.Time
	startEntry entryID // The last entry of the log.
	startTerm  uint64  // The saved term.
	// startGeneration is the highest generation that applying the whole log could give.
	startGeneration uint64
	// mayReplaySplit is set if an unapplied entry of the log could change the descriptor.
	mayReplaySplit bool
	// claim is the replica's entry in the restart marker, or the zero value.
	claim restartmarker.Replica
	// hasLostRecords is set if the marker shows that the log lacks synced records.
	hasLostRecords bool
	// isUnconfirmed is set if the replica has all its state from a creation or a snapshot, and none from its group.
	isUnconfirmed bool
}

// localState is the part of a replica's current state that its recovery reads.
type localState struct {
	partition   *protocol.Descriptor
	pending     []*protocol.Descriptor // The memberships in the log that are not applied.
	lastWritten entryID
}

// recoveryActions lists what the caller must do after a step of a recovery.
type recoveryActions struct {
	// shouldProbe asks for a probe of listProbeTargets, and for a witness if needsWitness.
	shouldProbe bool
	// shouldLookUp asks for a witness that the wait does not need: the group may have replaced
	// every voter that the replica knows, so that no report can name the new ones,
	// or the operator may have waived a report.
	shouldLookUp bool
	// hasEndedWait is set once. The replica must raise its term to floorTerm.
	hasEndedWait bool
	// isClaimConfirmed accompanies hasEndedWait. Otherwise the claim may be false, and must be deleted.
	isClaimConfirmed bool
	// hasLostEntries accompanies hasEndedWait if a sole voter lacks committed entries.
	hasLostEntries bool
	// hasFinished is set once, when the log is known to be complete.
	hasFinished bool
}

type entryID struct{ term, index uint64 }

func (e entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index))
}

func newRecovery(config recoveryConfig) recovery {
	return recovery{recoveryConfig: config, waiting: true, reports: map[uint64]*protocol.RaftNotice{}}
}

func (r *recovery) isActive() bool { return r.reports != nil }

func (r *recovery) isStillUnconfirmed() bool { return r.waiting && r.isUnconfirmed }

func (r *recovery) admitsLog(logTerm, logIndex uint64) bool {
	return !r.waiting && r.floorEntry.compare(entryID{logTerm, logIndex}) <= 0
}

func (r *recovery) admitsVote(request *protocol.RaftMessage) bool {
	return request.Term > r.floorTerm && r.admitsLog(request.LogTerm, request.Index)
}

// mustChildRecover reports whether the children of the split at index may have run before.
func (r *recovery) mustChildRecover(index uint64) bool { return r.waiting || index <= r.inheritIndex }

// isAwaitingConfirmation reports whether a snapshot should not replace the replica yet. Only
// a replica whose claim is confirmed can show that the children of the splits that it missed are new.
func (r *recovery) isAwaitingConfirmation(now time.Time) bool {
	return r.waiting && r.claim.ReplicaID == r.replicaID && now.Sub(r.startTime) < confirmationTimeout
}

// tick repeats the probes, and ends the recovery once the log has reached the floor.
func (r *recovery) tick(local localState, now time.Time) recoveryActions {
	actions := r.evaluate(local, now)
	if r.admitsLog(local.lastWritten.term, local.lastWritten.index) {
		r.reports, actions.hasFinished = nil, true
	} else if now.Sub(r.lastProbe) >= max(probeInterval, r.pollInterval) {
		r.lastProbe, actions.shouldProbe = now, true
	}
	if r.waiting && now.Sub(cmp.Or(r.lastLookup, r.startTime)) >= directoryInterval {
		r.lastLookup, actions.shouldLookUp = now, true
	}
	return actions
}

func (r *recovery) receiveReport(
	local localState, storeID uint64, report *protocol.RaftNotice, now time.Time,
) recoveryActions {
	r.reports[storeID] = report
	return r.evaluate(local, now)
}

func (r *recovery) receiveWitness(
	local localState, witness *protocol.MembershipWitness, now time.Time,
) recoveryActions {
	changesWaivers := !slices.Equal(witness.WaivedStoreIds, r.witness.GetWaivedStoreIds())
	if witness.Partition.GetGeneration() > local.partition.Generation || r.needsWitness(local) || changesWaivers {
		r.witness, r.lastProbe = witness, time.Time{}
	}
	return r.tick(local, now)
}

// discardWitness must follow each addition to forgotten: that store may have taken part in
// a membership change after the witness answered.
func (r *recovery) discardWitness() { r.witness, r.lastProbe = nil, time.Time{} }

func (r *recovery) isSoleVoter(partition *protocol.Descriptor) bool {
	return partition.FindSoleVoter(func(storeID uint64) bool {
		return r.forgotten[storeID]
	}).GetReplicaId() == r.replicaID
}

// canUseSubstitute reports whether the replica is one of two voters and has a learner; see substitution.
func (r *recovery) canUseSubstitute(partition *protocol.Descriptor) bool {
	voters := listVoterSets(partition)[0]
	return len(voters) == 2 && len(partition.ListDataReplicas()) > 2 && slices.Contains(voters, partition.FindReplica(r.replicaID))
}

// needsLearners reports whether the replica may have committed entries without any other voter.
func (r *recovery) needsLearners(partition *protocol.Descriptor) bool {
	hasGrant := r.witness.GetSubstitution().GetVoterId() == r.replicaID
	return r.isSoleVoter(partition) || (hasGrant && r.canUseSubstitute(partition))
}

// needsWitness reports whether the wait cannot end before receiveWitness.
func (r *recovery) needsWitness(local localState) bool {
	isForgottenVoter := func(replica *protocol.Replica) bool {
		return replica.Role != protocol.ReplicaRole_ROLE_LEARNER && r.forgotten[replica.StoreId]
	}
	return r.waiting && (r.witness == nil || r.witness.MayBeObsolete) &&
		slices.ContainsFunc(r.listPossibleMemberships(local), func(partition *protocol.Descriptor) bool {
			return r.mayHaveLostRemoval(partition) || r.witness == nil &&
				(r.isSoleVoter(partition) || r.canUseSubstitute(partition) || slices.ContainsFunc(partition.Replicas, isForgottenVoter))
		})
}

// mayHaveLostRemoval reports whether a quorum that includes a voter without state may have replaced partition.
func (r *recovery) mayHaveLostRemoval(partition *protocol.Descriptor) bool {
	for _, voters := range listVoterSets(partition) {
		var unverified protocol.QuorumTally
		for _, replica := range voters {
			isSelf := replica.ReplicaId == r.replicaID
			unverified.AddVoter(replica, isSelf || r.isSilent(replica) || r.reports[replica.StoreId].GetUnverified())
		}
		if unverified.HasQuorum() && slices.ContainsFunc(voters, r.lacksState) {
			return true
		}
	}
	return false
}

// lacksState reports whether replica is known to remember nothing of its group. Every log has a term.
func (r *recovery) lacksState(replica *protocol.Replica) bool {
	if replica.ReplicaId == r.replicaID {
		return r.isUnconfirmed
	}
	report := r.reports[replica.StoreId]
	return report.GetFrom() == replica.ReplicaId && (report.Term == 0 || report.IsUnconfirmed)
}

// listProbeTargets returns one replica on each store whose report can matter. That
// includes the learners of a sole voter, which may have become voters.
func (r *recovery) listProbeTargets(local localState) (targets []*protocol.Replica) {
	storeIDs := []uint64{local.partition.FindReplica(r.replicaID).GetStoreId()}
	for _, partition := range r.listPossibleMemberships(local) {
		for _, replica := range partition.Replicas {
			canMatter := replica.Role != protocol.ReplicaRole_ROLE_LEARNER || replica.HasRows() && r.needsLearners(partition)
			if canMatter && !slices.Contains(storeIDs, replica.StoreId) {
				storeIDs, targets = append(storeIDs, replica.StoreId), append(targets, replica)
			}
		}
	}
	return targets
}

// isSilent reports whether another replica has neither reported nor been forgotten.
func (r *recovery) isSilent(replica *protocol.Replica) bool {
	return replica.ReplicaId != r.replicaID && !r.forgotten[replica.StoreId] &&
		r.reports[replica.StoreId].GetFrom() != replica.ReplicaId
}

// mayHaveRunSilently is isSilent, except for a learner whose store reports an earlier replica. That one
// leaves only once its removal is committed, which may need the local replica.
func (r *recovery) mayHaveRunSilently(replica *protocol.Replica) bool {
	reporterID := r.reports[replica.StoreId].GetFrom()
	hasPredecessor := replica.Role == protocol.ReplicaRole_ROLE_LEARNER && reporterID != 0 && reporterID < replica.ReplicaId
	return r.isSilent(replica) && !hasPredecessor
}

// listPossibleMemberships returns the newest membership known to be committed and
// the later ones that may be. A committed one is in the log of a voter of its
// predecessor, so the logs of other replicas do not matter.
func (r *recovery) listPossibleMemberships(local localState) []*protocol.Descriptor {
	newest := local.partition
	addCommitted := func(partition *protocol.Descriptor) {
		if partition.GetPartitionId() == newest.PartitionId && partition.Generation > newest.Generation {
			newest = partition
		}
	}
	addCommitted(r.witness.GetPartition())
	for _, report := range r.reports {
		addCommitted(report.Partition)
	}
	memberships := []*protocol.Descriptor{newest}
	addPending := func(pending []*protocol.Descriptor) {
		for _, partition := range pending {
			if partition.Generation > newest.Generation && !slices.Contains(memberships, partition) {
				memberships = append(memberships, partition)
			}
		}
	}
	addPending(local.pending)
	for index := 0; index < len(memberships); index++ {
		for _, report := range r.listVoterReports(memberships[index]) {
			addPending(report.Pending)
		}
	}
	return memberships
}

// listVoterReports returns the reports of partition's old voters, a majority of
// which has every entry committed under it. An entry that only a learner, an
// incoming voter or a forgotten store has may never reach another log, so waiting
// for it could block every election.
func (r *recovery) listVoterReports(partition *protocol.Descriptor) (reports []*protocol.RaftNotice) {
	for _, replica := range partition.Replicas {
		report := r.reports[replica.StoreId]
		if report != nil && replica.IsOldVoter() && !r.forgotten[replica.StoreId] {
			reports = append(reports, report)
		}
	}
	return reports
}

// countReports reports whether the reports intersect every quorum of voters, and
// whether a voter that may hold this replica's vote is silent.
func (r *recovery) countReports(voters []*protocol.Replica) (isSufficient, hasSilentVoter bool) {
	if slices.ContainsFunc(voters, (*protocol.Replica).IsLogOnly) {
		return r.countReportsWithLogVoters(voters)
	}
	var selfCount, silentCount, unfencedCount, unverifiedCount, forgottenCount, waivedCount int
	for _, replica := range voters {
		switch report := r.reports[replica.StoreId]; {
		case replica.ReplicaId == r.replicaID:
			selfCount++
		case r.forgotten[replica.StoreId]:
			unverifiedCount++
			forgottenCount++
		case r.isSilent(replica):
			if silentCount++; slices.Contains(r.witness.GetWaivedStoreIds(), replica.StoreId) {
				waivedCount++
			}
		case report.Term < r.fenceTerm:
			unfencedCount++
		case report.Unverified:
			unverifiedCount++
		}
	}
	// A replica without state cannot be fenced, and after a restart of all stores
	// none is verified. So neither matters once every voter has reported, or the operator has waived a minority.
	if silentCount == 0 || silentCount == waivedCount && 2*(waivedCount+forgottenCount) < len(voters) {
		return true, false
	}
	// No quorum may consist of old disks and silent voters only.
	doubtfulCount := selfCount + countOtherOldDisks(len(voters), unverifiedCount) + silentCount + unfencedCount
	return doubtfulCount <= len(voters)/2, selfCount > 0
}

// countOtherOldDisks returns how many unverified voters may have lost entries. A minority
// of the disks may have, and the local one counts among them. Four voters may be five replicas with one demoted.
func countOtherOldDisks(voterCount, unverifiedCount int) int {
	return min(unverifiedCount, max(voterCount/2-1, 0))
}

// checkReports is countReports for every half of every possible membership.
func (r *recovery) checkReports(memberships []*protocol.Descriptor) (isSufficient, needsFence bool) {
	for _, partition := range memberships {
		if r.needsLearners(partition) && slices.ContainsFunc(partition.ListDataReplicas(), r.mayHaveRunSilently) {
			return false, false
		}
		for _, voters := range listVoterSets(partition) {
			isSufficient, hasSilentVoter := r.countReports(voters)
			if !isSufficient {
				return false, false
			}
			needsFence = needsFence || hasSilentVoter
		}
	}
	return true, needsFence
}

// computeFloor returns an entry that is at or after every committed one, and whether
// the replica is a sole voter that has lost a committed entry.
func (r *recovery) computeFloor(memberships []*protocol.Descriptor) (floor entryID, hasLostEntries bool) {
	raise := func(entry entryID) {
		if entry.compare(floor) > 0 {
			floor = entry
		}
	}
	for _, partition := range memberships {
		for _, report := range r.listVoterReports(partition) {
			raise(entryID{report.LogTerm, report.Index})
		}
	}
	newest := memberships[0]
	lacksGeneration := r.witness != nil && max(newest.Generation, r.witness.MinGeneration) > r.startGeneration
	isOldLog := r.hasLostRecords || r.witness.GetMinTerm() > r.startTerm
	if lacksGeneration || (isOldLog && newest.FindSoleVoter(nil).GetReplicaId() == r.replicaID) {
		raise(entryID{r.startEntry.term, r.startEntry.index + 1})
	}
	if !r.needsLearners(newest) {
		return floor, false
	}
	for _, replica := range newest.Replicas {
		report := r.reports[replica.StoreId]
		if report.GetCommitIndex() > r.startEntry.index && !r.forgotten[replica.StoreId] {
			raise(entryID{report.LogTerm, report.Index})
		}
	}
	return floor, r.isSoleVoter(newest) && floor.compare(r.startEntry) > 0
}

// isClaimConfirmed reports whether a quorum of each membership has seen no other lineage.
func (r *recovery) isClaimConfirmed(memberships []*protocol.Descriptor) bool {
	if r.claim.ReplicaID != r.replicaID || slices.ContainsFunc(memberships, r.isSoleVoter) {
		return false
	}
	for _, partition := range memberships {
		for _, voters := range listVoterSets(partition) {
			if !r.hasConfirmingQuorum(voters) {
				return false
			}
		}
	}
	return true
}

func (r *recovery) hasConfirmingQuorum(voters []*protocol.Replica) bool {
	var tally protocol.QuorumTally
	var confirmedCount, unverifiedCount int
	for _, replica := range voters {
		report := r.reports[replica.StoreId]
		isConfirmed := report.GetLineageConfirmed() && !r.isSilent(replica) && !r.forgotten[replica.StoreId]
		isCounted := isConfirmed || replica.ReplicaId == r.replicaID
		if tally.AddVoter(replica, isCounted); isCounted {
			confirmedCount++
		}
		if isConfirmed && report.Unverified {
			unverifiedCount++
		}
	}
	if slices.ContainsFunc(voters, (*protocol.Replica).IsLogOnly) {
		return tally.HasQuorum() // They tolerate one old disk, and the claim is false only if that is the local one.
	}
	return confirmedCount-countOtherOldDisks(len(voters), unverifiedCount) > len(voters)/2
}

// evaluate sets the floors, and ends the wait, once the reports suffice.
func (r *recovery) evaluate(local localState, now time.Time) recoveryActions {
	memberships := r.listPossibleMemberships(local)
	if r.waiting && r.isClaimConfirmed(memberships) {
		r.waiting, r.reports = false, nil
		r.floorTerm, r.inheritIndex = r.claim.FloorTerm, r.claim.InheritIndex
		if r.mayReplaySplit { // Otherwise the complete log shows that no later split has been applied here.
			r.inheritIndex = max(r.inheritIndex, r.startEntry.index)
		}
		return recoveryActions{hasEndedWait: true, hasFinished: true, isClaimConfirmed: true}
	}
	isSufficient, needsFence := r.checkReports(memberships)
	if !isSufficient || r.needsWitness(local) {
		return recoveryActions{}
	}
	term, maxIndex := uint64(0), r.startEntry.index
	for _, report := range r.reports {
		term, maxIndex = max(term, report.Term), max(maxIndex, report.Index)
	}
	if needsFence && r.fenceTerm == 0 {
		isDue := r.waiting && now.Sub(r.startTime) >= fenceDelay
		if isDue {
			r.fenceTerm = term + fenceTermGap
		}
		return recoveryActions{shouldProbe: isDue}
	}
	floor, hasLostEntries := r.computeFloor(memberships)
	if !r.waiting {
		// Any sufficient set of reports gives a valid floor, so the lowest is kept.
		if floor.compare(r.floorEntry) < 0 {
			r.floorEntry = floor
		}
		return recoveryActions{}
	}
	r.waiting, r.floorTerm, r.floorEntry, r.inheritIndex = false, term, floor, max(maxIndex, floor.index)
	return recoveryActions{hasEndedWait: true, hasLostEntries: hasLostEntries}
}
