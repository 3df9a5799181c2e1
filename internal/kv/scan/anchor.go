package scan

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// listAnchor is the first list of a ReadSet, or the instant of a transaction's validated query. The rows of a busy seller's list are soon
// out of date, so the other reads are first validated at the list's instant.
type listAnchor struct {
	List      *descendingList // Nil if the query has left no reads to validate.
	Pieces    []pieceCursor   // With cursors from before the instant.
	readCount int             // The reads that had ended when the list began.
}

func (s *ReadSet) countReads() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.Reads)
}

func (s *ReadSet) setAnchor(anchor listAnchor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Anchor.Pieces == nil {
		s.Anchor = anchor
	}
}

// HasValidatedAnchor reports whether the first list is part of the query that RunReadOnlyQuery has validated.
func (s *ReadSet) HasValidatedAnchor() bool { return s.Anchor.readCount < s.ConsistentCount }

// HoldsAtAnchor reports whether all reads are known to have been current at the instant of the
// first list. A later read must be on one of that list's partitions, which have an earlier cursor.
func (s *ReadSet) HoldsAtAnchor(ctx context.Context) (bool, error) {
	if s.Anchor.Pieces == nil {
		return false, nil
	}
	var others []*RecordedRead
	var cursors map[uint64]*protocol.ChangeCursor
	for index := range s.Reads {
		if s.HasValidatedAnchor() && index < s.ConsistentCount || s.Anchor.List != nil && s.Reads[index].list == s.Anchor.List {
			continue
		}
		read := s.Reads[index]
		if index >= s.Anchor.readCount {
			if cursors == nil {
				cursors = s.Anchor.indexCursors()
			}
			read.cursor, read.Version = getEarlierCursor(
				read.cursor,
				cursors[read.cursor.GetLogId()],
			), PartitionVersion{}
			if read.cursor == nil {
				return false, nil
			}
		}
		others = append(others, &read)
	}
	if len(others) == 0 {
		return true, nil
	}
	return s.Client.areReadsUnchanged(ctx, others)
}

// HasReadOutsideAnchor reports whether a read after the first list is in none of its partitions, so that HoldsAtAnchor fails.
func (s *ReadSet) HasReadOutsideAnchor() bool {
	if s.Anchor.List == nil {
		return false
	}
	cursors := s.Anchor.indexCursors()
	return slices.ContainsFunc(s.Reads[s.Anchor.readCount:], func(read RecordedRead) bool {
		return read.list != s.Anchor.List && cursors[read.cursor.GetLogId()] == nil
	})
}

// indexCursors returns the anchor's cursors by log id.
func (a *listAnchor) indexCursors() map[uint64]*protocol.ChangeCursor {
	cursors := map[uint64]*protocol.ChangeCursor{}
	for _, piece := range a.Pieces {
		cursors[piece.cursor.GetLogId()] = piece.cursor
	}
	return cursors
}

// NewAnchoredSet returns a set of earlierReads, which preceded a validated query whose instant follows the cursors of pieces.
func (c *Reader) NewAnchoredSet(earlierReads []RecordedRead, pieces []pieceCursor) *ReadSet {
	return &ReadSet{Client: c, Reads: earlierReads, Anchor: listAnchor{Pieces: pieces, readCount: len(earlierReads)}}
}

// NewOptimisticSet returns an empty set.
func (c *Reader) NewOptimisticSet() *ReadSet { return &ReadSet{Client: c} }
