// Package rowcodec defines SQL values, converts them to column types as MySQL
// does in strict mode, and encodes them as keys and rows:
//
//	row key:     hash vector | table id | primary key columns     -> encoded row
//	index entry: hash vector | index id | index columns [| other primary key columns] -> primary key columns
//
// Key columns are canonical and order-preserving: two values have the same
// encoding exactly if they compare equal. Hashes are taken of that encoding, so
// routing, key order and comparison cannot disagree. An encoded row holds every
// column, key columns included.
//
// Values passed to the encoders must come from Type.Convert, Type.ConvertKey or
// a decoded row. Decoded values alias their input. All encodings are part of
// the on-disk format. Temporal values are in UTC.
package rowcodec

import (
	"math"
	"time"
	"unsafe"
)

// Kind is the representation of a Value.
type Kind uint8

// The kinds of values. Their numbers are part of the encoding of AppendValue.
const (
	KindNull     Kind = iota
	KindInt           // Signed 64-bit integer.
	KindUint          // Unsigned 64-bit integer.
	KindDecimal       // Exact number with a scale.
	KindFloat         // Value of a FLOAT column.
	KindDouble        // DOUBLE value, or a literal with an exponent.
	KindString        // UTF-8 text, including JSON text.
	KindBytes         // Binary string.
	KindHex           // Hexadecimal or bit literal: bytes, or a number in numeric context.
	KindEnum          // Label and 1-based ordinal of an ENUM column.
	KindDate          // Date without a time.
	KindDateTime      // DATETIME or TIMESTAMP.
	KindTime          // Signed duration.
)

// Value is an immutable SQL value. The zero Value is NULL.
type Value struct {
	kind Kind
	// Fractional digits of a decimal, datetime or time.
	scale uint8
	// The integer, the float's bits, the enum's ordinal, the microseconds of a
	// temporal value, or a decimal's coefficient if that fits in an int64.
	number uint64
	// The bytes of a string, or the digits of a larger decimal coefficient.
	text string
}

// NewInt returns a signed integer.
func NewInt(number int64) Value { return Value{kind: KindInt, number: uint64(number)} }

// NewBoolean returns the integer 1 or 0.
func NewBoolean(isTrue bool) Value {
	if isTrue {
		return NewInt(1)
	}
	return NewInt(0)
}

// NewUint returns an unsigned integer.
func NewUint(number uint64) Value { return Value{kind: KindUint, number: number} }

// NewDouble returns a double-precision number.
func NewDouble(number float64) Value {
	return Value{kind: KindDouble, number: math.Float64bits(number)}
}

// NewFloat returns a single-precision number.
func NewFloat(number float32) Value {
	return Value{kind: KindFloat, number: math.Float64bits(float64(number))}
}

// NewString returns a character string.
func NewString(text string) Value { return Value{kind: KindString, text: text} }

// NewText returns a character string that aliases text.
func NewText(text []byte) Value { return NewString(aliasString(text)) }

// NewBytes returns a binary string that aliases data.
func NewBytes(data []byte) Value { return Value{kind: KindBytes, text: aliasString(data)} }

// NewHex returns the value of a hexadecimal or bit literal. It aliases data,
// which holds the decoded bytes.
func NewHex(data []byte) Value { return Value{kind: KindHex, text: aliasString(data)} }

// NewDateTime returns the instant in UTC, with scale fractional digits displayed.
func NewDateTime(instant time.Time, scale int) Value {
	return Value{kind: KindDateTime, scale: uint8(scale), number: uint64(instant.UnixMicro())}
}

// NewDate returns the date of the instant in UTC.
func NewDate(instant time.Time) Value {
	return Value{kind: KindDate, number: uint64(floorToDay(instant.UnixMicro()))}
}

// NewTime returns a TIME value, with scale fractional digits displayed.
func NewTime(duration time.Duration, scale int) Value {
	return Value{kind: KindTime, scale: uint8(scale), number: uint64(duration.Microseconds())}
}

// Kind returns the representation of v.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == KindNull }

// Int returns the number of a KindInt value.
func (v Value) Int() int64 { return int64(v.number) }

// Uint returns the number of a KindUint value or the ordinal of a KindEnum value.
func (v Value) Uint() uint64 { return v.number }

// Float returns the number of a KindFloat or KindDouble value.
func (v Value) Float() float64 { return math.Float64frombits(v.number) }

// Text returns the content of a KindString, KindBytes, KindHex or KindEnum
// value. It may alias the buffer that v was decoded from.
func (v Value) Text() string { return v.text }

// Bytes is Text as a slice, which the caller must not modify.
func (v Value) Bytes() []byte { return unsafe.Slice(unsafe.StringData(v.text), len(v.text)) }

// Time returns the instant of a KindDate or KindDateTime value.
func (v Value) Time() time.Time { return time.UnixMicro(v.Int()).UTC() }

// Duration returns the duration of a KindTime value.
func (v Value) Duration() time.Duration { return time.Duration(v.Int()) * time.Microsecond }

// Scale returns the fractional digits of a decimal, datetime or time.
func (v Value) Scale() int { return int(v.scale) }

// IsInteger reports whether k is KindInt or KindUint.
func (k Kind) IsInteger() bool { return k == KindInt || k == KindUint }

// IsExact reports whether k is an integer or a decimal.
func (k Kind) IsExact() bool { return k >= KindInt && k <= KindDecimal }

// IsNumber reports whether k is an exact or a floating-point number.
func (k Kind) IsNumber() bool { return k >= KindInt && k <= KindDouble }

// IsString reports whether values of kind k have a Text.
func (k Kind) IsString() bool { return k >= KindString && k <= KindEnum }

// HasDate reports whether k is KindDate or KindDateTime.
func (k Kind) HasDate() bool { return k == KindDate || k == KindDateTime }

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
