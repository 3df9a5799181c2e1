package kvclient

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// listAnchor is the first list of a ReadSet, or the instant of a transaction's validated query. The rows of a busy seller's list are soon
// out of date, so the other reads are first validated at the list's instant.
type listAnchor struct {
	list      *descendingList // Nil if the query has left no reads to validate.
	pieces    []pieceCursor   // With cursors from before the instant.
	readCount int             // The reads that had ended when the list began.
}

func (s *ReadSet) countReads() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.reads)
}

func (s *ReadSet) setAnchor(anchor listAnchor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.anchor.pieces == nil {
		s.anchor = anchor
	}
}

// hasValidatedAnchor reports whether the first list is part of the query that RunReadOnlyQuery has validated.
func (s *ReadSet) hasValidatedAnchor() bool { return s.anchor.readCount < s.consistentCount }

// holdsAtAnchor reports whether all reads are known to have been current at the instant of the
// first list. A later read must be on one of that list's partitions, which have an earlier cursor.
func (s *ReadSet) holdsAtAnchor(ctx context.Context) (bool, error) {
	if s.anchor.pieces == nil {
		return false, nil
	}
	var others []*recordedRead
	var cursors map[uint64]*protocol.ChangeCursor
	for index := range s.reads {
		if s.hasValidatedAnchor() && index < s.consistentCount || s.anchor.list != nil && s.reads[index].list == s.anchor.list {
			continue
		}
		read := s.reads[index]
		if index >= s.anchor.readCount {
			if cursors == nil {
				cursors = s.anchor.indexCursors()
			}
			read.cursor, read.version = getEarlierCursor(
				read.cursor,
				cursors[read.cursor.GetLogId()],
			), partitionVersion{}
			if read.cursor == nil {
				return false, nil
			}
		}
		others = append(others, &read)
	}
	if len(others) == 0 {
		return true, nil
	}
	return s.client.areReadsUnchanged(ctx, others)
}

// hasReadOutsideAnchor reports whether a read after the first list is in none of its partitions, so that holdsAtAnchor fails.
func (s *ReadSet) hasReadOutsideAnchor() bool {
	if s.anchor.list == nil {
		return false
	}
	cursors := s.anchor.indexCursors()
	return slices.ContainsFunc(s.reads[s.anchor.readCount:], func(read recordedRead) bool {
		return read.list != s.anchor.list && cursors[read.cursor.GetLogId()] == nil
	})
}

// indexCursors returns the anchor's cursors by log id.
func (a *listAnchor) indexCursors() map[uint64]*protocol.ChangeCursor {
	cursors := map[uint64]*protocol.ChangeCursor{}
	for _, piece := range a.pieces {
		cursors[piece.cursor.GetLogId()] = piece.cursor
	}
	return cursors
}
