package store

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// controlProposal receives the outcome of a control command; nil is success.
type controlProposal struct {
	replica *replica
	done    chan *protocol.Failure
}

// Refuse implements multiraft.ProposalOwner.
func (p *controlProposal) Refuse(wasProposed bool) { p.done <- p.replica.newRefusal(wasProposed) }

// proposeControl replicates command and waits until it is applied here.
func (r *replica) proposeControl(ctx context.Context, command *protocol.ControlCommand) *protocol.Failure {
	if err := (&protocol.LogEntry{Control: command}).CheckKnown(); err != nil {
		return newInvalidFailure(err)
	}
	owner := &controlProposal{r, make(chan *protocol.Failure, 1)}
	if !r.group.Propose(&multiraft.Proposal{Control: command, Owner: owner}) {
		return r.newRefusal(false)
	}
	select {
	case failure := <-owner.done:
		return failure
	case <-ctx.Done():
		return protocol.NewFailure(protocol.FailureCode_OUTCOME_UNKNOWN, "command for partition %d: %v", r.id, ctx.Err())
	}
}

// applyControl applies a control command, or only advances the applied index if
// the command's conditions no longer hold.
func (r *replica) applyControl(entry *multiraft.Entry) error {
	if err := entry.CheckKnown(); err != nil {
		return err
	}
	failure := checkControl(r.state.Load(), entry.Control)
	var err error
	if failure != nil {
		err = r.commitEntry(entry, func() error { return nil })
	} else {
		// The descriptors outlive the entry, whose buffer they would keep in memory.
		err = r.executeControl(entry, entry.Control.CloneVT())
	}
	if err == nil && entry.Proposals != nil {
		entry.Proposals[0].Owner.(*controlProposal).done <- failure
	}
	return err
}

// checkControl decides whether command applies to state. It is deterministic.
func checkControl(state *protocol.ReplicaState, command *protocol.ControlCommand) *protocol.Failure {
	partition := state.Partition
	if failure := checkGeneration(partition, command.ExpectedGeneration); failure != nil {
		return failure
	}
	isMerging := state.MergeRight != nil || state.FrozenFor != 0
	var isAllowed bool
	switch command := command.Command.(type) {
	case *protocol.ControlCommand_Split, *protocol.ControlCommand_BeginMerge:
		isAllowed = !isMerging && !partition.IsJoint()
	case *protocol.ControlCommand_Membership:
		isAllowed = !isMerging
	case *protocol.ControlCommand_Freeze:
		isAllowed = !isMerging || state.FrozenFor == command.Freeze
	case *protocol.ControlCommand_CommitMerge:
		isAllowed = state.MergeRight.GetGeneration() == command.CommitMerge && !state.MergeAborted
	case *protocol.ControlCommand_AbortMerge:
		isAllowed = state.MergeRight.GetGeneration() == command.AbortMerge
	case *protocol.ControlCommand_ClearMerge:
		isAllowed = state.MergeRight.GetGeneration() == command.ClearMerge && state.MergeAborted
	case *protocol.ControlCommand_Unfreeze, *protocol.ControlCommand_ChecksumId:
		isAllowed = true
	}
	if !isAllowed {
		return protocol.NewFailure(protocol.FailureCode_UNAVAILABLE, "the command conflicts with a merge or membership change of partition %d", partition.PartitionId)
	}
	return nil
}

func checkGeneration(partition *protocol.Descriptor, expected uint64) *protocol.Failure {
	if partition.Generation != expected {
		return protocol.NewFailure(protocol.FailureCode_STALE_GENERATION, "partition %d has generation %d, expected %d", partition.PartitionId, partition.Generation, expected)
	}
	return nil
}

func (r *replica) executeControl(entry *multiraft.Entry, control *protocol.ControlCommand) error {
	next := r.state.Load().CloneVT()
	switch command := control.Command.(type) {
	case *protocol.ControlCommand_Split:
		return r.applySplit(entry, command.Split)
	case *protocol.ControlCommand_CommitMerge:
		return r.applyMerge(entry)
	case *protocol.ControlCommand_ChecksumId:
		return r.applyChecksum(entry, command.ChecksumId)
	case *protocol.ControlCommand_Membership:
		if command.Membership.FindReplica(r.replicaID) == nil {
			r.store.destroyer.learnDescriptor(r.id, command.Membership, false)
			return errRemoved
		}
		return r.applyMembership(entry, command.Membership)
	case *protocol.ControlCommand_BeginMerge:
		next.MergeRight = command.BeginMerge
	case *protocol.ControlCommand_AbortMerge:
		next.MergeAborted = true
	case *protocol.ControlCommand_ClearMerge:
		next.MergeRight, next.MergeAborted = nil, false
	case *protocol.ControlCommand_Freeze:
		next.FrozenFor = command.Freeze
	case *protocol.ControlCommand_Unfreeze:
		// The new generation also fences a freeze that is still on its way.
		next.FrozenFor = 0
		next.Partition.Generation++
	}
	return r.commitState(entry, next, func() error { return nil })
}

func (r *replica) applyMembership(entry *multiraft.Entry, membership *protocol.Descriptor) error {
	next := r.state.Load().CloneVT()
	wasSoleVoter := r.store.isSoleVoter(next.Partition)
	r.recordFormerMembers(membership)
	next.Partition = membership
	err := r.commitState(entry, next, func() error { return nil })
	if err != nil || wasSoleVoter == r.store.isSoleVoter(membership) {
		return err
	}
	// If the log is lost, the tables alone decide whether peers can restore its entries.
	defer r.store.recordSoleVoter()
	return r.store.flushWithCheckpoint(r.store.ctx, membership)
}

// commitState is commitEntry for an entry that replaces the replica's state.
func (r *replica) commitState(entry *multiraft.Entry, next *protocol.ReplicaState, evaluate func() error) error {
	err := r.commitEntry(entry, func() error {
		if err := evaluate(); err != nil {
			return err
		}
		r.state.Store(next)
		return putRecord(r.store.applier.Batch(), getRecordKey(r.id, kindState), next)
	})
	if err == nil {
		r.group.SetPartition(next.Partition)
	}
	return err
}
