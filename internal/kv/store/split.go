package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// maxSplitKeyCount limits the pieces of one split.
const maxSplitKeyCount = 1024

func (r *replica) split(ctx context.Context, partition *protocol.Descriptor, split *protocol.Split) *protocol.Failure {
	if err := validateSplit(partition, split); err != nil {
		return newInvalidFailure(err)
	}
	for _, id := range split.ChildIds {
		// The child would overwrite that partition's records on every replica.
		if other := r.store.replicas.get(id); other != nil && !partition.ContainsKey(other.start) {
			return newInvalidFailure(fmt.Errorf("child id %d of partition %d belongs to another partition", id, r.id))
		}
	}
	return r.proposeControl(ctx, &protocol.ControlCommand{ExpectedGeneration: partition.Generation, Command: &protocol.ControlCommand_Split{Split: split}})
}

func validateSplit(partition *protocol.Descriptor, split *protocol.Split) error {
	if count := len(split.Keys); count == 0 || count > maxSplitKeyCount || count != len(split.ChildIds) {
		return fmt.Errorf("split has %d keys and %d child ids, expected equal counts from 1 to %d", count, len(split.ChildIds), maxSplitKeyCount)
	}
	previous := partition.Start
	for index, key := range split.Keys {
		// A longer key would separate rows that share a hash vector.
		if bytes.Compare(key, previous) <= 0 || !partition.ContainsKey(key) || len(key) > hashvector.GetVectorLength(partition.Layout) {
			return fmt.Errorf("split key %x is not an ascending hash vector prefix inside partition %d", key, partition.PartitionId)
		}
		if id := split.ChildIds[index]; id == 0 || id == partition.PartitionId || slices.Contains(split.ChildIds[:index], id) {
			return fmt.Errorf("child id %d of partition %d is not unused", id, partition.PartitionId)
		}
		previous = key
	}
	return nil
}

// applySplit copies no rows: it narrows the replica and starts one for each child.
func (r *replica) applySplit(entry *multiraft.Entry, split *protocol.Split) error {
	s, parent, parentBytes := r.store, r.getPartition(), r.sizeBytes.Load()
	starts, ends := slices.Concat([][]byte{parent.Start}, split.Keys), slices.Concat(split.Keys, [][]byte{parent.End})
	var pieces []*protocol.Descriptor
	for index, id := range slices.Concat([]uint64{r.id}, split.ChildIds) {
		piece := parent.CloneVT()
		piece.PartitionId, piece.Generation, piece.Start, piece.End = id, parent.Generation+1, starts[index], ends[index]
		pieces = append(pieces, piece)
	}
	sizes, err := s.apportionSize(parentBytes, pieces)
	if err != nil {
		return err
	}

	var machines []*statemachine.State
	states, applied := make([]*protocol.ReplicaState, len(pieces)), make([]*protocol.AppliedState, len(pieces))
	err = r.commitState(entry, &protocol.ReplicaState{Partition: pieces[0]}, func() (err error) {
		if machines, err = s.applier.Split(r.machine, pieces); err != nil {
			return err
		}
		r.sizeBytes.Store(sizes[0])
		for index := 1; index < len(pieces) && err == nil; index++ {
			states[index], applied[index], err = s.putNewReplica(s.applier.Batch(), pieces[index], sizes[index], machines[index].GetNewestTimestamp())
		}
		return err
	})
	if err != nil {
		return err
	}
	r.tracker.Store(nil)
	s.metrics.splitCount.Add(1)

	r.group.PrepareSplit(entry.Index, split.ChildIds)
	// A child keeps any log that it wrote before a crash made this split replay.
	config := multiraft.GroupConfig{Recover: r.group.MustChildRecover(entry.Index), Campaign: r.group.GetStatus().Leading}
	replicas := []*replica{r}
	for index := 1; index < len(pieces); index++ {
		child, err := s.startReplica(states[index], applied[index], machines[index], config)
		if err != nil {
			return err
		}
		replicas = append(replicas, child)
	}
	if parentBytes <= maxRecountBytes {
		s.spawn(func() { s.recountSizes(replicas, parentBytes) })
	}
	return nil
}
