package scan

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// listSnapshot is the instant at which a group reads the lists that one round has scanned. The leaders
// compute the rows of that instant from their logs of changes. See journal/list-snapshots.md.
//
// Invariant: each piece's cursor is that of the scan, and timestamp is the sender's clock after it. So a row that is in
// a range at timestamp was found by the scan or is a phantom, and a write that a piece applies after its answer is later.
// Other lists therefore wait until all lists of the snapshot have ended, or get another group.
type listSnapshot struct {
	// timestamp is zero while no list reads. startTimestamp is its first value.
	timestamp, startTimestamp hlc.Timestamp
	roundCount                int // Since the scan.
	timestampCount            int
	// isWriterShown has the two-phase commits that the pieces have reported at timestamp.
	isWriterShown map[uint64]bool
	// hasPartialWriter says that two pieces disagree on one of those. With lease reads, a deposed leader can serve a late apply timestamp.
	hasPartialWriter bool
}

// getListTimestamp returns a nonzero timestamp that follows every write which a response has shown.
func (c *Reader) getListTimestamp() hlc.Timestamp { return max(c.Config.Pool.GetClock().Get(), 1) }

func (l *list) isReading() bool { return !l.needsScan }

func (s *listSnapshot) completeStep(step *protocol.ListStep) {
	step.KeepsValues, step.Timestamp, step.StartTimestamp = true, uint64(s.timestamp), uint64(s.startTimestamp)
	if s.timestamp == 0 {
		step.LogId, step.Position = 0, 0
	}
}

func (s *listSnapshot) takeResponse(piece *listPiece, request *protocol.ReadRequest, response *protocol.ReadResponse) {
	piece.latest = pieceCursor{piece.start, piece.end, response.ChangeCursor, getVersion(request, response)}
	if s.timestamp == 0 {
		return
	}
	if piece.isChecked, piece.version = true, getCommonVersion(piece.version, piece.latest.version); response.List.IsCursorLost {
		piece.cursor = response.ChangeCursor // Either the piece has applied nothing, or the lists scan again.
	}
	s.addWriters(response.List.TwoPhaseWriterIds, true)
	s.addWriters(response.List.OmittedWriterIds, false)
}

func (s *listSnapshot) addWriters(ids []uint64, isShown bool) {
	for _, id := range ids {
		if wasShown, isKnown := s.isWriterShown[id]; isKnown && wasShown != isShown {
			s.hasPartialWriter = true
		} else if s.isWriterShown == nil {
			s.isWriterShown = map[uint64]bool{}
		}
		s.isWriterShown[id] = isShown
	}
}

// startSnapshot follows the scan of the group's lists.
func (g *listGroup) startSnapshot() {
	timestamp := g.client.getListTimestamp()
	*g.snapshot = listSnapshot{timestamp: timestamp, startTimestamp: timestamp}
}

// advanceSnapshot is advanceLists for a group that has a listSnapshot.
func (g *listGroup) advanceSnapshot() {
	g.snapshot.roundCount++
	var cursors []pieceCursor
	g.endLists(func(l *list) (isDone bool, err error) {
		if !l.isReading() {
			return false, nil
		} else if isDone, err = l.evaluateSnapshot(&g.rowTable, g.snapshot.hasPartialWriter); isDone && cursors == nil {
			cursors = g.listCursors()
		}
		l.lastPieces = cursors
		return isDone, err
	})
	if !slices.ContainsFunc(g.lists, (*list).isReading) {
		g.finishScans()
	} else if !slices.ContainsFunc(g.lists, func(l *list) bool { return l.isReading() && !l.needsLaterTimestamp }) {
		g.raiseTimestamp()
	}
}

// finishScans ends the snapshot, and starts one for the lists that the round has scanned.
func (g *listGroup) finishScans() {
	*g.snapshot = listSnapshot{}
	clear(g.rows)
	for _, piece := range g.pieces {
		if piece.isChecked = false; len(g.scans) > 0 { // A round with scans asks every piece.
			piece.pieceCursor = piece.latest
		}
	}
	if len(g.scans) == 0 {
		return
	}
	cursors := g.listCursors()
	g.endLists(func(l *list) (bool, error) {
		if l.scan == nil {
			return false, nil
		}
		l.firstPieces = cursors
		return false, l.finishScan(&g.rowTable)
	})
	if slices.ContainsFunc(g.lists, (*list).isReading) {
		g.startSnapshot()
	}
}

// raiseTimestamp reads all rows again at a timestamp that follows the writes which were ambiguous.
func (g *listGroup) raiseTimestamp() {
	s := g.snapshot
	s.timestamp, s.isWriterShown, s.hasPartialWriter = g.client.getListTimestamp(), nil, false
	s.timestampCount++
	for _, piece := range g.pieces {
		piece.isChecked = false
	}
	for _, row := range g.rows {
		row.Value, row.valueRound = nil, 0
	}
	for _, l := range g.lists {
		// The first repetition follows the transactions that were prepared during the scan.
		l.hasChangedKeys = l.hasChangedKeys || l.needsLaterTimestamp && s.timestampCount > 2
		for index := range l.spare {
			if l.spare[index].Value != nil { // Only then is the slice not shared.
				l.spare[index].Value = nil
			}
		}
	}
}

// detachDelayedLists keeps the lists whose snapshot needs further rounds, and gives the others a new group.
// The caller holds listScheduler.mu.
func (g *listGroup) detachDelayedLists() {
	needsScan := func(l *list) bool { return l.needsScan }
	if g.snapshot.roundCount == 0 || !slices.ContainsFunc(g.lists, needsScan) {
		return
	}
	next := g.client.newListGroup(g.schema, g.span, true)
	next.waiting, next.cursorLossTime, next.holdTime = slices.DeleteFunc(slices.Clone(g.lists), (*list).isReading), g.cursorLossTime, g.holdTime
	g.lists = slices.DeleteFunc(g.lists, needsScan)
	next.startShared(g.id)
	g.id = listGroupID{}
}

// evaluateSnapshot takes the outcome of a round that has read at a timestamp. It reports whether l.rows is the result.
func (l *list) evaluateSnapshot(table *rowTable, hasPartialWriter bool) (isDone bool, err error) {
	for l.addPhantoms(table); ; {
		isLocked, isAmbiguous, hasAllValues := false, hasPartialWriter, true
		for _, entry := range l.watched {
			isLocked, isAmbiguous = isLocked || entry.row.isLocked, isAmbiguous || entry.row.isAmbiguous
			hasAllValues = hasAllValues && entry.row.valueRound != 0
		}
		if l.needsLaterTimestamp = isAmbiguous && !isLocked; isLocked || isAmbiguous {
			l.changeCount++
		}
		if err := l.checkSize(); err != nil || isAmbiguous || !hasAllValues {
			return false, err
		}
		switch err := l.collectRows(table); {
		case err != nil:
			return false, err
		case len(l.rows) == l.limit || l.watchesWholeRange():
			return true, nil
		case len(l.spare) == 0:
			l.changeCount++
			l.startScan()
			return false, nil
		}
		l.spare = l.watchRows(table, l.spare, len(l.watched)-len(l.rows)+l.getWatchLimit())
	}
}

// addPhantoms watches the first rows that have entered the range, and makes the others spare ones.
func (l *list) addPhantoms(table *rowTable) {
	if len(l.check.phantoms) == 0 {
		return
	}
	rows := make([]scannedRow, len(l.check.phantoms))
	for index, entered := range l.check.phantoms {
		rows[index] = scannedRow{Row: Row{Key: entered.key, Value: entered.value}, sortKey: entered.sortKey}
	}
	sortRows(rows, Descending)
	if rest := l.watchRows(table, rows, l.getWatchLimit()); len(rest) > 0 {
		l.spare = slices.Concat(rest, l.spare)
		sortRows(l.spare, Descending)
	}
}
