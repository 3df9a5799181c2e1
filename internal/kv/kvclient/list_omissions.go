package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// omitsWholeTransactions reports whether no other read of s shows a write of a transaction that a
// truncated list has left out. The reads from listValidatedReads must be unchanged, or be passed as
// committedReads: a commit compares only values, which may result from such a write and a later one.
func (s *ReadSet) omitsWholeTransactions(ctx context.Context, committedReads ...*recordedRead) (bool, error) {
	if s.client.GetClusterVersion() < clusterversion.V3 { // Older stores name no writers.
		return true, nil
	}
	for _, d := range s.listTruncatedLists() {
		writerIDs, isKnown, err := d.findOmittedWriters(ctx)
		if !isKnown {
			return false, err
		}
		if len(writerIDs) == 0 {
			continue
		}
		checkedReads := slices.Clone(committedReads)
		// A transaction that was applied anywhere before the list began is in the list.
		for _, read := range s.reads[d.readCount:] {
			if read.list != d {
				read.cursor, read.version = s.client.lists.cursors.findCursor(read.cursor.GetLogId(), d.result.startTime), partitionVersion{}
				checkedReads = append(checkedReads, &read)
			}
		}
		if changed, _, err := s.client.findChangedReads(ctx, checkedReads, writerIDs...); err != nil || len(changed) > 0 {
			return false, err
		}
	}
	return true, nil
}

// rememberCursors saves the cursors that omitsWholeTransactions needs in the next attempt or query.
func (s *ReadSet) rememberCursors() {
	if len(s.listTruncatedLists()) > 0 {
		s.client.lists.cursors.addCursors(s.reads, time.Now())
	}
}

// listTruncatedLists returns the lists of s that may lack rows which have entered their ranges.
func (s *ReadSet) listTruncatedLists() (lists []*descendingList) {
	isListed := map[*descendingList]bool{}
	for index := range s.reads {
		if d := s.reads[index].list; d.isTruncated() && d.result != nil && !isListed[d] {
			lists, isListed[d] = append(lists, d), true
		}
	}
	return lists
}

// findOmittedWriters returns, sorted, the writers of the rows that may have entered the
// listed range since the list began and are not in d.rows, which takeRows has sorted.
func (d *descendingList) findOmittedWriters(ctx context.Context) (writerIDs []uint64, isKnown bool, err error) {
	client, pieces := d.reads.client, d.result.firstPieces
	checks := []*protocol.ListRange{newListRange(d.result.getListedRange(), 0)}
	requests := make([]*protocol.ReadRequest, len(pieces))
	for index, piece := range pieces {
		requests[index] = newListRequest(d.result.selection, piece.start, piece.end)
		step := requests[index].List
		step.LogId, step.Position = piece.cursor.GetLogId(), piece.cursor.GetPosition()
		step.PhantomChecks, step.ReportsWriters = checks, true
	}
	responses, err := client.readAll(ctx, requests, nil, func(op operation, index int) (*protocol.ReadResponse, error) {
		response := &protocol.ReadResponse{}
		if _, err := client.readInto(op, d.schema, requests[index], response); err != nil &&
			response.Failure.GetCode() != protocol.FailureCode_SPANS_PARTITIONS {
			return nil, err
		}
		return response, nil
	})
	if err != nil {
		return nil, false, err
	}
	check := phantomCheck{selection: d.result.selection}
	for index, response := range responses {
		if len(response.List.GetPhantoms()) != len(checks) || pieces[index].lacksChanges(requests[index], response) {
			return nil, false, nil
		}
		if err := check.addPhantoms(nil, response.List.Phantoms[0], 0); err != nil {
			return nil, false, err
		}
	}
	for _, entered := range check.phantoms {
		if _, isListed := slices.BinarySearchFunc(d.rows, entered.key, compareRowKey); !isListed {
			writerIDs = append(writerIDs, uint64(entered.writer))
		}
	}
	slices.Sort(writerIDs)
	return slices.Compact(writerIDs), true, nil
}

// listRangeReads returns all reads of s, with each truncated list as a read of its whole listed range.
func (s *ReadSet) listRangeReads() (reads []*recordedRead) {
	for index := range s.reads {
		if read := &s.reads[index]; !read.list.isTruncated() || read.list.result == nil {
			reads = append(reads, read)
		}
	}
	for _, d := range s.listTruncatedLists() {
		for _, page := range d.newPages(d.result.firstPieces, true) {
			reads = append(reads, &page)
		}
	}
	return reads
}

// getNextOpenListRows returns minOpenListRows for the next attempt, so that a scan
// whose caller has read past the rows of its list stays within them.
func (s *ReadSet) getNextOpenListRows() int {
	rowCount := s.minOpenListRows
	for _, d := range s.listTruncatedLists() {
		if len(d.rows) > d.result.limit {
			rowCount = max(rowCount, min(2*len(d.rows), (len(d.rows)+maxQueryKeys)/2))
		}
	}
	return rowCount
}
