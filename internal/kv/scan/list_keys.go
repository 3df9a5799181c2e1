package scan

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// keyScan finds the first keys of one range in one round, for all lists of that range.
type keyScan struct {
	selection                *protocol.Selection
	rowCount, shortScanCount int // The highest of its lists.

	keys     []scannedRow // Without values. The lists share it, and do not modify it.
	frontier []byte       // The keys are complete down to this suffix; nil for the whole range.
	err      error
	// The sums over all pieces.
	matchCount, examinedCount uint64
}

// planScans gives each list that needs keys, or may need them after this round, a scan in g.scans.
func (g *listGroup) planScans() {
	g.scans = g.scans[:0]
	scans := map[[3]string]*keyScan{}
	expectsCursorLoss := time.Since(g.cursorLossTime) < rescanDuration
	for _, l := range g.lists {
		if l.scan = nil; !l.needsScan && !expectsCursorLoss {
			continue
		}
		id := [3]string{string(l.selection.Lower), string(l.selection.Upper), string(l.selection.Filter)}
		if l.scan = scans[id]; l.scan == nil {
			l.scan = &keyScan{selection: l.selection}
			scans[id], g.scans = l.scan, append(g.scans, l.scan)
		}
		l.scan.rowCount = max(l.scan.rowCount, l.getWatchLimit())
		l.scan.shortScanCount = max(l.scan.shortScanCount, l.shortScanCount)
	}
}

func newListRange(selection *protocol.Selection, rowLimit int) *protocol.ListRange {
	return &protocol.ListRange{
		Lower: selection.Lower, Upper: selection.Upper, Filter: selection.Filter, RowLimit: uint32(rowLimit),
	}
}

// addKeys takes one piece's answer.
func (s *keyScan) addKeys(answer *protocol.ListKeys) {
	if answer.IsRefused {
		s.err = ErrNeedsPages
	}
	if bytes.Compare(answer.LastSuffix, s.frontier) > 0 {
		s.frontier = answer.LastSuffix
	}
	s.examinedCount += uint64(answer.ExaminedCount)
	s.keys = slices.Grow(s.keys, max(0, 2*min(s.rowCount, MaxRoundRows)-len(s.keys)))
	s.err = cmp.Or(s.err, protocol.VisitPackedRows(answer.Rows, func(row protocol.PackedRow) {
		s.matchCount++
		if found := newScannedRow(s.selection, Descending, row); !s.isPastFrontier(found) {
			s.keys = append(s.keys, found)
		}
	}))
}

func (s *keyScan) isPastFrontier(row scannedRow) bool {
	return bytes.Compare(row.sortKey, s.frontier) < 0
}

// sortKeys follows the last answer.
func (s *keyScan) sortKeys() {
	s.keys = slices.DeleteFunc(s.keys, s.isPastFrontier)
	sortRows(s.keys, Descending)
}
