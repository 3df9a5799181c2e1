package store

import (
	"github.com/hotsplit/hotsplit/internal/base/busypoll"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// applyMemoryPercent of the memory budget is for the writes of large requests that are applied in
// parallel. A run holds about three copies of them.
const applyMemoryPercent = 3

// writeRun applies consecutive entries with writes to one replica, as one Pebble batch. Between two
// calls of apply it holds only buffers.
type writeRun struct {
	applier   *statemachine.Applier
	replica   *replica
	requests  runRequests
	responses []*protocol.WriteResponse // For the writes that have proposals.
}

func newWriteRun(database *storage.Database, gate *statemachine.MemoryGate, onChanges func(*statemachine.ChangeSet)) *writeRun {
	applier := statemachine.NewApplier(database)
	applier.UseMemoryGate(gate)
	applier.OnChanges = onChanges
	return &writeRun{applier: applier}
}

// apply applies the first entries, answers their proposals, and returns their count.
func (run *writeRun) apply(r *replica, entries []multiraft.Entry) (count int) {
	if run.replica = r; run.applier.AdvanceClock == nil {
		run.applier.AdvanceClock = r.store.node.AdvanceClock
	}
	r.store.cpu.RecordRequest()
	count, err := run.prepare(entries)
	var paths []string
	if err == nil {
		paths = r.stageFiles(run.requests.all[:len(entries[0].Writes)])
		defer r.store.removeFiles(paths)
	}
	count = r.applyUnlessStopped(&entries[0], func() (int, error) {
		if err != nil {
			return 0, err
		}
		run.applier.IsFileLinked = r.linkFiles(run.requests.all, paths)
		return run.commit(entries[:count])
	})
	responses := run.responses
	for index := range count {
		for _, proposal := range entries[index].Proposals {
			w := proposal.Owner.(*write)
			w.term = entries[index].Term
			w.finish(responses[0])
			responses = responses[1:]
		}
	}
	run.requests.reset()
	clear(run.responses)
	run.replica, run.responses = nil, run.responses[:0]
	return count
}

// prepare decodes the requests of the first entries, loads the rows that no earlier prefetch has, and
// returns the count of those entries. It holds no lock while it waits for the disk.
func (run *writeRun) prepare(entries []multiraft.Entry) (count int, err error) {
	r := run.replica
	var misses []statemachine.CacheMiss
	for ; count < len(entries) && entries[count].Control == nil; count++ {
		entry := &entries[count]
		if err := entry.CheckKnown(); err != nil {
			return 0, err
		}
		for index := range entry.Writes {
			if err := run.requests.add(entry, index); err != nil {
				return 0, err
			}
		}
		requests := run.requests.all[len(run.requests.all)-len(entry.Writes):]
		if allowsLinking(requests) { // Such an entry is a run by itself.
			count = max(count, 1)
			break
		}
		r.machine.TouchRows(requests)
		checksDuplicates := !r.canSkipChecks(entry)
		for _, request := range requests {
			misses = r.machine.AppendCacheMisses(misses, request, checksDuplicates)
		}
	}
	if len(misses) > 0 {
		r.store.metrics.applyMissCount.Add(uint64(len(misses)))
		r.store.prefetcher.Load(r.getPartition().Layout, misses)
	}
	return count, nil
}

// commit applies entries until the batch is full, and returns their count.
func (run *writeRun) commit(entries []multiraft.Entry) (count int, err error) {
	err = run.replica.commitEntries(run.applier, func() (*multiraft.Entry, error) {
		for requests := run.requests.all; ; {
			entry := &entries[count]
			err := run.evaluateEntry(entry, requests[:len(entry.Writes)])
			if count++; err != nil || count == len(entries) || run.applier.IsRunFull() {
				return entry, err
			}
			requests = requests[len(entry.Writes):]
		}
	})
	return count, err
}

func (run *writeRun) evaluateEntry(entry *multiraft.Entry, requests []*protocol.WriteRequest) error {
	r, applier := run.replica, run.applier
	// The writes that were applied before a restart have no proposals, and may have failed a check.
	firstIndex := r.partialWriteCount
	applier.SkipsChecks, applier.HasFailedCheck = r.canSkipChecks(entry), firstIndex > 0
	applier.RecordsHistory = r.store.shouldRecordHistory(entry)
	applier.IsLeading = entry.Proposals != nil && r.group.IsLeadingIn(entry.Term)
	for index := firstIndex; index < len(requests); index++ {
		if applier.IsRunFull() {
			if err := run.commitPart(entry, index); err != nil {
				return err
			}
		}
		applier.Timestamp = entry.GetWriteTimestamp(index)
		response, err := run.evaluateWrite(entry, requests[index])
		if err != nil {
			return err
		}
		if requests[index].IsUrgent {
			busypoll.RecordHandoff()
		}
		if entry.Proposals != nil {
			w := entry.Proposals[index].Owner.(*write)
			r.reservations.recordSharedLocks(&w.request, applier.GetSharedKeys(), r.machine)
			run.responses = append(run.responses, response)
		}
	}
	if applier.HasFailedCheck {
		r.checks.recordFailure(entry.Index)
	}
	r.partialWriteCount, r.appliedTerm = 0, entry.Term
	return nil
}

// commitPart commits the run up to the first writeCount writes of entry. The replica stays locked,
// so only a restart can see this state; see replica.partialWriteCount.
func (run *writeRun) commitPart(entry *multiraft.Entry, writeCount int) error {
	applied := run.replica.getAppliedState()
	applied.Index, applied.PartialWriteCount = entry.Index-1, uint32(writeCount)
	if err := putRecord(run.applier.Batch(), run.replica.appliedKey, applied); err != nil {
		return err
	}
	return run.applier.Commit()
}

func (run *writeRun) evaluateWrite(entry *multiraft.Entry, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	r := run.replica
	r.changeIndex = entry.Index
	r.isLinkSafe = r.isLinkSafe && request.GetIngest() != nil
	if request.RequiredTerm != 0 && request.RequiredTerm != entry.Term {
		return &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_STALE_GENERATION,
			"the write requires term %d and was proposed in term %d", request.RequiredTerm, entry.Term)}, nil
	}
	if failure := r.checkServing(request.Key); failure != nil {
		return &protocol.WriteResponse{Failure: failure}, nil
	}
	response, sizeDelta, err := run.applier.Apply(r.machine, r.getPartition(), entry.Timestamp, request)
	if step := request.GetStep(); err == nil && step.GetNeedsApplyTimestamp() {
		response.ApplyTimestamp = uint64(run.applier.GetDecisionTimestamp())
	} else if err == nil && step.GetAction() == protocol.TransactionStep_PREPARE && r.machine.HasLists() {
		response.HasLists = true
	}
	r.sizeBytes.Add(sizeDelta)
	if sizeDelta < 0 {
		r.deletedBytes.Add(-sizeDelta)
	}
	return response, err
}
