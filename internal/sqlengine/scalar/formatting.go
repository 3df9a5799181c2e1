package scalar

import (
	"math/bits"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// newNumberFormat builds FORMAT.
func newNumberFormat(c Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(textType, []*Expression{c.toNumeric(arguments[0]).GetUnrounded(), arguments[1]}, func(values []Value) (Value, error) {
		scale := int(min(max(toInteger(values[1]), 0), rowcodec.MaxDecimalScale))
		if !values[0].Kind().IsExact() {
			values[0] = rowcodec.NewDouble(roundToNearest.applyToDouble(values[0].Float(), scale))
		}
		decimal, err := Type{Kind: rowcodec.KindDecimal, Scale: scale}.Cast(values[0])
		text := decimal.String()
		integer, _, _ := strings.Cut(text, ".")
		for offset := len(integer) - 3; offset > 0 && text[offset-1] != '-'; offset -= 3 {
			text = text[:offset] + "," + text[offset:]
		}
		return rowcodec.NewString(text), err
	})
}

// newRadixFormat builds BIN or OCT.
func newRadixFormat(base int) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(textType, arguments[0], func(value Value) (Value, error) {
			return rowcodec.NewString(strconv.FormatUint(toBits(rowcodec.NewString(getText(value))), base)), nil
		})
	}
}

func newBitCount(_ Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(integerType, arguments[0], func(value Value) (Value, error) {
		return rowcodec.NewInt(int64(bits.OnesCount64(toBits(value)))), nil
	})
}

// The fields of a date, in the order of its standard text.
const (
	yearField = iota
	monthField
	dayField
	hourField
	minuteField
	secondField
	fractionField
)

// dateSpecifiers holds the specifiers that STR_TO_DATE supports, besides %T.
var dateSpecifiers = map[byte]struct{ field, maxLength int }{
	'Y': {yearField, 4}, 'y': {yearField, 2}, 'm': {monthField, 2}, 'c': {monthField, 2}, 'd': {dayField, 2}, 'e': {dayField, 2},
	'H': {hourField, 2}, 'k': {hourField, 2}, 'i': {minuteField, 2}, 's': {secondField, 2}, 'S': {secondField, 2}, 'f': {fractionField, 6},
}

// newDateParser builds STR_TO_DATE for a constant format with numeric fields.
func newDateParser(c Compiler, arguments []*Expression) *Expression {
	var format string
	if c.err == nil && arguments[1].IsConstant() {
		value, _ := arguments[1].Evaluate()
		format = strings.ReplaceAll(value.Text(), "%T", "%H:%i:%s")
	}
	var hasField [fractionField + 1]bool
	isSupported := true
	for _, part := range strings.Split(format, "%")[1:] {
		specifier, found := dateSpecifiers[(part + " ")[0]]
		hasField[specifier.field], isSupported = true, isSupported && found
	}
	if !isSupported || !hasField[yearField] || !hasField[monthField] || !hasField[dayField] {
		return c.Fail(sqlerror.New(sqlerror.NotSupported, "STR_TO_DATE needs a constant format with a year, month and day, and only %%Y %%y %%m %%c %%d %%e %%H %%k %%i %%s %%f %%T"))
	}
	resultType := Type{Kind: rowcodec.KindDate}
	if hasField[fractionField] {
		resultType = fullDateTimeType
	} else if hasField[hourField] || hasField[minuteField] || hasField[secondField] {
		resultType.Kind = rowcodec.KindDateTime
	}
	return c.newTemporalCast(newUnaryFunction(textType, arguments[0], func(value Value) (Value, error) {
		return rowcodec.NewString(standardizeDate(getText(value), format)), nil
	}), resultType)
}

// standardizeDate rewrites text as a datetime literal, or as "" if it does not match format.
func standardizeDate(text, format string) string {
	fields := [fractionField + 1]string{"0", "0", "0", "0", "0", "0", "0"}
	for format = strings.ReplaceAll(format, " ", ""); format != ""; format = format[1:] {
		if text = strings.TrimLeft(text, " "); text == "" {
			break
		}
		length := 1
		if format[0] == '%' {
			format = format[1:]
			specifier := dateSpecifiers[format[0]]
			length = min(len(text)-len(strings.TrimLeft(text, "0123456789")), specifier.maxLength)
			fields[specifier.field] = text[:length]
		} else if text[0] != format[0] {
			return ""
		}
		text = text[length:]
	}
	return strings.Join(fields[:hourField], "-") + " " + strings.Join(fields[hourField:fractionField], ":") + "." + fields[fractionField]
}
