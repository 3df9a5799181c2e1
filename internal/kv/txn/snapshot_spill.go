package txn

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// spilledChecks holds, in a temporary file, the reads of a snapshot that exceed MaxTransactionBytes or the router's memory.
// They decide whether a newer snapshot can replace it. A nil *spilledChecks is empty, and ignores additions.
//
// Invariant: unless isIncomplete, it has each read of a replaceable snapshot that Transaction.rowChecks and rangeChecks lack.
type spilledChecks struct {
	file   spill.File
	blocks []spill.Block
	// buffer follows blocks. Like each of them, it is a concatenation of WriteRequests that have only checks.
	buffer []byte
	// The checks of the current query follow endedBlockCount blocks and endedBytes of buffer.
	endedBlockCount, endedBytes int
	// openRanges belong to the current query, whose scans may still extend them.
	openRanges     []*protocol.RangeCheck
	openRangeBytes int
	isIncomplete   bool
}

// getSpilledChecks returns nil unless t reads a snapshot that a later query can replace.
func (t *Transaction) getSpilledChecks() *spilledChecks {
	if !t.HasTakenSnapshot() || !t.CanReadSnapshot() || t.snapshot.IsFixed() {
		return nil
	} else if t.spilled == nil {
		t.spilled = &spilledChecks{file: spill.File{Options: spill.Options{Quota: t.options.SpillQuota}}}
	}
	return t.spilled
}

func (s *spilledChecks) addRow(check *protocol.RowCheck) {
	s.appendChecks(&protocol.WriteRequest{RowChecks: []*protocol.RowCheck{check}})
}

func (s *spilledChecks) addRange(check *protocol.RangeCheck) {
	if s == nil || s.isIncomplete {
		return
	}
	if s.openRangeBytes += check.SizeVT() + keyOverheadBytes; s.openRangeBytes > MaxTransactionBytes {
		s.close()
		return
	}
	s.openRanges = append(s.openRanges, check)
}

func (s *spilledChecks) appendChecks(checks *protocol.WriteRequest) {
	if s == nil || s.isIncomplete {
		return
	}
	encoded, err := checks.MarshalVT()
	if s.buffer = append(s.buffer, encoded...); err == nil && len(s.buffer) >= spill.BlockBytes {
		err = s.flushBuffer()
	}
	if err != nil { // The transaction then compares all rows of its snapshot, which needs no file.
		s.close()
	}
}

func (s *spilledChecks) flushBuffer() error {
	for index, part := range [][]byte{s.buffer[:s.endedBytes], s.buffer[s.endedBytes:]} {
		if len(part) == 0 {
			continue
		}
		block, err := s.file.WriteBlock(part)
		if err != nil {
			return err
		}
		if s.blocks = append(s.blocks, block); index == 0 {
			s.endedBlockCount++
		}
	}
	s.buffer, s.endedBytes = s.buffer[:0], 0
	return nil
}

// endQuery keeps the checks of the current query, whose scans have ended.
func (s *spilledChecks) endQuery() {
	if s == nil {
		return
	}
	for _, check := range s.openRanges {
		s.appendChecks(&protocol.WriteRequest{RangeChecks: []*protocol.RangeCheck{check}})
	}
	s.endedBlockCount, s.endedBytes, s.openRanges, s.openRangeBytes = len(s.blocks), len(s.buffer), nil, 0
}

// discardQuery removes the checks of the current query.
func (s *spilledChecks) discardQuery() {
	if s != nil {
		s.blocks, s.buffer, s.openRanges, s.openRangeBytes = s.blocks[:s.endedBlockCount], s.buffer[:s.endedBytes], nil, 0
	}
}

// visitChecks passes the checks to visit in batches, without their schemas.
func (s *spilledChecks) visitChecks(ctx context.Context, visit func(scan.Checks) error) (err error) {
	for index := 0; s != nil && index <= len(s.blocks) && err == nil; index++ {
		encoded, checks := s.buffer, &protocol.WriteRequest{}
		if index < len(s.blocks) {
			if encoded, err = s.file.ReadBlock(ctx, s.blocks[index]); err != nil {
				return err
			}
		}
		if err = checks.UnmarshalVT(encoded); err == nil {
			err = visit(scan.Checks{Rows: checks.RowChecks, Ranges: checks.RangeChecks})
		}
	}
	return err
}

// close deletes the checks, and makes s incomplete.
func (s *spilledChecks) close() {
	if s != nil {
		_ = s.file.Close() // Nothing reads it any more.
		*s = spilledChecks{isIncomplete: true}
	}
}
