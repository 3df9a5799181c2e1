package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/sequence"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// A new partition's log starts after this entry, which no log contains.
const (
	initialIndex = 1
	initialTerm  = 1
)

// replica is the store's copy of one partition.
type replica struct {
	// isLinkSafe is set while every applied entry that is not flushed has only IngestSteps. Owned by Apply.
	isLinkSafe bool

	store      *Store
	id         uint64
	replicaID  uint64
	isLogOnly  bool
	start      []byte
	appliedKey []byte
	group      *multiraft.Group
	// replayIndex is the last index of the log that was on disk when the replica started.
	replayIndex uint64

	// Invariant: a replica applies a write only if state.Partition contains its key
	// at that write's log index, and answers a read only if it contains the key in
	// the applied state that the read sees.
	//
	// A split can commit after a request is admitted. Without these checks the
	// parent would acknowledge, or miss, a row that the child owns.
	state        atomic.Pointer[protocol.ReplicaState] // Written under mu.
	appliedIndex atomic.Uint64                         // Written under mu.
	sizeBytes    atomic.Int64                          // Written under mu.
	deletedBytes atomic.Int64                          // Since the last compaction by runReclaimer.
	// stopped is set when the replica is replaced, destroyed, merged away, or needs
	// a snapshot. It then only reserves its span.
	stopped atomic.Bool // Written under mu.

	// applyMu is held while entries are applied, and by whoever needs the replica between two
	// entries. Only the applier, which is acquired first, may hold that of several replicas.
	applyMu wait.Mutex
	// commitMu is held exclusively from the evaluation of entries until their batch
	// is committed. It is acquired before mu.
	commitMu sync.RWMutex
	// mu is held exclusively while entries are evaluated. Its readers see machine and
	// Pebble at the same index, unless committingIndex is set: machine is then at that
	// index, and Pebble may lack the last run.
	mu              sync.RWMutex
	committingIndex uint64
	machine         *statemachine.State // The pointer is immutable.
	appliedTerm     uint64
	readWaiters     []*read
	recountCount    int // Corrections of sizeBytes.
	checksums       []*checksumTask
	// Invariant: every applied entry after changeIndex is empty or a membership change.
	// Reads report it as the partition's version, so an election does not invalidate a
	// query. A change that did not raise it could let a query show part of a transaction.
	changeIndex uint64 // Guarded by mu.
	checks      checkTracker
	// partialWriteCount writes of the next entry were applied before the process started. That entry is
	// committed, and no read or view sees the replica before the rest is applied: a leader first applies
	// an entry of its own term, and openView refuses. Guarded by mu.
	partialWriteCount int

	isSplitProposed atomic.Bool // See urgentRunDuration.

	readsAfterEvaluation, readsAfterCommit, readsAfterPoll readQueue // They wait for mu, for commitMu, and for a round.

	tracker      atomic.Pointer[hotspot.Tracker] // Nil until the leader has a request.
	queues       queues
	holds        writeHolds
	reservations keyReservations
	snapshotHold snapshotHold
	listRate     listRate
	locks        lockTransfer
	history      replicaHistory
	sequences    sequence.Allocator
	// throttledUntil is the time, since Store.start, until which fewer writes are
	// admitted so that a new member can catch up.
	throttledUntil atomic.Int64
	// throttlePercent is the share of the admission limit that applies until then.
	throttlePercent atomic.Int64
	// isBusy is set while a goroutine drives a membership change or a merge.
	isBusy  atomic.Bool
	catchUp map[uint64]*catchUp // Owned by that goroutine.
	// cancelMerge is set while that goroutine drives a merge.
	cancelMerge atomic.Pointer[context.CancelFunc]

	isDestroyed bool          // Owned by the applier.
	lastReport  reportSummary // Owned by the heartbeat goroutine.
}

func (r *replica) getPartition() *protocol.Descriptor { return r.state.Load().Partition }

// isReplaying reports whether the log has unapplied entries that an earlier
// process may have applied.
func (r *replica) isReplaying() bool {
	stored, _ := r.store.log.GetState(r.id)
	return r.appliedIndex.Load() < min(r.replayIndex, stored.LastIndex)
}

func (r *replica) getRoute() *protocol.Route {
	status := r.group.GetStatus()
	route := &protocol.Route{Partition: r.getPartition(), LeaderStoreId: status.LeaderStoreID, LeaderTerm: status.Term}
	if route.Partition.FindReplicaOnStore(route.LeaderStoreId).IsLogOnly() {
		route.LeaderStoreId = 0 // It is about to hand over.
	}
	return route
}

func (r *replica) getAppliedState() *protocol.AppliedState {
	return &protocol.AppliedState{
		ReplicaId: r.replicaID, Index: r.appliedIndex.Load(), Term: r.appliedTerm, SizeBytes: r.sizeBytes.Load(), ChangeIndex: r.changeIndex,
		NewestTimestamp: uint64(r.machine.GetNewestTimestamp()), DeletedBytes: r.deletedBytes.Load(),
	}
}

// stop ends the replica's service and leaves its data in place.
func (r *replica) stop() {
	r.group.Remove()
	r.mu.Lock()
	r.stopped.Store(true)
	waiters := r.readWaiters
	r.readWaiters = nil
	r.mu.Unlock()
	for _, waiter := range waiters {
		waiter.Reject()
	}
}

// startReplica starts a replica whose records are committed, replacing any
// stopped replica of its partition. It runs on the applier, or before that starts.
func (s *Store) startReplica(state *protocol.ReplicaState, applied *protocol.AppliedState, machine *statemachine.State, config multiraft.GroupConfig) (r *replica, err error) {
	partition := state.Partition
	if err := s.checkSoleCopy(partition, applied); err != nil {
		return nil, err
	}
	if machine == nil {
		if machine, err = statemachine.Load(s.db, partition); err != nil {
			return nil, fmt.Errorf("load partition %d: %w", partition.PartitionId, err)
		}
		machine.RestoreNewestTimestamp(hlc.Timestamp(applied.NewestTimestamp))
		if partition.PartitionId != protocol.ControllerPartitionID { // Which is not read by key.
			machine.UseRowCache(s.rowCache)
		}
	}
	r = &replica{
		applyMu: wait.NewMutex(),
		store:   s, id: partition.PartitionId, replicaID: applied.ReplicaId, start: partition.Start,
		appliedKey: getRecordKey(partition.PartitionId, kindApplied), machine: machine, appliedTerm: applied.Term,
		changeIndex: cmp.Or(applied.ChangeIndex, applied.Index), partialWriteCount: int(applied.PartialWriteCount),
	}
	r.isLogOnly = partition.FindReplica(r.replicaID).IsLogOnly()
	s.layouts.addPartition(partition)
	stored, _ := s.log.GetState(r.id)
	r.replayIndex = stored.LastIndex
	r.state.Store(state)
	r.appliedIndex.Store(applied.Index)
	r.checks.start(applied.Index)
	r.sizeBytes.Store(applied.SizeBytes)
	r.deletedBytes.Store(applied.DeletedBytes)
	config.Partition, config.AppliedIndex, config.AppliedTerm, config.StateMachine = partition, applied.Index, applied.Term, r
	config.RecordsHistory, config.IsUnconfirmed = r.recordsHistory, applied.IsUnconfirmed
	r.history.isRecording.Store(machine.RecordsHistory())
	r.applyMu.Lock() // The group may have entries to apply before AddGroup returns.
	defer r.applyMu.Unlock()
	if r.group, err = s.node.AddGroup(config); err != nil {
		return nil, err
	}
	s.replicas.put(r)
	return r, nil
}

// putNewReplica makes applied that of a new partition, and adds its records to batch.
func (s *Store) putNewReplica(batch *pebble.Batch, partition *protocol.Descriptor, applied *protocol.AppliedState) (*protocol.ReplicaState, error) {
	state := &protocol.ReplicaState{Partition: partition}
	applied.ReplicaId = partition.FindReplicaOnStore(s.config.Identity.StoreId).ReplicaId
	applied.Index, applied.Term = initialIndex, initialTerm
	return state, errors.Join(
		putRecord(batch, getRecordKey(partition.PartitionId, kindState), state),
		putRecord(batch, getRecordKey(partition.PartitionId, kindApplied), applied))
}

// loadReplica starts a replica from its records.
func (s *Store) loadReplica(partitionID uint64, shouldCampaign bool) error {
	state, applied := &protocol.ReplicaState{}, &protocol.AppliedState{}
	_, stateErr := getRecord(s.db, partitionID, kindState, state)
	_, appliedErr := getRecord(s.db, partitionID, kindApplied, applied)
	if err := errors.Join(stateErr, appliedErr); err != nil {
		return err
	}
	if state.Partition.FindReplicaOnStore(s.config.Identity.StoreId).GetReplicaId() != applied.ReplicaId {
		return fmt.Errorf("partition %d has no replica %d on store %d: the tables belong to another store", partitionID, applied.ReplicaId, s.config.Identity.StoreId)
	}
	config := multiraft.GroupConfig{Recover: s.installer.mustRecover(state.Partition), Campaign: shouldCampaign}
	if replaced := s.replicas.get(partitionID); replaced != nil {
		config.Predecessor = replaced.group
	}
	_, err := s.startReplica(state, applied, nil, config)
	return err
}

func (s *Store) loadReplicas() error {
	return s.visitRecords(func(partitionID uint64, kind byte) error {
		switch kind {
		case kindState:
			return s.loadReplica(partitionID, false)
		case kindTombstone:
			s.replicas.addDeparted(s.getTombstone(partitionID))
		}
		return nil
	})
}
