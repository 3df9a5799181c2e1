package sqlengine

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// Column holds the fields of MySQL's column definition packet.
type Column struct {
	Database, Table, OriginalTable, Name, OriginalName string
	CollationID                                        uint16
	Length                                             uint32
	Type                                               byte
	Flags                                              uint16
	Decimals                                           byte
}

// MySQL's column flags.
const (
	flagNotNull       = 1 << 0
	flagPrimaryKey    = 1 << 1
	flagBlob          = 1 << 4
	flagUnsigned      = 1 << 5
	flagBinary        = 1 << 7
	flagEnum          = 1 << 8
	flagAutoIncrement = 1 << 9
)

const (
	wireTypeNull = 6
	// Text is always sent as UTF-8.
	textCollationID    = 45
	textCharacterBytes = 4
	floatingDecimals   = 31
	// computedStringLength is the declared length of a computed string.
	computedStringLength = 16383
)

// wireTypes holds MySQL's type number and, where it is fixed, the display length.
var wireTypes = map[protocol.TypeKind]struct {
	number byte
	length uint64
}{
	protocol.TypeKind_TYPE_TINYINT: {1, 0}, protocol.TypeKind_TYPE_SMALLINT: {2, 0}, protocol.TypeKind_TYPE_MEDIUMINT: {9, 0},
	protocol.TypeKind_TYPE_INT: {3, 0}, protocol.TypeKind_TYPE_BIGINT: {8, 0}, protocol.TypeKind_TYPE_DECIMAL: {246, 0},
	protocol.TypeKind_TYPE_BIT: {16, 0}, protocol.TypeKind_TYPE_FLOAT: {4, 12}, protocol.TypeKind_TYPE_DOUBLE: {5, 22},
	protocol.TypeKind_TYPE_CHAR: {254, 0}, protocol.TypeKind_TYPE_BINARY: {254, 0}, protocol.TypeKind_TYPE_ENUM: {254, 0},
	protocol.TypeKind_TYPE_VARCHAR: {253, 0}, protocol.TypeKind_TYPE_VARBINARY: {253, 0},
	protocol.TypeKind_TYPE_TEXT: {252, 0}, protocol.TypeKind_TYPE_BLOB: {252, 0}, protocol.TypeKind_TYPE_JSON: {245, math.MaxUint32},
	protocol.TypeKind_TYPE_DATE: {10, 10}, protocol.TypeKind_TYPE_TIME: {11, 10},
	protocol.TypeKind_TYPE_DATETIME: {12, 19}, protocol.TypeKind_TYPE_TIMESTAMP: {7, 19},
}

// computedTypes holds the column type that describes an expression of each kind.
var computedTypes = map[rowcodec.Kind]struct {
	kind   protocol.TypeKind
	length uint64
}{
	rowcodec.KindInt: {protocol.TypeKind_TYPE_BIGINT, 0}, rowcodec.KindUint: {protocol.TypeKind_TYPE_BIGINT, 0},
	rowcodec.KindDecimal: {protocol.TypeKind_TYPE_DECIMAL, rowcodec.MaxDecimalPrecision},
	rowcodec.KindFloat:   {protocol.TypeKind_TYPE_FLOAT, 0}, rowcodec.KindDouble: {protocol.TypeKind_TYPE_DOUBLE, 0},
	rowcodec.KindString: {protocol.TypeKind_TYPE_VARCHAR, computedStringLength}, rowcodec.KindEnum: {protocol.TypeKind_TYPE_VARCHAR, computedStringLength},
	rowcodec.KindBytes: {protocol.TypeKind_TYPE_VARBINARY, computedStringLength}, rowcodec.KindHex: {protocol.TypeKind_TYPE_VARBINARY, computedStringLength},
	rowcodec.KindDate: {protocol.TypeKind_TYPE_DATE, 0}, rowcodec.KindDateTime: {protocol.TypeKind_TYPE_DATETIME, 0},
	rowcodec.KindTime: {protocol.TypeKind_TYPE_TIME, 0},
}

// describeStoredColumn returns the result metadata of a column of a stored table.
func describeStoredColumn(table *protocol.Table, columnIndex int) Column {
	definition := table.Columns[columnIndex]
	column := describeType(definition.Type)
	column.Database, column.Table, column.OriginalTable = table.Database, table.Name, table.Name
	column.Name, column.OriginalName = definition.Name, definition.Name
	if !definition.Nullable {
		column.Flags |= flagNotNull
	}
	if slices.Contains(table.ListShownPrimaryKeyIDs(), definition.Id) {
		column.Flags |= flagPrimaryKey
	}
	if definition.AutoIncrement {
		column.Flags |= flagAutoIncrement
	}
	return column
}

func describeType(definition *protocol.ColumnType) Column {
	columnType, err := rowcodec.NewType(definition)
	if err != nil {
		// The expression is NULL or a parameter without a value.
		return Column{Type: wireTypeNull, CollationID: rowcodec.BinaryCollation.ID}
	}
	wireType := wireTypes[columnType.Kind]
	column := Column{Type: wireType.number, CollationID: rowcodec.BinaryCollation.ID, Decimals: byte(columnType.Scale)}
	length := max(wireType.length, columnType.Length)
	signLength := uint64(1)
	if columnType.Unsigned {
		column.Flags, signLength = flagUnsigned, 0
	}
	switch kind := columnType.ValueKind; {
	case kind.IsInteger() && length == 0:
		length = uint64(len(strconv.FormatUint(columnType.GetMaxInteger(), 10))) + signLength
	case kind == rowcodec.KindDecimal:
		length += signLength + uint64(min(columnType.Scale, 1))
	case columnType.IsFixedFloating():
		length = cmp.Or(columnType.Length, length)
	case kind == rowcodec.KindFloat || kind == rowcodec.KindDouble:
		column.Decimals = floatingDecimals
	case kind == rowcodec.KindString || kind == rowcodec.KindEnum:
		for _, label := range columnType.EnumValues {
			length, column.Flags = max(length, uint64(len([]rune(label)))), flagEnum
		}
		length, column.CollationID = length*textCharacterBytes, textCollationID
	case !kind.IsNumber():
		length += uint64(columnType.Scale + min(columnType.Scale, 1))
		column.Flags |= flagBinary
	}
	if columnType.IsLargeObject() {
		column.Flags |= flagBlob
	}
	column.Length = uint32(min(length, math.MaxUint32))
	return column
}

// DescribeFields returns the result metadata of fields.
func DescribeFields(fields []scalar.Field) []Column {
	columns := make([]Column, len(fields))
	for index, field := range fields {
		columns[index] = describeExpression(field.Expression)
		columns[index].Name = field.Name
	}
	return columns
}

func getComputedType(expression *scalar.Expression) *protocol.ColumnType {
	if expression.IsBit() {
		return expression.Schema.Columns[expression.SchemaColumnIndex].Definition.Type.CloneVT()
	}
	computed := computedTypes[expression.Kind]
	if expression.IsJSON {
		computed.kind = protocol.TypeKind_TYPE_JSON
	}
	return &protocol.ColumnType{
		Kind: computed.kind, Length: computed.length, Unsigned: expression.Kind == rowcodec.KindUint,
		Scale: uint32(min(expression.Scale, rowcodec.MaxDecimalScale)),
	}
}

func describeExpression(expression *scalar.Expression) Column {
	if schema := expression.Schema; schema != nil && expression.Source != nil {
		column := describeStoredColumn(schema.Table, expression.SchemaColumnIndex)
		column.Table = expression.Source.Alias
		if expression.IsNullable || expression.Source.IsOptional {
			column.Flags &^= flagNotNull
		}
		return column
	}
	column := describeType(getComputedType(expression))
	// A quotient of a derived table is the rounded value of its column.
	if source := expression.GetUnrounded().Source; source != nil {
		column.Table = source.Alias
	}
	return column
}
