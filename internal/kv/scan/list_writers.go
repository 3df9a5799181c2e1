package scan

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// phantom is a row that may have entered a list's range.
type phantom struct {
	key     []byte
	sortKey []byte // As written, or the highest of the range if the store does not know it.
	piece   *listPiece
	writer  protocol.WriterID
	value   []byte // The row as of listSnapshot.timestamp, if the store has sent it.
}

// phantomCheck finds the rows that enter one range in one round, for all lists of that range.
type phantomCheck struct {
	listRange *protocol.ListRange
	selection *protocol.Selection // Of one of its lists.
	// The lists share these, and do not modify them.
	phantoms []phantom
	byWriter map[protocol.WriterID][]phantom
}

// rowWrite is a write of a row by a transaction that may have written others of the span.
type rowWrite struct {
	writer protocol.WriterID
	round  int // The round that reported it.
}

// writerTracker finds the rows that a list lacks of the transactions that it shows.
//
// A list shows a transaction that has written a watched row, or that was applied in one piece before the
// scan reached that piece. Each of its writes is prepared before any is applied, so the round after the
// one that makes it shown reports all its rows that the scan has missed. Those are watched too, which can
// show further transactions. Every other transaction is left out as a whole, so a list does not follow
// a stream of inserts.
type writerTracker struct {
	scanRound int
	// scanWriters is the two-phase commits that were applied in the round of the scan or shortly before.
	// It is nil if they are unknown: any that the next round reports may then be one.
	scanWriters map[protocol.WriterID]bool
	// hasReadPages says that the scan read a piece more than once, so that the same holds for every writer.
	hasReadPages   bool
	hasCheckedScan bool // A round has followed the scan.
	shownWriters   map[protocol.WriterID]bool
	checks         []*phantomCheck // Those since the scan that have phantoms.
}

// addCheck takes the outcome of a round.
func (t *writerTracker) addCheck(check *phantomCheck) {
	if len(check.phantoms) > 0 {
		t.checks = append(t.checks, check)
	}
	if t.hasCheckedScan {
		return
	}
	t.hasCheckedScan = true
	for id := range check.byWriter {
		if t.hasReadPages || id.IsTwoPhase() && (t.scanWriters == nil || t.scanWriters[id]) {
			t.addShownWriter(id)
		}
	}
}

func (t *writerTracker) addShownWriter(id protocol.WriterID) {
	if t.shownWriters == nil {
		t.shownWriters = map[protocol.WriterID]bool{}
	}
	t.shownWriters[id] = true
}

// addOverwrittenWriters shows the transactions that wrote a key before a shown one did. The key need not be
// watched: a transaction that moves an entry of a global index deletes the one that its predecessor inserted.
func (t *writerTracker) addOverwrittenWriters(table *rowTable) {
	for shownCount := 0; shownCount < len(t.shownWriters); {
		shownCount = len(t.shownWriters)
		for _, writes := range table.writes {
			isOverwritten := false
			for _, write := range slices.Backward(writes) {
				if isOverwritten = isOverwritten || t.shownWriters[write.writer]; isOverwritten {
					t.addShownWriter(write.writer)
				}
			}
		}
	}
}

// findMissingRows returns the rows of shown transactions that are not watched, and precede
// the spare ones. It may repeat one.
func (t *writerTracker) findMissingRows(table *rowTable, watched []listEntry, spare []scannedRow) (missing []phantom) {
	if len(t.checks) == 0 {
		return nil
	}
	table.markCount++
	for _, entry := range watched {
		entry.row.mark = table.markCount
		for _, write := range table.writes[string(entry.row.Key)] {
			t.addShownWriter(write.writer)
		}
	}
	t.addOverwrittenWriters(table)
	for id := range t.shownWriters {
		for _, check := range t.checks {
			for _, entered := range check.byWriter[id] {
				if len(spare) > 0 && bytes.Compare(entered.sortKey, spare[0].sortKey) <= 0 {
					continue
				}
				if row := table.rows[string(entered.key)]; row == nil || row.mark != table.markCount {
					missing = append(missing, entered)
				}
			}
		}
	}
	return missing
}

// planChecks gives each list that watches rows a check in g.checks. A list that holds
// all writes gets one also while it scans, because a hold covers the ranges of its round.
func (g *listGroup) planChecks() {
	type checkID struct {
		lower, upper, filter string
		omitsSingleWrites    bool
	}
	g.checks = g.checks[:0]
	checks := map[checkID]*phantomCheck{}
	for _, l := range g.lists {
		holdsAllWrites := g.holdID != 0 && l.hasChangedKeys
		if l.check = nil; l.needsScan && !holdsAllWrites {
			continue
		}
		listRange := newListRange(l.selection, 0)
		if bytes.Compare(l.frontier, listRange.Lower) > 0 {
			listRange.Lower = l.frontier
		}
		listRange.OmitsSingleWrites = !l.checksPhantoms && !l.mayLackMovedRows && !holdsAllWrites
		id := checkID{string(listRange.Lower), string(listRange.Upper), string(listRange.Filter), listRange.OmitsSingleWrites}
		if l.check = checks[id]; l.check == nil {
			l.check = &phantomCheck{listRange: listRange, selection: l.selection}
			checks[id], g.checks = l.check, append(g.checks, l.check)
		}
	}
}

// addPhantoms takes one piece's answer. Before cluster version 3 that may name
// no writers, and all its rows then count as those of one request of the round.
func (c *phantomCheck) addPhantoms(piece *listPiece, answer *protocol.ListKeys, round int, hasTimestamp bool) error {
	return protocol.VisitPackedRows(answer.GetRows(), func(row protocol.PackedRow) {
		if hasTimestamp {
			c.phantoms = append(c.phantoms, phantom{key: row.Key, sortKey: newScannedRow(c.selection, Descending, row).sortKey, value: row.Value})
			return
		}
		writer, _ := protocol.ReadWriterID(row.Value)
		entered := phantom{
			key: row.Key, sortKey: newScannedRow(c.selection, Descending, row).sortKey, piece: piece,
			writer: cmp.Or(writer, protocol.NewLocalWriterID(0, uint64(round))),
		}
		if c.byWriter == nil {
			c.byWriter = map[protocol.WriterID][]phantom{}
		}
		c.phantoms, c.byWriter[entered.writer] = append(c.phantoms, entered), append(c.byWriter[entered.writer], entered)
	})
}

// takeWriters records who has written the rows of a piece since its cursor.
func (g *listGroup) takeWriters(result *protocol.ListResult) error {
	if g.isCursorLost {
		g.scanWriters = nil
	} else if g.scanWriters != nil {
		for _, id := range result.TwoPhaseWriterIds {
			g.scanWriters[protocol.WriterID(id)] = true
		}
	}
	return protocol.VisitPackedRows(result.SharedWrites, func(row protocol.PackedRow) {
		id, _ := protocol.ReadWriterID(row.Value)
		g.writes[string(row.Key)] = append(g.writes[string(row.Key)], rowWrite{id, g.round})
	})
}

// forgetWriters drops what was reported before the scans of all lists.
func (g *listGroup) forgetWriters() {
	firstRound := g.round
	for _, l := range g.lists {
		if !l.needsScan {
			firstRound = min(firstRound, l.writers.scanRound)
		}
	}
	for key, writes := range g.writes {
		if index := slices.IndexFunc(writes, func(w rowWrite) bool { return w.round >= firstRound }); index < 0 {
			delete(g.writes, key)
		} else if index > 0 {
			g.writes[key] = writes[index:]
		}
	}
}
