package scan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxShortScans is how often a list asks for more keys before it reads pages by itself.
const maxShortScans = 2

// ErrNeedsPages ends a list whose keys or rows are too many for a round.
var ErrNeedsPages = errors.New("the list must be read in pages")

// list is a descending scan with a limit. One round finds its keys, and the next reads the rows
// as of a timestamp; see listSnapshot and docs/queries.md.
//
// Without a timestamp it watches those rows, and no newer ones, until a round reports that none has changed
// since the previous round. A change replaces only that row, and adds the other rows of its transaction.
// Its query then validates the listed range.
//
// Its listGroup owns it until done has a value.
type list struct {
	selection *protocol.Selection
	limit     int
	byteLimit int // Of the watched rows; 0 selects maxQueryBytes.
	done      chan error
	// usesTimestamp makes a store of cluster version 4 end the list with errOldStore.
	usesTimestamp bool
	hasUsedView   bool
	// isRelayed marks a list on a store. Its expired locks end it with a lockError.
	isRelayed  bool
	isCanceled atomic.Bool
	roundCount atomic.Int64 // Of the rounds that have ended.
	// hasSeenChanges tells the caller, after a timeout, that writes have delayed the list.
	hasSeenChanges atomic.Bool
	hasLostCursor  atomic.Bool
	// hasMetNewLeader says that a piece of its view has answered from another leader during the current timeout.
	hasMetNewLeader atomic.Bool
	// followsFailedRound says that a round failed while the list waited for its admission.
	followsFailedRound atomic.Bool

	// The result. The cursors of firstPieces precede the instant, and rows are current at those of lastPieces.
	rows                    []scannedRow
	firstPieces, lastPieces []pieceCursor
	isOneResponse           bool

	isShared, hasBusyPiece bool // In any round; see listDemand.
	hasOldStore            bool // In any round; see timestampSupport.

	needsScan                 bool
	needsLaterTimestamp       bool     // A watched row is ambiguous, and none is locked.
	scan                      *keyScan // Of the current round. It may be nil unless needsScan.
	scanCount, shortScanCount int
	isRarelyMatched           bool
	expectedPageBytes         int          // Set with ErrNeedsPages if the rows were too large for the group.
	spare                     []scannedRow // Keys that the scan found below the watched ones, in order.
	frontier                  []byte       // The scan is complete down to this suffix; nil for its whole range.
	watched                   []listEntry
	// checksPhantoms is set while every round since the scan has reported the rows that entered
	// the range. A list with fewer rows than its limit needs that: it also says that there are no others.
	checksPhantoms bool
	check          *phantomCheck // Of the current round.
	phantoms       []phantom     // The rows that the latest round makes the list watch.
	writers        writerTracker
	// hasChangedKeys is set once the list has had to add keys, so that a hold of its rows would not end it.
	hasChangedKeys bool
	// mayLackMovedRows asks for one such report after pages of an index: a row may have
	// moved from a page that was still to be read to one that had been.
	mayLackMovedRows bool

	// If only one piece has changed between the last two rounds, rows were current when that
	// piece answered, provided that the others stay unchanged for another round.
	changingPiece *listPiece
	startTime     time.Time
	changeCount   int // Of the rounds that reported changes.
}

// listEntry is a list's view of a watched row.
type listEntry struct {
	row        *watchedRow
	valueRound int    // The row's valueRound when sortKey was computed.
	sortKey    []byte // Nil if the row is absent, outside the range or rejected by the filter.
}

// errRelayed ends the wait for a list that a relay has answered first.
var errRelayed = errors.New("a relay has answered the list")

const listTimeoutReason = "the partitions of a list did not answer in time"

// waitForResult returns nil once l has its result, or errRelayed once relayed, which may be nil, is closed.
// After an error the group may still own l.
//
// A list that has lost a cursor, or whose pieces answer slowly, gets twice its time. The snapshot that
// replaces it needs the same pieces, and those of many routers would wait seconds for each other's holds.
// A piece that does not answer at all fails the round within one timeout. New leaders that answer renew it, up to kvclient.MaxExtension.
func (l *list) waitForResult(op *kvclient.Operation, relayed <-chan struct{}) error {
	timer, timeout := time.NewTimer(time.Until(op.Deadline)), op.Deadline.Sub(l.startTime)
	defer timer.Stop()
	for isExtended := false; ; isExtended = true {
		select {
		case err := <-l.done:
			return err
		case <-relayed:
			l.isCanceled.Store(true)
			return errRelayed
		case <-timer.C:
		case <-op.Ctx.Done():
		}
		isSlow := l.hasLostCursor.Load() || (l.isRelayed || l.usesTimestamp) && !l.followsFailedRound.Load()
		if l.hasMetNewLeader.Swap(false) || isSlow && !isExtended {
			op.ExtendDeadline(timeout)
		}
		if err := op.CheckDeadline(listTimeoutReason); err != nil {
			l.isCanceled.Store(true)
			return err
		}
		timer.Reset(time.Until(op.Deadline))
	}
}

// isDelayedByChanges tells a timeout that writes have caused from one that a slow piece has, on which a snapshot would wait too.
func (l *list) isDelayedByChanges() bool {
	return l.hasSeenChanges.Load() && time.Since(l.startTime) < time.Duration(l.roundCount.Load()+1)*kvclient.FanOutTimeout
}

// getWatchLimit returns how many rows to watch, so that a few deletions need no further round.
func (l *list) getWatchLimit() int { return l.limit + (l.limit/16+1)<<min(l.scanCount, 6) }

// startScan discards all but the counters.
func (l *list) startScan() {
	l.needsScan, l.checksPhantoms, l.mayLackMovedRows, l.changingPiece = true, false, false, nil
	l.spare, l.frontier, l.watched = nil, nil, l.watched[:0]
	l.writers, l.needsLaterTimestamp = writerTracker{}, false
}

// finishScan takes the keys of l.scan, or asks for more.
func (l *list) finishScan(table *rowTable) error {
	switch scan := l.scan; {
	case scan.err != nil:
		return scan.err
	case len(scan.keys) >= l.limit || scan.frontier == nil:
		l.startWatching(table, scan.keys, scan.frontier)
	case isRarelyMatched(l.selection, scan.matchCount, scan.examinedCount):
		l.isRarelyMatched = true
		return ErrNeedsPages
	case scan.shortScanCount >= maxShortScans:
		return ErrNeedsPages
	default:
		l.shortScanCount = scan.shortScanCount + 1
	}
	return nil
}

// startWatching takes the sorted rows of the range down to frontier, or to its end if that is nil.
func (l *list) startWatching(table *rowTable, rows []scannedRow, frontier []byte) {
	l.spare, l.frontier = l.watchRows(table, rows, l.getWatchLimit()), frontier
	l.needsScan, l.checksPhantoms = false, l.watchesWholeRange()
	l.scanCount++
}

func (l *list) watchesWholeRange() bool { return l.frontier == nil && len(l.spare) == 0 }

// watchRows watches up to count more of rows, and returns the rest. One that
// has a value is known as of its piece's cursor.
func (l *list) watchRows(table *rowTable, rows []scannedRow, count int) []scannedRow {
	table.markCount++
	for _, entry := range l.watched {
		entry.row.mark = table.markCount
	}
	for l.watched = slices.Grow(l.watched, min(count, len(rows))); count > 0 && len(rows) > 0; rows = rows[1:] {
		if row := table.addRow(rows[0].Row); row.mark != table.markCount {
			l.watched, row.mark = append(l.watched, listEntry{row: row}), table.markCount
			count--
		}
	}
	return rows
}

// watchPhantoms watches l.phantoms. Of a large transaction a list needs only the first rows,
// so the others become spare ones, unless the list must see its whole range.
func (l *list) watchPhantoms(table *rowTable) {
	rows := make([]scannedRow, len(l.phantoms))
	for index, entered := range l.phantoms {
		rows[index] = scannedRow{Row: Row{Key: entered.key}, sortKey: entered.sortKey}
	}
	count := len(rows)
	if !l.checksPhantoms {
		sortRows(rows, Descending)
		count = l.getWatchLimit()
	}
	if rest := l.watchRows(table, rows, count); len(rest) > 0 {
		l.spare = slices.Concat(rest, l.spare)
	}
}

// evaluate takes the outcome of a round in which the list watched rows. It reports whether l.rows is the result.
func (l *list) evaluate(table *rowTable) (isDone bool, err error) {
	l.writers.addCheck(l.check)
	missing := l.writers.findMissingRows(table, l.watched, l.spare)
	if l.mayLackMovedRows, l.phantoms = false, missing; l.checksPhantoms {
		l.phantoms = append(l.phantoms, l.check.phantoms...)
	}
	changes := l.summarizeChanges(table.round)
	if l.changingPiece != nil && changes.piece == l.changingPiece && !changes.hasManyPieces {
		return true, nil
	}
	if l.changingPiece = nil; len(missing) > 0 || !changes.hasAllValues {
		if l.watchPhantoms(table); len(missing) > 0 {
			l.recordChangedKeys()
		}
		return false, l.checkSize()
	}
	if err := l.collectRows(table); err != nil {
		return false, err
	}
	switch {
	case len(l.rows) == l.limit:
		l.checksPhantoms, l.phantoms = false, nil
		changes = l.summarizeChanges(table.round)
	case len(l.spare) > 0:
		l.spare = l.watchRows(table, l.spare, l.getWatchLimit()-len(l.rows))
		changes.isIncomplete = true
	case !l.checksPhantoms:
		l.startScan()
		changes.isIncomplete = true
	case len(l.phantoms) > 0:
		l.watchPhantoms(table)
	}
	if changes.piece == nil && !changes.isIncomplete {
		return true, l.checkSize()
	}
	l.changeCount++
	if !changes.isIncomplete && !changes.hasManyPieces {
		l.changingPiece = changes.piece
	}
	return false, nil
}

func (l *list) recordChangedKeys() {
	l.hasChangedKeys = true
	l.changeCount++
}

// roundChanges is what one round has reported about a list's rows.
type roundChanges struct {
	piece         *listPiece // One that has a changed, locked or entering row, or nil.
	hasManyPieces bool
	hasAllValues  bool
	isIncomplete  bool // The rows are not even those of each piece when it answered.
}

func (c *roundChanges) addPiece(piece *listPiece) {
	c.piece, c.hasManyPieces = piece, c.hasManyPieces || c.piece != nil && c.piece != piece
}

func (l *list) summarizeChanges(round int) roundChanges {
	changes := roundChanges{hasAllValues: true, isIncomplete: len(l.phantoms) > 0}
	for _, entry := range l.watched {
		row := entry.row
		if row.changeRound == round || row.isLocked {
			changes.addPiece(row.piece)
		}
		changes.hasAllValues = changes.hasAllValues && row.valueRound != 0
		changes.isIncomplete = changes.isIncomplete || row.isLocked
	}
	for _, entered := range l.phantoms {
		changes.addPiece(entered.piece)
	}
	return changes
}

func (l *list) checkSize() error {
	byteCount := 0
	for _, entry := range l.watched {
		byteCount += len(entry.row.Value)
	}
	if byteCount > cmp.Or(l.byteLimit, maxQueryBytes) {
		l.expectedPageBytes = maxQueryBytes
		return ErrNeedsPages
	}
	return nil
}

// collectRows sets l.rows to the first watched rows that no unwatched one precedes.
func (l *list) collectRows(table *rowTable) (err error) {
	l.rows = slices.Grow(l.rows[:0], len(l.watched))
	for index := range l.watched {
		entry := &l.watched[index]
		if entry.valueRound != entry.row.valueRound {
			if entry.sortKey, err = table.getSortKey(l.selection, entry.row.Row); err != nil {
				return err
			}
			entry.valueRound = entry.row.valueRound
		}
		isBeforeSpare := len(l.spare) == 0 || bytes.Compare(entry.sortKey, l.spare[0].sortKey) >= 0
		if entry.sortKey != nil && isBeforeSpare && bytes.Compare(entry.sortKey, l.frontier) >= 0 {
			l.rows = append(l.rows, scannedRow{Row: entry.row.Row, sortKey: entry.sortKey})
		}
	}
	sortRows(l.rows, Descending)
	l.rows = l.rows[:min(len(l.rows), l.limit)]
	return nil
}

func findScannedIndex(schema *rowcodec.Schema, selection *protocol.Selection) *rowcodec.Index {
	return schema.FindIndex(binary.BigEndian.Uint32(selection.Lower))
}

// getSortKey returns the suffix under which selection holds row, or nil if it does not.
func (t *rowTable) getSortKey(selection *protocol.Selection, row Row) (_ []byte, err error) {
	if row.Value == nil {
		return nil, nil
	}
	key := row.Key
	if index := findScannedIndex(t.schema, selection); index != t.schema.Primary {
		if t.values, err = t.schema.DecodeRow(t.values[:0], row.Value); err != nil {
			return nil, err
		}
		key, _ = t.schema.AppendIndexKey(make([]byte, 0, 2*len(key)), index, t.values)
	}
	if !selection.ContainsKey(key) {
		return nil, nil
	}
	if isMatch, err := t.evaluator.Match(t.schema, selection.Filter, row.Value); !isMatch {
		return nil, err
	}
	return key[selection.VectorLength:], nil
}
