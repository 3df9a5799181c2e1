package restartmarker

import "encoding/binary"

// The file is an array of slots of four little-endian 64-bit fields. No slot crosses a
// page, so the end of the process cannot tear a write to one.
//
//	first slot: incarnation | record number | lineage id | lost record number
//	replica:    partition id | replica id | floor term | inherit index
//	peer:       store id | 0 | lineage id | 0
//	process:    firstProcessSlotID + store id | 0 | process number | 0
//	unused:     any | 0 | 0 | 0
const (
	slotBytes = 32
	// formatVersion is part of the file's name, so a release never reads another format.
	formatVersion = 1
)

type header struct {
	position  LogPosition
	lineageID uint64
	// lostRecordNumber is the last synced record that the lineage's first log lacked, or 0.
	lostRecordNumber uint64
}

type slotKey struct {
	id     uint64
	isPeer bool
}

// slotTable assigns the slots after the first, whose indexes start at 1.
type slotTable struct {
	indexes     map[slotKey]int
	freeIndexes []int
	count       int
}

func (t *slotTable) allocateIndex(key slotKey) int {
	if t.indexes[key] != 0 {
		return t.indexes[key]
	}
	if last := len(t.freeIndexes) - 1; last >= 0 {
		t.indexes[key], t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		t.count++
		t.indexes[key] = t.count
	}
	return t.indexes[key]
}

func encodeSlot(fields ...uint64) []byte {
	data := make([]byte, 0, slotBytes)
	for _, field := range fields {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return data
}

func (m *Marker) writeHeader() {
	position := m.header.position
	m.writeAt(encodeSlot(position.Incarnation, position.RecordNumber, m.header.lineageID, m.header.lostRecordNumber), 0)
}

// writeSlot writes the fields that follow key's id, and frees the slot if all are zero.
func (m *Marker) writeSlot(key slotKey, fields [3]uint64) {
	index := m.slots.allocateIndex(key)
	m.writeAt(encodeSlot(key.id, fields[0], fields[1], fields[2]), index*slotBytes)
	if fields == [3]uint64{} {
		delete(m.slots.indexes, key)
		m.slots.freeIndexes = append(m.slots.freeIndexes, index)
	}
}

func (m *Marker) decodeContent(content []byte) {
	for index := range len(content) / slotBytes {
		var fields [4]uint64
		_, _ = binary.Decode(content[index*slotBytes:], binary.LittleEndian, &fields) // The slot is complete.
		key := slotKey{id: fields[0], isPeer: fields[1] == 0}
		m.slots.count = index
		switch {
		case index == 0:
			m.header = header{LogPosition{fields[0], fields[1]}, fields[2], fields[3]}
		case !key.isPeer:
			m.replicas[key.id], m.slots.indexes[key] = Replica{fields[1], fields[2], fields[3]}, index
		case fields[2] != 0:
			m.peers[key.id], m.slots.indexes[key] = fields[2], index
		default:
			m.slots.freeIndexes = append(m.slots.freeIndexes, index)
		}
	}
}
