package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// Errors that stop one replica rather than the store.
var (
	errSnapshotRequired = errors.New("the replica requires a snapshot")
	errRemoved          = errors.New("the replica was removed from its partition")
)

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(entries []multiraft.Entry) {
	// The partition serves no read from the proposal of a split until its children have leaders.
	hasSplit := false
	for index := range entries {
		hasSplit = hasSplit || entries[index].Control.GetSplit() != nil
	}
	for len(entries) > 0 && !r.stopped.Load() {
		count := 0
		if r.isLogOnly && !isAppliedWithoutRows(entries[0].Control) {
			count = r.skipEntries(entries)
		} else if entries[0].Control == nil {
			duration := r.store.cpu.Rounds.Wait(cpushare.ApplyLane)
			if hasSplit || r.isSplitProposed.Load() {
				duration = max(duration, urgentRunDuration)
			}
			count = r.applyRun(limitRun(entries, duration))
		} else if r.store.node.RunOnApplier(func() error {
			count = r.applyUnlessStopped(&entries[0], func() (int, error) { return 1, r.applyControl(&entries[0]) })
			return nil
		}) != nil {
			r.stop()
		}
		entries = entries[count:]
	}
	for index := range entries {
		for _, proposal := range entries[index].Proposals {
			proposal.Owner.Refuse(true)
		}
	}
}

const (
	// writeApplyCost is the approximate CPU time of applying a small write.
	writeApplyCost = 16 * time.Microsecond
	// urgentRunDuration replaces the budget of a round for the runs that precede a split.
	urgentRunDuration = 5 * time.Millisecond
	// A write of minBulkWriteBytes can have hundreds of rows, which take milliseconds.
	minBulkWriteBytes = 32 << 10
)

// applyRun applies the first of entries, which start with writes, and returns their count.
func (r *replica) applyRun(entries []multiraft.Entry) (count int) {
	s, start := r.store, time.Now()
	run := s.writeRuns.Get().(*writeRun)
	if hasBulkWrite(entries) {
		var bulkCount int // The closure moves it to the heap.
		s.config.RunPreemptibly(func() { bulkCount = run.apply(r, entries) })
		count = bulkCount
	} else {
		count = run.apply(r, entries)
	}
	s.writeRuns.Put(run)
	s.cpu.Rounds.Charge(cpushare.ApplyLane, time.Since(start))
	return count
}

func hasBulkWrite(entries []multiraft.Entry) bool {
	for index := range entries {
		if slices.ContainsFunc(entries[index].Writes, func(write []byte) bool { return len(write) >= minBulkWriteBytes }) {
			return true
		}
	}
	return false
}

// limitRun returns the first entries that fit into duration, and at least one.
func limitRun(entries []multiraft.Entry, duration time.Duration) []multiraft.Entry {
	remainingCount := int(duration / writeApplyCost)
	for index := range entries {
		if remainingCount -= len(entries[index].Writes); remainingCount <= 0 {
			return entries[:index+1]
		}
	}
	return entries
}

// applyUnlessStopped calls apply with applyMu held. apply returns how many entries from first it has
// applied. After an error, applyUnlessStopped stops the replica and returns zero.
func (r *replica) applyUnlessStopped(first *multiraft.Entry, apply func() (int, error)) (count int) {
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	if r.stopped.Load() {
		return 0
	}
	err := r.store.ctx.Err()
	if err == nil {
		count, err = apply()
	}
	switch {
	case err == nil:
		return count
	case errors.Is(err, errSnapshotRequired):
		r.store.logger.Warn("replica stopped", "partition", r.id, "error", err)
	case !errors.Is(err, errRemoved):
		r.store.fail(fmt.Errorf("apply entry %d of partition %d: %w", first.Index, r.id, err))
	}
	r.stop()
	return 0
}

// commitEntry is commitEntries for a control entry, whose changes are in Store.applier.
func (r *replica) commitEntry(entry *multiraft.Entry, evaluate func() error) error {
	return r.commitEntries(r.store.applier, func() (*multiraft.Entry, error) {
		// The left neighbour may absorb a frozen replica at any later index.
		if r.store.shouldRecordHistory(entry) && !r.isLogOnly && r.state.Load().FrozenFor == 0 {
			r.store.applier.StartHistory(r.machine)
		}
		err := evaluate()
		r.isLinkSafe = false
		if entry.Control.GetMembership() == nil {
			r.changeIndex = entry.Index
		}
		return entry, err
	})
}

// commitEntries runs evaluate with the replica locked, commits the changes in applier together with
// the entry that evaluate returns as the applied one, and releases the reads that waited for it.
func (r *replica) commitEntries(applier *statemachine.Applier, evaluate func() (*multiraft.Entry, error)) error {
	r.commitMu.Lock()
	defer r.commitMu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	previousTerm := r.appliedTerm
	entry, err := evaluate()
	if err == nil {
		if entry.Term != previousTerm {
			r.machine.StartTerm()
		}
		applied := r.getAppliedState()
		applied.Index, applied.Term = entry.Index, entry.Term
		err = putRecord(applier.Batch(), r.appliedKey, applied)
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
		return err
	}
	r.appliedIndex.Store(entry.Index)
	r.appliedTerm = entry.Term
	r.history.isRecording.Store(r.machine.RecordsHistory())
	r.readWaiters = slices.DeleteFunc(r.readWaiters, func(waiter *read) bool {
		return waiter.readIndex <= entry.Index && r.store.spawn(waiter.waitForApply)
	})
	return nil
}
