package scan

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// listAnchor is the first list of a ReadSet. The rows of a busy seller's list are soon
// out of date, so the other reads are first validated at the list's instant.
type listAnchor struct {
	List      *descendingList
	Pieces    []pieceCursor // With cursors from before the instant.
	readCount int           // The reads that had ended when the list began.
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

// HoldsAtAnchor reports whether all reads are known to have been current at the instant of the
// first list. A later read must be on one of that list's partitions, which have an earlier cursor.
func (s *ReadSet) HoldsAtAnchor(ctx context.Context) (bool, error) {
	if s.Anchor.Pieces == nil {
		return false, nil
	}
	var others []*RecordedRead
	var cursors map[uint64]*protocol.ChangeCursor
	for index := range s.Reads {
		if s.Reads[index].list == s.Anchor.List {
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

// indexCursors returns the anchor's cursors by log id.
func (a *listAnchor) indexCursors() map[uint64]*protocol.ChangeCursor {
	cursors := map[uint64]*protocol.ChangeCursor{}
	for _, piece := range a.Pieces {
		cursors[piece.cursor.GetLogId()] = piece.cursor
	}
	return cursors
}
