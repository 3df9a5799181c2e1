package statemachine

import (
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxPhantomValueBytes limits the values of the phantoms of one ListResult. The router asks for the others by key.
const maxPhantomValueBytes = 32 << 10

// changedRow is the state at ListStep.Timestamp of a row that was written after the cursor.
type changedRow struct {
	value    []byte // Nil if the row was absent, or unless hasValue.
	hasValue bool
	// lastIndex is one more than the index of its last change up to the timestamp, or zero without any.
	lastIndex     int
	isOverwritten bool // It has a later change.
	isAmbiguous   bool
}

// planSnapshot answers the keys and phantom checks of a step that has a timestamp.
func (p *listPlan) planSnapshot(s *State, span *protocol.Selection, prepared, applied []change) {
	candidates := p.findChangedRows(applied)
	for _, changed := range prepared {
		if changed.earliest <= hlc.Timestamp(p.step.Timestamp) {
			candidates = append(candidates, changed)
		}
	}
	result, byteCount := p.response.List, 0
	getValue := func(changed change) []byte {
		row := p.changedRows[string(changed.key)]
		if byteCount += len(row.value); row.isAmbiguous || byteCount > maxPhantomValueBytes || s.findWriteLock(changed.key, p.step.Timestamp) != nil {
			return nil
		}
		return row.value
	}
	for _, listRange := range p.step.PhantomChecks {
		result.Phantoms = append(result.Phantoms, p.findEnteringRows(span.WithRange(listRange), candidates, getValue))
	}
	p.prepareKeys(s)
	for index, key := range p.step.Keys {
		row, isChanged := p.changedRows[string(key)]
		holder := s.findWriteLock(key, p.step.Timestamp)
		if isChanged || holder != nil || result.IsCursorLost {
			result.KeyStates[index] = protocol.KeyIsChanged
		} else if index < int(p.step.KnownKeyCount) {
			continue
		}
		switch {
		case holder != nil:
			result.KeyStates[index] |= protocol.KeyIsLocked
			p.addHolder(holder)
		case row.isAmbiguous:
			result.KeyStates[index] |= protocol.KeyIsAmbiguous
		case row.hasValue:
			p.addValue(index, row.value)
		default:
			p.addCurrentValue(s, index)
		}
	}
}

// findChangedRows sets p.changedRows. It returns the writes by which a row may have entered a range up to the timestamp.
func (p *listPlan) findChangedRows(applied []change) (candidates []change) {
	if len(applied) == 0 {
		return nil
	}
	result := p.response.List
	p.changedRows = make(map[string]changedRow, len(applied))
	for index, changed := range applied {
		row := p.changedRows[string(changed.key)]
		switch {
		case changed.latest <= hlc.Timestamp(p.step.Timestamp):
			result.TwoPhaseWriterIds = appendTwoPhaseWriter(result.TwoPhaseWriterIds, changed.writer)
			row.value, row.hasValue, row.lastIndex = changed.value, changed.value != nil || changed.isDeleted, index+1
			row.isAmbiguous = row.isOverwritten
		case !p.mayOmit(changed.applyTime):
			row.isOverwritten, row.isAmbiguous, candidates = true, true, append(candidates, changed)
		default:
			if changed.isExact {
				result.OmittedWriterIds = appendTwoPhaseWriter(result.OmittedWriterIds, changed.writer)
			}
			if !row.isOverwritten && !row.hasValue {
				row.value, row.hasValue = changed.oldValue, changed.oldValue != nil || changed.isInsertion
			}
			row.isOverwritten, row.isAmbiguous = true, row.isAmbiguous || !row.hasValue
		}
		p.changedRows[string(changed.key)] = row
	}
	for index, changed := range applied {
		if p.changedRows[string(changed.key)].lastIndex == index+1 {
			candidates = append(candidates, changed)
		}
	}
	return candidates
}

// mayOmit reports whether a write whose latest bound is after the step's timestamp is known to follow that, and the start of the lists.
func (p *listPlan) mayOmit(applied applyTime) bool {
	if applied.isExact {
		return applied.earliest > hlc.Timestamp(p.step.StartTimestamp)
	}
	return applied.earliest > hlc.Timestamp(p.step.Timestamp)
}

// appendTwoPhaseWriter omits other writers, and a repetition of the last one.
func appendTwoPhaseWriter(ids []uint64, writer protocol.WriterID) []uint64 {
	if !writer.IsTwoPhase() || len(ids) > 0 && ids[len(ids)-1] == uint64(writer) {
		return ids
	}
	return append(ids, uint64(writer))
}
