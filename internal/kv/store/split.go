package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

const (
	// maxSplitKeyCount limits the pieces of one split.
	maxSplitKeyCount = 1024
	// The response to a split with leaders waits up to childElectionTimeout for their elections.
	childElectionTimeout = 100 * time.Millisecond
	childElectionPoll    = time.Millisecond
)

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
	if len(split.LeaderStoreIds) > 0 {
		split.LeaderStoreIds = r.filterPromptVoters(split.LeaderStoreIds)
	}
	r.isSplitProposed.Store(true)
	failure := r.proposeControl(ctx, &protocol.ControlCommand{ExpectedGeneration: partition.Generation, Command: &protocol.ControlCommand_Split{Split: split}})
	if r.isSplitProposed.Store(false); failure == nil && len(split.LeaderStoreIds) > 0 {
		r.store.waitForLeaders(ctx, split.ChildIds)
	}
	return failure
}

// filterPromptVoters keeps the stores whose voters will apply the next entry without delay. The
// children of a later one would have no leader until the others' first election timeout.
func (r *replica) filterPromptVoters(storeIDs []uint64) []uint64 {
	_, members := r.group.PollProgress(false)
	return slices.DeleteFunc(storeIDs, func(storeID uint64) bool {
		return !slices.ContainsFunc(members, func(m multiraft.MemberProgress) bool {
			return m.StoreId == storeID && m.Role == protocol.ReplicaRole_ROLE_VOTER && m.HasRows() && m.Live && !m.IsSlow &&
				m.AppliedIndex > 0 && r.store.log.GetBytesAfter(r.id, m.AppliedIndex) <= maxReportLagBytes
		})
	})
}

// waitForLeaders lets the response to a split name the children's leaders, which the planner needs for their moves.
func (s *Store) waitForLeaders(ctx context.Context, partitionIDs []uint64) {
	ctx, cancel := context.WithTimeout(ctx, childElectionTimeout)
	defer cancel()
	lacksLeader := func(partitionID uint64) bool {
		r := s.replicas.get(partitionID)
		return r != nil && r.group.GetStatus().LeaderStoreID == 0
	}
	for slices.ContainsFunc(partitionIDs, lacksLeader) {
		if wait.Sleep(ctx, childElectionPoll) != nil {
			return
		}
	}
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
			applied[index] = &protocol.AppliedState{SizeBytes: sizes[index], NewestTimestamp: uint64(machines[index].GetNewestTimestamp())}
			states[index], err = s.putNewReplica(s.applier.Batch(), pieces[index], applied[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	if r.tracker.Store(nil); len(split.LeaderStoreIds) > 0 {
		s.copyPriority.start(time.Since(s.start))
	}
	s.metrics.splitCount.Add(1)

	r.group.PrepareSplit(entry.Index, split.ChildIds)
	// A child keeps any log that it wrote before a crash made this split replay.
	config := multiraft.GroupConfig{Recover: r.group.MustChildRecover(entry.Index), Campaign: r.group.GetStatus().Leading}
	replicas := []*replica{r}
	for index := 1; index < len(pieces); index++ {
		if leaderIDs := split.LeaderStoreIds; len(leaderIDs) > 0 {
			// A child with a log may have a leader, whose lease this campaign would ignore.
			_, hasLog := s.log.GetState(pieces[index].PartitionId)
			config.Campaign = leaderIDs[(index-1)%len(leaderIDs)] == s.config.Identity.StoreId && !hasLog && !s.stopping.Load()
		}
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
