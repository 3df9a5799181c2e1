package rowcodec

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// doubleDigits is the number of decimal digits that a float64 always preserves.
const doubleDigits = 15

// ConvertComparand converts a constant that is compared with a column of this
// type, so that Compare gives MySQL's result for every value of the column. It
// reports false where MySQL would convert the column instead, or would warn.
// It reads a string as a date in UTC; other sessions convert it beforehand.
func (t *Type) ConvertComparand(value Value) (Value, bool) {
	switch {
	case t.Kind == protocol.TypeKind_TYPE_JSON:
		return Value{}, false
	case value.IsNull():
		return value, true
	case t.ValueKind.IsNumber():
		return t.convertNumericComparand(value)
	case t.ValueKind.IsString():
		text := t.Collation.DecodeText(value)
		return NewString(text), value.kind.IsString() && t.Collation.CanRepresent(text)
	case t.ValueKind == KindTime:
		if value.kind == KindString {
			parsed, ok := ParseTime(value.text)
			return parsed, ok && max(parsed.Int(), -parsed.Int()) <= maxTime
		}
		return value, value.kind == KindTime
	case value.kind.IsNumber() && !value.kind.IsInteger():
		return Value{}, false
	default:
		parsed, status := value.ReadDateTime(time.UTC)
		// MySQL drops the time of a number that is compared with a DATE.
		dropsTime := value.kind.IsNumber() && t.ValueKind == KindDate && parsed.kind != KindDate
		return parsed, status == temporal.Valid && !dropsTime
	}
}

func (t *Type) convertNumericComparand(value Value) (Value, bool) {
	switch value.kind {
	case KindInt, KindUint, KindDecimal:
		return value, true
	case KindHex:
		return parseHexNumber(value.text)
	case KindString, KindBytes:
		number, isComplete := scanNumericString(value.text)
		if !isComplete {
			return Value{}, false
		}
		if !t.ValueKind.IsExact() {
			return number.toDouble()
		}
		// Drivers quote exact numbers, so a string is compared exactly, as in MariaDB.
		return number.toDecimal()
	case KindFloat, KindDouble:
		number := value.Float()
		if !t.ValueKind.IsExact() {
			return value, !math.IsNaN(number)
		}
		// The column is compared as a double. That equals an exact comparison
		// only if no two of its values near number round to the same double.
		magnitude := math.Abs(number)
		isDistinct := t.ValueKind.IsInteger() && magnitude < 1<<53 || t.ValueKind == KindDecimal && t.Length <= doubleDigits
		decimal, ok := convertDoubleToDecimal(number)
		return decimal, ok && isDistinct && (magnitude == 0 || magnitude > 1e-60)
	default:
		return Value{}, false
	}
}

// KeyMatch classifies a comparison of a key column with a constant.
type KeyMatch uint8

// The results of ConvertKey and ConvertBound.
const (
	// MatchKey means that exactly the rows selected by the returned value match.
	MatchKey KeyMatch = iota
	// MatchNone means that no row can match.
	MatchNone
	// MatchUnroutable means that the matching rows cannot be found by key, as
	// for a string column and a number. The caller must scan and filter.
	MatchUnroutable
)

// convertKeyOperand is ConvertComparand for a value that becomes part of a key.
func (t *Type) convertKeyOperand(value Value) (Value, KeyMatch) {
	if value.IsNull() {
		return value, MatchNone
	}
	value, ok := t.ConvertComparand(value)
	switch {
	case !ok || len(value.text) > MaxDeclaredKeyBytes:
		return Value{}, MatchUnroutable
	case t.ValueKind == KindFloat || t.ValueKind == KindDouble:
		return NewDouble(value.ToDouble()), MatchKey
	case t.ValueKind == KindDecimal:
		return value.Rescale(value.Scale()), MatchKey
	case t.ValueKind == KindBytes:
		value.kind = KindBytes
	}
	return value, MatchKey
}

// ConvertKey converts value for the condition "column = value". The result is
// for building keys, not for storing. An out-of-range value is never clipped.
func (t *Type) ConvertKey(value Value) (Value, KeyMatch) {
	if value.kind == t.ValueKind && value.kind.IsInteger() && t.containsInteger(value) {
		return value, MatchKey
	}
	value, match := t.convertKeyOperand(value)
	ok := true
	switch {
	case match != MatchKey:
		return Value{}, match
	case t.ValueKind == KindEnum:
		value, ok = t.findEnumValue(value.text)
	case t.ValueKind.IsInteger():
		integer, fits := value.roundToInteger()
		ok = fits && t.containsInteger(integer) && compareExact(integer, value) == 0
		value = Value{kind: t.ValueKind, number: integer.number}
	}
	if !ok {
		return Value{}, MatchNone
	}
	return value, MatchKey
}

// Bound is one end of a range of column values. The zero Bound is unbounded.
type Bound struct {
	Value     Value
	Inclusive bool
}

// ConvertBound converts the condition "column > value" (">=" if inclusive; "<"
// or "<=" if isUpper) to an equivalent Bound, which is never the zero Bound.
func (t *Type) ConvertBound(value Value, inclusive, isUpper bool) (Bound, KeyMatch) {
	value, match := t.convertKeyOperand(value)
	switch {
	case match != MatchKey:
		return Bound{}, match
	case t.ValueKind == KindEnum:
		// Keys are in ordinal order, but comparisons use the label.
		return Bound{}, MatchUnroutable
	case !t.ValueKind.IsInteger():
		return Bound{value, inclusive}, MatchKey
	}
	integer, fits := value.roundToInteger()
	switch {
	case fits:
		if order := compareExact(integer, value); order != 0 {
			inclusive = (order < 0) == isUpper
		}
		return Bound{integer, inclusive}, MatchKey
	case value.isNegative() == isUpper:
		return Bound{}, MatchNone
	case isUpper:
		return Bound{NewUint(math.MaxUint64), true}, MatchKey
	default:
		return Bound{NewInt(math.MinInt64), true}, MatchKey
	}
}
