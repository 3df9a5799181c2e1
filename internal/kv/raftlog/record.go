package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A segment is one header block followed by records. A record holds one Write.
// Fixed-size integers are little-endian.
//
//	record: salt (8) | CRC32C of the rest (4) | record size (4) | record number (8) | first sequence (4) | change...
//	change: is drop (1) | uvarints: group id, GroupState without LastTerm, entry count | entry...
//	entry:  CRC32C of the rest (4) | data size (4) | index (8) | term (8) | type (1) | data
//
// The salt is random for each use of a segment file, so neither a recycled
// file's old records nor an entry's data can pass as a record. Record numbers
// are consecutive across segments. Segments below the first sequence are unused.
//
// Every change carries its group's complete state. Recovery therefore needs only
// the newest state of each group and the newest copy of each index.
const (
	saltBytes         = 8
	recordHeaderBytes = 28
	entryHeaderBytes  = 25
	changeFieldCount  = 9
	maxRecordBytes    = 2 << 30
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

type salt [saltBytes]byte

type record struct {
	offset        int // In the segment.
	data          []byte
	number        uint64
	firstSequence uint32
}

// getMaxRecordBytes returns an upper bound on the size of a record.
func getMaxRecordBytes(changes []change) int64 {
	size := int64(recordHeaderBytes + len(changes)*(1+changeFieldCount*binary.MaxVarintLen64))
	for i := range changes {
		for _, entry := range changes[i].entries {
			size += int64(entryHeaderBytes + len(entry.Data))
		}
	}
	return size
}

// appendRecord encodes changes and sets their entriesOffset.
func appendRecord(buffer []byte, salt salt, number uint64, firstSequence uint32, changes []change) []byte {
	start := len(buffer)
	buffer = append(buffer, salt[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, 0) // Checksum and size.
	buffer = binary.LittleEndian.AppendUint64(buffer, number)
	buffer = binary.LittleEndian.AppendUint32(buffer, firstSequence)
	for i := range changes {
		buffer = appendChangeHeader(buffer, &changes[i])
		changes[i].entriesOffset = len(buffer) - start
		for _, entry := range changes[i].entries {
			buffer = appendEntry(buffer, entry)
		}
	}
	encoded := buffer[start:]
	binary.LittleEndian.PutUint32(encoded[12:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded[8:], computeChecksum(encoded[12:]))
	return buffer
}

func appendChangeHeader(buffer []byte, c *change) []byte {
	var isDrop byte
	if c.kind == operationDrop {
		isDrop = 1
	}
	entryCount := uint64(len(c.entries))
	fields := listChangeFields(&c.groupID, &c.summary.GroupState, &entryCount)
	return appendUvarints(append(buffer, isDrop), fields[:]...)
}

func listChangeFields(groupID *uint64, s *GroupState, entryCount *uint64) [changeFieldCount]*uint64 {
	return [...]*uint64{
		groupID, &s.ReplicaID, &s.HardState.Term, &s.HardState.Vote, &s.HardState.Commit,
		&s.BaseIndex, &s.BaseTerm, &s.LastIndex, entryCount,
	}
}

func appendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(entry.Data)))
	buffer = binary.LittleEndian.AppendUint64(buffer, entry.GetIndex())
	buffer = binary.LittleEndian.AppendUint64(buffer, entry.GetTerm())
	buffer = append(append(buffer, byte(entry.GetType())), entry.Data...)
	binary.LittleEndian.PutUint32(buffer[start:], computeChecksum(buffer[start+4:]))
	return buffer
}

// decodeRecord returns the record at offset, or false if none is intact there.
func decodeRecord(content []byte, offset int, expectedSalt salt) (record, bool) {
	data := content[offset:]
	if len(data) < recordHeaderBytes || salt(data) != expectedSalt {
		return record{}, false
	}
	size := int(binary.LittleEndian.Uint32(data[12:]))
	if size < recordHeaderBytes || size > len(data) || binary.LittleEndian.Uint32(data[8:]) != computeChecksum(data[12:size]) {
		return record{}, false
	}
	return record{
		offset:        offset,
		data:          data[:size],
		number:        binary.LittleEndian.Uint64(data[16:]),
		firstSequence: binary.LittleEndian.Uint32(data[24:]),
	}, true
}

// storedChange is a decoded change. Its state lacks LastTerm.
type storedChange struct {
	groupID uint64
	isDrop  bool
	state   GroupState
	entries []storedEntry
}

type storedEntry struct {
	position
	index, term uint64
	dataBytes   uint32
}

// decodeChanges calls visit, which must not keep the change, for each change.
func (r record) decodeChanges(sequence uint32, visit func(*storedChange)) error {
	malformed := func() error {
		return fmt.Errorf("%w: malformed record at offset %d of segment %d", ErrCorrupt, r.offset, sequence)
	}
	var c storedChange
	for rest := r.data[recordHeaderBytes:]; len(rest) > 0; {
		c.isDrop, c.entries, rest = rest[0] == 1, c.entries[:0], rest[1:]
		var entryCount uint64
		var isValid bool
		fields := listChangeFields(&c.groupID, &c.state, &entryCount)
		if rest, isValid = decodeUvarints(rest, fields[:]...); !isValid {
			return malformed()
		}
		for range entryCount {
			if len(rest) < entryHeaderBytes {
				return malformed()
			}
			entry, _ := decodeEntryHeader(rest)
			if int(entry.dataBytes) > len(rest)-entryHeaderBytes {
				return malformed()
			}
			entry.position = position{sequence: sequence, offset: uint32(r.offset + len(r.data) - len(rest))}
			c.entries, rest = append(c.entries, entry), rest[entryHeaderBytes+int(entry.dataBytes):]
		}
		visit(&c)
	}
	return nil
}

func decodeEntryHeader(data []byte) (storedEntry, raftpb.EntryType) {
	return storedEntry{
		dataBytes: binary.LittleEndian.Uint32(data[4:]),
		index:     binary.LittleEndian.Uint64(data[8:]),
		term:      binary.LittleEndian.Uint64(data[16:]),
	}, raftpb.EntryType(data[24])
}

func isEntryIntact(encoded []byte) bool {
	return binary.LittleEndian.Uint32(encoded) == computeChecksum(encoded[4:])
}
