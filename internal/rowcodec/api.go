package rowcodec

import "github.com/hotsplit/hotsplit/internal/protocol"

const pending = "rowcodec: not implemented"

// Limits on encoded sizes.
const (
	MaxKeyBytes = 8 << 10
	MaxRowBytes = 1 << 20
)

// DefaultCollationName applies where a definition names no collation.
const DefaultCollationName = "utf8mb4_general_ci"

func floorToDay(int64) int64 { panic(pending) }

// ParseNumber parses an SQL numeric literal with an optional sign: 7 is KindInt (KindUint above the int64 range), 7.0 KindDecimal, 7e0 KindDouble.
func ParseNumber(text string) (Value, bool) { panic(pending) }

// ParseDecimal parses a number without an exponent as KindDecimal.
func ParseDecimal(text string) (Value, bool) { panic(pending) }

// AppendText appends v as the MySQL text protocol shows it; nothing for NULL.
func (v Value) AppendText(buffer []byte) []byte { panic(pending) }

// String returns the text form of v, or "NULL".
func (v Value) String() string { panic(pending) }

// Collation orders strings.
type Collation struct {
	Name, CharacterSet string
	ID                 uint16
}

// LookupCollation returns a supported collation.
func LookupCollation(name string) (*Collation, error) { panic(pending) }

// Compare orders two strings.
func (c *Collation) Compare(left, right string) int { panic(pending) }

// AppendKey appends the canonical order-preserving encoding of text.
func (c *Collation) AppendKey(key []byte, text string) []byte { panic(pending) }

// Type is a compiled column type.
type Type struct {
	Kind       protocol.TypeKind
	Unsigned   bool
	Length     uint64
	Scale      int
	Collation  *Collation // Nil unless the type is a string or an enum.
	EnumValues []string
}

// NewType validates and compiles a type.
func NewType(definition *protocol.ColumnType) (*Type, error) { panic(pending) }

// KeyMatch classifies a comparison of a key column with a value.
type KeyMatch uint8

// The results of ConvertKey and ConvertBound.
const (
	MatchKey        KeyMatch = iota // Exactly the rows selected by the returned value match.
	MatchNone                       // No row can match.
	MatchUnroutable                 // Matching rows cannot be found by key: scan and filter.
)

// ConvertKey converts value for the condition "column = value".
func (t *Type) ConvertKey(value Value) (Value, KeyMatch) { panic(pending) }

// Bound is one end of a range of column values. The zero Bound is unbounded.
type Bound struct {
	Value     Value
	Inclusive bool
}

// ConvertBound converts "column > value" (>=, or <, <= if isUpper) to an equivalent Bound.
func (t *Type) ConvertBound(value Value, inclusive, isUpper bool) (Bound, KeyMatch) { panic(pending) }

// AppendKey appends the canonical encoding of a converted non-NULL value.
func (t *Type) AppendKey(key []byte, value Value) []byte { panic(pending) }

// Compare orders two converted values as ORDER BY does, NULL first.
func (t *Type) Compare(left, right Value) int { panic(pending) }

// Column is a compiled column.
type Column struct {
	*Type
	Definition *protocol.Column
	Name       string
	Nullable   bool
}

// Convert converts value for storing. rowNumber, from 1, appears in errors.
func (c *Column) Convert(value Value, rowNumber int) (Value, error) { panic(pending) }

// EncodeMissingValue returns protocol.Column.MissingValue for a converted value.
func EncodeMissingValue(value Value) []byte { panic(pending) }

// Index is the primary key or a secondary index.
type Index struct {
	ID             uint32 // The table id for the primary key.
	Name           string
	Columns        []int // Declared columns, as indexes into Schema.Columns.
	KeyColumns     []int // Columns, then the remaining primary key columns: the scan order.
	Unique, Public bool
}

// Schema is a compiled table definition. It is immutable.
type Schema struct {
	Table            *protocol.Table
	Columns          []*Column
	Primary          *Index
	Indexes          []*Index // Secondary indexes.
	PartitionColumns []int
}

// NewSchema compiles table.
func NewSchema(table *protocol.Table) (*Schema, error) { panic(pending) }

// FindColumn returns the index of the column named name, ignoring case, or -1.
func (s *Schema) FindColumn(name string) int { panic(pending) }

// FindIndex returns the primary key or secondary index with id, or nil.
func (s *Schema) FindIndex(id uint32) *Index { panic(pending) }

// AppendRow appends the encoding of row, which has one converted value per column.
func (s *Schema) AppendRow(buffer []byte, row []Value) ([]byte, error) { panic(pending) }

// DecodeRow appends one value per column to row.
func (s *Schema) DecodeRow(row []Value, encoded []byte) ([]Value, error) { panic(pending) }

// DecodeColumn decodes one column.
func (s *Schema) DecodeColumn(encoded []byte, columnIndex int) (Value, error) { panic(pending) }

// AppendKey appends the storage key of row. It reads only the primary key columns of row.
func (s *Schema) AppendKey(key []byte, row []Value) []byte { panic(pending) }

// AppendIndexKey appends the key of row's entry in index. isUnique: another row with this key is a duplicate.
func (s *Schema) AppendIndexKey(key []byte, index *Index, row []Value) (result []byte, isUnique bool) {
	panic(pending)
}

// GetIndexValue returns the value of the index entries of the row at rowKey, as a subslice.
func (s *Schema) GetIndexValue(rowKey []byte) []byte { panic(pending) }

// AppendRowKey appends the key of the row that an index entry refers to.
func (s *Schema) AppendRowKey(key, indexKey, indexValue []byte) []byte { panic(pending) }

// NewDuplicateError returns error 1062 for row in index.
func (s *Schema) NewDuplicateError(index *Index, row []Value) error { panic(pending) }

// Range selects the keys vector+suffix where vector starts with Prefix and Lower <= suffix < Upper.
type Range struct {
	Prefix       []byte // Group id and the hashes of the leading partition columns that are fixed.
	Lower, Upper []byte // Start with the table or index id.
}

// NewRange selects the entries of index whose leading KeyColumns equal equalValues and whose next column is within the bounds.
func (s *Schema) NewRange(index *Index, equalValues []Value, lower, upper Bound) Range {
	panic(pending)
}

// AppendHashPrefix appends the group id and the hashes of the leading partition columns.
func (s *Schema) AppendHashPrefix(key []byte, partitionValues []Value) []byte { panic(pending) }

// DecodePartitionValues returns the partition column values of the row at key. encodedRow may be nil; then ok is false if a string column needs it.
func (s *Schema) DecodePartitionValues(key, encodedRow []byte) (values []Value, ok bool) {
	panic(pending)
}

// GetIndexID returns the table or index id of key, and false if key is too short.
func GetIndexID(layout *protocol.KeyLayout, key []byte) (uint32, bool) { panic(pending) }
