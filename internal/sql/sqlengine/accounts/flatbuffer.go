package accounts

import "encoding/binary"

// This file has the part of the FlatBuffers encoding that the first format uses. A table starts with the
// distance back to its vtable, which holds its own size, the table's size and each field's offset in the
// table. A string or vector starts with its length. A reference is the distance forward to its target.
const (
	wordBytes         = 4
	vtableEntryBytes  = 2
	vtableHeaderBytes = 2 * vtableEntryBytes
)

// flatReader decodes untrusted input. Once isMalformed is set, every field reads as absent.
type flatReader struct {
	buffer      []byte
	isMalformed bool
	// elementCount cannot exceed the size of buffer, unless references share vectors or strings.
	elementCount int
}

// flatTable is an encoded table. It is absent if position is zero.
type flatTable struct {
	*flatReader
	position int
}

func (r *flatReader) readRoot() flatTable { return flatTable{r, r.readInteger(0, wordBytes)} }

func (r *flatReader) readBytes(position, count int) []byte {
	if r.isMalformed = r.isMalformed || position < 0 || count > len(r.buffer)-position; r.isMalformed {
		return nil
	}
	return r.buffer[position : position+count]
}

func (r *flatReader) readInteger(position, byteCount int) int {
	var word [wordBytes]byte
	copy(word[:], r.readBytes(position, byteCount))
	return int(binary.LittleEndian.Uint32(word[:]))
}

// followReference returns zero if position is zero.
func (r *flatReader) followReference(position int) int {
	if position == 0 {
		return 0
	}
	return position + r.readInteger(position, wordBytes)
}

// findField returns the position of field, or zero.
func (t flatTable) findField(field int) int {
	if t.position == 0 {
		return 0
	}
	vtable := t.position - int(int32(t.readInteger(t.position, wordBytes)))
	if entry := vtableHeaderBytes + field*vtableEntryBytes; entry < t.readInteger(vtable, vtableEntryBytes) {
		if offset := t.readInteger(vtable+entry, vtableEntryBytes); offset != 0 {
			return t.position + offset
		}
	}
	return 0
}

// findVector returns the span of the elements of field.
func (t flatTable) findVector(field, elementBytes int) (start, end int) {
	header := t.followReference(t.findField(field))
	if header == 0 {
		return 0, 0
	}
	start, count := header+wordBytes, t.readInteger(header, wordBytes)
	t.elementCount += count
	t.isMalformed = t.isMalformed || t.elementCount > len(t.buffer)
	return start, start + len(t.readBytes(start, count*elementBytes))
}

func (t flatTable) readBool(field int) bool {
	position := t.findField(field)
	return position != 0 && t.readInteger(position, 1) != 0
}

func (t flatTable) readString(field int) string {
	start, end := t.findVector(field, 1)
	return string(t.readBytes(start, end-start))
}

func (t flatTable) readIntegers(field int) (integers []int) {
	for position, end := t.findVector(field, wordBytes); position < end; position += wordBytes {
		integers = append(integers, t.readInteger(position, wordBytes))
	}
	return integers
}

func (t flatTable) readTable(field int) flatTable {
	return flatTable{t.flatReader, t.followReference(t.findField(field))}
}

func (t flatTable) readTables(field int) (tables []flatTable) {
	for position, end := t.findVector(field, wordBytes); position < end; position += wordBytes {
		tables = append(tables, flatTable{t.flatReader, t.followReference(position)})
	}
	return tables
}
