package rowcodec

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
)

// AppendText appends v as the MySQL text protocol shows it, and nothing for NULL.
func (v Value) AppendText(buffer []byte) []byte {
	switch v.kind {
	case KindInt:
		return strconv.AppendInt(buffer, v.Int(), 10)
	case KindUint:
		return strconv.AppendUint(buffer, v.number, 10)
	case KindDecimal:
		var digits [24]byte
		if v.isNegative() {
			buffer = append(buffer, '-')
		}
		return appendWithPoint(buffer, v.appendDigits(digits[:0]), v.Scale())
	case KindFloat, KindDouble:
		if v.scale > 0 {
			return appendFixedText(buffer, v.Float(), v.Scale())
		} else if v.kind == KindFloat {
			return appendFloatText(buffer, v.Float(), 5)
		}
		return appendFloatText(buffer, v.Float(), -1)
	case KindDate, KindDateTime:
		year, month, day := v.Time().Date()
		buffer = appendTwoDigits(appendTwoDigits(buffer, year/100), year%100)
		buffer = appendTwoDigits(append(buffer, '-'), int(month))
		buffer = appendTwoDigits(append(buffer, '-'), day)
		if v.kind == KindDate {
			return buffer
		}
		return appendClock(append(buffer, ' '), v.Int()-floorToDay(v.Int()), v.Scale())
	case KindTime:
		if v.Int() < 0 {
			return appendClock(append(buffer, '-'), -v.Int(), v.Scale())
		}
		return appendClock(buffer, v.Int(), v.Scale())
	default:
		if v.IsJSON() {
			return append(buffer, jsondoc.RemoveTypeMarks(v.text)...)
		}
		return append(buffer, v.text...)
	}
}

// String returns the text form of v, or "NULL".
func (v Value) String() string {
	if v.IsNull() {
		return "NULL"
	}
	return string(v.AppendText(nil))
}

// formatPlainNumber spells a number without an exponent. Convert depends on it, so it never changes.
func (v Value) formatPlainNumber() string {
	if v.kind.IsExact() {
		return v.String()
	}
	return strconv.FormatFloat(v.Float(), 'f', -1, 64)
}

// formatRoundedNumber is formatPlainNumber with a double rounded to nine fractional digits.
func (v Value) formatRoundedNumber() string {
	if v.kind.IsExact() {
		return v.String()
	}
	return strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(v.Float(), 'f', 9, 64), "0"), ".")
}

// appendWithPoint appends digits / 10^scale.
func appendWithPoint(buffer, digits []byte, scale int) []byte {
	integerLength := min(max(len(digits)-scale, 0), len(digits))
	if buffer = append(buffer, digits[:integerLength]...); integerLength == 0 {
		buffer = append(buffer, '0')
	}
	if scale > 0 {
		buffer = append(buffer, '.')
	}
	for range scale - len(digits) {
		buffer = append(buffer, '0')
	}
	buffer = append(buffer, digits[integerLength:]...)
	for range -scale {
		buffer = append(buffer, '0')
	}
	return buffer
}

// appendFloatText uses an exponent where MySQL does: below 1e-15, and for
// integers from 1e15. precision is that of strconv's 'e' format.
func appendFloatText(buffer []byte, number float64, precision int) []byte {
	if math.Signbit(number) {
		buffer, number = append(buffer, '-'), -number
	}
	if number == 0 {
		return append(buffer, '0')
	}
	var scratch [32]byte
	mantissa, exponentText, isFinite := bytes.Cut(strconv.AppendFloat(scratch[:0], number, 'e', precision, 64), []byte("e"))
	if !isFinite {
		return append(buffer, mantissa...)
	}
	exponent, _ := strconv.Atoi(string(exponentText))
	digits := bytes.TrimRight(append(mantissa[:1], mantissa[min(2, len(mantissa)):]...), "0")
	scale := len(digits) - 1 - exponent
	if exponent >= -15 && (exponent < 15 || scale > 0) {
		return appendWithPoint(buffer, digits, scale)
	}
	return strconv.AppendInt(append(appendWithPoint(buffer, digits, len(digits)-1), 'e'), int64(exponent), 10)
}

// The most characters that MySQL spends on a computed FLOAT or DOUBLE in string context.
const (
	FloatWidth  = 12
	DoubleWidth = 22
)

// FormatWithin returns a FLOAT or DOUBLE in at most width characters, with as many
// significant digits as fit. It returns the full text if not even one does.
func (v Value) FormatWithin(width int) string {
	text := v.String()
	if len(text) <= width || v.scale > 0 {
		return text
	}
	number, _ := strconv.ParseFloat(text, 64)
	keepsExponent := strings.Contains(text, "e")
	for precision := doubleDigits + 1; precision >= 0; precision-- {
		scientific := strconv.FormatFloat(number, 'e', precision, 64)
		if rounded, err := strconv.ParseFloat(scientific, 64); err == nil {
			if plain := strconv.FormatFloat(rounded, 'f', -1, 64); len(plain) <= width && !keepsExponent {
				return plain
			}
			scientific = strconv.FormatFloat(rounded, 'e', -1, 64)
		}
		mantissa, exponentText, _ := strings.Cut(scientific, "e")
		exponent, _ := strconv.Atoi(exponentText)
		if scientific = mantissa + "e" + strconv.Itoa(exponent); len(scientific) <= width {
			return scientific
		}
	}
	return text
}

// appendFixedText pads the shortest digits that identify number with zeros, or rounds them.
func appendFixedText(buffer []byte, number float64, scale int) []byte {
	integer, fraction, _ := strings.Cut(strconv.FormatFloat(number, 'f', -1, 64), ".")
	if len(fraction) > scale {
		return strconv.AppendFloat(buffer, number, 'f', scale, 64)
	}
	return append(buffer, integer+"."+fraction+strings.Repeat("0", scale-len(fraction))...)
}

func appendTwoDigits(buffer []byte, number int) []byte {
	if number >= 100 {
		return strconv.AppendInt(buffer, int64(number), 10)
	}
	return append(buffer, byte('0'+number/10), byte('0'+number%10))
}

func appendClock(buffer []byte, microseconds int64, scale int) []byte {
	seconds := int(microseconds / microsecondsPerSecond)
	buffer = appendTwoDigits(buffer, seconds/3600)
	buffer = appendTwoDigits(append(buffer, ':'), seconds/60%60)
	buffer = appendTwoDigits(append(buffer, ':'), seconds%60)
	if scale > 0 {
		buffer = append(buffer, '.')
	}
	for index := range min(scale, maxTemporalScale) {
		buffer = append(buffer, byte('0'+microseconds/powersOfTen[maxTemporalScale-1-index]%10))
	}
	return buffer
}
