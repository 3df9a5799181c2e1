package rowcodec

import (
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
