package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/multiraft"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// Errors that stop one replica rather than the store.
var (
	errSnapshotRequired = errors.New("the replica requires a snapshot")
	errRemoved          = errors.New("the replica was removed from its partition")
)

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(entries []multiraft.Entry) {
	for len(entries) > 0 && !r.stopped.Load() {
		count, err := 1, r.store.ctx.Err()
		if err == nil && entries[0].Control != nil {
			err = r.applyControl(&entries[0])
		} else if err == nil {
			for count < len(entries) && entries[count].Control == nil {
				count++
			}
			count, err = r.applyWrites(entries[:count])
		}
		if err != nil {
			if errors.Is(err, errSnapshotRequired) {
				r.store.logger.Warn("replica stopped", "partition", r.id, "error", err)
			} else if !errors.Is(err, errRemoved) {
				r.store.fail(fmt.Errorf("apply entry %d of partition %d: %w", entries[0].Index, r.id, err))
			}
			r.stop()
			break
		}
		entries = entries[count:]
	}
	for index := range entries {
		for _, proposal := range entries[index].Proposals {
			proposal.Owner.Refuse(true)
		}
	}
}

// applyWrites applies the first entries in one batch, answers their proposals, and
// returns their count.
func (r *replica) applyWrites(entries []multiraft.Entry) (int, error) {
	s := r.store
	entries, requests, err := r.prefetchWrites(entries)
	if err != nil {
		return 0, err
	}
	defer s.requests.reset()
	responses := s.responses[:0]
	err = r.commitEntry(&entries[len(entries)-1], func() error {
		for entryIndex := range entries {
			entry := &entries[entryIndex]
			s.applier.SkipsDuplicateChecks, s.applier.FoundDuplicate = r.canSkipDuplicateChecks(entry), false
			for _, request := range requests[:len(entry.Writes)] {
				response, err := r.evaluateWrite(entry, request)
				if err != nil {
					return err
				}
				if entry.Proposals != nil {
					responses = append(responses, response)
				}
			}
			if s.applier.FoundDuplicate {
				r.duplicates.recordDuplicate(entry.Index)
			}
			requests = requests[len(entry.Writes):]
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	r.pinForBackup()
	next := responses
	for index := range entries {
		for _, proposal := range entries[index].Proposals {
			proposal.Owner.(*write).finish(next[0])
			next = next[1:]
		}
	}
	clear(responses)
	s.responses = responses
	r.startKeyScan()
	return len(entries), nil
}

// startKeyScan adds the partition's keys to the applier's filter, if that is due.
func (r *replica) startKeyScan() {
	s := r.store
	if r.id == protocol.ControllerPartitionID {
		return // Its few writes are not worth the memory.
	}
	if allocate := s.applier.StartKeyFilterAllocation(r.machine); allocate != nil {
		burst := s.newBurst()
		s.spawn(func() { allocate(burst.yieldIfDue) })
	}
	if scan := s.applier.StartKeyScan(r.machine, r.sizeBytes.Load()); scan != nil {
		span := getRowSpan(r.getPartition())
		s.spawn(func() {
			err := s.scanSpan(s.ctx, s.db, span, func(key, _ []byte) bool { return scan.AddKey(key) })
			scan.Finish(err == nil)
		})
	}
}

// prefetchWrites returns the entries of the next batch and their requests, after it has
// read the rows that they name. A backup's barrier ends a batch, so that a follower pins
// the rows before it applies the release.
func (r *replica) prefetchWrites(entries []multiraft.Entry) ([]multiraft.Entry, []*protocol.WriteRequest, error) {
	s := r.store
	for entryIndex := 0; entryIndex < len(entries); entryIndex++ {
		entry := &entries[entryIndex]
		if err := entry.CheckKnown(); err != nil {
			return nil, nil, err
		}
		s.applier.SkipsDuplicateChecks = r.canSkipDuplicateChecks(entry)
		for index := range entry.Writes {
			request, err := s.requests.add(entry, index)
			if err != nil {
				return nil, nil, err
			}
			if request.GetBarrier() != nil {
				entries = entries[:entryIndex+1]
			}
			s.applier.QueuePrefetch(r.machine, request)
		}
	}
	return entries, s.requests.all, s.applier.Prefetch(r.machine, r.getPartition())
}

func (r *replica) evaluateWrite(entry *multiraft.Entry, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	r.changeIndex = entry.Index
	if request.RequiredTerm != 0 && request.RequiredTerm != entry.Term {
		return &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_STALE_GENERATION,
			"the write requires term %d and was proposed in term %d", request.RequiredTerm, entry.Term)}, nil
	}
	if failure := r.checkServing(request.Key); failure != nil {
		return &protocol.WriteResponse{Failure: failure}, nil
	}
	response, sizeDelta, err := r.store.applier.Apply(r.machine, r.getPartition(), entry.Timestamp, request)
	r.sizeBytes.Add(sizeDelta)
	if sizeDelta < 0 {
		r.deletedBytes.Add(-sizeDelta)
	}
	return response, err
}

// commitEntry runs evaluate with the replica locked, commits its changes together
// with entry as the applied one, and releases the reads that waited for it.
func (r *replica) commitEntry(entry *multiraft.Entry, evaluate func() error) error {
	applier := r.store.applier
	r.commitMu.Lock()
	defer r.commitMu.Unlock()
	r.mu.Lock()
	err := evaluate()
	if entry.Control != nil && entry.Control.GetMembership() == nil {
		r.changeIndex = entry.Index
	}
	if err == nil {
		applied := protocol.AppliedState{ReplicaId: r.replicaID, Index: entry.Index, Term: entry.Term, SizeBytes: r.sizeBytes.Load(), ChangeIndex: r.changeIndex}
		err = putRecord(applier.Batch(), r.appliedKey, &applied)
	}
	if err == nil && entry.Control == nil {
		// The commit takes longer than the evaluation, and can wait for an ingest or a flush.
		r.committingIndex = entry.Index
		r.mu.Unlock()
		err = applier.Commit()
		r.mu.Lock()
		r.committingIndex = 0
	} else if err == nil {
		err = applier.Commit()
	}
	if err != nil {
		r.stopped.Store(true) // machine no longer matches Pebble.
		r.mu.Unlock()
		return err
	}
	r.appliedIndex.Store(entry.Index)
	r.appliedTerm = entry.Term
	r.readWaiters = slices.DeleteFunc(r.readWaiters, func(waiter *read) bool {
		return waiter.readIndex <= entry.Index && r.store.spawn(waiter.execute)
	})
	r.mu.Unlock()
	return nil
}
