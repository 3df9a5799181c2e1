package statemachine

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

const (
	// A changeLog starts a new segment when the current one passes either limit.
	// The age only bounds the memory of all partitions together.
	maxChangeSegmentBytes = 64 << 10
	maxChangeSegmentAge   = 5 * time.Second
	// maxChangeComparisons limits the keys times the selections of one check.
	maxChangeComparisons = 1 << 20
	// maxInlineComparisons is that limit for a check under the replica's lock.
	maxInlineComparisons = 16384
)

// changeLog holds the keys that a replica has written lately, so that a query can
// learn without a write or a lock that its rows have not changed. It is not
// replicated, and stays empty until a read asks for a cursor.
// See journal/consistent-queries.md.
//
// Invariant: the segments hold every key written since position start, each after
// its length. Otherwise a query could show part of a transaction.
type changeLog struct {
	id atomic.Uint64 // Random; zero until the first cursor.

	// Segments are only appended to, so a read may keep them without a lock.
	previous, current []byte
	start             uint64 // The position of previous.
	segmentTime       int64  // When current began.
}

// addKey must be called for each key that a request sets or deletes.
func (l *changeLog) addKey(key []byte, timestamp int64) {
	if l.id.Load() == 0 {
		return
	}
	if len(l.current) > maxChangeSegmentBytes || timestamp-l.segmentTime > int64(maxChangeSegmentAge) {
		l.start += uint64(len(l.previous))
		l.previous, l.current, l.segmentTime = l.current, nil, timestamp
	}
	l.current = append(binary.AppendUvarint(l.current, uint64(len(key))), key...)
}

func (l *changeLog) getCursor() *protocol.ChangeCursor {
	if l.id.Load() == 0 {
		l.id.CompareAndSwap(0, rand.Uint64()|1)
	}
	return &protocol.ChangeCursor{LogId: l.id.Load(), Position: l.start + uint64(len(l.previous)+len(l.current))}
}

// listKeys returns the keys written after cursor, or false if they are unknown.
func (l *changeLog) listKeys(cursor *protocol.ChangeCursor) (keys [][]byte, isKnown bool) {
	if id := l.id.Load(); id == 0 || id != cursor.GetLogId() || cursor.Position < l.start {
		return nil, false
	}
	offset := cursor.Position - l.start
	for _, segment := range [][]byte{l.previous, l.current} {
		skipped := min(offset, uint64(len(segment)))
		for segment, offset = segment[skipped:], offset-skipped; len(segment) > 0; {
			length, size := binary.Uvarint(segment)
			if size <= 0 || length > uint64(len(segment)-size) {
				return nil, false
			}
			keys, segment = append(keys, segment[size:size+int(length)]), segment[size+int(length):]
		}
	}
	return keys, offset == 0
}

// changePlan is a ChangeCheck and the keys that it must examine.
type changePlan struct {
	isKnown    bool
	keys       [][]byte
	selections []*protocol.Selection
	schemas    []*rowcodec.Schema // For each selection.
}

// planChangeCheck counts prepared writes as changes: their transactions may be
// committed and visible in other partitions.
func (s *State) planChangeCheck(check *protocol.ChangeCheck) *changePlan {
	plan := &changePlan{selections: check.Selections}
	plan.keys, plan.isKnown = s.changes.listKeys(check.Cursor)
	for _, fragment := range s.prepared {
		for _, prepared := range fragment.Writes {
			plan.keys = append(plan.keys, prepared.Key)
		}
	}
	for _, selection := range check.Selections {
		schema, _ := s.getSchemaForSelection(selection)
		plan.schemas, plan.isKnown = append(plan.schemas, schema), plan.isKnown && schema != nil
	}
	return plan
}

// answerFromMemory returns nil if the check is large or may have to read rows.
func (p *changePlan) answerFromMemory() *protocol.ReadResponse {
	isIndex := func(selection *protocol.Selection) bool { return getScannedID(selection) != selection.TableId }
	if len(p.keys)*len(p.selections) > maxInlineComparisons || slices.ContainsFunc(p.selections, isIndex) {
		return nil
	}
	isChanged, _ := p.findChange(nil)
	return &protocol.ReadResponse{IsUnchanged: !isChanged}
}

// findChange reports whether a key may have changed the rows of a selection.
func (p *changePlan) findChange(iterator *pebble.Iterator) (isChanged bool, err error) {
	if !p.isKnown || len(p.keys)*len(p.selections) > maxChangeComparisons {
		return true, nil
	}
	for index, selection := range p.selections {
		if slices.ContainsFunc(p.keys, selection.ContainsKey) {
			return true, nil
		}
		// No entry of a secondary index has changed, so a changed row matters only
		// if its entry is in the selection now.
		for _, key := range p.keys {
			if affectsSelection(key, selection) {
				if isChanged, err := isRowSelected(iterator, p.schemas[index], selection, key); isChanged || err != nil {
					return true, err
				}
			}
		}
	}
	return false, nil
}

func isRowSelected(iterator *pebble.Iterator, schema *rowcodec.Schema, selection *protocol.Selection, key []byte) (bool, error) {
	value, err := seekValue(iterator, key)
	if value == nil {
		return false, err
	}
	row, err := schema.DecodeRow(nil, bytes.Clone(value))
	if err != nil {
		return true, nil //nolint:nilerr // The query meets the malformed row when it reads again.
	}
	entryKey, _ := schema.AppendIndexKey(nil, schema.FindIndex(getScannedID(selection)), row)
	return selection.ContainsKey(entryKey), nil
}
