package rowcodec

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// A value of BIT(M) is an unsigned integer below 2^M. As a string it has (M+7)/8 bytes, the most significant first.

const maxBitCount = 64

// IsBit reports whether the type is BIT.
func (t *Type) IsBit() bool { return t.Kind == protocol.TypeKind_TYPE_BIT }

func (t *Type) setBitRange() error {
	switch {
	case t.Length == 0:
		return sqlerror.New(sqlerror.InvalidColumnSize, "Invalid size 0 for BIT")
	case t.Length > maxBitCount:
		return newDisplayWidthError(t, maxBitCount)
	}
	t.ValueKind, t.Unsigned, t.maximum = KindUint, true, math.MaxUint64>>(maxBitCount-t.Length)
	return nil
}

func newDisplayWidthError(t *Type, maxWidth int) error {
	return sqlerror.New(sqlerror.DisplayWidthTooBig, "Display width %d out of range for %s (max = %d)", t.Length, t.GetName(), maxWidth)
}

// AppendBitString appends value, which has bitCount bits, as a string.
func AppendBitString(buffer []byte, value Value, bitCount uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], value.number)
	return append(buffer, encoded[8-(bitCount+7)/8:]...)
}

// convertBit reads the bytes of a string, and a negative number in two's complement.
func (t *Type) convertBit(value Value) (Value, sqlerror.Code) {
	ok := true
	switch value.kind {
	case KindInt, KindUint, KindEnum:
	case KindDecimal:
		value, ok = value.roundToInteger()
		ok = ok && !value.isNegative()
	case KindFloat, KindDouble:
		value, ok = NewInt(int64(value.Float())), math.Abs(value.Float()) < 1<<63
	case KindString, KindBytes, KindHex:
		value, ok = parseHexNumber(strings.TrimLeft(value.text, "\x00"))
	default: // MySQL stores the text or the digits of a date or time, depending on its origin.
		return Value{}, sqlerror.IncorrectValue
	}
	if !ok || value.number > t.maximum {
		return Value{}, sqlerror.DataTooLong
	}
	return NewUint(value.number), noError
}
