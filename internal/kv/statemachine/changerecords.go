package statemachine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// While a partition records changes, each run also writes the old and new rows of its commits as one
// change record. Replicas divide the commits into records differently. See journal/change-feed.md.
//
// Invariant: a record is in the batch of its rows or an earlier one, and a store deletes it only once the controller has
// released its timestamp. So whichever replica leads has every change that the feed has not archived.

const (
	// A record ends with the change that passes fullRecordBytes, and a page with the record that passes fullChangePageBytes.
	fullRecordBytes     = 256 << 10
	fullChangePageBytes = 512 << 10
)

// GetRecording returns the partition's state of recording, which may be nil. It is immutable.
func (s *State) GetRecording() *protocol.RecordingState { return s.recording }

func (a *Applier) putRecording(state *State, recording *protocol.RecordingState) {
	if state.recording, state.cursorID = recording, 0; recording != nil {
		state.cursorID = rand.Uint64()
		a.metadata.set(state, kindRecording, nil, encodeMessage(recording))
	}
}

func (s *State) loadRecording(value []byte) error {
	s.recording, s.cursorID = &protocol.RecordingState{}, rand.Uint64()
	return s.recording.UnmarshalVT(value)
}

func (a *Applier) applyRecordingStep(state *State, epoch uint64, isRecording bool) {
	if epoch > state.recording.GetEpoch() {
		a.putRecording(state, &protocol.RecordingState{
			Epoch: epoch, IsRecording: isRecording, Horizon: uint64(state.getChangeHorizon()), MergeTimestamp: state.recording.GetMergeTimestamp(),
		})
	}
}

// getChangeHorizon returns a timestamp above which all writes have records.
func (s *State) getChangeHorizon() hlc.Timestamp {
	if s.recording.GetIsRecording() {
		return hlc.Timestamp(s.recording.Horizon)
	}
	return s.newestTimestamp
}

// mergeRecording must precede mergeHistory, which raises left.newestTimestamp.
func (a *Applier) mergeRecording(left, right *State) {
	newer := left.recording
	if right.recording.GetEpoch() > newer.GetEpoch() {
		newer = right.recording
	}
	if newer != nil {
		a.putRecording(left, &protocol.RecordingState{
			Epoch: newer.Epoch, IsRecording: newer.IsRecording,
			Horizon: uint64(max(left.getChangeHorizon(), right.getChangeHorizon())), MergeTimestamp: uint64(a.Timestamp),
		})
	}
}

// recordWriter collects the commits of a run that are not yet in its batch.
type recordWriter struct {
	anchor    []byte
	commits   []byte
	timestamp hlc.Timestamp // The highest of commits.
	changes   []Change      // A buffer of listNetChanges.
}

func (w *recordWriter) flush(batch *storage.Batch) (err error) {
	if len(w.commits) > 0 {
		err = storage.AddChangeRecord(batch, w.anchor, w.timestamp, w.commits)
		w.commits, w.timestamp = w.commits[:0], 0
	}
	return err
}

// recordChanges consumes the ChangeSets of a request that is not a backfill or a purge.
func (a *Applier) recordChanges(state *State) error {
	firstWrite := a.current.firstWrite
	for index := range a.changeSets {
		set := &a.changeSets[index]
		if err := a.recordChangeSet(state, set, a.listNetChanges(set, firstWrite)); err != nil {
			return err
		}
		firstWrite += len(set.Changes)
	}
	if clear(a.records.changes[:cap(a.records.changes)]); cap(a.records.changes) > maxRetainedNetChanges {
		a.records.changes = nil
	}
	return nil
}

// maxRetainedNetChanges is small, because each request clears the buffer.
const maxRetainedNetChanges = 64

// listNetChanges returns the changes of set, whose first write has the index firstWrite. Of those of one key,
// the last has the first's old value, and the others have no key.
func (a *Applier) listNetChanges(set *ChangeSet, firstWrite int) []Change {
	changes, isCopied := set.Changes, false
	for index := range changes {
		if previous := a.writeSet.Writes[firstWrite+index].Previous - firstWrite; previous >= 0 {
			if !isCopied {
				a.records.changes = append(a.records.changes[:0], changes...)
				changes, isCopied = a.records.changes, true
			}
			changes[index].OldValue, changes[index].LacksOldValue = changes[previous].OldValue, changes[previous].LacksOldValue
			changes[previous].Key = nil
		}
	}
	return changes
}

func (a *Applier) recordChangeSet(state *State, set *ChangeSet, changes []Change) (err error) {
	w, isEarly, id := &a.records, a.current.oldValueBytes > maxRetainedOldBytes, set.TransactionID
	var partitionID [8]byte
	if len(id) == 0 {
		id = binary.BigEndian.AppendUint64(partitionID[:0], set.PartitionID)
	}
	if storage.GetRecordPeriodEnd(set.Timestamp) != storage.GetRecordPeriodEnd(w.timestamp) {
		if err := w.flush(a.selectBatch(isEarly)); err != nil {
			return err
		}
	}
	changesOffset := 0
	for _, change := range changes {
		if !state.isRecordedKey(a.current.partition.Layout, change.Key) {
			continue
		} else if change.OldValue, err = a.loadOldValue(&change); err != nil {
			return err
		} else if (change.OldValue == nil) == (change.NewValue == nil) && bytes.Equal(change.OldValue, change.NewValue) {
			continue
		}
		if changesOffset == 0 {
			w.anchor, w.timestamp = a.current.partition.Start, max(w.timestamp, set.Timestamp)
			w.commits = changefeed.BeginCommit(w.commits, set.Timestamp, id)
			changesOffset = len(w.commits)
		}
		w.commits = changefeed.AppendChange(w.commits, changefeed.Change{Key: change.Key, OldRow: change.OldValue, NewRow: change.NewValue})
		if changefeed.EndCommit(w.commits, changesOffset); len(w.commits) >= fullRecordBytes {
			if err := w.flush(a.selectBatch(isEarly)); err != nil {
				return err
			}
			changesOffset = 0
		}
	}
	return nil
}

// isRecordedKey reports whether key is that of a row. A commit can be resolved after its table is dropped.
func (s *State) isRecordedKey(layout *protocol.KeyLayout, key []byte) bool {
	id, _ := rowcodec.GetIndexID(layout, key)
	definition := s.tables[id].definition
	return definition != nil && !definition.HoldsIndexEntries
}

// recordPlan is a ChangeQuery that has passed the checks against a State.
type recordPlan struct {
	response     *protocol.ReadResponse
	span         storage.Span
	after, until hlc.Timestamp
	cursorPrefix []byte
}

// planChangeQuery is PlanRead for a ChangeQuery. The caller has applied every entry at or below its timestamp.
func (s *State) planChangeQuery(partition *protocol.Descriptor, request *protocol.ReadRequest) (ReadPlan, *protocol.ReadResponse) {
	query := request.ChangeQuery
	after, until := hlc.Timestamp(query.AfterTimestamp), hlc.Timestamp(request.ReadTimestamp)
	if until == 0 || after > until || bytes.Compare(request.Key, query.End) >= 0 {
		return refuseRead(newInvalidRequest("read the changes in (%v, %v] of [%x, %x): an interval is empty", after, until, request.Key, query.End))
	}
	end := slices.MinFunc([][]byte{query.End, partition.End}, bytes.Compare)
	response := &protocol.ReadResponse{ResumeKey: end, ChangePage: &protocol.ChangePage{Recording: s.recording}}
	if after == until {
		return ReadPlan{}, response
	}
	if horizon := s.getChangeHorizon(); after < horizon {
		return refuseRead(newRefusal(protocol.FailureCode_BELOW_HORIZON,
			"read the changes after timestamp %v: partition %d has not recorded those up to %v", after, partition.PartitionId, horizon))
	}
	// A prepared write outside the query's span would also be recorded under this partition's anchor.
	err := s.checkLocksUpTo(partition, nil, func(fragment *protocol.PreparedFragment) []byte {
		if hlc.Timestamp(fragment.PrepareTimestamp) > until || len(fragment.Writes) == 0 {
			return nil
		}
		return fragment.Writes[0].Key
	})
	if err != nil {
		return refuseRead(err)
	} else if s.newestTimestamp <= after {
		return ReadPlan{}, response
	}
	plan := &recordPlan{
		response: response, span: storage.GetChangeSpan(storage.Span{Start: request.Key, End: end}), after: after, until: until,
		cursorPrefix: binary.BigEndian.AppendUint64(nil, s.cursorID),
	}
	if key, isOwn := bytes.CutPrefix(query.Cursor, plan.cursorPrefix); isOwn && bytes.Compare(plan.span.Start, key) < 0 && bytes.Compare(key, plan.span.End) < 0 {
		plan.span.Start = key
	}
	return ReadPlan{request: request, records: plan}, nil
}

func (p *recordPlan) readPage(iterator *storage.Iterator) (*protocol.ReadResponse, error) {
	page := p.response.ChangePage
	var decodeErr error
	resumeKey, err := iterator.VisitChangeRecords(p.span, p.after, p.until, func(commits []byte) bool {
		if len(page.Commits) >= fullChangePageBytes {
			return false
		}
		for len(commits) > 0 && decodeErr == nil {
			commit, rest, err := changefeed.ReadCommit(commits)
			if decodeErr = err; err == nil && p.after < commit.Timestamp && commit.Timestamp <= p.until {
				page.Commits = append(page.Commits, commits[:len(commits)-len(rest)]...)
			}
			commits = rest
		}
		return decodeErr == nil
	})
	if resumeKey != nil {
		page.Cursor = append(p.cursorPrefix, resumeKey...)
	}
	return p.response, cmp.Or(err, decodeErr)
}
