package statemachine

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// maxListRowBytes limits the rows of one ListResult. The router asks again for the others.
const maxListRowBytes = 4 * maxPageBytes

// listPlan answers a ListStep. See docs/queries.md.
type listPlan struct {
	schema   *rowcodec.Schema
	step     *protocol.ListStep
	scans    []*orderedScan // Nil for one that is refused.
	missing  []missingRow
	response *protocol.ReadResponse
	buffer   pageBuffer
	// changedRows has the rows that were written after the cursor, by key, if the step has a timestamp.
	changedRows map[string]changedRow
}

// missingRow is a requested row that the row cache missed.
type missingRow struct {
	keyIndex int
	offset   int // Where it belongs in ListResult.Rows.
	miss     CacheMiss
}

// planList answers as much of step as it can from memory.
func (s *State) planList(
	partition *protocol.Descriptor, schema *rowcodec.Schema, span *protocol.Selection, step *protocol.ListStep,
) (*listPlan, error) {
	if err := s.checkListStep(partition, span, step); err != nil {
		return nil, err
	}
	p := &listPlan{schema: schema, step: step, response: &protocol.ReadResponse{List: &protocol.ListResult{HasApplyTimestamps: true}}}
	if step.View != nil {
		return p, p.planView(s, partition, span.WithRange(step.View))
	}
	result := p.response.List

	// The writes of the table's rows in the span: first those that are prepared, then those since the cursor.
	var changes []change
	addChange := func(changed change) {
		if isRowKey(schema.Table, changed.key) && isInSpan(span, changed.key) {
			changes = append(changes, changed)
		}
	}
	s.visitPreparedWrites(addChange)
	preparedCount := len(changes)
	if step.KeepsValues {
		s.changes.requestValues()
	}
	if len(step.Keys)+len(step.PhantomChecks) > 0 || step.ReportsWriters || step.KeepsValues {
		position := s.skipDiscardedChanges(schema.Table, step.Position)
		result.LacksWriterIds = position != step.Position
		result.IsCursorLost = !s.changes.visitListedChanges(step.LogId, position, true, func(changed change) {
			addChange(changed)
			p.addTwoPhaseWriter(changed.writer)
		})
	}
	var sharedChanges []change
	if step.ReportsWriters {
		sharedChanges = p.addSharedWrites(changes, preparedCount)
	}

	for _, listRange := range step.Scans {
		// A prepared row may have been acknowledged before the list began.
		entering := p.findEnteringRows(span.WithRange(listRange), changes[:preparedCount], nil)
		result.Scans = append(result.Scans, entering)
		request := &protocol.ScanRequest{Order: protocol.ScanOrder_ORDER_DESCENDING, RowLimit: listRange.RowLimit}
		scan := newOrderedScan(schema, span.WithRange(listRange), request)
		if scan.omitsValues = true; scan.readCaches(s, partition) != nil {
			scan = nil
		}
		p.scans = append(p.scans, scan)
	}
	if step.Timestamp != 0 {
		p.planSnapshot(s, span, changes[:preparedCount], changes[preparedCount:])
		return p, nil
	}
	var encodeWriter func(change) []byte
	if step.ReportsWriters {
		encodeWriter = func(changed change) []byte { return changed.writer.AppendTo(nil) }
	}
	for _, listRange := range step.PhantomChecks {
		selection, checked := span.WithRange(listRange), changes
		if listRange.OmitsSingleWrites {
			checked = sharedChanges
		}
		if len(selection.Filter) > 0 || getScannedID(selection) != span.TableId {
			s.changes.requestValues()
		}
		result.Phantoms = append(result.Phantoms, p.findEnteringRows(selection, checked, encodeWriter))
	}
	p.checkKeys(s, changes[preparedCount:])
	return p, nil
}

// addTwoPhaseWriter must be called for each applied change, in order.
func (p *listPlan) addTwoPhaseWriter(writer protocol.WriterID) {
	if result := p.response.List; p.step.ReportsWriters && len(p.step.Scans) > 0 {
		result.TwoPhaseWriterIds = appendTwoPhaseWriter(result.TwoPhaseWriterIds, writer)
	}
}

// addSharedWrites returns the changes whose writers may have written other rows of the span, and
// reports those after the first preparedCount. The changes of one request are adjacent.
func (p *listPlan) addSharedWrites(changes []change, preparedCount int) (shared []change) {
	result := p.response.List
	var encodedWriter []byte
	for index, changed := range changes {
		if !changed.writer.IsTwoPhase() && (index == 0 || changes[index-1].writer != changed.writer) &&
			(index == len(changes)-1 || changes[index+1].writer != changed.writer) {
			continue
		}
		if shared = append(shared, changed); index >= preparedCount {
			encodedWriter = changed.writer.AppendTo(encodedWriter[:0])
			result.SharedWrites = protocol.AppendPackedRow(result.SharedWrites, protocol.PackedRow{Key: changed.key, Value: encodedWriter})
		}
	}
	return shared
}

func isInSpan(span *protocol.Selection, key []byte) bool {
	return bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0
}

func (s *State) checkListStep(partition *protocol.Descriptor, span *protocol.Selection, step *protocol.ListStep) error {
	if bytes.Compare(span.End, partition.End) > 0 {
		return newSpansPartitions(partition, span.End)
	}
	for _, key := range step.Keys {
		if !isInSpan(span, key) {
			return newInvalidRequest("key %x of a list is outside its span [%x, %x)", key, span.Start, span.End)
		}
	}
	for _, listRange := range slices.Concat(step.Scans, step.PhantomChecks) {
		if _, err := s.getSchemaForSelection(span.WithRange(listRange)); err != nil {
			return err
		}
	}
	return nil
}

// findEnteringRows returns the keys of the changes whose rows may be in selection. If the
// value of one is unknown, its index key is the highest of the selection. getValue may be nil.
func (p *listPlan) findEnteringRows(selection *protocol.Selection, changes []change, getValue func(change) []byte) *protocol.ListKeys {
	found := &protocol.ListKeys{}
	if len(changes) == 0 {
		return found
	}
	var evaluator expression.Evaluator
	var values []rowcodec.Value
	index := p.schema.FindIndex(getScannedID(selection))
	for _, changed := range changes {
		if changed.isDeleted {
			continue
		}
		// The router meets an error of the filter or of the row when it has read the row.
		if changed.value != nil && !changed.isIncremented {
			if isMatch, err := evaluator.Match(p.schema, selection.Filter, changed.value); err == nil && !isMatch {
				continue
			}
		}
		row, isInRange := protocol.PackedRow{Key: changed.key}, selection.ContainsKey(changed.key)
		if index != p.schema.Primary {
			var err error
			if values, err = p.schema.DecodeRow(values[:0], changed.value); err == nil && changed.value != nil {
				row.IndexKey, _ = p.schema.AppendIndexKey(nil, index, values)
				isInRange = selection.ContainsKey(row.IndexKey)
			} else {
				row.IndexKey, isInRange = slices.Concat(changed.key[:selection.VectorLength], selection.Upper), true
			}
		}
		if isInRange {
			if getValue != nil {
				row.Value = getValue(changed)
			}
			found.Rows = protocol.AppendPackedRow(found.Rows, row)
		}
	}
	return found
}

// checkKeys sets the state of each key, and adds the cached rows that the router lacks.
func (p *listPlan) checkKeys(s *State, changes []change) {
	hashes := make([]uint64, len(changes)) // A collision only reports a change that did not happen.
	for index, changed := range changes {
		hashes[index] = xxh3.Hash(changed.key)
	}
	slices.Sort(hashes)
	result := p.response.List
	p.prepareKeys(s)
	for index, key := range p.step.Keys {
		if holder := s.findWriteLock(key, math.MaxUint64); holder != nil {
			result.KeyStates[index] |= protocol.KeyIsLocked
			p.addHolder(holder)
		}
		if _, isChanged := slices.BinarySearch(hashes, xxh3.Hash(key)); isChanged || result.IsCursorLost {
			result.KeyStates[index] |= protocol.KeyIsChanged
		} else if index < int(p.step.KnownKeyCount) {
			continue
		}
		p.addCurrentValue(s, index)
	}
}

func (p *listPlan) prepareKeys(s *State) {
	p.response.List.KeyStates = make([]byte, len(p.step.Keys))
	toucher := rowToucher{rows: &s.rows, touchesValues: true}
	for _, key := range p.step.Keys[min(int(p.step.KnownKeyCount), len(p.step.Keys)):] {
		toucher.addKey(key)
	}
	toucher.flush()
}

func (p *listPlan) addCurrentValue(s *State, keyIndex int) {
	if miss, isHit := s.rows.get(p.step.Keys[keyIndex], func(value []byte) { p.addValue(keyIndex, value) }); !isHit {
		p.missing = append(p.missing, missingRow{keyIndex: keyIndex, offset: len(p.response.List.Rows), miss: miss})
	}
}

// findWriteLock returns the transaction that has prepared a write of key at or before timestamp, or nil.
func (s *State) findWriteLock(key []byte, timestamp uint64) *protocol.LockHolder {
	if s.locks.mayLock(key) {
		for _, fragment := range s.prepared {
			if fragment.PrepareTimestamp <= timestamp && writesKey(fragment, key) {
				return newLockHolder(fragment, key)
			}
		}
	}
	return nil
}

func (p *listPlan) addHolder(holder *protocol.LockHolder) {
	if p.response.Detail == nil {
		p.response.Detail = &protocol.FailureDetail{}
	}
	holders := p.response.Detail.Holders
	isSame := func(other *protocol.LockHolder) bool { return other.Transaction == holder.Transaction }
	if len(holders) < maxReportedTransactions && !slices.ContainsFunc(holders, isSame) {
		p.response.Detail.Holders = append(holders, holder)
	}
}

func (p *listPlan) addValue(keyIndex int, value []byte) {
	result := p.response.List
	if len(result.Rows) >= maxListRowBytes {
		return
	}
	if newCount := len(p.step.Keys) - int(p.step.KnownKeyCount); result.Rows == nil && newCount > 0 {
		result.Rows = p.buffer.allocateRows(min(newCount*estimateValueBytes(value), maxPageBytes))
	}
	result.Rows = protocol.AppendPackedRow(result.Rows, protocol.PackedRow{Value: value})
	result.KeyStates[keyIndex] |= protocol.KeyHasValue
}

func (p *listPlan) isDone() bool {
	isUnfinished := func(scan *orderedScan) bool { return scan != nil && !scan.isDone() }
	return len(p.missing) == 0 && !slices.ContainsFunc(p.scans, isUnfinished)
}

// readStorage completes the response. All scans together visit about as many keys as one page,
// because the other lists of the round wait for them.
func (p *listPlan) readStorage(iterator *storage.Iterator, onKey func()) (*protocol.ReadResponse, error) {
	visitedCount := 0
	countKey := func() {
		if visitedCount++; onKey != nil {
			onKey()
		}
	}
	for index, scan := range p.scans {
		if scan == nil || scan.isDone() {
			continue
		}
		end := scan.response.ResumeKey
		if p.scans[index] = nil; visitedCount > maxPageVisitedKeys {
			continue
		}
		if err := scan.readStorage(iterator, countKey); err == nil && bytes.Equal(scan.response.ResumeKey, end) {
			p.scans[index] = scan
		} else if err != nil && toRefusal(err) == nil {
			return nil, err
		}
	}
	return p.finish(), p.readMissingRows(iterator, countKey)
}

// readMissingRows merges the missing rows into the cached ones.
func (p *listPlan) readMissingRows(iterator *storage.Iterator, onKey func()) (err error) {
	if len(p.missing) == 0 {
		return nil
	}
	result, offset := p.response.List, 0
	reader := &storage.KeyReader{Source: iterator}
	defer func() { err = errors.Join(err, reader.Close()) }()
	cached := result.Rows
	result.Rows = nil
	for _, row := range p.missing {
		onKey()
		value, err := reader.GetValue(p.step.Keys[row.keyIndex])
		if err != nil {
			return err
		}
		row.miss.fill(p.schema.Table.Layout, value)
		result.Rows, offset = append(result.Rows, cached[offset:row.offset]...), row.offset
		p.addValue(row.keyIndex, value)
	}
	result.Rows = append(result.Rows, cached[offset:]...)
	return nil
}

func (p *listPlan) finish() *protocol.ReadResponse {
	for index, scan := range p.scans {
		found := p.response.List.Scans[index]
		if found.IsRefused = scan == nil; scan != nil {
			found.Rows, found.LastSuffix = append(scan.response.Rows, found.Rows...), scan.response.LastSuffix
			found.ExaminedCount = uint32(scan.response.ExaminedCount)
		}
	}
	return p.response
}
