package statemachine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

const (
	// A filtered page examines this many keys for each requested row, so that a filter that
	// rarely matches cannot make it unbounded. The router then asks for more.
	filteredKeysPerRow = 16
	// A scan of the tables collects readAheadFactor times the requested keys for the cache,
	// up to maxReadAheadKeys: its cost is mostly the seeks, and the next page then needs none.
	readAheadFactor  = 4
	maxReadAheadKeys = 1024
	// stepsPerSeek is about what a seek costs.
	stepsPerSeek = 10
)

// orderedScan builds one page in suffix order, in up to three stages: the keys and rows that
// are cached; the rows of the cached keys that are not; and the keys that are not cached.
type orderedScan struct {
	pageBuilder
	selection *protocol.Selection // What remains for the last stage; nil if the page ends before it.
	keyBudget int                 // The keys that may still be examined.

	rows     *cachedRows
	deferred []deferredRow // From the first row that is not cached on.
	// The rows in deferred that are known to match, and their size.
	deferredCount, deferredBytes int
	lastCachedKey                []byte
	fill                         keyFill
}

// deferredRow is a row that matches the filter, or one that the row cache missed.
type deferredRow struct {
	protocol.PackedRow
	miss CacheMiss
}

// newOrderedScan takes ownership of selection, which replaces scan.Selection.
func newOrderedScan(schema *rowcodec.Schema, selection *protocol.Selection, scan *protocol.ScanRequest) *orderedScan {
	o := &orderedScan{pageBuilder: newPageBuilder(schema, selection, scan), selection: selection}
	o.response.ResumeKey = selection.End
	if o.keyBudget = o.getRowLimit(); len(o.filter) > 0 && !scan.FiltersFirst {
		o.keyBudget = min(filteredKeysPerRow*o.keyBudget, maxCandidateCount)
	}
	return o
}

func (o *orderedScan) getRowLimit() int {
	return int(min(cmp.Or(o.scan.RowLimit, maxCandidateCount), maxCandidateCount))
}

func (o *orderedScan) isDone() bool { return o.selection == nil && len(o.deferred) == 0 }

// endAt ends the page after key.
func (o *orderedScan) endAt(key []byte) {
	o.response.LastSuffix, o.selection = key[hashvector.GetVectorLength(o.schema.Table.Layout):], nil
}

// readCaches runs the first stage, on the state that the request is planned against.
func (o *orderedScan) readCaches(state *State, partition *protocol.Descriptor) error {
	id := getKeyIndexID(partition, o.selection)
	if o.scan.FiltersFirst || state.rows.cache == nil || id == "" {
		return nil
	}
	o.rows = &state.rows
	state.keys.installFills(state.changes)
	for o.selection != nil {
		run := state.keys.findRun(id, o.scan.Order, o.selection)
		if run == nil {
			o.fill = keyFill{cache: &state.rows.cache.keys, owner: state.keys, id: id, cursor: state.changes.getCursor()}
			return nil
		}
		if err := o.readRun(run); err != nil {
			return err
		}
	}
	return nil
}

func (o *orderedScan) readRun(run *keyRun) error {
	selection, isDescending := o.selection, o.scan.Order == protocol.ScanOrder_ORDER_DESCENDING
	entries := run.getEntries(selection.Lower, selection.Upper)
	for index := range entries {
		if isDescending {
			index = len(entries) - 1 - index
		}
		key, value := run.getEntry(entries[index])
		if err := o.addCachedKey(key, value, len(entries)); err != nil {
			return err
		}
		o.lastCachedKey = key
		if o.countKey() || int(o.response.RowCount)+o.deferredCount == o.getRowLimit() || o.deferredBytes >= maxPageBytes {
			o.endAt(key)
			return nil
		}
	}
	if isDescending {
		selection.Upper = run.lower
	} else {
		selection.Lower = run.upper
	}
	if bytes.Compare(selection.Lower, selection.Upper) >= 0 {
		o.selection = nil
	}
	return nil
}

// countKey counts an examined key and reports whether it is the page's last.
func (o *orderedScan) countKey() (isLast bool) {
	o.keyBudget--
	o.response.ExaminedCount++
	return o.keyBudget == 0 || o.isFull()
}

// addCachedKey adds one of keyCount keys to the page, or defers it.
func (o *orderedScan) addCachedKey(key, value []byte, keyCount int) (err error) {
	row := o.locateRow(key, value)
	if !o.needsValues() {
		o.reserveRows(row, keyCount)
		o.addMatchingRow(row)
		return nil
	}
	miss, isHit := o.rows.get(row.Key, func(cached []byte) {
		var isMatch bool
		if isMatch, err = o.matchRow(cached); !isMatch {
			return
		}
		if row.Value = cached; len(o.deferred) == 0 {
			o.reserveRows(row, keyCount)
			o.addMatchingRow(row)
			return
		}
		o.deferredCount, o.deferredBytes = o.deferredCount+1, o.deferredBytes+len(cached)
		o.deferRow(row, CacheMiss{})
	})
	if !isHit {
		o.deferRow(row, miss)
	}
	return err
}

// reserveRows sizes an empty page for at most keyCount rows like first.
func (o *orderedScan) reserveRows(first protocol.PackedRow, keyCount int) {
	if o.response.Rows != nil {
		return
	}
	size := len(first.Key) + len(first.IndexKey) + 4
	if !o.omitsValues {
		size += len(first.Value) * 9 / 8
	}
	o.response.Rows = make([]byte, 0, min(size*min(keyCount, o.getRowLimit()), maxPageBytes))
}

func (o *orderedScan) deferRow(row protocol.PackedRow, miss CacheMiss) {
	if row.Value = bytes.Clone(row.Value); o.isIndex {
		row.Key = bytes.Clone(row.Key)
		miss.key = row.Key
	}
	o.deferred = append(o.deferred, deferredRow{row, miss})
}

// readStorage runs the other stages. It calls onKey, which may be nil, for each key that it visits.
func (o *orderedScan) readStorage(iterator *pebble.Iterator, onKey func()) (err error) {
	o.lookup = iterator
	for _, row := range o.deferred {
		if row.Value != nil {
			o.addMatchingRow(row.PackedRow)
		} else if row.Value, err = o.seekRow(row.Key); err == nil {
			row.miss.fill(o.schema.Table.Layout, row.Value)
			if err = o.addRow(row.PackedRow); onKey != nil {
				onKey()
			}
		}
		if err != nil {
			return err
		}
		if o.isFull() {
			o.endAt(row.GetScannedKey())
			break
		}
	}
	if o.selection == nil {
		return nil
	}
	return o.scanKeys(onKey)
}

// scanKeys is the last stage.
func (o *orderedScan) scanKeys(onKey func()) error {
	c, err := newCursor(o.lookup, o.selection, maxPageVisitedKeys)
	if err != nil {
		return err
	}
	top := &topKeys{cursor: c, order: o.scan.Order, capacity: o.keyBudget}
	if c.onKey = onKey; o.fill.owner != nil {
		top.capacity = max(top.capacity, min(readAheadFactor*o.getRowLimit(), maxReadAheadKeys))
	}
	top.candidates = slices.Grow(top.candidates, min(top.capacity, 64))
	if o.scan.FiltersFirst {
		err = top.collectMatches(&o.pageBuilder)
	} else {
		err = top.collect()
	}
	if err = cmp.Or(c.close(), err); err != nil {
		return err
	}
	if c.resumeKey != nil && o.lastCachedKey != nil {
		// The cached keys come from all hash vectors, and these from only some.
		o.endAt(o.lastCachedKey)
		return nil
	}
	// A page from cached keys can cost a seek for each row, which the scan of a small seller does not.
	isExpensive := c.visitedCount+stepsPerSeek*c.seekCount > stepsPerSeek*min(o.keyBudget, len(top.candidates))
	if o.fill.owner != nil && c.resumeKey == nil && (isExpensive || o.omitsValues || o.lastCachedKey != nil) {
		o.fill.submit(newKeyRun(o.selection, top))
	}
	o.response.ResumeKey = c.getResumeKey(false)
	if o.scan.FiltersFirst {
		o.response.ExaminedCount += uint64(c.visitedCount)
	} else {
		o.response.ExaminedCount += uint64(c.vectorCount)
	}
	return o.addCandidates(top.candidates)
}

func (o *orderedScan) addCandidates(candidates []candidate) error {
	for _, next := range candidates {
		var value []byte
		var err error
		if next.hasValue {
			value = next.data[next.keyLength:]
		} else if o.isIndex {
			if value, err = o.seekRow(next.getKey()); err != nil {
				return err
			}
		}
		row, err := o.readRow(next.getKey(), value)
		if err == nil {
			err = o.addRow(row)
		}
		if err != nil {
			return err
		}
		if o.countKey() {
			o.endAt(next.getKey())
			break
		}
	}
	return nil
}
