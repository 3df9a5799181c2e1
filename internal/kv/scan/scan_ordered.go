package scan

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Limits on one round of an ordered scan.
const (
	FirstRoundRows = 512
	MaxRoundRows   = 4096
	maxRoundBytes  = 4 << 20
	rareMatchKeys  = 200
)

// suffixOrderSource merges the partitions of a scan in index order.
//
// A round asks every partition for its first rows. A partition that has more
// says up to which suffix it is complete; the earliest of those suffixes is the
// round's frontier. The round delivers the rows up to the frontier, and the
// next starts after it. No state refers to a partition.
type suffixOrderSource struct {
	scanContext
	fetchCount      int
	shortRoundCount int // Rounds that delivered fewer rows than they aimed for.
	// isRarelyMatched makes the stores evaluate the filter on all rows in one pass,
	// since putting keys in order costs several times as much as reading them.
	isRarelyMatched bool
}

// round collects the first rows of all partitions.
type round struct {
	order     protocol.ScanOrder
	rowLimit  int
	byteLimit int

	mu            sync.Mutex
	rows          []scannedRow // Guarded by mu.
	byteCount     int          // Guarded by mu.
	frontier      []byte       // Nil while all rows are kept. Guarded by mu.
	examinedCount uint64       // Guarded by mu.
	matchCount    uint64       // Guarded by mu.
}

// fetchRows returns a number of rows that does not depend on the boundaries, because a transaction validates them all.
func (s *suffixOrderSource) fetchRows(neededCount int) (rows []scannedRow, isLast bool, err error) {
	rowLimit, byteLimit := min(neededCount, MaxRoundRows), maxRoundBytes
	if neededCount == 0 {
		rowLimit = min(FirstRoundRows<<min(s.fetchCount, 8), MaxRoundRows)
	}
	s.fetchCount++
	for !isLast && len(rows) < rowLimit && byteLimit >= 0 && (len(rows) == 0 || s.transaction != nil) {
		r := &round{order: s.order, rowLimit: rowLimit - len(rows), byteLimit: byteLimit}
		if isLast, err = s.runRound(r); err != nil {
			return nil, false, err
		}
		if byteLimit -= r.byteCount; rows == nil {
			rows = r.rows
		} else {
			rows = append(rows, r.rows...)
		}
	}
	return rows, isLast, nil
}

func (s *suffixOrderSource) runRound(r *round) (isLast bool, err error) {
	pieces, err := s.client.DivideSpan(s.ctx, s.selection.Start, s.selection.End)
	if err != nil {
		return false, err
	}
	// The keys of one hash vector are already in order.
	prefix := s.selection.Start
	filtersFirst := s.isRarelyMatched && len(prefix) < int(s.selection.VectorLength)
	scans := make([]*protocol.ScanRequest, len(pieces))
	for index, piece := range pieces {
		rowLimit := r.rowLimit
		if !filtersFirst {
			rowLimit = estimatePieceRows(
				s.selection,
				rowLimit,
				getSpanShare(prefix, piece.Start, piece.End),
				s.shortRoundCount,
			)
		}
		scans[index] = &protocol.ScanRequest{
			Selection: s.selection.WithSpan(
				piece.Start,
				piece.End,
			),
			Order:        s.order,
			RowLimit:     uint32(rowLimit),
			FiltersFirst: filtersFirst,
		}
	}
	start := time.Now()
	// Only readPage marks a request with the account's share of the stores.
	if len(scans) > 1 && len(scans) <= kvclient.MaxRequestsAtOnce && s.statement.GetStoreShare().Percent == 0 {
		if scans, err = s.readFirstPages(r, scans); err != nil {
			return false, err
		}
	}
	spent := time.Since(start)
	if err := kvclient.RunUntilError(
		len(scans),
		func(index int) error { return s.readPiece(r, scans[index], spent) },
	); err != nil {
		return false, err
	}
	if r.trimRows(); len(r.rows) < r.rowLimit {
		s.shortRoundCount++
		s.isRarelyMatched = s.isRarelyMatched || isRarelyMatched(s.selection, r.matchCount, r.examinedCount)
	}
	s.recordPages(&pageReads{}, uint64(len(r.rows)), r.rows)
	if err := s.recordOrderedRows(r.rows, r.frontier, r.examinedCount); err != nil || r.frontier == nil {
		return true, err
	}
	s.selection.StartAfterSuffix(s.order, r.frontier)
	return bytes.Compare(s.selection.Lower, s.selection.Upper) >= 0, nil
}

// isRarelyMatched reports whether the filter of selection has accepted fewer than one key in rareMatchKeys.
func isRarelyMatched(selection *protocol.Selection, matchCount, examinedCount uint64) bool {
	return len(selection.Filter) > 0 && matchCount*rareMatchKeys < examinedCount
}

// estimatePieceRows returns how many rows to ask of a piece with a share of the hash vectors, to find the
// first rowCount rows of all. Hashing makes its part Poisson distributed; the estimate is three standard
// deviations above the mean, and grows with each round that was short.
func estimatePieceRows(selection *protocol.Selection, rowCount int, share float64, shortRoundCount int) int {
	mean := share * float64(rowCount)
	if len(selection.Filter) == 0 {
		mean *= 2 // Such keys are cheap, and a piece that has just applied a batch has more of the newest.
	}
	return min(rowCount, (int(mean+3*math.Sqrt(mean))+2)<<min(2*shortRoundCount, 12))
}

// getSpanShare returns the part of the hash vectors under prefix that [start, end) has.
func getSpanShare(prefix, start, end []byte) float64 {
	getPosition := func(key []byte) float64 {
		rest, hasPrefix := bytes.CutPrefix(key, prefix)
		if !hasPrefix {
			return 1
		}
		var hash [8]byte
		copy(hash[:], rest)
		return float64(binary.BigEndian.Uint64(hash[:])) / (1 << 64)
	}
	return getPosition(end) - getPosition(start)
}

// readFirstPages reads a page of all scans at once and returns those that are unfinished.
func (s *suffixOrderSource) readFirstPages(r *round, scans []*protocol.ScanRequest) ([]*protocol.ScanRequest, error) {
	requests := make([]*protocol.ReadRequest, len(scans))
	for index, scan := range scans {
		requests[index] = s.newPageRequest(scan)
	}
	pages := pageReads{reads: make([]RecordedRead, 0, len(scans))}
	err := s.client.tryCurrentReads(s.ctx, requests, func(index int, response *protocol.ReadResponse) error {
		rows, err := s.decodePage(nil, &pages, requests[index], response)
		if err != nil {
			return err
		}
		r.addPage(rows, response)
		scans[index].Selection.Start = response.ResumeKey
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.recordPages(&pages, 0, nil)
	return slices.DeleteFunc(scans, isFinished), nil
}

func isFinished(scan *protocol.ScanRequest) bool {
	return bytes.Compare(scan.Selection.Start, scan.Selection.End) >= 0
}

func (s *suffixOrderSource) readPiece(r *round, scan *protocol.ScanRequest, spent time.Duration) error {
	for ; !isFinished(scan); spent = 0 {
		if frontier := r.getFrontier(); frontier != nil {
			scan.Selection.EndAtSuffix(s.order, frontier)
		}
		var pages pageReads
		rows, response, err := s.readPage(nil, &pages, scan, spent)
		if err != nil {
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

// addPage takes ownership of rows.
func (r *round) addPage(rows []scannedRow, response *protocol.ReadResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := response.LastSuffix; len(last) > 0 && !r.isPastFrontier(last) {
		r.frontier = last
	}
	rows = slices.DeleteFunc(rows, func(row scannedRow) bool { return r.isPastFrontier(row.sortKey) })
	for index := range rows {
		r.byteCount += len(rows[index].Value)
	}
	if r.rows == nil {
		r.rows = rows
	} else {
		r.rows = append(r.rows, rows...)
	}
	r.examinedCount, r.matchCount = r.examinedCount+response.ExaminedCount, r.matchCount+response.RowCount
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
		if r.byteCount += len(row.Value); index+1 == r.rowLimit || r.byteCount > r.byteLimit {
			clear(r.rows[index+1:])
			r.rows, r.frontier = r.rows[:index+1], row.sortKey
			if r.byteCount > maxAliasedPageBytes {
				r.frontier = bytes.Clone(r.frontier)
			}
			return
		}
	}
}

// recordOrderedRows extends the transaction's check of an ordered scan over rows, which are all
// that s.selection has up to frontier, or to its end if that is nil. keyCount bounds their keys.
func (s *scanContext) recordOrderedRows(rows []scannedRow, frontier []byte, keyCount uint64) error {
	t := s.transaction
	if t == nil {
		return nil
	}
	if s.orderedCheck == nil {
		s.orderedCheck = &protocol.RangeCheck{
			Selection: s.selection.WithSpan(s.selection.Start, s.selection.End),
			Digest:    &protocol.Digest{HashKey: s.hashKey},
		}
		s.countKeys = t.RecordRange(s.schema, s.orderedCheck, true)
	}
	check := s.orderedCheck
	switch {
	case frontier != nil:
		check.Selection.EndAtSuffix(s.order, bytes.Clone(frontier)) // Otherwise the check would retain the whole page.
	case s.order == Descending:
		check.Selection.Lower = s.selection.Lower
	default:
		check.Selection.Upper = s.selection.Upper
	}
	for _, row := range rows {
		check.Digest.AddRow(row.Key, row.Value)
	}
	return s.countKeys(s.ctx, keyCount)
}

func (s *suffixOrderSource) close() {}
