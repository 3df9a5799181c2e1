package rowcodec

import (
	"cmp"
	"math"
	"strconv"
)

// ToNumber returns the number that MySQL uses for v in arithmetic: a string's
// numeric prefix as a double, an enum's ordinal, or a temporal value's digits.
// isComplete is false where MySQL warns that it ignored part of a string.
func (v Value) ToNumber() (number Value, isComplete bool) {
	switch v.kind {
	case KindString, KindBytes:
		parsed, isComplete := scanNumericString(v.text)
		number, ok := parsed.toDouble()
		return NewDouble(min(max(number.Float(), -math.MaxFloat64), math.MaxFloat64)), isComplete && ok
	case KindHex:
		return parseHexNumber(v.text)
	case KindEnum:
		return NewDouble(float64(v.number)), true
	case KindDate, KindDateTime, KindTime:
		return v.convertTemporalToNumber(), true
	default:
		return v, true
	}
}

// ToDouble returns the float64 nearest to v.ToNumber(), or 0 for NULL.
func (v Value) ToDouble() float64 {
	switch v.kind {
	case KindNull, KindFloat, KindDouble:
		return v.Float()
	case KindInt:
		return float64(v.Int())
	case KindUint:
		return float64(v.number)
	case KindDecimal:
		var buffer [32]byte
		number, _ := strconv.ParseFloat(string(v.AppendText(buffer[:0])), 64)
		return number
	default:
		number, _ := v.ToNumber()
		return number.ToDouble()
	}
}

// ToDecimal returns a non-NULL value as KindDecimal, reading a string's numeric
// prefix exactly. It reports false if the magnitude is 1e81 or more.
func (v Value) ToDecimal() (Value, bool) {
	if v.kind == KindString || v.kind == KindBytes {
		parsed, _ := scanNumericString(v.text)
		return parsed.toDecimal()
	}
	number, _ := v.ToNumber()
	if number.kind.IsExact() {
		return number.Rescale(number.Scale()), true
	}
	return convertDoubleToDecimal(number.Float())
}

// IsTrue reports whether v is neither NULL nor zero.
func (v Value) IsTrue() bool {
	if v.kind.IsExact() {
		return v.number != 0 || v.text != ""
	}
	return v.ToDouble() != 0
}

// CompareValues orders two non-NULL values of any kinds, converting them as
// MySQL's comparison operators do. A string that is not a valid date or time
// sorts below all dates and as time 0. collation is needed only for strings.
func CompareValues(left, right Value, collation *Collation) int {
	order, ok := Compare(left, right, collation)
	switch {
	case ok:
		return order
	case getCoercionRank(left.kind) < getCoercionRank(right.kind):
		return -CompareValues(right, left, collation)
	case left.kind.HasDate():
		if converted, ok := right.ToDateTime(); ok {
			return cmp.Compare(left.Int(), converted.Int())
		}
		if right.kind.IsString() {
			return 1
		}
	case left.kind == KindTime:
		if converted, ok := right.ToTime(); ok {
			return cmp.Compare(left.Int(), converted.Int())
		}
		if right.kind.IsString() {
			return cmp.Compare(left.Int(), 0)
		}
	case left.kind.IsExact() && (right.kind == KindString || right.kind == KindBytes):
		// Exact, like ConvertComparand.
		if converted, ok := right.ToDecimal(); ok {
			return compareExact(left, converted)
		}
	}
	left, _ = left.ToNumber()
	right, _ = right.ToNumber()
	order, _ = Compare(left, right, nil)
	return order
}

// getCoercionRank is higher for the operand whose kind the other is converted to.
func getCoercionRank(kind Kind) int {
	switch {
	case kind.HasDate():
		return 3
	case kind == KindTime:
		return 2
	case kind.IsNumber():
		return 1
	default:
		return 0
	}
}
