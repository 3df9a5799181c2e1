package controller

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/placement"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// maxManualFailureCount is the number of operators in a row that may fail
// before a manual job reports the error. The pause between them doubles, for 13 s in all.
const maxManualFailureCount = 8

// listManualSpans returns the key ranges that manual jobs are changing, as
// descriptors with only a span. The planner keeps out. The caller holds mu.
func (t *jobTable) listManualSpans() []*protocol.Descriptor {
	var spans []*protocol.Descriptor
	for _, running := range t.running {
		record := running.record
		spans = append(spans, record.MovedPartitions...)
		if span := record.MergeSpan; span != nil {
			spans = append(spans, &protocol.Descriptor{Start: span.Start, End: span.End})
		}
		if keys := record.SplitKeys; len(keys) > 0 {
			spans = append(spans, &protocol.Descriptor{Start: keys[0], End: keys[len(keys)-1]})
		}
	}
	return spans
}

// manualJob carries out one requested split, merge or move.
type manualJob struct {
	state     *clusterState
	operators *operatorRunner
	job       *job
}

// run starts one operator after another until the job's goal holds.
func (j *manualJob) run() error {
	record := j.state.getJobRecord(j.job)
	var previous *protocol.OperatorRecord // The job's last operator.
	for failureCount := 0; ; {
		var awaited *operator
		var isReached, isOwn bool
		err := j.state.commitUpdate(j.state.ctx, func(u *update) error {
			if j.state.catalog.GetGroupByID(record.GroupId) == nil {
				return errObsolete
			}
			var next *protocol.OperatorRecord
			if next, isReached = j.planStep(record); next == nil {
				return nil
			}
			if err := cmp.Or(j.state.checkRequiredStores(next, storeDownTimeout), j.state.stores.checkNoRepairDue(next.Voters)); err != nil {
				return newManualJobError(record, err)
			}
			if err := j.state.stores.checkNotSlow(next.LeaderStoreId); err != nil {
				return newManualJobError(record, err)
			}
			busyPartitions := j.state.mapBusyPartitions()
			if awaited = busyPartitions[next.Partition.PartitionId]; awaited == nil {
				awaited = busyPartitions[next.Right.GetPartitionId()]
			}
			if awaited == nil {
				next.Reason, next.Urgent, isOwn = "requested: "+record.Description, true, true
				j.operators.addOperator(u, next, func(started *operator) { awaited = started })
			} else if len(awaited.record.Voters) > 0 && !j.state.stores.isRepair(awaited.record) {
				awaited.cancel(errCancelledByUser)
			}
			return nil
		})
		if err != nil || isReached {
			return err
		}
		if awaited == nil {
			_ = wait.Sleep(j.state.ctx, retryInterval)
			continue
		}
		select {
		case <-awaited.done:
		case <-j.state.ctx.Done():
			return errNotLeader
		}
		if err = awaited.err; isOwn {
			err, previous = cmp.Or(err, checkNotRepeated(previous, awaited.record)), awaited.record
		}
		if !isOwn || err == nil {
			failureCount = 0
		} else if failureCount++; failureCount == maxManualFailureCount {
			return newManualJobError(record, err)
		} else {
			_ = wait.Sleep(j.state.ctx, retryInterval<<(failureCount-1))
		}
	}
}

// checkNotSlow fails if a store gives up its leaderships. A move to it would succeed without the
// transfer of the leadership. storeID is 0 for a move without one. The caller holds mu.
func (t *storeTable) checkNotSlow(storeID uint64) error {
	if state := t.byID[storeID]; state != nil && state.statistics.GetSlowReason() != "" {
		return fmt.Errorf("store %d gives up its leaderships: %s", storeID, state.statistics.SlowReason)
	}
	return nil
}

// checkNotRepeated fails if current transferred the same leadership as previous, which may be nil.
func checkNotRepeated(previous, current *protocol.OperatorRecord) error {
	if storeID := current.LeaderStoreId; storeID != 0 && previous.GetLeaderStoreId() == storeID &&
		previous.Partition.PartitionId == current.Partition.PartitionId {
		return fmt.Errorf("store %d does not keep the leadership of partition %d", storeID, current.Partition.PartitionId)
	}
	return nil
}

// isRepair reports whether a move adds a voter, or starts with a dead or lost one. The caller holds mu.
func (t *storeTable) isRepair(move *protocol.OperatorRecord) bool {
	voters := move.Partition.ListVoterStoreIDs()
	return len(move.Voters) > len(voters) || t.checkNoRepairDue(voters) != nil
}

// checkNoRepairDue fails if a voter is dead or lost. A manual change neither keeps
// such a voter nor interrupts its replacement. The caller holds mu.
func (t *storeTable) checkNoRepairDue(voters []uint64) error {
	for _, storeID := range voters {
		if liveness := t.getLiveness(t.byID[storeID]); liveness == protocol.StoreState_STORE_DEAD || liveness == protocol.StoreState_STORE_LOST {
			return fmt.Errorf("store %d is %s; retry once its replicas are replaced", storeID, FormatStoreState(liveness))
		}
	}
	return nil
}

func newManualJobError(record *protocol.JobRecord, cause error) error {
	return sqlerror.New(sqlerror.Retryable, "%s: %v; completed steps remain in effect", record.Description, cause)
}

// planStep returns the next operator of a manual job. It returns nil and
// false while the directory has a gap in the job's range. The caller holds mu.
func (j *manualJob) planStep(record *protocol.JobRecord) (next *protocol.OperatorRecord, isReached bool) {
	switch {
	case record.MergeSpan != nil:
		return j.planMergeStep(record.MergeSpan)
	case len(record.SplitKeys) > 0:
		return j.planSplitStep(record)
	default:
		return j.planMoveStep(record)
	}
}

func (j *manualJob) planSplitStep(record *protocol.JobRecord) (next *protocol.OperatorRecord, isReached bool) {
	for index, key := range record.SplitKeys {
		if len(key) == hashvector.GroupPrefixLength {
			continue // An end of the group.
		}
		owner := j.state.directory.findOwner(key)
		if owner == nil {
			return nil, false
		}
		if partition := owner.route.Partition; !bytes.Equal(partition.Start, key) {
			keys := slices.DeleteFunc(slices.Clone(record.SplitKeys[index:]), func(key []byte) bool { return !partition.ContainsKey(key) })
			return newStepFor(partition, &protocol.OperatorRecord{Kind: uint32(placement.Split), Partition: partition, SplitKeys: keys}), false
		}
	}
	return nil, true
}

// newStepFor returns step, or first the move that ends a membership change
// which a cancelled operator left unfinished in partition.
func newStepFor(partition *protocol.Descriptor, step *protocol.OperatorRecord) *protocol.OperatorRecord {
	if partition.IsJoint() {
		return newMove(partition, partition.ListVoterStoreIDs(), 0)
	}
	return step
}

func newMove(partition *protocol.Descriptor, voters []uint64, leaderStoreID uint64) *protocol.OperatorRecord {
	kind := placement.Move
	if hasExactVoters(partition, voters) {
		kind = placement.TransferLeader
	}
	move := &protocol.OperatorRecord{
		Kind: uint32(kind), Partition: partition, LeaderStoreId: leaderStoreID,
		Voters: voters, Learners: listSubstitutes(partition, voters),
	}
	keepLogVoters(move)
	return move
}

// keepLogVoters adds the partition's log-only voters to move if both can stay. Otherwise the planner selects new ones afterwards.
func keepLogVoters(move *protocol.OperatorRecord) {
	var kept []*protocol.Replica
	for _, replica := range move.Partition.Replicas {
		if replica.IsLogOnly() && replica.IsNewVoter() && !slices.Contains(move.Voters, replica.StoreId) {
			kept = append(kept, replica)
		}
	}
	if len(kept) == protocol.LogVoterCount && len(move.Voters) == protocol.LogVoterDataCount {
		move.LogVoters, move.LogVoterMode = []uint64{kept[0].StoreId, kept[1].StoreId}, kept[0].LogVoterMode
	}
}

// listSubstitutes returns the learners that a move to voters must keep: with only two voters,
// a demoted store that returns can substitute for one that fails.
func listSubstitutes(partition *protocol.Descriptor, voters []uint64) (storeIDs []uint64) {
	for _, replica := range partition.ListDataReplicas() {
		if len(voters) == 2 && !replica.IsNewVoter() && !slices.Contains(voters, replica.StoreId) {
			storeIDs = append(storeIDs, replica.StoreId)
		}
	}
	return storeIDs
}

// hasExactVoters reports whether partition has these voters and no other member with rows.
func hasExactVoters(partition *protocol.Descriptor, voters []uint64) bool {
	return !partition.IsJoint() && len(partition.ListDataReplicas()) == len(voters) && len(subtractIDs(voters, partition.ListVoterStoreIDs())) == 0
}

// planMergeStep moves the second partition to the first one's stores, then merges them.
func (j *manualJob) planMergeStep(span *protocol.KeySpan) (next *protocol.OperatorRecord, isReached bool) {
	owner := j.state.directory.findOwner(span.Start)
	if owner == nil {
		return nil, false
	}
	left := owner.route.Partition
	if bytes.Compare(left.End, span.End) >= 0 {
		return nil, true
	}
	neighbour := j.state.directory.findOwner(left.End)
	if neighbour == nil {
		return nil, false
	}
	right, voters := neighbour.route.Partition, left.ListVoterStoreIDs()
	// A partition that awaits repair must not take a voter from its neighbour.
	if rightVoters := right.ListVoterStoreIDs(); len(rightVoters) > len(voters) {
		voters = rightVoters
	}
	// A merge admits no learner, so it promotes a substitute, and is refused while that is down.
	voters = append(voters, listSubstitutes(left, voters)...)
	voters = append(voters, listSubstitutes(right, voters)...)
	for _, partition := range []*protocol.Descriptor{left, right} {
		if !hasExactVoters(partition, voters) {
			return newMove(partition, voters, 0), false
		}
	}
	for _, partition := range []*protocol.Descriptor{left, right} {
		if partition.HasLogOnlyReplica() && !j.state.stores.canMergeLogVoters(left, right) { // The planner adds them again.
			return &protocol.OperatorRecord{Kind: uint32(placement.Move), Partition: partition, Voters: voters}, false
		}
	}
	return &protocol.OperatorRecord{Kind: uint32(placement.Merge), Partition: left, Right: right}, false
}

// canMergeLogVoters reports whether two partitions with the same voters have the same log-only members, which vote and run.
func (t *storeTable) canMergeLogVoters(left, right *protocol.Descriptor) bool {
	return len(left.Replicas) == len(right.Replicas) && !slices.ContainsFunc(left.Replicas, func(replica *protocol.Replica) bool {
		other := right.FindReplicaOnStore(replica.StoreId)
		return replica.IsLogOnly() &&
			(other.GetLogVoterMode() != replica.LogVoterMode || !other.IsNewVoter() || !replica.IsNewVoter() || !t.isRunning(replica.StoreId))
	})
}

func (j *manualJob) planMoveStep(record *protocol.JobRecord) (next *protocol.OperatorRecord, isReached bool) {
	targetID := record.TargetStoreId
	for _, moved := range record.MovedPartitions {
		for _, entry := range j.state.directory.listSpan(moved.Start, moved.End) {
			partition := entry.route.Partition
			if entry.route.LeaderStoreId == targetID && !partition.IsJoint() {
				j.state.manualMoves = append(j.state.manualMoves, partition.PartitionId)
				continue
			}
			voters := partition.ListVoterStoreIDs()
			switch {
			case slices.Contains(voters, targetID):
			case j.state.stores.canReplaceSubstitute(partition, targetID):
				voters = append(voters, targetID)
			default:
				voters[j.state.stores.selectReplacedVoter(voters, entry.route.LeaderStoreId, targetID)] = targetID
			}
			return newMove(partition, voters, targetID), false
		}
	}
	return nil, true
}

// canReplaceSubstitute reports whether the target can take the place of a demoted store. Beside a voter
// of its own zone it would form a majority there, so it replaces that voter unless the demoted store is in that zone too.
func (t *storeTable) canReplaceSubstitute(partition *protocol.Descriptor, targetID uint64) bool {
	isInTargetZone := func(storeID uint64) bool {
		return t.byID[storeID].getRecord().GetZone() == t.byID[targetID].getRecord().GetZone()
	}
	voters := partition.ListVoterStoreIDs()
	substitutes := listSubstitutes(partition, voters)
	return len(substitutes) > 0 && (!slices.ContainsFunc(voters, isInTargetZone) || slices.ContainsFunc(substitutes, isInTargetZone))
}

// selectReplacedVoter returns the index of the voter that gives way to the
// target: one on its machine or in its zone, so that the replicas stay as
// diverse as they were, or else the leader.
func (t *storeTable) selectReplacedVoter(voters []uint64, leaderStoreID, targetID uint64) int {
	target := t.byID[targetID].getRecord()
	bestIndex, bestScore := 0, -1
	for index, storeID := range voters {
		record, score := t.byID[storeID].getRecord(), 0
		for _, isPreferred := range []bool{
			record.GetZone() == target.GetZone(), record.GetMachine() == target.GetMachine(),
			t.getLiveness(t.byID[storeID]) != protocol.StoreState_STORE_UP, storeID == leaderStoreID,
		} {
			if score *= 2; isPreferred {
				score++
			}
		}
		if score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}
