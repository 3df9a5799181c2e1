package statemachine

import (
	"bytes"
	"container/list"
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxKeyRunBytes bounds the cost of an insertion, and is the unit of eviction.
	maxKeyRunBytes = 32 << 10
	// keyRunOverheadBytes covers the keyRun, its list element and its share of the map.
	keyRunOverheadBytes = 432
	runEntryBytes       = 12
)

// keyRun holds, in suffix order, the keys of one table or index under one hash prefix whose
// suffixes are in [lower, upper). It has no pointer for each key that the collector would follow.
type keyRun struct {
	lower, upper []byte
	vectorLength int
	isIndex      bool // An entry then also has its value, which names the row.
	// isCheapToScan says that the scan which found the keys also read their rows, for less than a seek each.
	isCheapToScan bool
	// data is only appended to, so a read may keep its keys without a lock.
	data    []byte
	entries []runEntry

	columnMu sync.Mutex // Orders the concurrent scans.
	column   runColumn

	// Set while the run is cached. Guarded by keyCache.mu.
	owner        *cachedKeys
	id           string
	element      *list.Element
	chargedBytes int
	isRead       bool
}

// runEntry locates a key and its value in keyRun.data.
type runEntry struct{ start, keyEnd, end uint32 }

// newKeyRun returns the keys that top has collected from all hash vectors of selection,
// or nil if it lacks the value of an index entry.
func newKeyRun(selection *protocol.Selection, top *topKeys) *keyRun {
	covered := selection.WithSpan(nil, nil)
	if len(top.candidates) == top.capacity {
		covered.EndAtSuffix(top.order, top.getSuffix(top.candidates[top.capacity-1]))
	}
	run := &keyRun{
		lower: bytes.Clone(covered.Lower), upper: bytes.Clone(covered.Upper),
		vectorLength: int(selection.VectorLength), isIndex: getScannedID(selection) != selection.TableId,
	}
	for _, found := range top.candidates {
		if run.isIndex && !found.hasValue {
			return nil
		}
		run.entries = append(run.entries, run.storeEntry(found.getKey(), found.data[found.keyLength:]))
	}
	if top.order == protocol.ScanOrder_ORDER_DESCENDING {
		slices.Reverse(run.entries)
	}
	return run
}

func (r *keyRun) storeEntry(key, value []byte) runEntry {
	start := len(r.data)
	if r.data = append(r.data, key...); r.isIndex {
		r.data = append(r.data, value...)
	}
	return runEntry{uint32(start), uint32(start + len(key)), uint32(len(r.data))}
}

func (e runEntry) decode(data []byte) (key, value []byte) {
	return data[e.start:e.keyEnd:e.keyEnd], data[e.keyEnd:e.end:e.end]
}

// keySlice is some keys of a keyRun, in the order of a scan.
type keySlice struct {
	data         []byte
	entries      []runEntry
	isDescending bool
	start        int // The index of entries in the run, when they were taken.
	// Each is nil, or parallel to entries; see attachColumn.
	isRejected []bool
	cells      []cell
	run        *keyRun // Nil unless the scan may add cells to it later; see storeCells.
}

// locate converts an index in the order of the scan to one into entries.
func (s *keySlice) locate(index int) int {
	if s.isDescending {
		return len(s.entries) - 1 - index
	}
	return index
}

func (s *keySlice) get(index int) (key, value []byte) {
	return s.entries[s.locate(index)].decode(s.data)
}

func (s *keySlice) isRejectedAt(index int) bool {
	return s.isRejected != nil && s.isRejected[s.locate(index)]
}

func (s *keySlice) dropFirst() {
	if s.isDescending {
		s.entries = s.entries[:len(s.entries)-1]
		return
	}
	if s.entries = s.entries[1:]; s.isRejected != nil {
		s.isRejected = s.isRejected[1:]
	}
	if s.cells != nil {
		s.cells = s.cells[1:]
	}
}

// takeKeys returns the keys of a selection that starts in r, and narrows it to what follows them.
func (r *keyRun) takeKeys(order protocol.ScanOrder, selection *protocol.Selection) keySlice {
	keys := keySlice{data: r.data, isDescending: order == protocol.ScanOrder_ORDER_DESCENDING}
	keys.start, _ = r.search(selection.Lower)
	end, _ := r.search(selection.Upper)
	keys.entries = r.entries[keys.start:max(keys.start, end)]
	if keys.isDescending {
		selection.Upper = r.lower
	} else {
		selection.Lower = r.upper
	}
	return keys
}

func (r *keyRun) getSuffix(entry runEntry) []byte {
	return r.data[int(entry.start)+r.vectorLength : entry.keyEnd]
}

// search tries the ends first, where most lists start and most keys are inserted, since each probe can miss the processor's cache.
func (r *keyRun) search(suffix []byte) (index int, found bool) {
	if count := len(r.entries); count == 0 {
		return 0, false
	} else if bytes.Compare(suffix, r.getSuffix(r.entries[count-1])) > 0 {
		return count, false
	} else if order := bytes.Compare(suffix, r.getSuffix(r.entries[0])); order <= 0 {
		return 0, order == 0
	}
	return slices.BinarySearchFunc(r.entries, suffix, func(entry runEntry, suffix []byte) int {
		return bytes.Compare(r.getSuffix(entry), suffix)
	})
}

// getEntries returns the entries whose suffixes are in [lower, upper).
func (r *keyRun) getEntries(lower, upper []byte) []runEntry {
	first, _ := r.search(lower)
	end, _ := r.search(upper)
	return r.entries[first:max(first, end)]
}

func (r *keyRun) getSizeBytes() int {
	return keyRunOverheadBytes + len(r.lower) + len(r.upper) + cap(r.data) + runEntryBytes*cap(r.entries) + cellBytes*cap(r.column.cells)
}

func (r *keyRun) coversSuffix(suffix []byte) bool {
	return bytes.Compare(r.lower, suffix) <= 0 && bytes.Compare(suffix, r.upper) < 0
}

// coversKey takes the run's hash prefix.
func (r *keyRun) coversKey(prefix, key []byte) bool {
	return len(key) >= r.vectorLength && bytes.HasPrefix(key, prefix) && r.coversSuffix(key[r.vectorLength:])
}

// applyChange takes a write under the run's hash prefix. It returns false if the write
// lacks a value that the run needs, which makes the run invalid.
func (r *keyRun) applyChange(changed change) (isValid bool) {
	suffix := changed.key[r.vectorLength:]
	if !r.coversSuffix(suffix) {
		return true
	}
	switch index, found := r.search(suffix); {
	case changed.isDeleted && found:
		r.entries = slices.Delete(r.entries, index, index+1)
		r.column.deleteCell(index)
	case changed.isDeleted:
	case r.isIndex && changed.value == nil:
		return false
	case !found:
		r.entries = slices.Insert(r.entries, index, r.storeEntry(changed.key, changed.value))
		r.column.insertCell(index)
	case r.isIndex:
		r.entries[index] = r.storeEntry(changed.key, changed.value)
		if r.column.cells != nil { // The entry of a unique index can pass to another row.
			r.column.cells[index] = cell{}
		}
	}
	return true
}

// copyRange returns a compact copy of the part [lower, upper) of r.
func (r *keyRun) copyRange(lower, upper []byte) *keyRun {
	entries, dataBytes := r.getEntries(lower, upper), uint32(0)
	for _, entry := range entries {
		dataBytes += entry.end - entry.start
	}
	part := &keyRun{
		lower: bytes.Clone(lower), upper: bytes.Clone(upper), vectorLength: r.vectorLength, isIndex: r.isIndex, isCheapToScan: r.isCheapToScan,
		data: make([]byte, 0, dataBytes), entries: make([]runEntry, len(entries)),
	}
	for index, entry := range entries {
		part.entries[index] = part.storeEntry(entry.decode(r.data))
	}
	return part
}

// appendParts appends copies of [lower, upper) that have room to grow to twice their size.
func (r *keyRun) appendParts(parts []*keyRun, lower, upper []byte) []*keyRun {
	dataBytes := uint32(0)
	for _, entry := range r.getEntries(lower, upper) {
		if dataBytes >= maxKeyRunBytes/2 {
			parts, lower, dataBytes = append(parts, r.copyRange(lower, r.getSuffix(entry))), r.getSuffix(entry), 0
		}
		dataBytes += entry.end - entry.start
	}
	return append(parts, r.copyRange(lower, upper))
}
