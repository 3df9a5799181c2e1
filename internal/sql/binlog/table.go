package binlog

import (
	"math"
	"math/bits"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MySQL's column types.
const (
	typeTiny       = 1
	typeShort      = 2
	typeLong       = 3
	typeFloat      = 4
	typeDouble     = 5
	typeTimestamp  = 7
	typeLongLong   = 8
	typeInt24      = 9
	typeDate       = 10
	typeTime       = 11
	typeDateTime   = 12
	typeVarchar    = 15
	typeBit        = 16
	typeTimestamp2 = 17
	typeDateTime2  = 18
	typeTime2      = 19
	typeJSON       = 245
	typeDecimal    = 246
	typeEnum       = 247
	typeBlob       = 252
	typeString     = 254
)

// The optional fields of a table map.
const (
	signednessField    = 1
	collationField     = 3
	columnNameField    = 4
	enumLabelField     = 6
	primaryKeyField    = 8
	enumCollationField = 11
)

// columnFormat is how a column appears in events.
type columnFormat struct {
	*rowcodec.Column
	typeCode byte
	metadata []byte
	// width is the bytes of an integer or an ordinal, or of the length before a string.
	width int
}

func newColumnFormat(column *rowcodec.Column) columnFormat {
	maxBytes := column.Length
	if column.Collation != nil && !column.IsLargeObject() {
		maxBytes *= uint64(column.Collation.MaxCharacterBytes)
	}
	newFormat := func(typeCode byte, width int, metadata ...byte) columnFormat {
		return columnFormat{column, typeCode, metadata, width}
	}
	switch lengthWidth := max((bits.Len64(maxBytes)+7)/8, 1); column.Kind {
	case protocol.TypeKind_TYPE_TINYINT:
		return newFormat(typeTiny, 1)
	case protocol.TypeKind_TYPE_SMALLINT:
		return newFormat(typeShort, 2)
	case protocol.TypeKind_TYPE_MEDIUMINT:
		return newFormat(typeInt24, 3)
	case protocol.TypeKind_TYPE_INT:
		return newFormat(typeLong, 4)
	case protocol.TypeKind_TYPE_BIGINT:
		return newFormat(typeLongLong, 8)
	case protocol.TypeKind_TYPE_BIT:
		return newFormat(typeBit, 0, byte(column.Length%8), byte(column.Length/8))
	case protocol.TypeKind_TYPE_DECIMAL:
		return newFormat(typeDecimal, 0, byte(column.Length), byte(column.Scale))
	case protocol.TypeKind_TYPE_FLOAT:
		return newFormat(typeFloat, 0, 4)
	case protocol.TypeKind_TYPE_DOUBLE:
		return newFormat(typeDouble, 0, 8)
	case protocol.TypeKind_TYPE_CHAR, protocol.TypeKind_TYPE_BINARY: // The type's byte also holds bits 8 and 9 of the length.
		return newFormat(typeString, lengthWidth, typeString^byte(maxBytes&0x300>>4), byte(maxBytes))
	case protocol.TypeKind_TYPE_VARCHAR, protocol.TypeKind_TYPE_VARBINARY:
		if maxBytes <= math.MaxUint16 {
			return newFormat(typeVarchar, lengthWidth, byte(maxBytes), byte(maxBytes>>8))
		}
		fallthrough // MySQL makes such a column a MEDIUMTEXT too.
	case protocol.TypeKind_TYPE_TEXT, protocol.TypeKind_TYPE_BLOB:
		return newFormat(typeBlob, lengthWidth, byte(lengthWidth))
	case protocol.TypeKind_TYPE_JSON:
		return newFormat(typeJSON, 4, 4)
	case protocol.TypeKind_TYPE_ENUM:
		width := (bits.Len(uint(len(column.EnumValues))) + 7) / 8
		return newFormat(typeString, width, typeEnum, byte(width))
	case protocol.TypeKind_TYPE_DATE:
		return newFormat(typeDate, 0)
	case protocol.TypeKind_TYPE_DATETIME:
		return newFormat(typeDateTime2, 0, byte(column.Scale))
	case protocol.TypeKind_TYPE_TIMESTAMP:
		return newFormat(typeTimestamp2, 0, byte(column.Scale))
	case protocol.TypeKind_TYPE_TIME:
		return newFormat(typeTime2, 0, byte(column.Scale))
	}
	return columnFormat{} // encodeTable refuses it.
}

// tableFormat is how a table appears in events.
type tableFormat struct {
	*rowcodec.Schema
	columns []columnFormat
	// id differs between the versions of a table, because consumers cache definitions by it.
	id         uint64
	tableMap   []byte // The body of its event.
	allColumns []byte // A bitmap.
}

func appendBitmap(buffer []byte, count int, isSet func(index int) bool) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, (count+7)/8)...)
	for index := range count {
		if isSet(index) {
			buffer[start+index/8] |= 1 << (index % 8)
		}
	}
	return buffer
}

func newTableFormat(schema *rowcodec.Schema, catalogVersion uint64) (*tableFormat, error) {
	const exactBitLengthFlag = 1
	t := &tableFormat{Schema: schema, id: catalogVersion%(1<<20)<<27 | uint64(schema.Table.Id)%(1<<27)}
	var typeCodes, metadata []byte
	for _, column := range schema.GetVisibleColumns() {
		format := newColumnFormat(column)
		if format.Column == nil {
			return nil, newFatalError("column %s of table %s has the type %s, which has no binlog format", column.Name, schema.Table.FormatName(), column.GetName())
		}
		t.columns, typeCodes, metadata = append(t.columns, format), append(typeCodes, format.typeCode), append(metadata, format.metadata...)
	}
	t.allColumns = appendBitmap(nil, len(t.columns), func(int) bool { return true })
	body := append(appendLittleEndian(nil, t.id, 6), exactBitLengthFlag, 0)
	for _, name := range []string{schema.Table.Database, schema.Table.Name} {
		body = append(appendString(body, name), 0)
	}
	body = appendString(appendString(body, typeCodes), metadata)
	t.tableMap = t.appendOptionalFields(appendBitmap(body, len(t.columns), func(index int) bool { return t.columns[index].Nullable }))
	return t, nil
}

func appendString[T string | []byte](buffer []byte, text T) []byte {
	return append(appendLength(buffer, len(text)), text...)
}

// appendOptionalFields appends those of binlog_row_metadata=FULL.
func (t *tableFormat) appendOptionalFields(body []byte) []byte {
	var fields [enumCollationField + 1][]byte
	numberCount := 0
	for _, column := range t.columns {
		fields[columnNameField] = appendString(fields[columnNameField], column.Name)
		switch {
		case column.ValueKind.IsNumber() && !column.IsBit():
			if numberCount%8 == 0 {
				fields[signednessField] = append(fields[signednessField], 0)
			}
			if column.Unsigned {
				fields[signednessField][numberCount/8] |= 0x80 >> (numberCount % 8)
			}
			numberCount++
		case column.ValueKind == rowcodec.KindEnum:
			fields[enumCollationField] = appendLength(fields[enumCollationField], int(column.Collation.ID))
			fields[enumLabelField] = appendLength(fields[enumLabelField], len(column.EnumValues))
			for _, label := range column.EnumValues {
				fields[enumLabelField] = appendString(fields[enumLabelField], column.Collation.EncodeText(label))
			}
		case column.ValueKind.IsString() && column.typeCode != typeJSON:
			fields[collationField] = appendLength(fields[collationField], int(column.Collation.ID))
		}
	}
	for _, id := range t.Table.ListShownPrimaryKeyIDs() {
		fields[primaryKeyField] = appendLength(fields[primaryKeyField], slices.Index(t.Table.Columns, t.Table.FindColumnByID(id)))
	}
	for code, field := range fields {
		if len(field) > 0 {
			body = appendString(append(body, byte(code)), field)
		}
	}
	return body
}

// appendImage appends the visible columns of row.
func (t *tableFormat) appendImage(buffer []byte, row []rowcodec.Value) (_ []byte, err error) {
	buffer = appendBitmap(buffer, len(t.columns), func(index int) bool { return row[index].IsNull() })
	for index := range t.columns {
		if !row[index].IsNull() {
			if buffer, err = t.columns[index].appendValue(buffer, row[index]); err != nil {
				return nil, err
			}
		}
	}
	return buffer, nil
}
