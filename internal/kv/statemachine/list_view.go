package statemachine

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// viewChangeOverheadBytes is about the encoded size of a ViewChange without its keys and value.
const viewChangeOverheadBytes = 40

// viewEncoder converts the writes that concern the range of a ListStep.view.
type viewEncoder struct {
	schema    *rowcodec.Schema
	index     *rowcodec.Index
	selection *protocol.Selection
	values    []rowcodec.Value // Reused buffer.
	keyBuffer []byte           // Holds the index keys of the result.

	changes   []*protocol.ViewChange
	byteCount int
	// isIncomplete says that changes lacks a write, because its value is unknown or byteCount has passed maxPageBytes.
	isIncomplete bool
}

// planView answers ListStep.view, whose range is selection. See journal/list-views.md.
func (p *listPlan) planView(s *State, partition *protocol.Descriptor, selection *protocol.Selection) error {
	if _, err := s.getSchemaForSelection(selection); err != nil {
		return err
	} else if len(selection.Filter) > 0 {
		return newInvalidRequest("a view has the filter %x, expected none", selection.Filter)
	}
	result, view := p.response.List, &protocol.ViewResult{ClosedTimestamp: p.step.Timestamp}
	result.View = view
	e := viewEncoder{schema: p.schema, index: p.schema.FindIndex(getScannedID(selection)), selection: selection}
	isLeader := p.step.PartitionId == 0
	if isLeader {
		s.visitPreparedWrites(e.addChange)
		s.changes.requestValues()
	}
	if view.IsRefused = e.isIncomplete; view.IsRefused {
		return nil
	}
	view.Prepared, e.changes, e.byteCount = e.changes, nil, 0
	for _, prepared := range view.Prepared {
		view.WriteTimestamp = max(view.WriteTimestamp, prepared.Earliest)
	}
	view.StartTimestamp, view.StartPosition = view.WriteTimestamp, s.changes.end.Load()
	position := s.skipDiscardedChanges(p.schema.Table, p.step.Position)
	result.LacksWriterIds = position != p.step.Position
	isKnown := s.changes.visitListedChanges(p.step.LogId, position, isLeader, func(changed change) {
		view.WriteTimestamp = max(view.WriteTimestamp, uint64(changed.latest))
		if changed.isExact && uint64(changed.earliest) > view.ClosedTimestamp {
			view.StartPosition = min(view.StartPosition, changed.position)
		} else {
			view.StartTimestamp = max(view.StartTimestamp, uint64(changed.latest))
		}
		e.addChange(changed)
	})
	if result.IsCursorLost = !isKnown || e.isIncomplete; !result.IsCursorLost {
		view.Changes = e.changes
	} else if isLeader {
		scan := newOrderedScan(p.schema, selection, &protocol.ScanRequest{Order: protocol.ScanOrder_ORDER_DESCENDING, RowLimit: p.step.View.RowLimit})
		if scan.readCaches(s, partition) != nil {
			scan = nil
		}
		p.scans, result.Scans = []*orderedScan{scan}, []*protocol.ListKeys{{}}
	}
	return nil
}

// addChange skips a write of a row that is known to be outside the range both before and after it.
func (e *viewEncoder) addChange(changed change) {
	if e.isIncomplete || !isRowKey(e.schema.Table, changed.key) || !isInSpan(e.selection, changed.key) {
		return
	}
	sortKey, isKnown := e.findSortKey(changed.key, changed.value, changed.isDeleted)
	if sortKey == nil && isKnown {
		if oldSortKey, isOldKnown := e.findSortKey(changed.key, changed.oldValue, changed.isInsertion); oldSortKey == nil && isOldKnown {
			return
		}
	}
	encoded := &protocol.ViewChange{
		Key: changed.key, SortKey: sortKey, Position: changed.position,
		Earliest: uint64(changed.earliest), Latest: uint64(changed.latest), IsExact: changed.isExact,
	}
	if sortKey != nil {
		encoded.Value = changed.value
	}
	if changed.writer.IsTwoPhase() {
		encoded.WriterId = uint64(changed.writer)
	}
	e.changes = append(e.changes, encoded)
	e.byteCount += len(encoded.Key) + len(sortKey) + len(encoded.Value) + viewChangeOverheadBytes
	// The row of a batch of increments lacks those that have committed.
	e.isIncomplete = !isKnown || sortKey != nil && changed.value == nil || changed.isIncremented || e.byteCount > maxPageBytes
}

// findSortKey returns the suffix of a row in the range, or nil. value is nil if it is unknown, or if isAbsent.
func (e *viewEncoder) findSortKey(key, value []byte, isAbsent bool) (sortKey []byte, isKnown bool) {
	if isAbsent {
		return nil, true
	}
	if e.index != e.schema.Primary {
		var err error
		if e.values, err = e.schema.DecodeRow(e.values[:0], value); err != nil || value == nil {
			return nil, false
		}
		start := len(e.keyBuffer)
		e.keyBuffer, _ = e.schema.AppendIndexKey(e.keyBuffer, e.index, e.values)
		key = e.keyBuffer[start:]
	}
	if !e.selection.ContainsKey(key) {
		return nil, true
	}
	return key[e.selection.VectorLength:], true
}
