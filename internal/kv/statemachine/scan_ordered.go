package statemachine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// A filtered page may examine filteredKeysPerRow keys for each requested row, and keysPerMatch more
	// after each match. So it ends early if the filter rarely matches, and the router sets FiltersFirst.
	filteredKeysPerRow = 32
	keysPerMatch       = 256
	// maxInlineRows limits the rows that a page reads while it is planned, which delays point reads.
	maxInlineRows = 256
	// A scan of the tables collects readAheadFactor times the keys that are requested or have been
	// examined, up to maxReadAheadKeys: its cost is mostly the seeks, and the next page then needs none.
	readAheadFactor  = 4
	maxReadAheadKeys = 1024
	// stepsPerSeek is about what a seek costs.
	stepsPerSeek = 10
	// maxRescannedKeys limits the runs whose uncached rows are scanned instead of being sought one by one.
	maxRescannedKeys = 256
)

// orderedScan builds one page in suffix order: from the keys that are cached, and then from the tables.
type orderedScan struct {
	pageBuilder
	buffer       pageBuffer
	selection    *protocol.Selection // What follows the cached keys.
	keyBudget    int                 // The keys that may still be examined.
	lastKey      []byte              // The last one that was.
	isEnded      bool
	hasTriedTail bool // See newTailCursor.
	rescansKeys  bool // The next keys are cached, but a scan of the tables is the cheapest way to their rows.

	keys           *cachedKeys // Nil if the cache cannot hold the selection.
	indexID        string
	cached         []keySlice // Not yet examined.
	rows           snapshotRows
	precondition   *expression.Precondition // Nil unless the filter has one, and the keys are cached.
	updateCount    uint64                   // Of rowVersions when the scan was planned, if it has a precondition.
	lateCells      []lateCell
	inlineRowCount int
}

// newOrderedScan takes ownership of selection, which replaces scan.Selection.
func newOrderedScan(schema *rowcodec.Schema, selection *protocol.Selection, scan *protocol.ScanRequest) *orderedScan {
	o := &orderedScan{pageBuilder: newPageBuilder(schema, selection, scan), selection: selection}
	o.response.ResumeKey = selection.End
	if o.keyBudget = o.getRowLimit(); o.skipsKeys() {
		o.keyBudget = min(max(filteredKeysPerRow*o.keyBudget, keysPerMatch), maxCandidateCount)
	}
	return o
}

func (o *orderedScan) getRowLimit() int {
	return int(min(cmp.Or(o.scan.RowLimit, maxCandidateCount), maxCandidateCount))
}

// skipsKeys reports whether the page may examine more keys than it returns.
func (o *orderedScan) skipsKeys() bool { return len(o.filter) > 0 && !o.scan.FiltersFirst }

func (o *orderedScan) hasUncachedRange() bool {
	return bytes.Compare(o.selection.Lower, o.selection.Upper) < 0
}

func (o *orderedScan) isDone() bool { return o.isEnded || len(o.cached) == 0 && !o.hasUncachedRange() }

// endPage ends the page after lastKey.
func (o *orderedScan) endPage() {
	o.response.LastSuffix, o.isEnded = o.lastKey[o.selection.VectorLength:], true
}

// countKey follows the examination of key.
func (o *orderedScan) countKey(key []byte) {
	o.lastKey = key
	o.keyBudget--
	o.response.ExaminedCount++
	isSpent := o.keyBudget <= 0
	if isSpent && o.skipsKeys() {
		isSpent = -o.keyBudget >= min(keysPerMatch*int(o.response.RowCount), maxPageVisitedKeys)
	}
	if isSpent || o.isFull() {
		o.endPage()
	}
}

// readCaches takes the cached keys from the state that the request is planned against,
// and adds their rows for as long as that is quick.
func (o *orderedScan) readCaches(state *State, partition *protocol.Descriptor) error {
	if o.indexID = getKeyIndexID(
		partition,
		o.selection,
	); o.scan.FiltersFirst || state.rows.cache == nil ||
		o.indexID == "" {
		return nil
	}
	o.keys, o.rows = state.keys, state.newSnapshotRows()
	// The range implies most conditions on the key columns.
	o.precondition = expression.FindPrecondition(o.schema, o.filter, o.schema.FindIndex(getScannedID(o.selection)).KeyColumns)
	maxKeyCount := o.keyBudget
	if o.skipsKeys() {
		maxKeyCount += min(keysPerMatch*o.getRowLimit(), maxPageVisitedKeys)
	}
	for maxKeyCount > 0 && !o.isEnded && o.hasUncachedRange() {
		run := o.keys.findRun(o.indexID, o.scan.Order, o.selection)
		if run == nil {
			break
		}
		lower, upper := o.selection.Lower, o.selection.Upper
		keys := run.takeKeys(o.scan.Order, o.selection)
		if o.precondition != nil {
			keys.run, o.updateCount = run, o.keys.getVersions().updateCount
		}
		maxKeyCount -= len(keys.entries)
		if err := o.readRun(run, &keys); err != nil {
			return err
		}
		switch {
		case len(keys.entries) == 0 || o.isEnded:
		case o.shouldRescan(run):
			if o.selection.Lower, o.selection.Upper, o.rescansKeys = lower, upper, true; o.lastKey != nil {
				o.selection.StartAfterSuffix(o.scan.Order, o.lastKey[o.selection.VectorLength:])
			}
			return nil
		default:
			keys.entries = slices.Clone(keys.entries) // Apply moves those of the run.
			o.cached = append(o.cached, keys)
		}
	}
	return nil
}

// shouldRescan reports whether readRun has stopped at an uncached row of a small seller. The cache evicts
// the oldest rows first, so the next ones are probably missing too.
func (o *orderedScan) shouldRescan(run *keyRun) bool {
	return run.isCheapToScan && len(run.entries) <= maxRescannedKeys && len(o.cached) == 0 && o.inlineRowCount <= maxInlineRows
}

// readRun consumes keys for as long as that is quick, unless earlier ones wait for readStorage.
func (o *orderedScan) readRun(run *keyRun, keys *keySlice) error {
	if o.precondition != nil && run.columnMu.TryLock() {
		defer func() {
			keys.cells = nil // Apply moves them, and may update a row before readStorage.
			run.columnMu.Unlock()
		}()
		if len(o.cached) == 0 || run.column.servesPrecondition(o.schema, o.precondition) {
			o.keys.attachColumn(keys, run, o.schema, o.precondition)
		}
	}
	if len(o.cached) > 0 {
		return nil
	}
	return o.addCachedKeys(keys, nil)
}

// addCachedKeys consumes keys. Without an iterator, it stops at a row that is not cached, or after maxInlineRows.
func (o *orderedScan) addCachedKeys(keys *keySlice, onKey func()) (err error) {
	var row protocol.PackedRow
	addValue := func(value []byte) {
		if row.Value = value; keys.run != nil {
			o.fillCell(keys, row)
		}
		o.reserveRows(row, len(keys.entries))
		err = o.addRow(row)
	}
	for needsValues, keyCount := o.needsValues(), 0; len(keys.entries) > 0 && !o.isEnded; keys.dropFirst() {
		key, indexValue := keys.get(0)
		if keys.isRejectedAt(0) {
			o.countKey(key)
			continue
		}
		if needsValues && keyCount%touchBatchSize == 0 {
			o.touchRows(keys)
		}
		keyCount++
		if row = o.locateRow(key, indexValue); !needsValues {
			addValue(nil)
		} else if o.inlineRowCount++; o.rowReader.Source == nil && o.inlineRowCount > maxInlineRows {
			return nil
		} else if miss, isHit := o.rows.get(row.Key, addValue); !isHit {
			if o.rowReader.Source == nil {
				return nil
			}
			if row.Value, err = o.seekRow(row.Key); err == nil {
				miss.fill(o.schema.Table.Layout, row.Value)
				addValue(row.Value)
			}
		}
		if err != nil {
			return err
		}
		if o.countKey(key); onKey != nil {
			onKey()
		}
	}
	return nil
}

// fillCell caches the column of row, which belongs to the first of keys.
func (o *orderedScan) fillCell(keys *keySlice, row protocol.PackedRow) {
	switch number, isNumber := o.precondition.ReadNumber(row.Value); {
	case !isNumber:
	case keys.cells != nil:
		keys.cells[keys.locate(0)] = newCell(o.updateCount, row.Key, number)
	case o.rowReader.Source != nil:
		o.lateCells = append(o.lateCells, lateCell{keys.entries[keys.locate(0)], newCell(o.updateCount, row.Key, number)})
	}
}

// addLateKeys is addCachedKeys for a scan that has released the State.
func (o *orderedScan) addLateKeys(keys *keySlice, onKey func()) error {
	err := o.addCachedKeys(keys, onKey)
	if len(o.lateCells) > 0 {
		o.keys.storeCells(o.rows.changes, keys.run, o.lateCells, o.schema, o.precondition)
		o.lateCells = o.lateCells[:0]
	}
	if keys.run != nil && o.response.ExaminedCount > minVersionSlotCount {
		o.keys.getVersions().needsMoreSlots.Store(true)
	}
	return err
}

func (o *orderedScan) touchRows(keys *keySlice) {
	toucher := rowToucher{rows: o.rows.rows, touchesValues: !o.omitsValues && (len(o.filter) == 0 || keys.isRejected != nil)}
	for index, keyCount := 0, 0; index < len(keys.entries) && keyCount < touchBatchSize; index++ {
		if !keys.isRejectedAt(index) {
			toucher.addKey(o.locateRow(keys.get(index)).Key)
			keyCount++
		}
	}
	toucher.flush()
}

// reserveRows sizes an empty page for at most keyCount rows like first.
func (o *orderedScan) reserveRows(first protocol.PackedRow, keyCount int) {
	if o.response.Rows != nil {
		return
	}
	size := len(first.Key) + len(first.IndexKey) + 4
	if !o.omitsValues {
		size += estimateValueBytes(first.Value)
	}
	o.response.Rows = o.buffer.allocateRows(min(size*min(keyCount, o.getRowLimit()), maxPageBytes))
}

// estimateValueBytes returns what to reserve for each row of a page that starts with first. Text columns vary
// in length, and a surplus of pooled memory costs less than a copy of the page.
func estimateValueBytes(first []byte) int { return 2*len(first) + 256 }

// readStorage completes the page. It calls onKey, which may be nil, for each key that it visits.
func (o *orderedScan) readStorage(iterator *storage.Iterator, onKey func()) (err error) {
	o.rowReader.Source = iterator
	defer func() { err = cmp.Or(o.rowReader.Close(), err) }()
	for !o.isDone() && err == nil {
		if len(o.cached) > 0 {
			err, o.cached = o.addLateKeys(&o.cached[0], onKey), o.cached[1:]
		} else {
			err = o.findKeys(onKey)
		}
	}
	return err
}

// findKeys takes the next keys from the cache if another scan has added them since this one was planned, or is
// about to. Otherwise each list that arrives before the first has ended would scan the same keys.
func (o *orderedScan) findKeys(onKey func()) (err error) {
	if o.keys == nil || o.rescansKeys {
		return o.scanKeys(onKey)
	}
	isFound := false
	find := func() {
		var run *keyRun
		if run, err = o.keys.copyRun(&o.rows, &o.rowReader, o.indexID, o.scan.Order, o.selection); run != nil {
			o.cached = append(o.cached, run.takeKeys(o.scan.Order, o.selection))
		} else if err == nil {
			err = o.scanKeys(onKey)
		}
		isFound = true
	}
	_, _, _ = o.keys.scans.Do(o.indexID+string(getScanStart(o.scan.Order, o.selection)), func() (any, error) {
		find()
		return nil, nil
	})
	if !isFound {
		find()
	}
	return err
}

// getCandidateCount returns how many keys the next scan of the tables collects.
func (o *orderedScan) getCandidateCount() int {
	neededCount := max(1, o.getRowLimit()-int(o.response.RowCount))
	if o.keys == nil && !o.skipsKeys() {
		return neededCount
	}
	return max(neededCount, min(readAheadFactor*max(o.getRowLimit(), int(o.response.ExaminedCount)), maxReadAheadKeys))
}

// openCursor returns the cursor of the next scan, and the part of o.selection that it covers.
func (o *orderedScan) openCursor() (*cursor, *protocol.Selection, error) {
	if !o.hasTriedTail && !o.rescansKeys && o.schema != nil && o.scan.Order == protocol.ScanOrder_ORDER_DESCENDING && len(o.filter) == 0 {
		o.hasTriedTail = true
		// The surplus covers a few deleted rows.
		return newTailCursor(o.rowReader.Source, o.selection, o.getRowLimit()*9/8+1)
	}
	c, err := newCursor(o.rowReader.Source, o.selection, maxPageVisitedKeys)
	return c, o.selection, err
}

// scanKeys adds the next keys from the tables.
func (o *orderedScan) scanKeys(onKey func()) error {
	c, scanned, err := o.openCursor()
	if err != nil {
		return err
	}
	top := &topKeys{cursor: c, order: o.scan.Order, capacity: o.getCandidateCount()}
	defer top.release()
	top.candidates, c.onKey = slices.Grow(top.candidates, min(top.capacity, 64)), onKey
	if o.scan.FiltersFirst {
		err = top.collectMatches(&o.pageBuilder)
		o.response.ExaminedCount += uint64(c.visitedCount)
	} else {
		err = top.collect()
		o.response.ExaminedCount += uint64(c.vectorCount)
	}
	if err = cmp.Or(c.close(), err); err != nil {
		return err
	}
	if c.resumeKey != nil && scanned != o.selection {
		return nil // The next scan covers the whole selection.
	}
	if c.resumeKey != nil && o.lastKey != nil {
		o.endPage() // The earlier keys come from all hash vectors, and these from only some.
		return nil
	}
	fillsRows := o.keys != nil && c.resumeKey == nil && o.cacheKeys(scanned, top)
	o.response.ResumeKey = c.getResumeKey(false)
	err = o.addCandidates(top.candidates, fillsRows)
	// These outlive the candidates.
	o.lastKey, o.response.LastSuffix = bytes.Clone(o.lastKey), bytes.Clone(o.response.LastSuffix)
	switch {
	case err != nil || o.isEnded:
		return err
	case len(top.candidates) < top.capacity && scanned != o.selection:
		o.selection.Upper = scanned.Lower
	case len(top.candidates) < top.capacity:
		o.isEnded = true
	case c.resumeKey != nil:
		o.endPage()
	default:
		o.selection.StartAfterSuffix(o.scan.Order, o.lastKey[o.selection.VectorLength:])
	}
	return nil
}

// cacheKeys caches the keys that top has collected from scanned, and reports whether it did.
func (o *orderedScan) cacheKeys(scanned *protocol.Selection, top *topKeys) bool {
	c := top.cursor
	isCheap := scanned == o.selection && c.visitedCount+stepsPerSeek*c.seekCount <= stepsPerSeek*min(o.keyBudget, len(top.candidates))
	if isCheap && !o.omitsValues && o.lastKey == nil && !o.rescansKeys && !o.rows.rows.cache.keys.admitScan(o.indexID) {
		return false
	}
	if run := newKeyRun(scanned, top); run != nil {
		run.isCheapToScan = isCheap && !o.isIndex && !slices.ContainsFunc(top.candidates, func(c candidate) bool { return !c.hasValue })
		o.keys.addRun(&o.rows, o.indexID, run)
	}
	return true
}

// addCandidates adds their rows to the page and, if fillsRows, to the row cache.
func (o *orderedScan) addCandidates(candidates []candidate, fillsRows bool) (err error) {
	for index, next := range candidates {
		var value []byte
		if next.hasValue {
			value = next.data[next.keyLength:]
		} else if o.isIndex {
			if value, err = o.seekRow(next.getKey()); err != nil {
				return err
			}
		}
		row := o.locateRow(next.getKey(), value)
		if !o.isIndex {
			row.Value = value
		}
		addValue := func(value []byte) {
			row.Value = value
			o.reserveRows(row, len(candidates)-index)
			err = o.addRow(row)
		}
		if !o.needsValues() {
			addValue(nil)
		} else if seekErr := o.visitValue(row.Key, row.Value, fillsRows, addValue); seekErr != nil {
			return seekErr
		}
		if o.countKey(next.getKey()); err != nil || o.isEnded {
			return err
		}
	}
	return nil
}

// visitValue calls visit with the row at key. value is that row if the scan has copied it, and otherwise nil.
func (o *orderedScan) visitValue(key, value []byte, fillsRows bool, visit func(value []byte)) (err error) {
	var miss CacheMiss
	if isHit := false; o.keys != nil && (fillsRows || value == nil) {
		if miss, isHit = o.rows.get(key, visit); isHit {
			return nil
		}
	}
	if value == nil {
		if value, err = o.seekRow(key); err != nil {
			return err
		}
	}
	if fillsRows {
		miss.fill(o.schema.Table.Layout, value)
	}
	visit(value)
	return nil
}
