package statemachine

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Split returns one State for each piece; pieces[0] keeps the partition id, and
// its State is state itself. Schemas, the barrier, deduplication
// records and abort records are copied. Locks and commit records follow their keys.
//
// The copies grow with the number of pieces, so Split commits the metadata of children whenever the run
// is full. The run must be empty before the call. Nothing reads that metadata until the caller commits
// the children's descriptors with the rest, and a replay of the split writes the same keys again.
func (a *Applier) Split(state *State, pieces []*protocol.Descriptor) ([]*State, error) {
	fragments, err := a.listCompleteFragments(state)
	if err != nil {
		return nil, err
	}
	states := []*State{state}
	state.restartChangeLog()
	state.watches.deleteAll()
	// Every child gets every outcome, and requests wait meanwhile. In key order, a
	// memtable insert starts where the previous one ended.
	ids := slices.SortedFunc(maps.Keys(state.outcomes), func(a, b slotID) int { return bytes.Compare(a[:], b[:]) })
	for _, recorded := range state.outcomes {
		if !recorded.isShared { // The appliers of other partitions read a shared one.
			recorded.isShared = true
		}
	}
	for _, piece := range pieces[1:] {
		child := newState(piece.PartitionId)
		child.start, child.outcomes = piece.Start, maps.Clone(state.outcomes)
		for _, id := range ids {
			a.saveOutcome(child, id, child.outcomes[id])
		}
		child.rows.shareEpoch(&state.rows)
		a.copyMetadata(child, state, piece)
		for _, lock := range state.sessionLocks {
			a.putSessionLock(child, lock)
		}
		a.splitHistory(child, state, piece)
		a.putRecording(child, state.recording)
		if err := a.addClippedFragments(child, fragments, piece); err != nil {
			return nil, err
		}
		a.putBarrier(child, state.barrier)
		if states = append(states, child); a.IsRunFull() {
			if err := a.Commit(); err != nil {
				return nil, err
			}
		}
	}
	a.splitHistory(state, state, pieces[0])
	a.putRecording(state, state.recording)
	for _, record := range state.records {
		if !belongsTo(record, pieces[0]) {
			a.deleteRecord(state, record.Transaction.Id)
		}
	}
	for _, fragment := range fragments {
		a.removeFragment(state, fragment.Transaction.Id)
	}
	return states, a.addClippedFragments(state, fragments, pieces[0])
}

// Merge makes left the State of merged, which keeps its partition id, and returns it.
// It deletes the metadata of right, which must not be used afterwards. Timestamp must be that of the merge.
func (a *Applier) Merge(left, right *State, merged *protocol.Descriptor) (*State, error) {
	fragments, err := a.listCompleteFragments(right)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(a.unsavedFragments, func(_ *protocol.PreparedFragment, unsaved unsavedFragment) bool { return unsaved.state == right })
	left.restartChangeLog()
	left.watches.deleteAll()
	for id, recorded := range right.outcomes {
		united := *recorded
		if existing := left.outcomes[id]; existing != nil {
			if existing.sequence > recorded.sequence {
				united = *existing
			}
			united.issuedAt = max(existing.issuedAt, recorded.issuedAt)
		}
		left.outcomes[id] = &united
		a.saveOutcome(left, id, &united)
	}
	left.rows.startEpoch()
	a.copyMetadata(left, right, merged)
	a.breakSessionLocks(left, func(lock *protocol.TableLock) bool { return right.requireSessionLock(lock.Id) != nil })
	a.mergeRecording(left, right)
	a.mergeHistory(left, right)
	if err := a.addClippedFragments(left, fragments, merged); err != nil {
		return nil, err
	}
	a.putBarrier(left, mergeBarriers(left.barrier, right.barrier))
	// Every kind byte is below 0xff.
	return left, a.metadata.batch.DeleteRange(right.prefix, append(slices.Clone(right.prefix), 0xff), nil)
}

// copyMetadata unites target with the part of source that belongs to partition,
// except for the outcomes and the fragments.
func (a *Applier) copyMetadata(target, source *State, partition *protocol.Descriptor) {
	a.raiseExpiryFloor(target, source.expiryFloor)
	for _, t := range source.tables {
		a.putTable(target, t)
	}
	for id, record := range source.records {
		if belongsTo(record, partition) && !target.records[id].GetCommitted() {
			a.putRecord(target, record)
		}
	}
}

// addClippedFragments adds the parts of fragments, which are complete, that partition owns.
func (a *Applier) addClippedFragments(target *State, fragments []*protocol.PreparedFragment, partition *protocol.Descriptor) error {
	for _, fragment := range fragments {
		if err := a.addFragment(target, clipFragment(fragment, partition)); err != nil {
			return err
		}
	}
	return nil
}

func belongsTo(record *protocol.TransactionRecord, partition *protocol.Descriptor) bool {
	return !record.Committed || partition.ContainsKey(record.Transaction.PrimaryKey)
}

// clipSorted returns a copy of the elements whose keys partition owns.
func clipSorted[T any](sorted []T, partition *protocol.Descriptor, compareKey func(T, []byte) int) []T {
	first, _ := slices.BinarySearchFunc(sorted, partition.Start, compareKey)
	end, _ := slices.BinarySearchFunc(sorted, partition.End, compareKey)
	return slices.Clone(sorted[first:end])
}

// clipFragment returns the part of fragment that partition owns.
func clipFragment(fragment *protocol.PreparedFragment, partition *protocol.Descriptor) *protocol.PreparedFragment {
	clipped := &protocol.PreparedFragment{
		Transaction: fragment.Transaction, PreparedAt: fragment.PreparedAt, IsSavedInParts: fragment.IsSavedInParts,
		PrepareTimestamp: fragment.PrepareTimestamp,
	}
	clipped.Writes = clipSorted(fragment.Writes, partition, compareWriteKey)
	clipped.ReadKeys = clipSorted(fragment.ReadKeys, partition, bytes.Compare)
	for _, selection := range fragment.ReadRanges {
		if part := selection.Clip(partition.Start, partition.End); part != nil {
			clipped.ReadRanges = append(clipped.ReadRanges, part)
		}
	}
	return clipped
}
