package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	idleResumeInterval = 500 * time.Millisecond
	// mergeResumeInterval applies while a local replica has a merge in progress. If
	// its leader fails, the right partition stays frozen until the next leader acts.
	mergeResumeInterval = 20 * time.Millisecond
	// After controllerOutageTimeout without an answered heartbeat, leaders promote their demoted learners.
	controllerOutageTimeout = 10 * time.Second
	// maxSelfPromotions limits those in progress.
	maxSelfPromotions = 16
)

var errMergeInterrupted = errors.New("the attempt that began it has ended")

func (s *Store) runSelfPromotions() {
	for s.config.Controller != nil && wait.Sleep(s.ctx, idleResumeInterval) == nil {
		if time.Since(s.start)-time.Duration(s.heartbeatAnswerTime.Load()) >= controllerOutageTimeout {
			s.promoteReturnedLearners()
		}
	}
}

func (s *Store) runResumer() {
	ticker := time.NewTicker(idleResumeInterval)
	defer ticker.Stop()
	for wait.ForTick(s.ctx, ticker) == nil {
		for s.resumeOperations() {
			if wait.Sleep(s.ctx, mergeResumeInterval) != nil {
				return
			}
		}
	}
}

// resumeOperations ends the merges and joint configurations that an earlier leader or
// a failed request left behind. It reports whether any replica has a merge in progress.
func (s *Store) resumeOperations() (isMerging bool) {
	for _, r := range s.replicas.list() {
		state := r.state.Load()
		isMerging = isMerging || state.MergeRight != nil
		status := r.group.GetStatus()
		isUnfinished := state.MergeRight != nil || state.Partition.IsJoint() || status.SubstituteID != 0
		if !isUnfinished || !status.Leading || r.isBusy.Load() {
			continue
		}
		s.spawn(func() {
			ctx, cancel := context.WithTimeout(s.ctx, 4*freezeTimeout)
			defer cancel()
			if state.MergeRight == nil {
				r.finishMembershipChange(ctx)
			} else if r.isBusy.CompareAndSwap(false, true) {
				defer r.isBusy.Store(false)
				r.abortMerge(ctx, errMergeInterrupted)
			}
		})
	}
	return isMerging
}

// promoteReturnedLearners restores the third voter of the partitions that the store leads, while no controller would.
//
// Invariant: it promotes only a learner that has voted before. The promotion that first made it one has
// met the condition of saveSoleVoterRoute in package controller, which another learner may not have.
func (s *Store) promoteReturnedLearners() {
	var promotions sync.WaitGroup
	count := 0
	for _, r := range s.replicas.list() {
		partition := r.getPartition()
		index := slices.IndexFunc(partition.Replicas, func(member *protocol.Replica) bool { return member.WasVoter && member.HasRows() })
		if index < 0 || partition.IsJoint() || len(partition.ListVoterStoreIDs()) != 2 || !r.group.GetStatus().Leading ||
			r.isBusy.Load() || !s.node.IsStoreLive(partition.Replicas[index].StoreId) {
			continue
		}
		target := newSettledTarget(partition, partition.Replicas[index].ReplicaId)
		target.Urgent = false
		promotions.Go(func() { r.reconfigure(s.ctx, partition.Generation, target) })
		if count++; count%maxSelfPromotions == 0 {
			promotions.Wait()
		}
	}
	promotions.Wait()
}

// finishMembershipChange ends a joint configuration whose requester has gone away, and promotes
// a learner that substitutes for an absent voter.
func (r *replica) finishMembershipChange(ctx context.Context) {
	partition := r.getPartition()
	r.reconfigure(ctx, partition.Generation, newSettledTarget(partition, r.group.GetStatus().SubstituteID))
}

// newSettledTarget returns the end of partition's joint configuration, in which substituteID votes too.
func newSettledTarget(partition *protocol.Descriptor, substituteID uint64) *protocol.Reconfigure {
	next := partition.CloneVT()
	leaveJoint(next)
	if substitute := next.FindReplica(substituteID); substitute != nil {
		substitute.Role = protocol.ReplicaRole_ROLE_VOTER
	}
	return &protocol.Reconfigure{Replicas: next.Replicas, Urgent: true}
}
