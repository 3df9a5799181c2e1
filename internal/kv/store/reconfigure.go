package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

const (
	// reconfigureTimeout is how long one Reconfigure request keeps working.
	reconfigureTimeout = time.Second
	minProgressPoll    = 4 * time.Millisecond
	maxProgressPoll    = 10 * time.Millisecond
	// A member has caught up once it applies, within caughtUpLag, what was committed.
	caughtUpLag = 100 * time.Millisecond
	// A member that was behind must then stay caught up for 1/settleDivisor of that time,
	// and at most maxSettleDuration: a long catch-up leaves compactions and a cold cache.
	settleDivisor     = 4
	maxSettleDuration = 5 * time.Second
	// On saturated stores even a progress report takes longer than caughtUpLag, and only
	// the move relieves them. So an urgent move does not settle, and accepts a lag of
	// 1/urgentLagDivisor of the time that it has waited, at most maxUrgentLag.
	urgentLagDivisor = 4
	maxUrgentLag     = 800 * time.Millisecond
	// maxReportLagBytes is the most log that late reports can explain.
	maxReportLagBytes = 1 << 20
	// throttlePeriod is the interval at which a member's lag must shrink.
	throttlePeriod = 3 * time.Second
	// A lag that would be gone in finalPeriodCount periods is near its end.
	finalPeriodCount = 4
	maxReplicaCount  = 7
)

// catchUp follows a member that is to become a voter or the leader.
type catchUp struct {
	startTime   time.Time
	targetIndex uint64 // The commit index at targetTime.
	targetTime  time.Time
	// lagBytes is the log that it had not applied at lagTime. Entries are no measure
	// of work: their size changes with the load.
	lagBytes uint64
	lagTime  time.Time
	lagIndex uint64 // The commit index at lagTime.
	// isLagComplete is false if the leader had discarded the start of that log. lagBytes
	// then grows however fast the member applies, and must not throttle writes.
	isLagComplete bool
	// settleDuration is how much longer it must stay caught up.
	settleDuration time.Duration
	isBehind       bool // At the last check.
}

// reconfigure implements protocol.Reconfigure for a request that names generation.
func (r *replica) reconfigure(ctx context.Context, generation uint64, target *protocol.Reconfigure) (isDone bool, progress []*protocol.CopyProgress, failure *protocol.Failure) {
	if err := validateTarget(target); err != nil {
		return false, nil, newInvalidFailure(err)
	}
	if !r.isBusy.CompareAndSwap(false, true) {
		r.preemptMerge() // The requester retries.
		return false, nil, r.newBusyFailure()
	}
	defer r.isBusy.Store(false)
	ctx, cancel := context.WithTimeout(ctx, reconfigureTimeout)
	defer cancel()
	var readyTime time.Time
	for pollPeriod := minProgressPoll; ; pollPeriod = min(pollPeriod*3/2, maxProgressPoll) {
		partition, isTransferBlocked := r.getPartition(), false
		if status := r.group.GetStatus(); !status.Leading {
			if status.LeaderStoreID != 0 || r.stopped.Load() {
				r.endHold()
				return isAtTarget(partition, target) && cmp.Or(target.LeaderStoreId, status.LeaderStoreID) == status.LeaderStoreID, nil, nil
			}
		} else {
			step := reconfigureStep{replica: r, target: findInterimTarget(partition, target), partition: partition, readyTime: &readyTime}
			if status.SubstituteID != 0 { // No other step can restore the quorum.
				step.target = newSettledTarget(partition, status.SubstituteID)
			}
			step.commitIndex, step.members = r.group.PollProgress(step.target.Urgent)
			progress = step.listProgress()
			// The planner must soon choose another leader for a hot piece, if the planned one is dead.
			isTransferBlocked = target.Urgent && isAtTarget(partition, target) &&
				slices.ContainsFunc(step.members, func(m multiraft.MemberProgress) bool {
					return m.StoreId == target.LeaderStoreId && !m.Live
				})
			step.holdIfCongested()
			next, isDone := step.choose()
			if isDone && step.target == target {
				r.endHold()
				r.catchUp = nil
				return true, nil, nil
			}
			if next != nil {
				// The controller must first save the descriptor; see saveSoleVoterRoute there.
				if next.IsJoint() && partition.CanHaveSoleVoter() && partition.Generation != generation {
					return false, progress, nil
				}
				next.Generation++
				command := &protocol.ControlCommand{ExpectedGeneration: partition.Generation, Command: &protocol.ControlCommand_Membership{Membership: next}}
				if failure := r.proposeControl(ctx, command); failure.GetCode() == protocol.FailureCode_UNAVAILABLE {
					return false, progress, failure
				}
				pollPeriod = minProgressPoll
			}
		}
		if wait.Sleep(ctx, pollPeriod) != nil || isTransferBlocked {
			return false, progress, nil
		}
	}
}

func validateTarget(target *protocol.Reconfigure) error {
	hasVoter, hasLeader := false, target.LeaderStoreId == 0
	for index, member := range target.Replicas {
		isRepeated := slices.ContainsFunc(target.Replicas[:index], func(other *protocol.Replica) bool { return other.StoreId == member.StoreId })
		if isRepeated || member.StoreId == 0 || member.Address == "" || member.Role > protocol.ReplicaRole_ROLE_LEARNER {
			return fmt.Errorf("target member %v is repeated, has no store or address, or is neither voter nor learner", member)
		}
		hasVoter = hasVoter || member.IsNewVoter()
		hasLeader = hasLeader || (member.IsNewVoter() && member.HasRows() && member.StoreId == target.LeaderStoreId)
	}
	if !hasVoter || !hasLeader || len(target.Replicas) > maxReplicaCount {
		return fmt.Errorf("the target must have 1 to %d members, a voter, and its leader among the voters", maxReplicaCount)
	}
	return validateLogVoters(target.Replicas)
}

func isAtTarget(partition *protocol.Descriptor, target *protocol.Reconfigure) bool {
	return len(partition.Replicas) == len(target.Replicas) && !slices.ContainsFunc(target.Replicas, func(expected *protocol.Replica) bool {
		member := partition.FindReplicaOnStore(expected.StoreId)
		return member == nil || isRetired(member, target) || member.Role != expected.Role || member.LogVoterMode != expected.LogVoterMode
	})
}

func isRetired(member *protocol.Replica, target *protocol.Reconfigure) bool {
	return member.ReplicaId == target.RetiredLearnerId && member.Role == protocol.ReplicaRole_ROLE_LEARNER
}

// reconfigureStep is a leader's view when it chooses the next step toward target.
type reconfigureStep struct {
	*replica
	target      *protocol.Reconfigure
	partition   *protocol.Descriptor
	commitIndex uint64
	members     []multiraft.MemberProgress
	// readyTime outlasts the step. It is when the request first lacked only isConfirmedByVoters, or zero.
	readyTime *time.Time
}

// findTarget returns what member is to become, or nil if it is to leave.
func (s *reconfigureStep) findTarget(member *protocol.Replica) *protocol.Replica {
	expected := (&protocol.Descriptor{Replicas: s.target.Replicas}).FindReplicaOnStore(member.StoreId)
	if expected.GetLogVoterMode() != member.LogVoterMode || isRetired(member, s.target) {
		return nil
	}
	return expected
}

// choose returns the next membership to propose, or nil to wait. It starts any
// leadership transfer itself.
func (s *reconfigureStep) choose() (next *protocol.Descriptor, isDone bool) {
	next = s.partition.CloneVT()
	if s.partition.IsJoint() {
		// The leader hands over first, so that it is never removed while it leads.
		if !s.partition.FindReplica(s.replicaID).IsNewVoter() {
			s.transferLeadership()
			return nil, false
		}
		for _, member := range next.Replicas {
			member.WasVoter = member.Role == protocol.ReplicaRole_ROLE_DEMOTING || member.Role == protocol.ReplicaRole_ROLE_LEARNER && member.WasVoter
		}
		leaveJoint(next)
		return next, false
	}
	if s.changeLearners(next) {
		return next, false
	}
	if !isAtTarget(s.partition, s.target) {
		if s.enterJoint(next) {
			return next, false
		}
		return nil, false
	}
	if leader := s.target.LeaderStoreId; leader != 0 && leader != s.store.config.Identity.StoreId && !s.isSlow(leader) {
		s.transferLeadership()
		return nil, false
	}
	return nil, true
}

// isSlow reports whether a store would hand the leadership on at once. The move then ends without it as leader.
func (s *reconfigureStep) isSlow(storeID uint64) bool {
	return slices.ContainsFunc(s.members, func(m multiraft.MemberProgress) bool { return m.StoreId == storeID && m.IsSlow })
}

// changeLearners removes from next the learners that the target lacks, and adds the members that next lacks.
func (s *reconfigureStep) changeLearners(next *protocol.Descriptor) (isChanged bool) {
	next.Replicas = slices.DeleteFunc(next.Replicas, func(member *protocol.Replica) bool {
		if member.Role != protocol.ReplicaRole_ROLE_LEARNER || s.findTarget(member) != nil {
			return false
		}
		isChanged = true
		return true
	})
	for _, expected := range s.target.Replicas {
		if next.FindReplicaOnStore(expected.StoreId) != nil {
			continue
		}
		next.Replicas = append(next.Replicas, &protocol.Replica{
			ReplicaId: next.NextReplicaId, StoreId: expected.StoreId, Address: expected.Address,
			Role: protocol.ReplicaRole_ROLE_LEARNER, LogVoterMode: expected.LogVoterMode,
		})
		next.NextReplicaId++
		isChanged = true
	}
	return isChanged
}

func leaveJoint(next *protocol.Descriptor) {
	for _, member := range next.Replicas {
		switch member.Role {
		case protocol.ReplicaRole_ROLE_INCOMING:
			member.Role = protocol.ReplicaRole_ROLE_VOTER
		case protocol.ReplicaRole_ROLE_DEMOTING:
			member.Role = protocol.ReplicaRole_ROLE_LEARNER
		}
	}
}

// enterJoint sets the joint roles in next. It returns false until every new voter
// has caught up and a quorum of the target's voters is live.
func (s *reconfigureStep) enterJoint(next *protocol.Descriptor) bool {
	var live protocol.QuorumTally
	isReady := true
	for _, progress := range s.members {
		member, expected := next.FindReplica(progress.ReplicaId), s.findTarget(progress.Replica)
		switch {
		case member == nil:
			return false
		case expected != nil && expected.IsNewVoter():
			if member.IsOldVoter() {
				break
			}
			member.Role = protocol.ReplicaRole_ROLE_INCOMING
			isReady = s.hasCaughtUp(progress) && isReady
		case member.IsOldVoter():
			// A voter is removed only after it has become a learner. Until a later entry
			// makes the commit index durable, a restarted member is back in the joint
			// configuration and needs this one's vote.
			member.Role = protocol.ReplicaRole_ROLE_DEMOTING
		}
		live.Add(member, progress.Live)
	}
	if !isReady || !live.HasNewQuorum() || len(s.members) != len(next.Replicas) {
		*s.readyTime = time.Time{}
		return false
	}
	return s.isConfirmedByVoters(next)
}

// isConfirmedByVoters reports whether the change to joint may begin although Live can be true of a store that
// has just crashed. A joint configuration cannot be undone without a majority of its new voters. So if those
// tolerate fewer crashes than the old ones, or none, a majority of them must first answer once more.
func (s *reconfigureStep) isConfirmedByVoters(joint *protocol.Descriptor) bool {
	if s.readyTime.IsZero() {
		*s.readyTime = time.Now()
	}
	var answers protocol.QuorumTally
	var oldCount, newCount, liveCount int
	for _, progress := range s.members {
		member := joint.FindReplica(progress.ReplicaId)
		answers.Add(member, member.ReplicaId == s.replicaID || progress.ResponseTime.After(*s.readyTime))
		if member.IsOldVoter() {
			oldCount++
		}
		if !member.IsNewVoter() {
			continue
		}
		if newCount++; progress.Live {
			liveCount++
		}
	}
	toleratedCrashCount := liveCount - (newCount/2 + 1)
	return toleratedCrashCount >= max((oldCount-1)/2, 1) && !joint.HasLogOnlyReplica() || answers.HasNewQuorum()
}

// transferLeadership hands over to the target's leader if it is a live voter, and
// otherwise to any voter, once that has caught up.
func (s *reconfigureStep) transferLeadership() {
	candidates := slices.DeleteFunc(slices.Clone(s.members), func(member multiraft.MemberProgress) bool {
		return !member.Live || !member.IsNewVoter() || member.IsLogOnly() || member.ReplicaId == s.replicaID
	})
	preferred := slices.IndexFunc(candidates, func(member multiraft.MemberProgress) bool { return member.StoreId == s.target.LeaderStoreId })
	if preferred >= 0 && !candidates[preferred].IsSlow {
		candidates = candidates[preferred : preferred+1]
	} else if !s.partition.IsJoint() && len(s.target.Replicas) > 0 {
		return // Another leader would not reach the target either.
	}
	for index := range candidates {
		// The order rotates, so that a store's partitions go to different voters.
		candidate := candidates[(index+int(s.id%uint64(len(candidates))))%len(candidates)]
		if s.hasCaughtUp(candidate) && candidate.AppliedIndex >= s.group.GetStatus().ControlIndex {
			s.group.TransferLeadership(candidate.ReplicaId)
			return
		}
	}
}

// hasCaughtUp reports whether member is close enough to vote or lead without
// delaying requests. It throttles writes while the member's lag does not shrink.
func (s *reconfigureStep) hasCaughtUp(member multiraft.MemberProgress) bool {
	if !member.Live || member.AppliedIndex == 0 {
		return false
	}
	if member.IsLogOnly() {
		return true // Nothing waits for its applier.
	}
	now, lagBytes := time.Now(), s.store.log.GetBytesAfter(s.id, member.AppliedIndex)
	state := s.catchUp[member.ReplicaId]
	if state == nil {
		if s.catchUp == nil {
			s.catchUp = map[uint64]*catchUp{}
		}
		state = &catchUp{
			startTime: now, targetIndex: s.commitIndex, targetTime: now, lagBytes: lagBytes, lagTime: now, lagIndex: s.commitIndex,
			isLagComplete: s.hasEntriesAfter(member.AppliedIndex),
		}
		s.catchUp[member.ReplicaId] = state
	}
	if now.Sub(state.lagTime) >= throttlePeriod {
		// A lag that the leader's own pacing keeps from shrinking says nothing about the member.
		wasPaced := lagBytes >= state.lagBytes && s.group.ExpediteCatchUp(member.ReplicaId)
		if now.Sub(state.lagTime) < 2*throttlePeriod && state.isLagComplete && !wasPaced {
			gainedBytes, writtenBytes := state.lagBytes-min(lagBytes, state.lagBytes), s.store.log.GetBytesAfter(s.id, state.lagIndex)
			isNearEnd := lagBytes <= finalPeriodCount*gainedBytes
			// The writes take 60% to 86% of the member's apply rate.
			isSteady := gainedBytes >= writtenBytes/6 && gainedBytes <= writtenBytes*2/3
			s.adjustThrottle(now, gainedBytes > 0, member.AppliedIndex >= state.targetIndex || gainedBytes > 0 && (isNearEnd || isSteady))
		}
		state.lagBytes, state.lagTime, state.lagIndex = lagBytes, now, s.commitIndex
		state.isLagComplete = s.hasEntriesAfter(member.AppliedIndex)
	}
	allowedLag := min(caughtUpLag+member.RoundTrip, maxUrgentLag)
	if s.target.Urgent {
		allowedLag = min(max(now.Sub(state.startTime)/urgentLagDivisor, allowedLag), maxUrgentLag)
	}
	if elapsed := now.Sub(state.targetTime); elapsed > allowedLag {
		if member.AppliedIndex < state.targetIndex {
			state.settleDuration = min(state.settleDuration+elapsed/settleDivisor, maxSettleDuration)
		} else {
			state.settleDuration = max(state.settleDuration-elapsed, 0)
		}
		state.targetIndex, state.targetTime = s.getCatchUpTarget(member, lagBytes), now
	}
	// The throttle lasts until the member has settled. One that applies slower than
	// the clients write would otherwise fall behind again first, for ever.
	state.isBehind = member.AppliedIndex < state.targetIndex || (state.settleDuration >= caughtUpLag && !s.target.Urgent)
	if !state.isBehind && !slices.ContainsFunc(s.members, s.isIncomingAndBehind) {
		s.throttledUntil.Store(0)
	}
	return !state.isBehind
}

// isIncomingAndBehind reports whether the change still waits for member, which may need the throttle.
func (s *reconfigureStep) isIncomingAndBehind(member multiraft.MemberProgress) bool {
	state, expected := s.catchUp[member.ReplicaId], s.findTarget(member.Replica)
	return state != nil && state.isBehind && member.Live && !member.IsNewVoter() && expected != nil && expected.IsNewVoter()
}

func (s *reconfigureStep) hasEntriesAfter(index uint64) bool {
	state, _ := s.store.log.GetState(s.id)
	return index >= state.BaseIndex
}

// getCatchUpTarget returns the index that member must apply next. A saturated leader
// receives every report late, so a member with a small lag need only match another follower.
func (s *reconfigureStep) getCatchUpTarget(member multiraft.MemberProgress, lagBytes uint64) uint64 {
	var index uint64
	for _, other := range s.members {
		if other.Live && other.IsOldVoter() && other.HasRows() && other.ReplicaId != s.replicaID && other.ReplicaId != member.ReplicaId {
			index = max(index, other.AppliedIndex)
		}
	}
	if index == 0 || lagBytes > maxReportLagBytes {
		return s.commitIndex
	}
	return index
}

// adjustThrottle halves the admission limit of writes after a period in which the
// lag grew, and otherwise raises it by a quarter, so one slow period of a member that
// keeps up delays no write. keepsLimit is set near the end and while the lag
// shrinks steadily, since rises would make the lag grow once more.
func (r *replica) adjustThrottle(now time.Time, isLagShrinking, keepsLimit bool) {
	elapsed, percent := now.Sub(r.store.start), int64(100)
	if int64(elapsed) < r.throttledUntil.Load() {
		percent = r.throttlePercent.Load()
	}
	switch {
	case keepsLimit:
	case isLagShrinking:
		percent = min(percent+percent/4+1, 100)
	default:
		percent = max(percent/2, 1)
	}
	r.throttlePercent.Store(percent)
	r.throttledUntil.Store(int64(elapsed + 2*throttlePeriod))
}

func (s *reconfigureStep) listProgress() []*protocol.CopyProgress {
	var progress []*protocol.CopyProgress
	for _, member := range s.members {
		if member.Role == protocol.ReplicaRole_ROLE_LEARNER {
			copied := &protocol.CopyProgress{StoreId: member.StoreId, CopiedBytes: member.CopiedBytes, TotalBytes: member.TotalBytes}
			if member.AppliedIndex > 0 {
				copied.CopiedBytes, copied.LagEntries = member.TotalBytes, s.commitIndex-min(s.commitIndex, member.AppliedIndex)
			}
			progress = append(progress, copied)
		}
	}
	return progress
}

// Drain hands the store's leaderships to other voters and stops it from seeking
// new ones. It returns when none is left to hand over and the new leaders have the row locks, or ctx ends.
func (s *Store) Drain(ctx context.Context) {
	s.stopping.Store(true)
	s.node.StartDraining()
	defer s.waitForLockExport(ctx)
	previousCount, lastProgress := 0, time.Now()
	// The other voters refuse leadership if they are stopping too.
	for time.Since(lastProgress) < reconfigureTimeout && wait.Sleep(ctx, maxProgressPoll) == nil {
		leaderCount := 0
		for _, r := range s.replicas.list() {
			if r.group.GetStatus().Leading && r.handOver() {
				leaderCount++
			}
		}
		if leaderCount == 0 {
			return
		}
		if leaderCount != previousCount {
			previousCount, lastProgress = leaderCount, time.Now()
		}
	}
}

// handOver tries to transfer leadership, and reports whether another voter is live.
func (r *replica) handOver() bool {
	step := reconfigureStep{replica: r, target: &protocol.Reconfigure{}, partition: r.getPartition()}
	step.commitIndex, step.members = r.group.PollProgress(false)
	if r.isBusy.CompareAndSwap(false, true) {
		defer r.isBusy.Store(false)
		step.transferLeadership()
	} else {
		r.preemptMerge()
	}
	return slices.ContainsFunc(step.members, func(member multiraft.MemberProgress) bool {
		return member.Live && member.IsNewVoter() && member.HasRows() && member.ReplicaId != r.replicaID
	})
}
