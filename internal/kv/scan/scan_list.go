package scan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// listSource runs a descending scan with a limit as a list. Its rows need no further validation,
// unless the query has other reads.
//
// The lists of a seller with several pieces share their rounds. Any other list first reads its
// rows in pages, and is done if one response has them all.
type listSource struct {
	scanContext
	limit int
	// usesTimestamp is fixed before the first request, because the cluster version can rise during the list.
	usesTimestamp bool
	// isOpenEnded marks a scan without a limit, whose caller filters the rows itself. It is a list
	// if the caller stops within limit rows, and goes on as an ordered scan otherwise.
	isOpenEnded bool
	rest        rowSource          // Set if there may be further rows.
	op          kvclient.Operation // Starts with the first round.
}

func (s *listSource) fetchRows(neededCount int) (rows []scannedRow, isLast bool, err error) {
	if s.rest != nil {
		return s.rest.fetchRows(neededCount)
	}
	reads := s.list.reads
	if s.isOpenEnded {
		s.limit = max(s.limit, reads.minOpenListRows)
	}
	readCount := reads.countReads()
	l, err := s.runList(s.client.expectsApplyTimestamps())
	if errors.Is(err, errOldStore) {
		s.client.lists.timestampSupport.recordStores(true)
		l, err = s.runList(false)
	}
	if err != nil {
		return nil, false, err
	}
	if l.lastPieces == nil {
		reads.Abandon()
	} else {
		if !l.isOneResponse {
			s.client.lists.timestampSupport.recordStores(l.hasOldStore)
		}
		s.recordList(l, readCount)
	}
	if s.isOpenEnded && s.rest == nil && len(l.rows) == s.limit {
		rest := &suffixOrderSource{scanContext: s.scanContext, fetchCount: 1}
		rest.list = nil // Its pages are validated like the query's other reads.
		rest.selection = s.selection.WithSpan(s.selection.Start, s.selection.End)
		rest.selection.StartAfterSuffix(Descending, l.rows[s.limit-1].sortKey)
		s.rest = rest
	}
	return l.rows, s.rest == nil, s.recordInTransaction(l.rows)
}

// recordInTransaction adds the checks for the case that the commit cannot use the list's instant.
func (s *listSource) recordInTransaction(rows []scannedRow) error {
	if s.transaction == nil {
		return nil
	}
	var frontier []byte
	if len(rows) >= s.limit || s.rest != nil {
		frontier = rows[len(rows)-1].sortKey
	}
	keyCount := uint64(len(rows))
	if len(s.selection.Filter) > 0 {
		keyCount = MaxScannedKeys
	}
	return s.recordOrderedRows(rows, frontier, keyCount)
}

// cacheListedRow makes a later read of the returned row in the transaction give the listed version. A row
// that the list has only prefetched must not be cached, because the query's validation leaves it out.
func (s *Scanner) cacheListedRow(row Row) error {
	listedCount := 0
	if s.list != nil && s.list.result != nil {
		listedCount = len(s.list.result.rows)
	}
	if s.transaction == nil || s.returnedCount >= listedCount {
		return nil
	}
	return s.transaction.RecordListedRow(s.schema, row)
}

func (s *listSource) close() {}

// runList returns a list without lastPieces if the scan is too large to validate.
func (s *listSource) runList(usesTimestamp bool) (*list, error) {
	s.op = s.client.NewOperation(s.ctx)
	entry, err := s.client.FindRoute(&s.op, s.selection.Start)
	if err != nil {
		return nil, err
	}
	s.usesTimestamp = usesTimestamp
	l := &list{selection: s.selection, limit: s.limit, startTime: time.Now(), usesTimestamp: s.usesTimestamp}
	// A relay or a shared round would evaluate the filter outside the account's share of the stores.
	mayShare := len(s.selection.Filter) == 0 || s.statement.GetStoreShare().Percent == 0
	if mayShare && entry.End < string(s.selection.End) && len(s.selection.Start) > hashvector.GroupPrefixLength {
		if l, err = s.runSharedList(l); !errors.Is(err, ErrNeedsPages) {
			return l, err
		}
		// All lists of the round are about to read their own copies of the rows, from every piece at once.
		if err := s.memory.setCharge(l.expectedPageBytes); err != nil {
			return nil, err
		}
	}
	for isFirst := true; ; isFirst = false {
		g, err := s.readPages(l, isFirst)
		if g == nil || err != nil {
			return l, err
		}
		if isFirst { // Each page had a timeout of its own.
			s.op = s.client.NewOperation(s.ctx)
		}
		if err = s.waitForList(l, nil, func() { go g.run() }); !errors.Is(err, ErrNeedsPages) {
			return l, err
		}
	}
}

// waitForList calls start, which passes l to a group. relayed is as in waitForResult.
func (s *listSource) waitForList(l *list, relayed <-chan struct{}, start func()) error {
	// The group may still hold a canceled list when the caller reuses its buffers.
	l.selection, l.done = s.selection.CloneVT(), make(chan error, 1)
	s.client.lists.listCount.Inc()
	start()
	return s.convertTimeout(l, l.waitForResult(&s.op, relayed))
}

// convertTimeout returns err, or restarts the query on a snapshot if writes have delayed l.
func (s *listSource) convertTimeout(l *list, err error) error {
	if reads := s.list.reads; reads.requiresSnapshot && l.hasSeenChanges.Load() && sqlerror.HasCode(err, sqlerror.Retryable) {
		reads.Abandon() // A list does not fail because rows change.
		return errNewSnapshot
	}
	return err
}

// readPages finds the rows of l with an ordered scan. Unless they are the result, it returns a
// group of its own that watches them. Only the first attempt may visit more keys than a query
// validates, because the logs of changes may not last as long as such a scan.
func (s *listSource) readPages(l *list, isFirst bool) (*listGroup, error) {
	l.watched = nil // No account covers the rows of a group that l has left.
	pages := &ReadSet{Client: s.client, hasNoKeyLimit: isFirst}
	source := &suffixOrderSource{scanContext: s.scanContext, isRarelyMatched: l.isRarelyMatched}
	source.ctx, source.transaction, source.list = pages.Attach(s.ctx), nil, nil
	source.selection = s.selection.WithSpan(s.selection.Start, s.selection.End)
	rowCount, byteCount, isLast := l.limit, 0, false
	if l.scanCount > 0 {
		rowCount = l.getWatchLimit()
	}
	for l.rows = nil; !isLast && len(l.rows) < rowCount; {
		rows, isLastRound, err := source.fetchRows(rowCount - len(l.rows))
		if err != nil {
			return nil, err
		}
		if isLast = isLastRound; l.rows == nil {
			l.rows = rows
		} else {
			l.rows = append(l.rows, rows...)
		}
		if byteCount += countRowBytes(rows); byteCount > maxQueryBytes {
			if l.lastPieces = nil; !isLast {
				s.rest, source.transaction = source, s.transaction
			}
			return nil, nil
		}
	}
	switch {
	case pages.IsAbandoned() || pages.keyCount > MaxQueryKeys && len(l.rows) < l.limit:
		l.rows, l.lastPieces = l.rows[:min(len(l.rows), l.limit)], nil
		return nil, nil
	case pages.hasSingleVersion():
		page := &pages.Reads[0]
		l.lastPieces = []pieceCursor{
			{start: s.selection.Start, end: s.selection.End, cursor: page.cursor, version: page.Version},
		}
		l.rows, l.firstPieces, l.isOneResponse = l.rows[:min(len(l.rows), l.limit)], l.lastPieces, true
		return nil, nil
	}
	return s.newPrivateGroup(l, pages.Reads, isLast)
}

// newPrivateGroup returns a group in which l watches l.rows from the cursors of pages on.
func (s *listSource) newPrivateGroup(l *list, pages []RecordedRead, isWholeRange bool) (*listGroup, error) {
	g := s.client.newListGroup(s.schema, s.selection.CloneVT(), l.usesTimestamp)
	if err := g.updatePieces(); err != nil {
		return nil, err
	}
	isSeeded := make([]bool, len(g.pieces))
	for _, page := range pages {
		index := g.findPiece(page.Selection.Start)
		for ; index < len(g.pieces) && bytes.Compare(g.pieces[index].start, page.Selection.End) < 0; index++ {
			if piece := g.pieces[index]; isSeeded[index] {
				piece.cursor = getEarlierCursor(piece.cursor, page.cursor)
				piece.version = getCommonVersion(piece.version, page.Version)
			} else {
				piece.cursor, piece.version, isSeeded[index] = page.cursor, page.Version, true
			}
		}
	}
	l.startScan()
	isIndex := binary.BigEndian.Uint32(s.selection.Lower) != s.selection.TableId
	g.lists, l.firstPieces, l.mayLackMovedRows = []*list{l}, g.listCursors(), isIndex
	l.writers = writerTracker{scanRound: g.round, hasReadPages: true}
	var frontier []byte
	if !isWholeRange {
		frontier = l.rows[len(l.rows)-1].sortKey
	}
	l.startWatching(&g.rowTable, l.rows, frontier)
	if l.rows = nil; l.usesTimestamp {
		g.startSnapshot()
	}
	for index := range l.spare {
		l.spare[index].Value = nil // No round checks a spare row.
	}
	return g, nil
}

// getEarlierCursor returns nil unless both cursors are in one log.
func getEarlierCursor(left, right *protocol.ChangeCursor) *protocol.ChangeCursor {
	switch {
	case left.GetLogId() != right.GetLogId():
		return nil
	case left.GetPosition() < right.GetPosition():
		return left
	}
	return right
}

// getCommonVersion returns the unknown version unless both are equal.
func getCommonVersion(left, right PartitionVersion) PartitionVersion {
	if left != right {
		return PartitionVersion{}
	}
	return left
}

// isOnlyRead reports whether the list is its query's result, so that nothing is validated.
func (s *listSource) isOnlyRead() bool {
	return s.usesTimestamp && s.list.reads.HasOneScan && s.transaction == nil && !s.isOpenEnded && !s.schema.Table.HoldsIndexEntries
}

// recordList adds a page for each piece to the query's reads, of which readCount preceded the list.
func (s *listSource) recordList(l *list, readCount int) {
	if s.list.result = l; s.isOnlyRead() {
		s.list.reads.AddReads(uint64(len(l.rows)), countRowBytes(l.rows))
		return
	}
	pages := s.list.newPages(l.lastPieces, len(l.rows) < l.limit) // Those of a full list are not validated as ranges.
	s.list.reads.setAnchor(listAnchor{List: s.list, Pieces: l.firstPieces, readCount: readCount})
	s.list.reads.AddReads(uint64(len(l.rows)), countRowBytes(l.rows), pages...)
}

// getListedRange returns the part of the selection that the result of l covers, without a span.
func (l *list) getListedRange() *protocol.Selection {
	selection := l.selection.WithSpan(nil, nil)
	if len(l.rows) == l.limit {
		selection.EndAtSuffix(Descending, l.rows[l.limit-1].sortKey)
	}
	return selection
}

// newPages describes the result of the list as a read of each of pieces. It
// has a version only if the list has found the same one in all its rounds.
func (d *descendingList) newPages(pieces []pieceCursor, needsDigests bool) []RecordedRead {
	l, selection := d.result, d.result.getListedRange()
	pages := make([]RecordedRead, len(pieces))
	for index, piece := range pieces {
		pages[index] = RecordedRead{
			Schema: d.schema, Selection: selection.WithSpan(piece.start, piece.end), cursor: piece.cursor, list: d,
			HashKey: d.reads.Client.HashKey,
		}
		if len(l.firstPieces) == len(l.lastPieces) {
			pages[index].Version = getCommonVersion(l.firstPieces[index].version, l.lastPieces[index].version)
		}
	}
	for position := 0; needsDigests && position < len(l.rows); position++ {
		row := l.rows[position]
		index, _ := slices.BinarySearchFunc(pages[:len(pages)-1], row.Key, func(page RecordedRead, key []byte) int {
			return bytes.Compare(page.Selection.End, key)
		})
		pages[index].getDigest().AddRow(row.Key, row.Value)
	}
	return pages
}
