package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// A merge is driven by the left partition's leader, from that partition's state:
//
//  1. Left commits begin_merge, which blocks its splits and membership changes.
//  2. Right commits freeze, which stops its reads, writes and membership changes.
//  3. Every store applies both of those entries and flushes them.
//  4. Left commits commit_merge, and each replica absorbs its local right replica.
//
// If step 2 or 3 fails, left commits abort_merge, then right commits unfreeze,
// then left commits clear_merge. Right never lifts a freeze by itself, so it
// cannot serve keys that left has taken over. An interrupted merge is aborted and
// not continued: a second freezeTimeout would add to the failover that interrupted it.
const (
	// freezeTimeout keeps a request for the right partition from waiting two seconds.
	freezeTimeout   = 800 * time.Millisecond
	prepareTimeout  = 5 * time.Second
	level0Timeout   = 3 * time.Second
	mergePollPeriod = 5 * time.Millisecond
)

func (r *replica) merge(ctx context.Context, left, right *protocol.Descriptor) *protocol.Failure {
	if err := validateMerge(left, right); err != nil {
		return newInvalidFailure(err)
	}
	if !r.isBusy.CompareAndSwap(false, true) {
		return r.newBusyFailure()
	}
	defer r.isBusy.Store(false)
	if r.state.Load().MergeRight != nil {
		return r.abortMerge(ctx, errMergeInterrupted)
	}
	if err := r.store.checkMembersLive(left); err != nil {
		return newUnavailableFailure(err)
	}
	// Only the waits for other stores are preemptible. A proposal or an abort runs to its end.
	preemptibleCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.cancelMerge.Store(&cancel)
	defer r.cancelMerge.Store(nil)
	if err := r.prepareMerge(preemptibleCtx, right); err != nil {
		return newUnavailableFailure(err)
	}
	begin := &protocol.ControlCommand{ExpectedGeneration: left.Generation, Command: &protocol.ControlCommand_BeginMerge{BeginMerge: right}}
	if failure := r.proposeControl(ctx, begin); failure != nil {
		return failure
	}
	if err := r.freezeRight(preemptibleCtx, right); err != nil {
		return r.abortMerge(ctx, err)
	}
	return r.proposeControl(ctx, &protocol.ControlCommand{ExpectedGeneration: left.Generation, Command: &protocol.ControlCommand_CommitMerge{CommitMerge: right.Generation}})
}

// preemptMerge makes a merge that is not yet committed abort now. A merge waits for every
// member, so it would otherwise delay the change that removes a failed one.
func (r *replica) preemptMerge() {
	if cancel := r.cancelMerge.Load(); cancel != nil {
		(*cancel)()
	}
}

func (r *replica) prepareMerge(ctx context.Context, right *protocol.Descriptor) error {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	if err := r.sendStepToAll(ctx, protocol.MergeStep_MERGE_STEP_PREPARE, right); err != nil {
		return err
	}
	return r.waitForMembers(ctx)
}

func (s *Store) checkMembersLive(partition *protocol.Descriptor) error {
	for _, member := range partition.Replicas {
		if !s.node.IsStoreLive(member.StoreId) {
			return fmt.Errorf("partition %d cannot merge while store %d is down", partition.PartitionId, member.StoreId)
		}
	}
	return nil
}

func validateMerge(left, right *protocol.Descriptor) error {
	if right.GetGeneration() == 0 || !bytes.Equal(left.End, right.Start) || hashvector.GetGroupID(left.Start) != hashvector.GetGroupID(right.Start) {
		return fmt.Errorf("partition %d is not the right neighbour of partition %d", right.GetPartitionId(), left.PartitionId)
	}
	isSeparate := func(replica *protocol.Replica) bool {
		other := left.FindReplicaOnStore(replica.StoreId)
		return other == nil || other.LogVoterMode != replica.LogVoterMode || other.Role != protocol.ReplicaRole_ROLE_VOTER || replica.Role != protocol.ReplicaRole_ROLE_VOTER
	}
	if len(left.Replicas) != len(right.Replicas) || slices.ContainsFunc(right.Replicas, isSeparate) {
		return fmt.Errorf("partitions %d and %d do not have only voters on the same stores", left.PartitionId, right.PartitionId)
	}
	return nil
}

// abortMerge undoes the merge in progress, and returns the failure to report.
func (r *replica) abortMerge(ctx context.Context, cause error) *protocol.Failure {
	state := r.state.Load()
	right := state.MergeRight
	if right == nil {
		return newUnavailableFailure(fmt.Errorf("partition %d has no merge in progress", r.id))
	}
	generation := state.Partition.Generation
	if !state.MergeAborted {
		if failure := r.proposeControl(ctx, &protocol.ControlCommand{ExpectedGeneration: generation, Command: &protocol.ControlCommand_AbortMerge{AbortMerge: right.Generation}}); failure != nil {
			return failure
		}
	}
	unfreezeCtx, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	if err := r.sendStepToLeader(unfreezeCtx, protocol.MergeStep_MERGE_STEP_UNFREEZE, right); err != nil {
		return newUnavailableFailure(err)
	}
	if failure := r.proposeControl(ctx, &protocol.ControlCommand{ExpectedGeneration: generation, Command: &protocol.ControlCommand_ClearMerge{ClearMerge: right.Generation}}); failure != nil {
		return failure
	}
	return newUnavailableFailure(fmt.Errorf("the merge of partitions %d and %d was aborted: %w", r.id, right.PartitionId, cause))
}

func (r *replica) freezeRight(ctx context.Context, right *protocol.Descriptor) error {
	// Step 3 needs every store, so without one the freeze would only delay requests.
	if err := r.store.checkMembersLive(right); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	if err := r.sendStepToLeader(ctx, protocol.MergeStep_MERGE_STEP_FREEZE, right); err != nil {
		return err
	}
	return r.sendStepToAll(ctx, protocol.MergeStep_MERGE_STEP_AWAIT_FREEZE, right)
}

func (r *replica) sendStepToAll(ctx context.Context, step protocol.MergeStep, right *protocol.Descriptor) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range right.Replicas {
		group.Go(func() error {
			_, err := r.sendMergeStep(ctx, member, step, right)
			return err
		})
	}
	return group.Wait()
}

// sendStepToLeader repeats step on all of the right partition's replicas until one,
// its leader, answers for good. A silent store thus delays no other attempt.
func (r *replica) sendStepToLeader(ctx context.Context, step protocol.MergeStep, right *protocol.Descriptor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(right.Replicas))
	var attempts sync.WaitGroup
	for index, member := range right.Replicas {
		attempts.Go(func() {
			for isRetrying := true; isRetrying; isRetrying = wait.Sleep(ctx, 4*mergePollPeriod) == nil {
				var code protocol.FailureCode
				if code, errs[index] = r.sendMergeStep(ctx, member, step, right); errs[index] == nil || code == protocol.FailureCode_STALE_GENERATION {
					cancel()
				}
			}
		})
	}
	attempts.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}

func (r *replica) sendMergeStep(ctx context.Context, member *protocol.Replica, step protocol.MergeStep, right *protocol.Descriptor) (protocol.FailureCode, error) {
	request := &protocol.MergeStepRequest{ClusterId: r.store.config.Identity.ClusterId, Step: step, LeftPartitionId: r.id, Right: right}
	var response protocol.MergeStepResponse
	err := r.store.pool.Call(ctx, transport.NewTarget(member), protocol.MethodMergeStep, request, &response)
	if err == nil && response.Failure != nil {
		err = errors.New(response.Failure.Message)
	}
	if err != nil {
		err = fmt.Errorf("%v on store %d: %w", step, member.StoreId, err)
	}
	return response.Failure.GetCode(), err
}

func (s *Store) serveMergeStep(ctx context.Context, request *protocol.MergeStepRequest) (*protocol.MergeStepResponse, error) {
	if request.ClusterId != s.config.Identity.ClusterId || request.Right == nil {
		return nil, errors.New("the merge step is for another cluster")
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	return &protocol.MergeStepResponse{Failure: s.executeMergeStep(ctx, request)}, nil
}

func (s *Store) executeMergeStep(ctx context.Context, request *protocol.MergeStepRequest) *protocol.Failure {
	right := request.Right
	r := s.replicas.get(right.PartitionId)
	if request.Step == protocol.MergeStep_MERGE_STEP_UNFREEZE {
		if s.getTombstone(right.PartitionId).GetGeneration() > right.Generation || (r != nil && r.getPartition().Generation > right.Generation) {
			return nil
		}
	}
	if r == nil {
		return s.newNotOwnerFailure(right.Start)
	}
	command := &protocol.ControlCommand{ExpectedGeneration: right.Generation}
	switch request.Step {
	case protocol.MergeStep_MERGE_STEP_FREEZE:
		command.Command = &protocol.ControlCommand_Freeze{Freeze: request.LeftPartitionId}
	case protocol.MergeStep_MERGE_STEP_UNFREEZE:
		command.Command = &protocol.ControlCommand_Unfreeze{Unfreeze: true}
	case protocol.MergeStep_MERGE_STEP_PREPARE:
		if err := r.prepareFreeze(ctx, right); err != nil {
			return newUnavailableFailure(err)
		}
		return nil
	default:
		var err error
		for err == nil && (!r.isFrozenFor(request.LeftPartitionId, right) || r.findAbsorber() == nil) {
			err = wait.Sleep(ctx, mergePollPeriod)
		}
		if err == nil {
			err = s.flushWithCheckpoint(ctx, right) // The merge deletes the log of right.
		}
		if err != nil {
			return newUnavailableFailure(err)
		}
		return nil
	}
	if failure := r.checkLeading(); failure != nil {
		return failure
	}
	return r.proposeControl(ctx, command)
}

// prepareFreeze does the slow part of a freeze while the partition still serves: it
// empties the memtable and, on the leader, waits until every member is up to date.
func (r *replica) prepareFreeze(ctx context.Context, expected *protocol.Descriptor) error {
	if err := r.store.waitForShallowLevel0(ctx, level0Timeout); err != nil {
		return err
	}
	err := r.store.flush(ctx)
	if err == nil {
		err = r.waitForMembers(ctx)
	}
	if err == nil && (r.stopped.Load() || r.group.GetStatus().Recovering || r.getPartition().Generation > expected.Generation) {
		err = fmt.Errorf("the replica of partition %d is not running at generation %d", r.id, expected.Generation)
	}
	return err
}

// waitForMembers waits, while r leads, until all members have applied what is committed now.
func (r *replica) waitForMembers(ctx context.Context) (err error) {
	commitIndex, members := r.group.PollProgress(false)
	isBehind := func(member multiraft.MemberProgress) bool { return member.AppliedIndex < commitIndex }
	for err == nil && r.group.GetStatus().Leading && slices.ContainsFunc(members, isBehind) {
		err = wait.Sleep(ctx, mergePollPeriod)
		_, members = r.group.PollProgress(false)
	}
	return err
}

func (r *replica) isFrozenFor(leftID uint64, expected *protocol.Descriptor) bool {
	state := r.state.Load()
	return !r.stopped.Load() && state.FrozenFor == leftID && state.Partition.EqualVT(expected)
}

// findAbsorber returns the running local replica that has begun, and not yet ended,
// the merge for which r is frozen, or nil.
func (r *replica) findAbsorber() *replica {
	state := r.state.Load()
	left := r.store.replicas.get(state.FrozenFor)
	if left == nil || left.stopped.Load() || !left.state.Load().MergeRight.EqualVT(state.Partition) {
		return nil
	}
	return left
}

// applyMerge copies no rows: it widens the replica over its frozen neighbour.
func (r *replica) applyMerge(entry *multiraft.Entry) error {
	s, state := r.store, r.state.Load()
	right := s.replicas.get(state.MergeRight.PartitionId)
	if right == nil || !right.isFrozenFor(r.id, state.MergeRight) {
		return fmt.Errorf("partition %d is not frozen on this store: %w", state.MergeRight.PartitionId, errSnapshotRequired)
	}
	merged := state.Partition.CloneVT()
	merged.End, merged.Generation = state.MergeRight.End, max(merged.Generation, state.MergeRight.Generation)+1
	right.applyMu.Lock()
	defer right.applyMu.Unlock()
	right.stop()
	right.isDestroyed = true
	r.locks.mergeCount.Add(1)
	err := r.commitState(entry, &protocol.ReplicaState{Partition: merged}, func() (err error) {
		s.applier.Timestamp = hlc.Timestamp(entry.CommitTimestamp)
		if _, err = s.applier.Merge(r.machine, right.machine, merged); err != nil {
			return err
		}
		r.sizeBytes.Add(right.sizeBytes.Load())
		return putTombstone(s.applier.Batch(), right.id, merged)
	})
	if err != nil {
		return err
	}
	s.replicas.remove(right)
	r.tracker.Store(nil)
	s.metrics.mergeCount.Add(1)
	return nil
}
