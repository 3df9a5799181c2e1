package kvclient

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

// Limits on one round of an ordered scan.
const (
	firstRoundRows = 512
	maxRoundRows   = 4096
	maxRoundBytes  = 4 << 20
	// Busy pieces apply their inserts in batches, so one may have all the newest rows.
	// Asking for this many rows, in all and from one piece, costs less than a second round.
	cheapRoundRows = 320
	cheapPieceRows = 24
)

// suffixOrderSource merges the partitions of a scan in index order.
//
// A round asks every partition for its first rows. A partition that has more
// says up to which suffix it is complete; the earliest of those suffixes is the
// round's frontier. The round delivers the rows up to the frontier, and the
// next starts after it. No state refers to a partition.
type suffixOrderSource struct {
	scanContext
	roundCount      int
	shortRoundCount int // Rounds that delivered fewer rows than they aimed for.
}

// round collects the first rows of all partitions.
type round struct {
	order    protocol.ScanOrder
	rowLimit int

	mu            sync.Mutex
	rows          []scannedRow // Guarded by mu.
	byteCount     int          // Guarded by mu.
	frontier      []byte       // Nil while all rows are kept. Guarded by mu.
	examinedCount uint64       // Guarded by mu.
}

func (s *suffixOrderSource) fetchRows(neededCount int) (rows []scannedRow, isLast bool, err error) {
	pieces, err := s.client.DivideSpan(s.ctx, s.selection.Start, s.selection.End)
	if err != nil {
		return nil, false, err
	}
	r := &round{order: s.order, rowLimit: min(neededCount, maxRoundRows)}
	if neededCount == 0 {
		r.rowLimit = min(firstRoundRows<<min(s.roundCount, 8), maxRoundRows)
	}
	// Skew or a filter makes later rounds ask for more.
	pieceLimit := min(estimatePieceRows(r.rowLimit, len(pieces))<<min(2*s.shortRoundCount, 12), maxRoundRows)
	scans := make([]*protocol.ScanRequest, len(pieces))
	for index, piece := range pieces {
		scans[index] = &protocol.ScanRequest{Selection: s.selection.WithSpan(piece.Start, piece.End), Order: s.order, RowLimit: uint32(pieceLimit)}
	}
	start := time.Now()
	if len(scans) > 1 && len(scans) <= maxRequestsAtOnce {
		if scans, err = s.readFirstPages(r, scans); err != nil {
			return nil, false, err
		}
	}
	spent := time.Since(start)
	if err := runUntilError(len(scans), func(index int) error { return s.readPiece(r, scans[index], spent) }); err != nil {
		return nil, false, err
	}
	r.trimRows()
	if s.roundCount++; len(r.rows) < r.rowLimit {
		s.shortRoundCount++
	}
	s.recordRound(r)
	s.recordPages(&pageReads{}, uint64(len(r.rows)), r.rows)
	if r.frontier == nil {
		return r.rows, true, nil
	}
	s.selection.StartAfterSuffix(s.order, r.frontier)
	return r.rows, bytes.Compare(s.selection.Lower, s.selection.Upper) >= 0, nil
}

// estimatePieceRows returns a number of the first rowCount rows that a piece seldom
// reaches. Hashing makes its share Poisson distributed; the estimate is three standard
// deviations above the mean of a piece that is half as wide again as the average.
func estimatePieceRows(rowCount, pieceCount int) int {
	mean := 1.5 * float64(rowCount) / float64(pieceCount)
	return min(rowCount, max(int(mean+3*math.Sqrt(mean))+2, min(cheapPieceRows, cheapRoundRows/pieceCount)))
}

// readFirstPages reads a page of all scans at once and returns those that are unfinished.
func (s *suffixOrderSource) readFirstPages(r *round, scans []*protocol.ScanRequest) ([]*protocol.ScanRequest, error) {
	requests := make([]*protocol.ReadRequest, len(scans))
	for index, scan := range scans {
		requests[index] = s.newPageRequest(scan)
	}
	var rows []scannedRow
	pages := pageReads{reads: make([]recordedRead, 0, len(scans))}
	for index, response := range s.client.tryReads(s.ctx, requests) {
		if response == nil {
			continue
		}
		var err error
		if rows, err = s.decodePage(rows[:0], &pages, requests[index], response); err != nil {
			return nil, err
		}
		r.addPage(rows, response)
		scans[index].Selection.Start = response.ResumeKey
	}
	s.recordPages(&pages, 0, nil)
	return slices.DeleteFunc(scans, isFinished), nil
}

func isFinished(scan *protocol.ScanRequest) bool {
	return bytes.Compare(scan.Selection.Start, scan.Selection.End) >= 0
}

func (s *suffixOrderSource) readPiece(r *round, scan *protocol.ScanRequest, spent time.Duration) error {
	var rows []scannedRow
	for ; !isFinished(scan); spent = 0 {
		if frontier := r.getFrontier(); frontier != nil {
			scan.Selection.EndAtSuffix(s.order, frontier)
		}
		var response *protocol.ReadResponse
		var err error
		var pages pageReads
		if rows, response, err = s.readPage(rows[:0], &pages, scan, spent); err != nil {
			return err
		}
		s.recordPages(&pages, 0, nil)
		r.addPage(rows, response)
		scan.Selection.Start = response.ResumeKey
	}
	return nil
}

func (r *round) getFrontier() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.frontier
}

func (r *round) addPage(rows []scannedRow, response *protocol.ReadResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := response.LastSuffix; len(last) > 0 && !r.isPastFrontier(last) {
		r.frontier = last
	}
	for _, row := range rows {
		if !r.isPastFrontier(row.sortKey) {
			r.rows = append(r.rows, row)
			r.byteCount += len(row.Value)
		}
	}
	r.examinedCount += response.ExaminedCount
	if len(r.rows) > max(4*r.rowLimit, 1024) || r.byteCount > 2*maxRoundBytes {
		r.trimRows()
	}
}

func (r *round) isPastFrontier(suffix []byte) bool {
	return r.frontier != nil && r.order.CompareSuffixes(suffix, r.frontier) > 0
}

// trimRows sorts the rows and keeps those within the frontier and the limits.
func (r *round) trimRows() {
	r.rows = slices.DeleteFunc(r.rows, func(row scannedRow) bool { return r.isPastFrontier(row.sortKey) })
	sortRows(r.rows, r.order)
	r.byteCount = 0
	for index, row := range r.rows {
		if r.byteCount += len(row.Value); index+1 == r.rowLimit || r.byteCount > maxRoundBytes {
			clear(r.rows[index+1:])
			r.rows, r.frontier = r.rows[:index+1], row.sortKey
			return
		}
	}
}

// recordRound adds a range check that covers exactly the round's rows.
func (s *suffixOrderSource) recordRound(r *round) {
	if s.transaction == nil {
		return
	}
	check := &protocol.RangeCheck{Selection: s.selection.WithSpan(s.selection.Start, s.selection.End), Digest: &protocol.Digest{}}
	if r.frontier != nil {
		r.frontier = bytes.Clone(r.frontier) // Otherwise the check would retain the whole page.
		check.Selection.EndAtSuffix(s.order, r.frontier)
	}
	for _, row := range r.rows {
		check.Digest.AddRow(row.Key, row.Value)
	}
	s.transaction.recordRange(s.schema, check)
	s.transaction.size.scannedKeyCount += r.examinedCount
}

func (s *suffixOrderSource) close() {}
