package storage

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// maxRecordSteps is how many undo records of one key a move steps over before it seeks.
// A key therefore costs at most two seeks, however many versions it has.
const maxRecordSteps = 6

// direction is the sign of the comparison of a key with the one that was visited before it.
type direction int

const (
	forward  direction = 1
	backward direction = -1
)

// historyView merges the newest rows with their undo records. The value of a key at timestamp
// is that of its first record above timestamp, or else its newest.
type historyView struct {
	rows        *pebble.Iterator // Owned by the Iterator.
	timestamp   hlc.Timestamp
	generations []Generation
	span        Span // A nil End is unbounded.

	// Invariant: unless direction is zero, each cursor is at the nearest record of a key beyond key.
	cursors   []undoCursor // One for each of generations, from the first move on.
	direction direction
	key       []byte // Nil after the last key.
	hasRow    bool   // rows is at or beyond key.
	isAtRow   bool   // rows is at key.

	record          []byte        // A copy of the value of key's first undo record above timestamp.
	recordTimestamp hlc.Timestamp // Zero if there is none.

	keyBuffer, target []byte
	err               error // The first error of any iterator. Pebble's seeks would clear it.
}

// undoCursor is a position in the undo records of one generation.
type undoCursor struct {
	*pebble.Iterator
	generation Generation
	isValid    bool
	key        []byte // The recorded key.
}

func (h *historyView) isUndone() bool { return h.recordTimestamp != 0 }

// replacesRow reports whether the value of key is getOldValue. A key that was deleted at or below timestamp has only lower records.
func (h *historyView) replacesRow() bool { return h.isUndone() || !h.isAtRow }

func (h *historyView) getOldValue() []byte {
	if !h.isUndone() || len(h.record) == 0 {
		return nil
	}
	return h.record[1:]
}

func (h *historyView) openCursors() error {
	for len(h.cursors) < len(h.generations) && h.err == nil {
		cursor := undoCursor{generation: h.generations[len(h.cursors)]}
		bounds := GetUndoSpan(cursor.generation, h.span)
		if h.span.End == nil {
			bounds.End = appendUndoBound(nil, cursor.generation+1, nil)
		}
		options := &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}
		if cursor.Iterator, h.err = h.rows.Clone(pebble.CloneOptions{IterOptions: options}); h.err == nil {
			h.cursors = append(h.cursors, cursor)
		}
	}
	return h.err
}

func (h *historyView) close() error {
	err := h.err
	for _, cursor := range h.cursors {
		err = errors.Join(err, cursor.Close())
	}
	return err
}

// checkMove saves the error of a move of iterator that has returned isValid, and returns isValid.
func (h *historyView) checkMove(iterator *pebble.Iterator, isValid bool) bool {
	if !isValid {
		h.err = cmp.Or(h.err, iterator.Error())
	}
	return isValid
}

// updateCursor follows a move of cursor that has returned isValid.
func (h *historyView) updateCursor(cursor *undoCursor, isValid bool) {
	if cursor.isValid = h.checkMove(cursor.Iterator, isValid); isValid {
		cursor.key = appendRecordedKey(cursor.key[:0], cursor.Key())
	}
}

func seekInDirection(iterator *pebble.Iterator, key []byte, d direction) bool {
	if d == forward {
		return iterator.SeekGE(key)
	}
	return iterator.SeekLT(key)
}

func (h *historyView) seek(key []byte, d direction) bool {
	if h.openCursors() != nil {
		return false
	}
	skipsAhead := d == forward && h.direction == forward && h.key != nil && bytes.Compare(key, h.key) > 0
	for index := range h.cursors {
		if cursor := &h.cursors[index]; !skipsAhead || cursor.isValid && bytes.Compare(cursor.key, key) < 0 {
			h.target = appendUndoBound(h.target[:0], cursor.generation, key)
			h.updateCursor(cursor, seekInDirection(cursor.Iterator, h.target, d))
		}
	}
	h.direction, h.hasRow = d, h.checkMove(h.rows, seekInDirection(h.rows, key, d))
	return h.selectKey()
}

func (h *historyView) step() bool {
	if h.isAtRow && h.direction == forward {
		h.hasRow = h.checkMove(h.rows, h.rows.NextPrefix())
	} else if h.isAtRow {
		h.hasRow = h.checkMove(h.rows, h.rows.Prev())
	}
	return h.selectKey()
}

// selectKey makes the nearest key of all iterators the current one.
func (h *historyView) selectKey() bool {
	if h.key, h.isAtRow, h.recordTimestamp = nil, h.hasRow, 0; h.hasRow {
		h.key = h.rows.Key()
	}
	hasRecords := false
	for index := range h.cursors {
		cursor := &h.cursors[index]
		if !cursor.isValid {
			continue
		}
		if order := direction(bytes.Compare(h.key, cursor.key)); h.key == nil || order == h.direction {
			h.keyBuffer = append(h.keyBuffer[:0], cursor.key...)
			h.key, h.isAtRow, hasRecords = h.keyBuffer, false, true
		} else if order == 0 {
			hasRecords = true
		}
	}
	for index := 0; hasRecords && index < len(h.cursors); index++ {
		h.consumeRecords(&h.cursors[index])
	}
	return h.key != nil && h.err == nil
}

// consumeRecords moves cursor past the records of the current key.
func (h *historyView) consumeRecords(cursor *undoCursor) {
	for stepCount := 0; cursor.isValid && bytes.Equal(cursor.key, h.key); stepCount++ {
		if stepCount == maxRecordSteps {
			h.seekRecord(cursor, h.key)
			if h.target = appendUndoBound(h.target[:0], cursor.generation, h.key); h.direction == forward {
				h.target = append(h.target, 0, 0xff) // The bound of the next possible key.
			}
			h.updateCursor(cursor, seekInDirection(cursor.Iterator, h.target, h.direction))
			return
		}
		if h.considerRecord(cursor); h.direction == forward {
			h.updateCursor(cursor, cursor.Next())
		} else {
			h.updateCursor(cursor, cursor.Prev())
		}
	}
}

// considerRecord keeps the record at cursor if it is the lowest one above timestamp so far.
func (h *historyView) considerRecord(cursor *undoCursor) {
	if timestamp := getUndoTimestamp(cursor.Key()); timestamp > h.timestamp && (!h.isUndone() || timestamp < h.recordTimestamp) {
		record, err := cursor.ValueAndErr()
		h.record, h.recordTimestamp, h.err = append(h.record[:0], record...), timestamp, cmp.Or(h.err, err)
	}
}

func (h *historyView) seekRecord(cursor *undoCursor, key []byte) {
	h.target = appendUndoKey(h.target[:0], cursor.generation, key, h.timestamp+1)
	if h.checkMove(cursor.Iterator, cursor.SeekGE(h.target)) && haveEqualRecordedKeys(cursor.Key(), h.target) {
		h.considerRecord(cursor)
	}
}

// findRecord sets record for key, and leaves the cursors without a position. Without a record, the caller seeks rows to key.
func (h *historyView) findRecord(key []byte) error {
	h.direction, h.recordTimestamp, h.isAtRow = 0, 0, true
	if h.openCursors() == nil {
		for index := range h.cursors {
			h.seekRecord(&h.cursors[index], key)
		}
	}
	return h.err
}
