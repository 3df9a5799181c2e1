package rowcodec

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// noError is the zero sqlerror.Code.
const noError sqlerror.Code = 0

// Convert is the last step of ConvertInput, and the conversion that a store applies
// to the result of an assignment.
//
// Invariant: its result for any value is the same in every release. Replicas run it
// when they apply the Raft log, so a changed rule would make them diverge.
func (c *Column) Convert(value Value, rowNumber int) (Value, error) {
	if value.IsNull() {
		if !c.Nullable || c.Definition.GetRejectsNewNulls() {
			return Value{}, sqlerror.New(sqlerror.NullNotAllowed, "Column '%s' cannot be null", c.Name)
		}
		return value, nil
	}
	converted, code := c.convert(value)
	if code != noError {
		if value.isFloatingZero() {
			value = NewInt(0) // The message is replicated too, and has no sign for -0.
		}
		return Value{}, c.newConversionError(code, value, rowNumber)
	}
	if check := c.Definition.FindJSONCheck(); check != nil && !IsValidJSON(converted.text) {
		return Value{}, sqlerror.New(sqlerror.CheckViolated, "Check constraint '%s' is violated.", check.Name)
	}
	return converted, nil
}

// IsValidJSON reports whether JSON_VALID accepts text. The invariant of Convert applies to it.
func IsValidJSON(text string) bool {
	_, err := NewString(text).ParseJSON()
	return err == nil
}

func (c *Column) newConversionError(code sqlerror.Code, value Value, rowNumber int) error {
	switch code {
	case sqlerror.OutOfRange:
		return sqlerror.New(code, "Out of range value for column '%s' at row %d", c.Name, rowNumber)
	case sqlerror.DataTruncated:
		return sqlerror.New(code, "Data truncated for column '%s' at row %d: '%s' is not a valid value", c.Name, rowNumber, formatForMessage(value))
	case sqlerror.DataTooLong:
		return sqlerror.New(code, "Data too long for column '%s' at row %d", c.Name, rowNumber)
	default:
		return sqlerror.New(code, "Incorrect %s value: '%s' for column '%s' at row %d",
			c.describe(), formatForMessage(value), c.Name, rowNumber)
	}
}

// describe names the type as MySQL's "Incorrect ... value" messages do.
func (t *Type) describe() string {
	switch {
	case t.ValueKind.IsInteger():
		return "integer"
	case t.ValueKind.IsString() && t.Kind != protocol.TypeKind_TYPE_JSON:
		return "string"
	default:
		return strings.ToLower(t.GetName())
	}
}

// formatForMessage shortens value and escapes invalid and control characters.
func formatForMessage(value Value) string {
	const maxLength = 128
	text := value.String()
	quoted := strconv.Quote(text[:min(len(text), maxLength)])
	return quoted[1 : len(quoted)-1]
}

func (t *Type) convert(value Value) (Value, sqlerror.Code) {
	switch {
	case t.IsBit():
		return t.convertBit(value)
	case t.ValueKind.IsNumber():
		return t.convertNumber(value)
	case t.ValueKind == KindEnum:
		return t.convertEnum(value)
	case t.Kind == protocol.TypeKind_TYPE_JSON:
		return convertJSON(value)
	case t.ValueKind.IsString():
		return t.convertString(value)
	case t.ValueKind == KindTime:
		return t.convertTime(value)
	default:
		return t.convertDateTime(value)
	}
}

// requireRange returns value, or OutOfRange unless isInRange.
func requireRange(value Value, isInRange bool) (Value, sqlerror.Code) {
	if !isInRange {
		return Value{}, sqlerror.OutOfRange
	}
	return value, noError
}

func (t *Type) convertNumber(value Value) (Value, sqlerror.Code) {
	ok := true
	switch value.kind {
	case KindString, KindBytes:
		return t.convertNumericString(value.text)
	case KindHex:
		value, ok = parseHexNumber(value.text)
	case KindEnum:
		value = NewUint(value.number)
	case KindDate, KindDateTime, KindTime:
		if t.ValueKind.IsInteger() {
			value.number, value.scale = uint64(roundMicroseconds(value.Int(), 0)), 0
		}
		value = value.convertTemporalToNumber()
	}
	switch {
	case !ok:
		return Value{}, sqlerror.OutOfRange
	case t.ValueKind.IsInteger():
		return t.convertInteger(value)
	case t.ValueKind == KindDecimal:
		return t.convertDecimal(value)
	}
	number := value.ToDouble() + 0 // Adding zero turns -0 into 0.
	if t.Unsigned && number < 0 {
		return Value{}, sqlerror.OutOfRange
	}
	if t.IsFixedFloating() {
		return t.convertFixedFloating(number, value.kind)
	}
	if t.ValueKind == KindFloat {
		return requireRange(NewFloat(float32(number)+0), math.Abs(number) <= math.MaxFloat32)
	}
	return requireRange(NewDouble(number), math.Abs(number) <= math.MaxFloat64)
}

func (t *Type) convertNumericString(text string) (Value, sqlerror.Code) {
	number, isComplete := scanNumericString(text)
	if number.text == "" {
		return Value{}, sqlerror.IncorrectValue
	}
	if !isComplete && t.ValueKind == KindDecimal {
		return Value{}, sqlerror.DataTruncated
	}
	var value Value
	var ok bool
	if !t.ValueKind.IsExact() {
		value, ok = number.toDouble()
	} else if value, ok = number.toDecimal(); t.ValueKind.IsInteger() {
		value = value.Rescale(0)
	}
	if !ok {
		return Value{}, sqlerror.OutOfRange
	}
	value, code := t.convertNumber(value)
	if code == noError && !isComplete {
		code = sqlerror.DataTruncated
	}
	return value, code
}

func (t *Type) convertInteger(value Value) (Value, sqlerror.Code) {
	ok := true
	switch value.kind {
	case KindDecimal:
		if t.Unsigned && value.isNegative() {
			return Value{}, sqlerror.OutOfRange
		}
		value, ok = value.roundToInteger()
	case KindFloat, KindDouble:
		if number := math.RoundToEven(value.Float()); number < 0 {
			value, ok = NewInt(int64(number)), number >= -(1<<63)
		} else {
			value, ok = NewUint(uint64(number)), number < 1<<64
		}
	}
	return requireRange(Value{kind: t.ValueKind, number: value.number}, ok && t.containsInteger(value))
}

func (t *Type) containsInteger(value Value) bool {
	if value.isNegative() {
		return value.Int() >= t.minimum
	}
	return value.number <= t.maximum
}

func (t *Type) convertDecimal(value Value) (Value, sqlerror.Code) {
	ok := true
	if !value.kind.IsExact() {
		value, ok = convertDoubleToDecimal(value.Float())
	}
	if !ok || t.Unsigned && value.isNegative() {
		return Value{}, sqlerror.OutOfRange
	}
	value = value.Rescale(t.Scale)
	return requireRange(value, uint64(value.CountDigits()) <= t.Length)
}

func (t *Type) convertString(value Value) (Value, sqlerror.Code) {
	if value.isFloatingZero() {
		value = NewString("0") // Also for -0.
	} else if !value.kind.IsString() {
		value = NewString(value.String())
	}
	text := t.Collation.DecodeText(value)
	if !t.Collation.CanRepresent(text) {
		return Value{}, sqlerror.IncorrectValue
	}
	if t.Kind == protocol.TypeKind_TYPE_CHAR {
		text = strings.TrimRight(text, " ")
	}
	if length := uint64(len(text)); length > t.Length {
		if t.Collation == BinaryCollation {
			return Value{}, sqlerror.DataTooLong
		}
		if t.Kind != protocol.TypeKind_TYPE_TEXT || t.Collation.MaxCharacterBytes == 1 {
			length = uint64(utf8.RuneCountInString(text))
		}
		// Only excess spaces are dropped silently.
		end := len(text) - int(length-min(length, t.Length))
		if strings.TrimRight(text[end:], " ") != "" {
			return Value{}, sqlerror.DataTooLong
		}
		text = text[:end]
	} else if t.Kind == protocol.TypeKind_TYPE_BINARY && length < t.Length {
		text += strings.Repeat("\x00", int(t.Length-length))
	}
	return Value{kind: t.ValueKind, text: text}, noError
}

func (t *Type) convertEnum(value Value) (Value, sqlerror.Code) {
	var ordinal uint64
	if value.kind.IsString() {
		label := strings.TrimRight(t.Collation.DecodeText(value), " ")
		if member, ok := t.findEnumValue(label); ok {
			return member, noError
		}
		// An error leaves 0 or the largest uint16, as invalid ordinals.
		ordinal, _ = strconv.ParseUint(strings.TrimLeft(label, " "), 10, 16)
	} else if value.kind.IsNumber() {
		ordinal = uint64(min(max(value.ToDouble(), 0), math.MaxUint32))
	}
	if member, ok := t.getEnumValue(ordinal); ok {
		return member, noError
	}
	return Value{}, sqlerror.DataTruncated
}

func (t *Type) convertDateTime(value Value) (Value, sqlerror.Code) {
	value, ok := value.toDateTime()
	microseconds := roundMicroseconds(value.Int(), t.Scale)
	minimum, maximum := int64(minDateTime), int64(maxDateTime)
	switch t.Kind {
	case protocol.TypeKind_TYPE_DATE:
		microseconds = floorToDay(value.Int())
	case protocol.TypeKind_TYPE_TIMESTAMP:
		minimum, maximum = minTimestamp, maxTimestamp
	}
	if !ok || microseconds < minimum || microseconds > maximum {
		return Value{}, sqlerror.IncorrectTemporalValue
	}
	return Value{kind: t.ValueKind, scale: uint8(t.Scale), number: uint64(microseconds)}, noError
}

func (t *Type) convertTime(value Value) (Value, sqlerror.Code) {
	value, ok := value.toTime()
	microseconds := roundMicroseconds(max(value.Int(), -value.Int()), t.Scale)
	if !ok || microseconds > maxTime {
		return Value{}, sqlerror.IncorrectTemporalValue
	}
	if value.Int() < 0 {
		microseconds = -microseconds
	}
	return Value{kind: KindTime, scale: uint8(t.Scale), number: uint64(microseconds)}, noError
}

func (v Value) isFloatingZero() bool {
	return (v.kind == KindFloat || v.kind == KindDouble) && v.Float() == 0
}
