package rowcodec

import "encoding/binary"

// NewJoinedSchema returns the columns of all schemas in their order, as nullable ones. It has no
// keys and no row encoding, and serves expressions, AppendColumns and DecodeColumns.
func NewJoinedSchema(schemas ...*Schema) *Schema {
	joined := &Schema{Table: schemas[0].Table}
	for _, schema := range schemas {
		for _, column := range schema.Columns {
			nullable := *column
			nullable.Nullable = true
			joined.Columns = append(joined.Columns, &nullable)
		}
	}
	return joined
}

// AppendColumns appends the values of row at columnIndexes.
func AppendColumns(buffer []byte, row []Value, columnIndexes []uint32) []byte {
	for _, columnIndex := range columnIndexes {
		buffer = AppendValue(buffer, row[columnIndex])
	}
	return buffer
}

// DecodeColumns reverses AppendColumns, and leaves the other values of row unchanged.
func (s *Schema) DecodeColumns(row []Value, columnIndexes []uint32, encoded []byte) error {
	for _, columnIndex := range columnIndexes {
		var ok bool
		if encoded, ok = s.Columns[columnIndex].readValue(&row[columnIndex], encoded); !ok {
			return s.newMalformedError(int(columnIndex))
		}
	}
	return nil
}

// HasEqualKeys reports whether values of c and of other are equal exactly if their key encodings are.
func (c *Column) HasEqualKeys(other *Column) bool {
	switch kind := c.ValueKind; {
	case kind.IsInteger():
		return other.ValueKind.IsInteger()
	case kind == KindString || kind == KindBytes:
		return kind == other.ValueKind && c.Collation == other.Collation
	default:
		return kind == other.ValueKind && (kind == KindDecimal || kind == KindTime || kind.HasDate())
	}
}

// AppendKeyPrefix appends what follows the hash vector in the keys of the rows whose leading primary key columns
// equal the values of row at columnIndexes. ok is false if one of those is NULL or has another kind of key.
func (s *Schema) AppendKeyPrefix(key []byte, row []Value, columnIndexes []uint32) (_ []byte, ok bool) {
	key = binary.BigEndian.AppendUint32(key, s.Primary.ID)
	for position, columnIndex := range columnIndexes {
		column, value := s.Columns[s.Primary.Columns[position]], row[columnIndex]
		if value.kind != column.ValueKind && (!value.kind.IsInteger() || !column.ValueKind.IsInteger()) {
			return key, false
		}
		key = column.appendKeyColumn(key, value)
	}
	return key, true
}
