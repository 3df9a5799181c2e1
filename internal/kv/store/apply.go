package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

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
	for len(entries) > 0 && !r.stopped.Load() {
		count := 0
		if r.isLogOnly && !isAppliedWithoutRows(entries[0].Control) {
			count = r.skipEntries(entries)
		} else if entries[0].Control == nil {
			run, start := r.store.writeRuns.Get().(*writeRun), time.Now()
			count = run.apply(r, r.store.applySlices.limitRun(entries))
			r.store.writeRuns.Put(run)
			r.store.applySlices.endRun(time.Since(start), r.store.config.YieldToNetwork)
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
		if entry.RecordsHistory && !r.isLogOnly && r.state.Load().FrozenFor == 0 {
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
	entry, err := evaluate()
	if err == nil {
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
