package raftlog

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The first block of a segment starts with:
//
//	magic (8) | format version (4) | sequence (4) | file size (8) | salt (8) | CRC32C of the preceding bytes (4)
const (
	segmentMagic       = "hsraftlg"
	segmentHeaderBytes = 36
	// blockBytes is the alignment of every write.
	blockBytes = 4096
)

func roundUpToBlock(size int64) int64 { return (size + blockBytes - 1) &^ (blockBytes - 1) }

type segment struct {
	sequence uint32
	salt     salt
	file     vfs.File // Open for reading.
	// readers counts the reads in progress. It rises only while the segment is
	// in Log.segments, and the file is recycled only after it falls to zero.
	readers sync.WaitGroup

	// Guarded by Log.writeLock.
	size       int64
	endOffset  int64                 // Where the next record starts.
	contents   map[uint64]indexRange // By id of each group that was written here.
	droppedIDs []uint64              // Of the groups that were dropped here.

	firstRecordNumber, lastRecordNumber uint64 // Guarded by Log.writeLock.
	hasSummary                          bool   // Owned by the reclaimer.
}

// indexRange bounds the indexes of one group's entries in one segment. It is
// empty if last is 0.
type indexRange struct{ first, last uint64 }

func newSegment(sequence uint32, size int64) *segment {
	s := &segment{sequence: sequence, size: size, endOffset: blockBytes, contents: map[uint64]indexRange{}}
	_, _ = rand.Read(s.salt[:]) // Never fails.
	return s
}

// addContents notes that s holds a group's state and the entries in added.
func (s *segment) addContents(groupID uint64, added indexRange) {
	switch current := s.contents[groupID]; {
	case current.last == 0:
		s.contents[groupID] = added
	case added.last != 0:
		s.contents[groupID] = indexRange{first: min(current.first, added.first), last: max(current.last, added.last)}
	}
}

func (s *segment) addRecords(firstNumber, lastNumber uint64) {
	s.firstRecordNumber, s.lastRecordNumber = cmp.Or(s.firstRecordNumber, firstNumber), lastNumber
}

func (s *segment) encodeHeader() []byte {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), protocol.FormatVersion)
	header = binary.LittleEndian.AppendUint32(header, s.sequence)
	header = binary.LittleEndian.AppendUint64(header, uint64(s.size))
	header = append(header, s.salt[:]...)
	return binary.LittleEndian.AppendUint32(header, computeChecksum(header))
}

// decodeHeader verifies the header in a segment's first block and sets s.salt.
func (s *segment) decodeHeader(content []byte) error {
	const checksumOffset = segmentHeaderBytes - 4
	if len(content) < blockBytes || string(content[:len(segmentMagic)]) != segmentMagic ||
		binary.LittleEndian.Uint32(content[checksumOffset:]) != computeChecksum(content[:checksumOffset]) {
		return fmt.Errorf("%w: segment %d has an invalid header", ErrCorrupt, s.sequence)
	}
	if version := binary.LittleEndian.Uint32(content[8:]); version != protocol.FormatVersion {
		return fmt.Errorf("segment %d has format version %d, expected %d; run the hotsplit release that wrote it", s.sequence, version, protocol.FormatVersion)
	}
	if sequence := binary.LittleEndian.Uint32(content[12:]); sequence != s.sequence {
		return fmt.Errorf("%w: segment %d has the header of segment %d", ErrCorrupt, s.sequence, sequence)
	}
	if size := binary.LittleEndian.Uint64(content[16:]); size > uint64(s.size) {
		return fmt.Errorf("%w: segment %d has %d bytes, expected %d", ErrCorrupt, s.sequence, s.size, size)
	}
	s.salt = salt(content[24:])
	return nil
}
