package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

const (
	// spanTimeout is how long a snapshot waits for obsolete replicas to be destroyed.
	spanTimeout    = time.Second
	spanPollPeriod = 20 * time.Millisecond
	// maxMissedParents bounds snapshotInstaller.missedParents. The children of an evicted one recover.
	maxMissedParents = 1024
)

// errSpanBusy reports a span that obsolete replicas are about to release.
var errSpanBusy = errors.New("an obsolete replica still holds the span")

// snapshotInstaller frees the span of a copied snapshot, and makes a replica of it.
type snapshotInstaller struct {
	store *Store
	// missedParents is owned by the applier; see isChildOfMissedSplit.
	missedParents []*protocol.Descriptor
	// firstNewPartitionID is zero until a witness has answered; see isCreatedSinceStart.
	firstNewPartitionID atomic.Uint64
	// isProvenNew holds the replicas being created whose requests name this process's boot id. It is owned by the applier.
	isProvenNew map[uint64]bool
}

// checkSpan returns an error unless a snapshot of partition at index may replace
// what the store has. It runs on the applier.
//
// Invariant: local replicas never overlap. A child's snapshot therefore waits
// until the local parent has applied the split, been replaced, or been destroyed.
func (i *snapshotInstaller) checkSpan(partition *protocol.Descriptor, index uint64) error {
	// The descriptor that ended the last replica may be the one that adds the next.
	if tombstone := i.store.getTombstone(partition.PartitionId); tombstone.GetGeneration() > partition.Generation {
		return fmt.Errorf("the replica was removed at generation %d", tombstone.GetGeneration())
	}
	for _, reserved := range i.store.replicas.listReserved() {
		if reserved.Overlaps(partition) {
			return errSpanBusy
		}
	}
	others := i.store.replicas.listOverlapping(partition)
	if r := i.store.replicas.get(partition.PartitionId); r != nil {
		applied := r.appliedIndex.Load()
		switch {
		case r.isDestroyed || r.isObsolete(partition):
			others = append(others, r)
		case applied > index, applied == index && !r.stopped.Load(), r.replicaID != partition.FindReplicaOnStore(i.store.config.Identity.StoreId).GetReplicaId(), r.group.HasUnappliedEntries(applied):
			return fmt.Errorf("the replica has applied index %d", applied)
		}
	}
	var err error
	for _, other := range others {
		if !other.isDestroyed && !other.isObsolete(partition) {
			return fmt.Errorf("the span overlaps partition %d", other.id)
		}
		err = errSpanBusy
	}
	for _, other := range others {
		i.store.destroyer.learnDescriptor(other.id, partition, true)
		wait.Notify(i.store.destroyer.spanAwaited)
	}
	return err
}

// waitForSpan waits until checkSpan accepts, and then runs onFree, if set, in the
// same turn of the applier. The partition's replica applies nothing in between.
func (i *snapshotInstaller) waitForSpan(ctx context.Context, partition *protocol.Descriptor, index uint64, onFree func()) error {
	for start := time.Now(); ; {
		err := i.store.node.RunOnApplier(func() error {
			if r := i.store.replicas.get(partition.PartitionId); r != nil {
				r.applyMu.Lock()
				defer r.applyMu.Unlock()
			}
			i.claimIfUnused(partition)
			err := i.checkSpan(partition, index)
			if err == nil && onFree != nil {
				onFree()
			}
			return err
		})
		if !errors.Is(err, errSpanBusy) || time.Since(start) > spanTimeout || wait.Sleep(ctx, spanPollPeriod) != nil {
			return err
		}
	}
}

// recordMissedParent adds a stopped replica to missedParents, unless a split that it
// has not applied may precede this process's start. It runs on the applier.
func (i *snapshotInstaller) recordMissedParent(r *replica) {
	if !r.group.MustChildRecover(r.appliedIndex.Load() + 1) {
		i.missedParents = append(i.missedParents[max(0, len(i.missedParents)+1-maxMissedParents):], r.getPartition())
	}
}

// mustRecover reports whether the store's replica of partition may have run before this process started.
// It runs on the applier.
func (i *snapshotInstaller) mustRecover(partition *protocol.Descriptor) bool {
	if partition.FindReplicaOnStore(i.store.config.Identity.StoreId).GetRole() == protocol.ReplicaRole_ROLE_LEARNER {
		return true // Its recovery blocks no quorum, and the probes tell the leader that the copy has ended.
	}
	return !i.isCreatedSinceStart(partition.PartitionId) && !i.isChildOfMissedSplit(partition)
}

// isCreatedSinceStart reports whether the partition is newer than this process, which has had no replica of it.
//
// Invariant: the controller commits each partition id before it uses it, in ascending order, and
// firstNewPartitionID is a linearizable read of that counter that began after this process started.
func (i *snapshotInstaller) isCreatedSinceStart(partitionID uint64) bool {
	firstID := i.firstNewPartitionID.Load()
	return (firstID != 0 && partitionID >= firstID || i.isProvenNew[partitionID]) &&
		i.store.replicas.get(partitionID) == nil && i.store.getTombstone(partitionID) == nil
}

// isChildOfMissedSplit proves without the controller that partition is newer than this process.
//
// Invariant: each of missedParents had applied everything committed before the
// start. A partition keeps its start key for life, so a newer one that starts
// inside such a parent was split off afterwards.
func (i *snapshotInstaller) isChildOfMissedSplit(partition *protocol.Descriptor) bool {
	return slices.ContainsFunc(i.missedParents, func(parent *protocol.Descriptor) bool { return isSplitFrom(partition, parent) })
}

func isSplitFrom(child, parent *protocol.Descriptor) bool {
	return child.Generation > parent.Generation && parent.ContainsKey(child.Start) && !bytes.Equal(parent.Start, child.Start)
}

// claimIfUnused saves the proof that a voter which has yet to be copied has never run. A restart before the end
// of the copy would otherwise make it wait for all other voters. It runs on the applier.
func (i *snapshotInstaller) claimIfUnused(partition *protocol.Descriptor) {
	s := i.store
	self := partition.FindReplicaOnStore(s.config.Identity.StoreId)
	if self.Role == protocol.ReplicaRole_ROLE_LEARNER || s.replicas.get(partition.PartitionId) != nil || s.getTombstone(partition.PartitionId) != nil {
		return
	}
	// A parent that no snapshot has replaced yet gives the same proof as one of missedParents.
	parent := s.replicas.find(partition.Start)
	if !i.mustRecover(partition) || parent != nil && !parent.stopped.Load() && parent.state.Load().FrozenFor == 0 &&
		isSplitFrom(partition, parent.getPartition()) && !parent.group.MustChildRecover(parent.appliedIndex.Load()+1) {
		s.node.ClaimUnusedReplica(partition.PartitionId, self.ReplicaId)
	}
}

// lacksState reports whether the store has received nothing from a partition's group as replicaID, or has lost it.
func (i *snapshotInstaller) lacksState(partitionID, replicaID uint64) bool {
	if r := i.store.replicas.get(partitionID); r != nil && r.replicaID == replicaID {
		return r.group.IsUnconfirmed()
	}
	stored, _ := i.store.log.GetState(partitionID)
	return stored.ReplicaID != replicaID
}

// installSnapshot atomically replaces the partition's replica with the spooled one.
func (i *snapshotInstaller) installSnapshot(ctx context.Context, state *protocol.ReplicaState, applied *protocol.AppliedState, spool *spool) error {
	partition := state.Partition
	applied.IsUnconfirmed = i.lacksState(partition.PartitionId, applied.ReplicaId)
	if err := spool.finish(state, applied); err != nil {
		return err
	}
	// The old replica may be wider, if it missed a split. Its other rows go too.
	var old *replica
	replaced := partition.CloneVT()
	err := i.waitForSpan(ctx, partition, applied.Index, func() {
		if old = i.store.replicas.get(partition.PartitionId); old != nil {
			old.stop()
			if end := old.getPartition().End; bytes.Compare(end, replaced.End) > 0 {
				replaced.End = end
				i.recordMissedParent(old)
			}
		}
		i.store.replicas.setReserved(partition.PartitionId, replaced)
	})
	if err != nil {
		return err
	}
	// An ingest is durable at once, so the splits, merges and deletions that freed
	// its span must be durable before it. A destroyed replica holds its span until
	// they are. A replaced one needs a flush, which also keeps the ingest from
	// overlapping the memtable and so from stalling all writes.
	if err = i.store.node.SyncLog(); err == nil && old != nil {
		err = errors.Join(old.deleteHistory(), i.store.flush(i.store.ctx))
	}
	if err == nil {
		err = i.store.excises.runExcise(func() error {
			_, err := i.store.db.IngestAndExcise(i.store.ctx, spool.paths, nil, nil, getRowSpan(replaced))
			return err
		})
	}
	if err == nil {
		err = i.store.startReservedReplica(partition.PartitionId, false)
	}
	if err != nil {
		i.store.fail(fmt.Errorf("install snapshot of partition %d: %w", partition.PartitionId, err))
	}
	return err
}

// deleteHistory deletes the undo records of a stopped replica, because an ingest can excise only its rows.
// After a crash before the ingest, the replica is valid and has no history.
func (r *replica) deleteHistory() error {
	if !r.history.isRecording.Load() {
		return nil
	}
	batch := r.store.database.NewBatch()
	err := batch.Delete(statemachine.GetHistoryKey(r.id), nil)
	for _, span := range getUndoSpans(r.getPartition()) {
		err = errors.Join(err, batch.DeleteRange(span.Start, span.End, nil))
	}
	return errors.Join(err, r.store.database.CommitBatch(batch))
}
