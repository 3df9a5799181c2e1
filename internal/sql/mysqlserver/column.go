package mysqlserver

import "encoding/binary"

// FieldType is the protocol's code for the type of a column or parameter.
type FieldType = byte

// The field types of the protocol.
const (
	TypeOldDecimal FieldType = 0
	TypeTiny       FieldType = 1
	TypeShort      FieldType = 2
	TypeLong       FieldType = 3
	TypeFloat      FieldType = 4
	TypeDouble     FieldType = 5
	TypeNull       FieldType = 6
	TypeTimestamp  FieldType = 7
	TypeLongLong   FieldType = 8
	TypeInt24      FieldType = 9
	TypeDate       FieldType = 10
	TypeTime       FieldType = 11
	TypeDateTime   FieldType = 12
	TypeYear       FieldType = 13
	TypeVarChar    FieldType = 15
	TypeBit        FieldType = 16
	TypeJSON       FieldType = 245
	TypeDecimal    FieldType = 246
	TypeEnum       FieldType = 247
	TypeSet        FieldType = 248
	TypeTinyBlob   FieldType = 249
	TypeMediumBlob FieldType = 250
	TypeLongBlob   FieldType = 251
	TypeBlob       FieldType = 252
	TypeVarString  FieldType = 253
	TypeString     FieldType = 254
	TypeGeometry   FieldType = 255
)

// FlagUnsigned marks an unsigned number in Column.Flags.
const FlagUnsigned = 1 << 5

const binaryCollationID = 63

// getIntegerWidth returns the bytes that an integer of fieldType takes in the
// binary protocol, or 0 for other types.
func getIntegerWidth(fieldType FieldType) int {
	switch fieldType {
	case TypeTiny:
		return 1
	case TypeShort, TypeYear:
		return 2
	case TypeLong, TypeInt24:
		return 4
	case TypeLongLong:
		return 8
	default:
		return 0
	}
}

// Column is the metadata of one result column.
type Column struct {
	Database      string
	Table         string
	OriginalTable string
	Name          string
	OriginalName  string
	CollationID   uint16
	Length        uint32
	Type          FieldType
	Flags         uint16
	Decimals      uint8
}

func (c *Column) appendDefinition(buffer []byte) []byte {
	for _, name := range [...]string{"def", c.Database, c.Table, c.OriginalTable, c.Name, c.OriginalName} {
		buffer = appendString(buffer, name)
	}
	const fixedFieldsLength = 12
	buffer = binary.LittleEndian.AppendUint16(append(buffer, fixedFieldsLength), c.CollationID)
	buffer = binary.LittleEndian.AppendUint32(buffer, c.Length)
	buffer = binary.LittleEndian.AppendUint16(append(buffer, c.Type), c.Flags)
	return append(buffer, c.Decimals, 0, 0)
}

// ColumnSet holds the columns of a result in encoded form. It is immutable, so
// a cached plan can share one between connections.
type ColumnSet struct {
	columns     []Column
	definitions [][]byte
}

// NewColumnSet encodes columns, which the caller must not modify afterwards.
func NewColumnSet(columns []Column) *ColumnSet {
	set := &ColumnSet{columns: columns, definitions: make([][]byte, len(columns))}
	for index := range columns {
		set.definitions[index] = columns[index].appendDefinition(nil)
	}
	return set
}
