package store

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	destroyRetryInterval = 50 * time.Millisecond
	// releaseDelay lets the replicas that leave in one wave of moves share a flush,
	// and keeps that flush off the stores while a sale's pieces are copied from them.
	releaseDelay = 5 * time.Second
)

// destroyer deletes the replicas that newer descriptors have made obsolete.
type destroyer struct {
	store  *Store
	wakeup chan struct{}
	// spanAwaited is notified when a snapshot waits for the span of an obsolete replica.
	spanAwaited chan struct{}
	mu          sync.Mutex
	requests    map[uint64]destroyRequest // By partition id.
}

type destroyRequest struct {
	newer *protocol.Descriptor
	// isForSnapshot is set if a snapshot of newer waits for the span.
	isForSnapshot bool
}

func (d *destroyer) initialize(s *Store) {
	d.store = s
	d.wakeup, d.spanAwaited, d.requests = make(chan struct{}, 1), make(chan struct{}, 1), map[uint64]destroyRequest{}
}

// isObsolete reports whether newer shows that the replica was removed, or that
// its partition was merged away: a partition keeps its start key for life.
func (r *replica) isObsolete(newer *protocol.Descriptor) bool {
	if newer.Generation <= r.getPartition().Generation {
		return false
	}
	if newer.PartitionId == r.id {
		return newer.FindReplica(r.replicaID) == nil
	}
	return newer.ContainsKey(r.start)
}

// learnDescriptor destroys the replica of partitionID, and cancels a snapshot for
// it, if newer makes them obsolete. It does not block.
func (d *destroyer) learnDescriptor(partitionID uint64, newer *protocol.Descriptor, isForSnapshot bool) {
	d.store.pulls.cancelIfRemoved(newer, d.store.config.Identity.StoreId)
	if r := d.store.replicas.get(partitionID); r != nil && r.isObsolete(newer) {
		d.mu.Lock()
		d.requests[partitionID] = destroyRequest{newer, isForSnapshot || d.requests[partitionID].isForSnapshot}
		d.mu.Unlock()
		wait.Notify(d.wakeup)
	}
}

// dropGroups destroys all replicas of dropped table groups.
func (d *destroyer) dropGroups(groupIDs []uint32) {
	for _, r := range d.store.replicas.list() {
		if slices.Contains(groupIDs, hashvector.GetGroupID(r.start)) {
			d.learnDescriptor(r.id, &protocol.Descriptor{PartitionId: r.id, Generation: math.MaxUint64}, false)
		}
	}
}

func (d *destroyer) run() {
	var destroyed []*replica
	var releaseTimeout <-chan time.Time
	for {
		var err error
		select {
		case <-d.store.ctx.Done():
			return
		case <-d.wakeup:
			if destroyed, err = d.destroyObsolete(destroyed); len(destroyed) > 0 && releaseTimeout == nil {
				releaseTimeout = time.After(releaseDelay)
			}
		case <-d.spanAwaited:
			releaseTimeout = time.After(0)
		case <-releaseTimeout:
			err = d.releaseSpans(destroyed)
			destroyed, releaseTimeout = nil, nil
		}
		if err != nil {
			d.store.fail(err)
			return
		}
	}
}

// destroyObsolete deletes the replicas that the queued requests make obsolete, and
// appends them to destroyed. Each keeps its span reserved until releaseSpans, so that
// no new replica's rows can be deleted.
func (d *destroyer) destroyObsolete(destroyed []*replica) ([]*replica, error) {
	d.mu.Lock()
	requests := d.requests
	d.requests = map[uint64]destroyRequest{}
	d.mu.Unlock()
	err := d.store.node.RunOnApplier(func() error {
		batch := d.store.db.NewBatch()
		defer batch.Close()
		for _, partitionID := range slices.Sorted(maps.Keys(requests)) {
			r, request := d.store.replicas.get(partitionID), requests[partitionID]
			if r != nil && !r.isDestroyed && r.isObsolete(request.newer) {
				if r.isStillNeeded(request) {
					continue
				}
				if err := r.putDeletion(batch, request.newer); err != nil {
					return err
				}
				destroyed = append(destroyed, r)
			}
			delete(requests, partitionID)
		}
		return batch.Commit(pebble.NoSync)
	})
	if err == nil && len(requests) > 0 && wait.Sleep(d.store.ctx, destroyRetryInterval) == nil {
		for _, partitionID := range slices.Sorted(maps.Keys(requests)) {
			d.learnDescriptor(partitionID, requests[partitionID].newer, requests[partitionID].isForSnapshot)
		}
	}
	return destroyed, err
}

// releaseSpans makes the deletion of destroyed replicas durable and frees their disk
// space. Maintenance then drops their logs.
func (d *destroyer) releaseSpans(destroyed []*replica) error {
	if len(destroyed) == 0 {
		return nil
	}
	if err := d.store.flush(d.store.ctx); err != nil {
		return err
	}
	for _, r := range destroyed {
		d.store.logger.Debug("excising the rows of a destroyed replica", "partition", r.id)
		spans := []storage.Span{getRowSpan(r.getPartition())}
		if r.history.isRecording.Load() {
			spans = append(spans, getUndoSpans(r.getPartition())...)
		}
		for _, span := range spans {
			if err := d.store.excises.runExcise(func() error { return d.store.db.Excise(d.store.ctx, span) }); err != nil {
				return err
			}
		}
	}
	defer wait.Notify(d.store.maintenanceWakeup)
	return d.store.node.RunOnApplier(func() error {
		for _, r := range destroyed {
			d.store.replicas.remove(r)
		}
		return nil
	})
}

// isStillNeeded reports whether an obsolete replica must stay for now: a split in
// its log has yet to create children here, a snapshot is replacing it, or the
// local left neighbour has yet to absorb it.
func (r *replica) isStillNeeded(request destroyRequest) bool {
	s := r.store
	// Entries that a full log has yet to save are not acknowledged, and wait for the space that the deletion frees.
	isWaitingForSpace := s.node.IsLogFull() && r.hasAppliedLog()
	if (r.group.HasUnappliedEntries(r.appliedIndex.Load()) && !isWaitingForSpace) || s.replicas.isReserved(r.id) {
		return true
	}
	left := r.findAbsorber()
	if request.newer.PartitionId == r.id || left == nil {
		return false
	}
	return !request.isForSnapshot || request.newer.PartitionId != left.id
}

func (r *replica) putDeletion(batch *pebble.Batch, newer *protocol.Descriptor) error {
	r.store.logger.Info("destroying replica", "partition", r.id, "replica", r.replicaID)
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	r.stop()
	r.isDestroyed = true
	// The span of a merged partition may have been split by entries that are not in its log. But a
	// replica that is not frozen has missed an entry before the merge, so those splits are later still.
	if newer.PartitionId == r.id || r.state.Load().FrozenFor == 0 {
		r.store.installer.recordMissedParent(r)
	}
	r.store.replicas.addDeparted(newer)
	err := putTombstone(batch, r.id, newer)
	for _, span := range getReplicatedSpans(r.getPartition()) {
		err = errors.Join(err, batch.DeleteRange(span.Start, span.End, nil))
	}
	return err
}

// putTombstone replaces a replica's records with the descriptor that ended it.
func putTombstone(batch *pebble.Batch, partitionID uint64, newer *protocol.Descriptor) error {
	return errors.Join(
		batch.Delete(getRecordKey(partitionID, kindApplied), nil),
		batch.Delete(getRecordKey(partitionID, kindState), nil),
		putRecord(batch, getRecordKey(partitionID, kindTombstone), newer))
}

func (e *engine) getTombstone(partitionID uint64) *protocol.Descriptor {
	tombstone := &protocol.Descriptor{}
	exists, err := getRecord(e.db, partitionID, kindTombstone, tombstone)
	if err != nil {
		e.fail(err)
	}
	if !exists {
		return nil
	}
	return tombstone
}
