package rowcodec

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// MaxRowBytes limits the size of an encoded row.
const MaxRowBytes = 1 << 20

// An encoded row is a sequence of values in ascending order of column id. A
// value is a tag, which is its Kind or bigDecimalTag, and a payload. Column ids
// count from 1; where they do not increase by one, columnIDTag and the id
// precede the value. A column that a row lacks has its missing value, and a
// value without a column is skipped, so columns are added and dropped without
// rewriting rows.
const (
	bigDecimalTag = 0xfe
	columnIDTag   = 0xff
)

// AppendValue appends the self-describing encoding of value. An enum is encoded
// without its label.
func AppendValue(buffer []byte, value Value) []byte {
	tag := byte(value.kind)
	switch value.kind {
	case KindNull:
		return append(buffer, tag)
	case KindInt, KindDate:
		return binary.AppendVarint(append(buffer, tag), value.Int())
	case KindUint, KindEnum:
		return binary.AppendUvarint(append(buffer, tag), value.number)
	case KindFloat, KindDouble:
		return binary.LittleEndian.AppendUint64(append(buffer, tag), value.number)
	case KindDecimal, KindDateTime, KindTime:
		if value.text == "" || value.kind != KindDecimal { // The text of another kind is an annotation.
			return binary.AppendVarint(append(buffer, tag, value.scale), value.Int())
		}
		buffer = append(buffer, bigDecimalTag, value.scale)
	default:
		buffer = append(buffer, tag)
	}
	return append(binary.AppendUvarint(buffer, uint64(len(value.text))), value.text...)
}

// ReadValue decodes the value at the start of data into value, which then
// aliases data. It reports false if data is malformed.
func ReadValue(value *Value, data []byte) (rest []byte, ok bool) {
	if len(data) == 0 {
		return nil, false
	}
	tag, data := data[0], data[1:]
	*value = Value{kind: Kind(tag)}
	switch Kind(tag) {
	case KindNull:
		return data, true
	case KindFloat, KindDouble:
		if len(data) < 8 {
			return nil, false
		}
		value.number = binary.LittleEndian.Uint64(data)
		return data[8:], math.Abs(value.Float()) <= math.MaxFloat64
	case KindDecimal, KindDateTime, KindTime, bigDecimalTag:
		if len(data) == 0 || data[0] > maxDecimalDigits {
			return nil, false
		}
		value.scale, data = data[0], data[1:]
	}
	number, length := binary.Uvarint(data)
	if length <= 0 {
		return nil, false
	}
	data = data[length:]
	switch Kind(tag) {
	case KindUint, KindEnum:
		value.number = number
		return data, true
	case KindInt, KindDecimal, KindDate, KindDateTime, KindTime:
		value.number = number>>1 ^ -(number & 1)
		return data, true
	case KindString, KindBytes, KindHex, bigDecimalTag:
		if number > uint64(len(data)) {
			return nil, false
		}
		value.text = aliasString(data[:number])
		if tag == bigDecimalTag {
			value.kind = KindDecimal
			digits, excess := cutDigits(strings.TrimPrefix(value.text, "-"))
			return data[number:], digits != "" && digits[0] != '0' && excess == "" && len(digits) <= 2*maxDecimalDigits
		}
		return data[number:], true
	default:
		return nil, false
	}
}

// readValue is ReadValue for a value that must be NULL or of the column's kind.
func (c *Column) readValue(value *Value, data []byte) (rest []byte, ok bool) {
	if rest, ok = ReadValue(value, data); !ok || value.kind != c.ValueKind {
		return rest, ok && value.IsNull()
	}
	if value.kind == KindEnum {
		*value, ok = c.getEnumValue(value.number)
	} else if c.IsFixedFloating() {
		value.scale = uint8(c.Scale)
	}
	return rest, ok
}

// EncodeMissingValue returns protocol.Column.MissingValue for a converted value.
func EncodeMissingValue(value Value) []byte { return AppendValue(nil, value) }

// AppendRow appends the encoding of row, which has one converted value for each
// column. It returns error 1118 if the encoding exceeds MaxRowBytes.
func (s *Schema) AppendRow(buffer []byte, row []Value) ([]byte, error) {
	return s.appendRow(buffer, row, true)
}

// AppendStoredRow is AppendRow for a stored row that keeps its key and its values in the columns with RejectsNewValues.
func (s *Schema) AppendStoredRow(buffer []byte, row []Value) ([]byte, error) {
	return s.appendRow(buffer, row, false)
}

func (s *Schema) appendRow(buffer []byte, row []Value, isNew bool) ([]byte, error) {
	start, nextID := len(buffer), uint32(1)
	for _, columnIndex := range s.storageOrder {
		column, value := s.Columns[columnIndex], row[columnIndex]
		if column.isPending { // Every row has its missing value until the column is added.
			continue
		}
		if value.kind != column.ValueKind && (!value.IsNull() || !column.Nullable) {
			return nil, sqlerror.New(sqlerror.Unknown, "encode a row of table %s: value '%s' was not converted for column %s",
				s.Table.Name, formatForMessage(value), column.Name)
		}
		if column.rejectsValues && isNew && !value.IsNull() {
			return nil, column.CheckNewValue(value)
		}
		if column.id != nextID {
			buffer = binary.AppendUvarint(append(buffer, columnIDTag), uint64(column.id))
		}
		buffer, nextID = AppendValue(buffer, value), column.id+1
	}
	if length := len(buffer) - start; length > MaxRowBytes {
		return nil, sqlerror.New(sqlerror.RowTooLarge, "Row size too large: %d bytes in table %s; the maximum is %d", length, s.Table.Name, MaxRowBytes)
	}
	return buffer, nil
}

// CheckNewValue returns error 1412 if ALTER TABLE admits only NULL to the column.
func (c *Column) CheckNewValue(value Value) error {
	if !c.rejectsValues || value.IsNull() {
		return nil
	}
	return sqlerror.New(sqlerror.TableDefinitionChanged,
		"the type of column '%s' is being changed; retry, or repeat that ALTER TABLE if it was interrupted", c.Name)
}

// rowReader reads the columns of an encoded row in ascending order of id.
type rowReader struct {
	rest   []byte
	nextID uint64
}

func (r *rowReader) readColumn(value *Value, column *Column) (ok bool) {
	for len(r.rest) > 0 {
		if r.rest[0] == columnIDTag {
			id, length := binary.Uvarint(r.rest[1:])
			if length <= 0 {
				return false
			}
			r.nextID, r.rest = id, r.rest[1+length:]
		}
		if r.nextID > uint64(column.id) {
			break
		}
		if r.nextID++; r.nextID > uint64(column.id) {
			r.rest, ok = column.readValue(value, r.rest)
			return ok
		}
		if r.rest, ok = ReadValue(value, r.rest); !ok {
			return false
		}
	}
	*value = column.missingValue
	return true
}

// DecodeRow appends one value for each column to row.
func (s *Schema) DecodeRow(row []Value, encoded []byte) ([]Value, error) {
	start := len(row)
	row = slices.Grow(row, len(s.Columns))[:start+len(s.Columns)]
	reader := rowReader{rest: encoded, nextID: 1}
	for _, columnIndex := range s.storageOrder {
		if !reader.readColumn(&row[start+columnIndex], s.Columns[columnIndex]) {
			return nil, s.newMalformedError(columnIndex)
		}
	}
	return row, nil
}

// AreRowsIdentical reports whether two encoded rows hold the same values. Their
// bytes can differ if a column was added or dropped between them.
func (s *Schema) AreRowsIdentical(left, right []byte) bool {
	leftReader, rightReader := rowReader{rest: left, nextID: 1}, rowReader{rest: right, nextID: 1}
	for _, columnIndex := range s.storageOrder {
		var leftValue, rightValue Value
		if column := s.Columns[columnIndex]; !leftReader.readColumn(&leftValue, column) ||
			!rightReader.readColumn(&rightValue, column) || leftValue != rightValue {
			return false
		}
	}
	return true
}

// DecodeColumn decodes one column, reading no further than its value.
func (s *Schema) DecodeColumn(encoded []byte, columnIndex int) (value Value, err error) {
	if reader := (rowReader{rest: encoded, nextID: 1}); !reader.readColumn(&value, s.Columns[columnIndex]) {
		return Value{}, s.newMalformedError(columnIndex)
	}
	return value, nil
}

func (s *Schema) newMalformedError(columnIndex int) error {
	return sqlerror.New(sqlerror.Unknown, "decode a row of table %s: malformed value at column %s", s.Table.Name, s.Columns[columnIndex].Name)
}
