package rowcodec

import (
	"strings"
	"time"
)

// Temporal values count microseconds.
const (
	microsecondsPerSecond = 1_000_000
	microsecondsPerDay    = 86_400 * microsecondsPerSecond
	maxTemporalScale      = 6

	maxTime      = (838*3600 + 59*60 + 59) * microsecondsPerSecond
	minDateTime  = -62_167_219_200 * microsecondsPerSecond   // 0000-01-01 00:00:00
	maxDateTime  = 253_402_300_800*microsecondsPerSecond - 1 // 9999-12-31 23:59:59.999999
	minTimestamp = 1 * microsecondsPerSecond
	maxTimestamp = (1<<31)*microsecondsPerSecond - 1
)

func floorToMultiple(number, unit int64) int64 { return number - (number%unit+unit)%unit }

func floorToDay(microseconds int64) int64 { return floorToMultiple(microseconds, microsecondsPerDay) }

// roundMicroseconds rounds half up to scale fractional digits.
func roundMicroseconds(microseconds int64, scale int) int64 {
	unit := powersOfTen[maxTemporalScale-scale]
	return floorToMultiple(microseconds+unit/2, unit)
}

// cutFraction parses optional fractional seconds, rounded to microseconds.
func cutFraction(text string) (microseconds int64, scale int, rest string) {
	rest, hasPoint := strings.CutPrefix(text, ".")
	if !hasPoint {
		return 0, 0, text
	}
	digits, rest := cutDigits(rest)
	scale = min(len(digits), maxTemporalScale)
	microseconds = parseDigits(digits[:scale]) * powersOfTen[maxTemporalScale-scale]
	if len(digits) > scale && digits[scale] >= '5' {
		microseconds++
	}
	return microseconds, scale, rest
}

// dateFields holds year, month, day, hour, minute and second.
type dateFields struct {
	values     [6]int
	count      int
	yearLength int
}

// cutCompactFields parses [YY]YYMMDD[hhmm[ss]].
func cutCompactFields(digits string) (fields dateFields, ok bool) {
	switch len(digits) {
	case 8, 14:
		fields.yearLength = 4
	case 6, 10, 12:
		fields.yearLength = 2
	default:
		return fields, false
	}
	for length := fields.yearLength; digits != ""; digits, length = digits[length:], 2 {
		fields.values[fields.count] = int(parseDigits(digits[:length]))
		fields.count++
	}
	return fields, true
}

// cutDelimitedFields parses fields that are separated by any punctuation, with
// whitespace or "T" between the date and the time.
func cutDelimitedFields(text string) (fields dateFields, rest string, ok bool) {
	const punctuation = "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
	for rest = text; rest != "" && fields.count < len(fields.values); fields.count++ {
		switch {
		case fields.count == 0:
		case fields.count == 3 && (rest[0] == ' ' || rest[0] == 'T'):
			rest = strings.TrimLeft(rest[1:], " ")
		case strings.IndexByte(punctuation, rest[0]) >= 0:
			rest = rest[1:]
		default:
			return fields, rest, false
		}
		var digits string
		if digits, rest = cutDigits(rest); digits == "" || len(digits) > 9 {
			return fields, rest, false
		}
		if fields.count == 0 {
			fields.yearLength = len(digits)
		}
		fields.values[fields.count] = int(parseDigits(digits))
	}
	return fields, rest, fields.count >= 3
}

// parseZoneOffset parses "" or [+-]hh:mm to microseconds.
func parseZoneOffset(text string) (int64, bool) {
	if text == "" {
		return 0, true
	}
	instant, err := time.Parse("-07:00", text)
	_, seconds := instant.Zone()
	return int64(seconds) * microsecondsPerSecond, err == nil && max(seconds, -seconds) <= 14*3600
}

// ParseDateTime parses a well-formed date or datetime for Convert, whose rules
// never change. A client's input goes through Value.ReadDateTime instead.
func ParseDateTime(text string) (Value, bool) {
	text = strings.Trim(text, whitespace)
	digits, rest := cutDigits(text)
	fields, ok := cutCompactFields(digits)
	if !ok {
		if fields, rest, ok = cutDelimitedFields(text); !ok {
			return Value{}, false
		}
	}
	if rest != "" && fields.count < len(fields.values) {
		return Value{}, false
	}
	fraction, scale, rest := cutFraction(rest)
	offset, ok := parseZoneOffset(rest)
	year, month, day := fields.values[0], fields.values[1], fields.values[2]
	hour, minute, second := fields.values[3], fields.values[4], fields.values[5]
	if fields.yearLength == 2 {
		year = 1970 + (year+30)%100
	}
	instant := time.Date(year, time.Month(month), day, hour, minute, second, 0, time.UTC)
	if !ok || year > 9999 || month < 1 || month > 12 || hour > 23 || minute > 59 || second > 59 || day > 31 || instant.Day() != day {
		return Value{}, false
	}
	if fields.count == 3 {
		return NewDate(instant), true
	}
	return Value{kind: KindDateTime, scale: uint8(scale), number: uint64(instant.UnixMicro() + fraction - offset)}, true
}

// ParseTime parses [-][D ]hh:mm[:ss][.fraction] and [-][[hh]mm]ss[.fraction].
// It does not check the range of the TIME type.
func ParseTime(text string) (Value, bool) {
	text, isNegative := strings.CutPrefix(strings.Trim(text, whitespace), "-")
	digits, rest := cutDigits(text)
	if digits == "" || len(digits) > 9 {
		return Value{}, false
	}
	number := parseDigits(digits)
	fields := [3]int64{number / 10000, number / 100 % 100, number % 100}
	if rest != "" && rest[0] != '.' {
		fields = [3]int64{number}
		if rest[0] == ' ' {
			if digits, rest = cutDigits(rest[1:]); len(digits) != 2 || number > 34 {
				return Value{}, false
			}
			fields[0] = number*24 + parseDigits(digits)
		}
		for index := 1; index < len(fields) && strings.HasPrefix(rest, ":"); index++ {
			if digits, rest = cutDigits(rest[1:]); digits == "" || len(digits) > 2 {
				return Value{}, false
			}
			fields[index] = parseDigits(digits)
		}
	}
	fraction, scale, rest := cutFraction(rest)
	microseconds := (fields[0]*3600+fields[1]*60+fields[2])*microsecondsPerSecond + fraction
	if isNegative {
		microseconds = -microseconds
	}
	return Value{kind: KindTime, scale: uint8(scale), number: uint64(microseconds)}, rest == "" && fields[1] < 60 && fields[2] < 60
}

// toDateTime interprets a string or number as KindDate or KindDateTime.
func (v Value) toDateTime() (Value, bool) {
	switch {
	case v.kind.HasDate():
		return v, true
	case v.kind.IsNumber():
		// A number has lost the leading zeros of a two-digit year.
		text := v.formatPlainNumber()
		digits, _ := cutDigits(text)
		switch length := len(digits); length {
		case 3, 4, 5, 9, 10, 11:
			text = strings.Repeat("0", 6-length%6) + text
		}
		if len(digits) <= 8 {
			text, _, _ = strings.Cut(text, ".")
		}
		return ParseDateTime(text)
	case v.kind.IsString():
		return ParseDateTime(v.text)
	default:
		return Value{}, false
	}
}

// toTime interprets a string, number or datetime as KindTime.
func (v Value) toTime() (Value, bool) {
	text := v.text
	switch {
	case v.kind == KindTime:
		return v, true
	case v.kind.HasDate():
		return Value{kind: KindTime, scale: v.scale, number: uint64(v.Int() - floorToDay(v.Int()))}, true
	case v.kind.IsNumber():
		text = v.formatPlainNumber()
	}
	if value, ok := ParseTime(text); ok {
		return value, true
	}
	if value, ok := ParseDateTime(text); ok && value.kind == KindDateTime {
		return value.toTime()
	}
	return Value{}, false
}

// convertTemporalToNumber returns YYYYMMDD, YYYYMMDDhhmmss or hhmmss, with any fraction.
func (v Value) convertTemporalToNumber() Value {
	text := strings.NewReplacer("-", "", ":", "", " ", "").Replace(v.String())
	if v.kind == KindTime && v.Int() < 0 {
		text = "-" + text
	}
	number, _ := ParseNumber(text)
	return number
}
