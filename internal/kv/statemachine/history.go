package statemachine

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// A partition records history from StartHistory until a HistoryStep stops it. See journal/history-on-demand.md.
//
// Invariant: every stored write of a key above its horizon has an undo record. Without a HistoryState, the
// horizon of all keys is State.newestTimestamp. Otherwise a read at a timestamp would return a later row.

// GetNewestTimestamp returns a timestamp at or above that of every stored write. The store saves it with
// the applied index, which costs no further key for each run.
func (s *State) GetNewestTimestamp() hlc.Timestamp { return s.newestTimestamp }

// RestoreNewestTimestamp must follow Load, with the value of GetNewestTimestamp that was saved with the loaded state.
func (s *State) RestoreNewestTimestamp(timestamp hlc.Timestamp) { s.newestTimestamp = timestamp }

// RecordsHistory reports whether writes add undo records.
func (s *State) RecordsHistory() bool { return s.history != nil }

// ForgetHistory must follow the deletion of GetHistoryKey and of the undo records.
func (s *State) ForgetHistory() { s.history = nil }

// CanTrimHistory reports whether a HistoryStep with oldestTimestamp would delete or close a generation.
func (s *State) CanTrimHistory(oldestTimestamp hlc.Timestamp) bool {
	return len(listGenerations(s.history)) > 0 && oldestTimestamp != 0 && s.history.OlderBound <= uint64(oldestTimestamp)
}

// StartHistory makes the partition's later writes add undo records, if they do not already.
func (a *Applier) StartHistory(state *State) {
	if state.history == nil {
		a.putHistory(state, state.copyHistory())
	}
}

// copyHistory returns a copy of the HistoryState, or the one with which recording would start now.
func (s *State) copyHistory() *protocol.HistoryState {
	if s.history != nil {
		return s.history.CloneVT()
	}
	return &protocol.HistoryState{Horizons: []*protocol.Horizon{{Timestamp: uint64(s.newestTimestamp)}}}
}

func (a *Applier) putHistory(state *State, history *protocol.HistoryState) {
	history.Horizons = slices.CompactFunc(history.Horizons, func(left, right *protocol.Horizon) bool { return left.Timestamp == right.Timestamp })
	state.history = history
	a.metadata.set(state, kindHistory, nil, encodeMessage(history))
}

// listGenerations returns those that have undo records. history may be nil.
func listGenerations(history *protocol.HistoryState) (generations []storage.Generation) {
	if history.GetHasCurrentRecords() {
		generations = append(generations, storage.Generation(history.Generation))
	}
	if history.GetOlderBound() != 0 {
		generations = append(generations, storage.Generation(history.Generation^1))
	}
	return generations
}

// recordHistory consumes the ChangeSets of one request. Of several writes with the same key and timestamp, it records the first.
func (a *Applier) recordHistory(state *State) error {
	writes, nextWrite := a.writeSet.Writes, a.current.firstWrite
	for _, set := range a.changeSets {
		history, setWrites := state.history, writes[nextWrite:]
		nextWrite += len(set.Changes)
		if state.newestTimestamp = max(state.newestTimestamp, set.Timestamp); history == nil || set.Timestamp == 0 {
			continue
		}
		if !history.HasCurrentRecords {
			history.HasCurrentRecords = true
			a.putHistory(state, history)
		}
		for index := range set.Changes {
			if previous := setWrites[index].Previous; previous >= a.current.firstWrite && writes[previous].Annotation.timestamp == set.Timestamp {
				continue
			}
			changed := &set.Changes[index]
			oldValue, err := a.loadOldValue(changed)
			if err == nil {
				err = a.undoWriter.AddRecord(a.selectBatch(changed.LacksOldValue), storage.Generation(history.Generation), changed.Key, set.Timestamp, oldValue)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *Applier) evaluateHistoryStep(step *protocol.HistoryStep) (err error) {
	state, partition := a.current.state, a.current.partition
	switch history := state.history; {
	case step.PartitionGeneration != partition.Generation:
		return newRefusal(protocol.FailureCode_STALE_GENERATION, "partition %d has generation %d, expected %d; not applied",
			partition.PartitionId, partition.Generation, step.PartitionGeneration)
	case step.Stops && history != nil && !a.RecordsHistory:
		for _, generation := range listGenerations(history) {
			err = errors.Join(err, a.deleteGeneration(generation))
		}
		state.history = nil
		a.metadata.delete(state, kindHistory, nil)
	case state.CanTrimHistory(hlc.Timestamp(step.OldestTimestamp)):
		if history.OlderBound != 0 {
			err = a.deleteGeneration(storage.Generation(history.Generation ^ 1))
		}
		for _, horizon := range history.Horizons {
			horizon.Timestamp = max(horizon.Timestamp, history.OlderBound)
		}
		if history.OlderBound = 0; history.HasCurrentRecords {
			swapGenerations(history, state.newestTimestamp)
		}
		a.putHistory(state, history)
	}
	return err
}

func (a *Applier) deleteGeneration(generation storage.Generation) error {
	span := storage.GetUndoSpan(generation, storage.Span{Start: a.current.partition.Start, End: a.current.partition.End})
	a.runBytes += fullRunBytes // The deletion must not follow the early batch of a later request.
	return a.metadata.batch.DeleteRange(span.Start, span.End, nil)
}

// swapGenerations exchanges the roles of the generations. No record is above newestTimestamp.
func swapGenerations(history *protocol.HistoryState, newestTimestamp hlc.Timestamp) {
	hadCurrentRecords := history.HasCurrentRecords
	history.Generation, history.HasCurrentRecords, history.OlderBound = history.Generation^1, history.OlderBound != 0, 0
	if hadCurrentRecords {
		history.OlderBound = uint64(newestTimestamp)
	}
}

// splitHistory gives target the history that source has of piece. They may be the same State.
func (a *Applier) splitHistory(target, source *State, piece *protocol.Descriptor) {
	if target.newestTimestamp = source.newestTimestamp; source.history != nil {
		history := source.copyHistory()
		history.Horizons = findHorizons(history.Horizons, piece.Start, piece.End)
		a.putHistory(target, history)
	}
}

// mergeHistory adds the history of right to left. Every key keeps its horizon, because
// a neighbour that had no reader would otherwise end the snapshots of the other partition.
func (a *Applier) mergeHistory(left, right *State) {
	if left.history != nil || right.history != nil {
		history, added := left.copyHistory(), right.copyHistory()
		if added.Generation != history.Generation {
			swapGenerations(added, right.newestTimestamp)
		}
		added.Horizons[0].Start = right.start
		history.Horizons = append(history.Horizons, added.Horizons...)
		history.HasCurrentRecords = history.HasCurrentRecords || added.HasCurrentRecords
		history.OlderBound = max(history.OlderBound, added.OlderBound)
		a.putHistory(left, history)
	}
	left.newestTimestamp = max(left.newestTimestamp, right.newestTimestamp)
}

// findHorizons returns those that apply to the keys in [start, end), which is not empty.
func findHorizons(horizons []*protocol.Horizon, start, end []byte) []*protocol.Horizon {
	afterStart := sort.Search(len(horizons), func(index int) bool { return bytes.Compare(horizons[index].Start, start) > 0 })
	afterEnd := sort.Search(len(horizons), func(index int) bool { return bytes.Compare(horizons[index].Start, end) >= 0 })
	return horizons[afterStart-1 : afterEnd]
}

// getHorizon returns the lowest timestamp at which all keys in [start, end) can be read. The partition must own start.
func (s *State) getHorizon(start, end []byte) (timestamp hlc.Timestamp) {
	if s.history == nil {
		return s.newestTimestamp
	}
	for _, horizon := range findHorizons(s.history.Horizons, start, end) {
		timestamp = max(timestamp, hlc.Timestamp(horizon.Timestamp))
	}
	return timestamp
}

// GetHistoryKey returns the metadata key of a partition's HistoryState. Replicas may differ in that key and in their
// undo records, on which no write depends: deleting them together only raises a replica's horizon.
func GetHistoryKey(partitionID uint64) []byte {
	prefix, _ := GetMetadataSpan(partitionID)
	return append(prefix, kindHistory)
}
