package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// An IngestStep is a write of the keys of a table file. Each replica chooses whether it links
// the file into its database instead. See journal/bulk-load.md.
//
// Invariant: both ways give the same response and the same keys. A linked file has no undo
// records, so it raises the replica's horizon, and no change records, so a recording partition never links one.

// ValidateIngest returns an error unless the file of request has what its IngestStep declares.
// A leader must call it before it proposes the request, because a replica links the file unread.
func ValidateIngest(layout *protocol.KeyLayout, request *protocol.WriteRequest, onKey func()) error {
	step := request.GetIngest()
	if layout == nil || request.Session != 0 || request.RequiredTerm != 0 || step.SizeBytes > maxWrittenBytes {
		return fmt.Errorf("an ingest needs a table group, no request id, no required term and at most %d bytes", maxWrittenBytes)
	}
	if step.DeletesKeys && step.AllowsLinking {
		return errors.New("an ingest that deletes keys cannot allow linking")
	}
	var sizeBytes uint64
	var hasLastKey bool
	err := storage.VisitTableFile(step.File, func(key, value []byte) error {
		onKey()
		id, _ := rowcodec.GetIndexID(layout, key)
		if hasLastKey || sizeBytes == 0 && !bytes.Equal(key, request.Key) || len(key) > rowcodec.MaxKeyBytes ||
			!slices.ContainsFunc(step.Indexes, func(index *protocol.IngestedIndex) bool { return index.IndexId == id }) {
			return fmt.Errorf("key %x of the table file is outside its declared bounds or indexes", key)
		}
		sizeBytes += uint64(len(key) + len(value))
		hasLastKey = sizeBytes >= step.SizeBytes
		if hasLastKey && !bytes.Equal(key, step.LastKey) {
			return fmt.Errorf("the table file reaches its declared %d bytes at key %x, expected %x", step.SizeBytes, key, step.LastKey)
		}
		return nil
	})
	if err == nil && (!hasLastKey || sizeBytes != step.SizeBytes) {
		return fmt.Errorf("the table file has %d bytes of keys and values, expected %d and at least one key", sizeBytes, step.SizeBytes)
	}
	return err
}

// MayLinkFile reports whether Apply will accept an ingest whose key the partition owns, and needs no ChangeSet of it.
// Other ingests do not change the answer. A file of deletions is never linked, even in an entry with files that are.
func (s *State) MayLinkFile(partition *protocol.Descriptor, request *protocol.WriteRequest) bool {
	return !request.GetIngest().DeletesKeys && !s.recording.GetIsRecording() && s.GetHeldBackupID() == 0 && s.checkIngest(partition, request.GetIngest()) == nil
}

// DiscardCaches must follow the linking of a file, whose keys no cache has seen. The partition must have no
// uncommitted write: a read could otherwise cache the row that it replaces, under the new epoch.
func (s *State) DiscardCaches() {
	s.rows.startEpoch()
	s.restartChangeLog()
	s.watches.deleteAll()
}

// Invariant: a partition that has served any request for a published table refuses that table's
// ingests. Otherwise a delayed one would overwrite a client's write.
func (s *State) checkIngest(partition *protocol.Descriptor, step *protocol.IngestStep) error {
	if !partition.ContainsKey(step.LastKey) {
		return newSpansPartitions(partition, step.LastKey)
	}
	for _, index := range step.Indexes {
		schema, err := s.getSchema(index.TableId, index.TableVersion)
		if err != nil {
			return err
		}
		if schema.Table.LoadId == 0 || schema.FindIndex(index.IndexId) == nil {
			return newInvalidRequest("table %d is not being loaded, or has no index %d", index.TableId, index.IndexId)
		}
	}
	return nil
}

func (a *Applier) evaluateIngest(request *protocol.WriteRequest) error {
	state, step := a.current.state, request.GetIngest()
	if err := state.checkIngest(a.current.partition, step); err != nil {
		return err
	}
	state.newestTimestamp = max(state.newestTimestamp, a.Timestamp)
	if a.IsFileLinked {
		if a.current.linkedBytes = int64(step.SizeBytes); state.history != nil {
			for _, horizon := range state.history.Horizons {
				horizon.Timestamp = max(horizon.Timestamp, uint64(a.Timestamp))
			}
			a.putHistory(state, state.history)
		}
		return nil
	}
	a.memory.addBytes(int(step.SizeBytes))
	hasKeys, err := a.hasKeysIn(storage.Span{Start: request.Key, End: protocol.GetNextKey(step.LastKey)})
	if err != nil {
		return err
	}
	err = storage.VisitTableFile(step.File, func(key, value []byte) (err error) {
		var oldValue []byte
		if hasKeys {
			oldValue, err = a.writeSet.get(state, key)
		}
		if err == nil && step.DeletesKeys && oldValue != nil {
			a.addWrite(bytes.Clone(key), oldValue, nil)
		} else if err == nil && !step.DeletesKeys && (oldValue == nil || !bytes.Equal(oldValue, value)) {
			pair := slices.Concat(key, value)
			a.addWrite(pair[:len(key):len(key)], oldValue, pair[len(key):])
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("write the keys of a table file: %w", err)
	}
	return nil
}

// hasKeysIn saves the seek for each key of a file whose span is still empty. It must precede the request's writes.
func (a *Applier) hasKeysIn(span storage.Span) (bool, error) {
	iterator, err := a.writeSet.newIterator()
	if err != nil {
		return false, err
	}
	hasKeys := iterator.SeekGE(span.Start) && bytes.Compare(iterator.Key(), span.End) < 0
	return hasKeys, iterator.Close()
}

// countKeys reads one page for ScanRequest.CountsKeys. One pass costs about as much as the count of a single index.
func (p ReadPlan) countKeys(iterator *storage.Iterator) (*protocol.ReadResponse, error) {
	c, err := newCursor(iterator, p.selection, maxPageVisitedKeys)
	if err != nil {
		return nil, err
	}
	c.onKey = p.OnScannedKey
	response := &protocol.ReadResponse{KeyCounts: map[uint32]uint64{}}
	isAtMatch := c.moveToFirst()
	for ; isAtMatch && !c.isBudgetSpent(); isAtMatch = c.moveToNext() {
		id, _ := rowcodec.GetIndexID(p.partition.Layout, c.iterator.Key())
		response.KeyCounts[id]++
	}
	response.ResumeKey, response.ExaminedCount = c.getResumeKey(isAtMatch), uint64(c.visitedCount)
	return response, c.close()
}
