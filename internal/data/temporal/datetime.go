// Package temporal reads, formats and counts dates and times by the rules of MySQL 8.4.
//
// A time.Time without a zone, such as a DATETIME, is labelled as UTC and called
// a wall clock. A time.Time that names a moment is called an instant.
package temporal

import (
	"fmt"
	"strings"
	"time"
)

const (
	// MaxScale is the largest number of fractional digits.
	MaxScale = 6
	// MaxYear is the last year of a date.
	MaxYear = 9999

	whitespace  = " \t\n\v\f\r"
	punctuation = "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
)

// Status says how well an input describes a date or time.
type Status uint8

// The statuses, from best to worst.
const (
	Valid Status = iota
	// Truncated means that a part of the input was ignored, for which MySQL warns.
	Truncated
	// Incomplete means that the month or the day is zero. There is no value.
	Incomplete
	Invalid
)

// HasValue reports whether the result that came with s can be used.
func (s Status) HasValue() bool { return s <= Truncated }

// DateTime is a parsed date or datetime.
type DateTime struct {
	WallClock time.Time
	// Scale is the number of fractional digits that the input had.
	Scale   int
	HasTime bool
	// HasOffset says that the text has a UTC offset, and so names an instant.
	HasOffset bool
}

// The indexes of fields.
const (
	yearField = iota
	monthField
	dayField
	hourField
	minuteField
	secondField
	microsecondField
)

type fields [microsecondField + 1]int

func (f *fields) toWallClock() (time.Time, Status) {
	year, month, day := f[yearField], time.Month(f[monthField]), f[dayField]
	switch {
	case year > MaxYear || month > 12 || day > 31 || f[hourField] > 23 || f[minuteField] > 59 || f[secondField] > 59:
		return time.Time{}, Invalid
	case month == 0 || day == 0:
		return time.Time{}, Incomplete
	case day > 28 && day > CountDaysInMonth(year, month):
		return time.Time{}, Invalid
	}
	result := time.Date(year, month, day,
		f[hourField], f[minuteField], f[secondField], f[microsecondField]*1000, time.UTC)
	if year == MaxYear && result.Year() > MaxYear {
		return time.Time{}, Invalid
	}
	return result, Valid
}

func expandYear(twoDigitYear int) int { return 1970 + (twoDigitYear+30)%100 }

func startsWithDigit(text string) bool { return text != "" && text[0]-'0' <= 9 }

func startsWithAny(text, characters string) bool {
	return text != "" && strings.IndexByte(characters, text[0]) >= 0
}

// cutNumber reads up to maxLength digits. The number saturates above every valid field.
func cutNumber(text string, maxLength int) (number, length int, rest string) {
	for ; length < maxLength && startsWithDigit(text[length:]); length++ {
		number = min(number*10+int(text[length]-'0'), 1<<50)
	}
	return number, length, text[length:]
}

// cutFraction reads the digits after a decimal point, rounded to microseconds.
func cutFraction(text string) (microseconds, scale int, rest string) {
	microseconds, scale, rest = cutNumber(text, MaxScale)
	for range MaxScale - scale {
		microseconds *= 10
	}
	if startsWithDigit(rest) && rest[0] >= '5' {
		microseconds++
	}
	_, _, rest = cutNumber(rest, len(rest))
	return microseconds, scale, rest
}

// scannedDateTime is the syntax of a datetime.
type scannedDateTime struct {
	fields
	fieldCount, scale int
	// hasDelimiter is set by punctuation between fields, hasSeparator by a space or "T" after the day.
	hasDelimiter, hasSeparator bool
	rest                       string
}

// scanDateTime reads fields that are separated by any punctuation, or that have fixed widths.
func scanDateTime(text string) (scanned scannedDateTime, ok bool) {
	length := 0
	for length < len(text) && (text[length]-'0' <= 9 || text[length] == 'T') {
		length++
	}
	yearLength, fieldLength := len(text), len(text)
	if length == len(text) || text[length] == '.' {
		if yearLength, fieldLength = 2, 2; length == 4 || length == 8 || length >= 14 {
			yearLength = 4
		}
	}
	for index := yearField; index <= secondField && startsWithDigit(text); index++ {
		if scanned.fieldCount++; index == yearField {
			if scanned.fields[index], length, text = cutNumber(text, yearLength); fieldLength != 2 {
				yearLength = length
			}
		} else {
			scanned.fields[index], _, text = cutNumber(text, fieldLength)
		}
		if index == dayField && startsWithAny(text, "T") {
			text, scanned.hasSeparator = text[1:], true
			continue
		}
		for ; index < secondField && startsWithAny(text, punctuation+whitespace); text = text[1:] {
			isSpace := text[0] <= ' '
			if isSpace && index != dayField {
				return scanned, false
			}
			scanned.hasDelimiter, scanned.hasSeparator = true, scanned.hasSeparator || isSpace
		}
	}
	if scanned.fieldCount > secondField && startsWithAny(text, ".") {
		scanned.fields[microsecondField], scanned.scale, text = cutFraction(text[1:])
	}
	if yearLength == 2 && scanned.fields != (fields{}) {
		scanned.fields[yearField] = expandYear(scanned.fields[yearField])
	}
	scanned.rest = text
	return scanned, scanned.fieldCount > dayField
}

// ParseDateTime parses a date or datetime. One with a UTC offset is converted to location.
//
// MySQL does not know the suffix "Z" of ISO 8601 and ignores it. Where location is
// time.UTC that loses nothing, so the status is Valid instead of Truncated.
func ParseDateTime(text string, location *time.Location) (DateTime, Status) {
	scanned, ok := scanDateTime(strings.TrimLeft(text, whitespace))
	if !ok || scanned.fields == (fields{}) {
		return DateTime{}, Invalid
	}
	wallClock, status := scanned.toWallClock()
	hasOffset := false
	switch rest := strings.TrimRight(scanned.rest, whitespace); {
	case status != Valid || rest == "" || rest == "Z" && scanned.fieldCount > minuteField && location == time.UTC:
	case startsWithAny(rest, "+-"):
		offset, ok := ParseOffset(rest)
		if !ok || len(rest) != len("+00:00") || rest[3] != ':' || rest == "-00:00" {
			return DateTime{}, Invalid
		}
		if wallClock = ToWallClock(wallClock.Add(-offset), location); !IsInRange(wallClock) {
			return DateTime{}, Invalid
		}
		hasOffset = true
	default:
		status = Truncated
	}
	return DateTime{wallClock, scanned.scale, scanned.fieldCount > hourField, hasOffset}, status
}

// GetIncompleteDateScale returns the number of fractional digits in text if its month or day is zero.
func GetIncompleteDateScale(text string) (scale int, isIncomplete bool) {
	scanned, ok := scanDateTime(strings.TrimLeft(text, whitespace))
	_, status := scanned.toWallClock()
	return scanned.scale, ok && status == Incomplete
}

// IsInRange reports whether the year of wallClock has at most four digits.
func IsInRange(wallClock time.Time) bool { return wallClock.Year() >= 0 && wallClock.Year() <= MaxYear }

// ParseDateTimeNumber parses the digits of a number, [YY]YYMMDD[hhmmss[.fraction]], that has
// lost its leading zeros.
func ParseDateTimeNumber(text string) (DateTime, Status) {
	number, length, fraction := cutNumber(text, len(text))
	switch {
	case number == 0 && length > 0:
		return DateTime{}, Incomplete
	case number < 101 || length > 14:
		return DateTime{}, Invalid
	case length <= 8:
		date, status := ParseDateTime(fmt.Sprintf("%0*d", max(length+length%2, 6), number), time.UTC)
		if strings.Trim(fraction, ".0") != "" {
			status = max(status, Truncated)
		}
		return date, status
	case length <= 12:
		length = 12
	default:
		length = 14
	}
	return ParseDateTime(fmt.Sprintf("%0*d%s", length, number, fraction), time.UTC)
}
