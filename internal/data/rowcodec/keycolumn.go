package rowcodec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// The first byte of an integer's encoding is integerZeroTag plus or minus its
// number of significant bytes. That of a decimal is integerZeroTag plus its sign.
const integerZeroTag = 0x80

// AppendKey appends the canonical encoding of a converted non-NULL value. It is
// independent of the type's width, signedness and scale, so that the tables of
// a group agree on hashes. No encoding is a prefix of another.
func (t *Type) AppendKey(key []byte, value Value) []byte {
	switch value.kind {
	case KindDecimal:
		return appendDecimalKey(key, value)
	case KindFloat, KindDouble:
		return appendDoubleKey(key, value.Float())
	case KindString, KindBytes, KindHex:
		return t.Collation.AppendKey(key, value.text)
	case KindUint, KindEnum:
		return appendIntegerKey(key, value.number, false)
	default:
		return appendIntegerKey(key, value.number, value.Int() < 0)
	}
}

func appendIntegerKey(key []byte, number uint64, isNegative bool) []byte {
	length := (bits.Len64(number) + 7) / 8
	tag := integerZeroTag + length
	if isNegative {
		length = (bits.Len64(^number) + 7) / 8
		tag = integerZeroTag - 1 - length
	}
	key = append(key, byte(tag))
	for shift := 8 * (length - 1); shift >= 0; shift -= 8 {
		key = append(key, byte(number>>shift))
	}
	return key
}

// appendDecimalKey appends the sign, the exponent, the digits without trailing
// zeros and a terminator. Everything after the sign is inverted if it is negative.
func appendDecimalKey(key []byte, value Value) []byte {
	var buffer [24]byte
	digits := value.appendDigits(buffer[:0])
	exponent := len(digits) - value.Scale()
	if digits = bytes.TrimRight(digits, "0"); len(digits) == 0 {
		return append(key, integerZeroTag)
	}
	start := len(key)
	key = append(append(append(key, integerZeroTag+1, byte(0x80+exponent)), digits...), 0)
	if value.isNegative() {
		for index := start; index < len(key); index++ {
			key[index] = ^key[index]
		}
	}
	return key
}

func appendDoubleKey(key []byte, number float64) []byte {
	if number < 0 {
		return binary.BigEndian.AppendUint64(key, ^math.Float64bits(number))
	}
	// Setting the sign bit also makes -0 equal to 0.
	return binary.BigEndian.AppendUint64(key, math.Float64bits(number)|1<<63)
}

// readKey decodes a key column of an integer or temporal type. It reports false
// for other types, whose values are taken from the row, and for malformed keys.
func (t *Type) readKey(key []byte) (value Value, rest []byte, ok bool) {
	if len(key) == 0 || !t.ValueKind.IsInteger() && !t.ValueKind.HasDate() && t.ValueKind != KindTime {
		return Value{}, nil, false
	}
	value = Value{kind: t.ValueKind, scale: uint8(t.Scale)}
	length := int(key[0]) - integerZeroTag
	if length < 0 {
		length, value.number = -1-length, math.MaxUint64
	}
	if length > 8 || length >= len(key) {
		return Value{}, nil, false
	}
	for _, code := range key[1 : 1+length] {
		value.number = value.number<<8 | uint64(code)
	}
	return value, key[1+length:], true
}
