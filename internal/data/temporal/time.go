package temporal

import (
	"math"
	"strings"
	"time"
)

const (
	// Day is the length of a day on a wall clock.
	Day = 24 * time.Hour
	// MaxTime is the largest value of the TIME type.
	MaxTime = 839*time.Hour - time.Second
)

// Time is a parsed value of the TIME type.
type Time struct {
	Duration time.Duration
	// Scale is the number of fractional digits that the input had.
	Scale int
}

// GetTimeOfDay returns the time since the midnight before wallClock.
func GetTimeOfDay(wallClock time.Time) time.Duration { return wallClock.Sub(wallClock.Truncate(Day)) }

// ParseTime parses [-][D ]hh:mm[:ss][.fraction], [-][[hh]mm]ss[.fraction] or the time
// of a datetime. A time beyond MaxTime is clipped and Truncated.
func ParseTime(text string, location *time.Location) (Time, Status) {
	text, isNegative := strings.CutPrefix(strings.TrimLeft(text, whitespace), "-")
	if scanned, ok := scanUnambiguousDateTime(text); ok {
		parsed, status := ParseDateTime(text, location)
		// MySQL goes on to read a datetime with a malformed offset as hhmmss.
		if status != Invalid || !startsWithAny(scanned.rest, "+-") {
			return scanned.getTime(parsed, status)
		}
	}
	clock, rest := cutClock(text)
	var result Time
	if rest == "." || startsWithAny(rest, ".") && startsWithDigit(rest[1:]) {
		clock[microsecondField], result.Scale, rest = cutFraction(rest[1:])
	}
	hasExponent := startsWithAny(rest, "eE") && startsWithDigit(strings.TrimLeft(rest[1:], "+-"))
	if rest == text || hasExponent || clock[minuteField] > 59 || clock[secondField] > 59 {
		return Time{}, Invalid
	}
	clock[hourField] = min(clock[hourField], int(MaxTime/time.Hour)+1)
	status := Valid
	if result.Duration = clock.toDuration(); result.Duration > MaxTime || strings.TrimLeft(rest, whitespace) != "" {
		result.Duration, status = min(result.Duration, MaxTime), Truncated
	}
	if isNegative {
		result.Duration = -result.Duration
	}
	return result, status
}

// getTime returns the time of a datetime, given what ParseDateTime made of it.
func (s *scannedDateTime) getTime(parsed DateTime, status Status) (Time, Status) {
	if startsWithAny(s.rest, "+-") {
		return Time{GetTimeOfDay(parsed.WallClock), s.scale}, status
	}
	// A fraction that rounds beyond the last date does not affect the time.
	whole := s.fields
	whole[microsecondField] = 0
	if _, wholeStatus := whole.toWallClock(); wholeStatus != Invalid && s.rest == "" {
		status = Valid
	}
	return Time{s.toDuration(), s.scale}, status
}

func (f *fields) toDuration() time.Duration {
	seconds := (f[hourField]*60+f[minuteField])*60 + f[secondField]
	return time.Duration(seconds*1e6+f[microsecondField]) * time.Microsecond
}

// cutClock reads a time without its sign and fraction. It consumes nothing if there is none.
func cutClock(text string) (clock fields, rest string) {
	startsWithField := func(text string) bool { return startsWithAny(text, ":") && startsWithDigit(text[1:]) }
	number, _, rest := cutNumber(text, len(text))
	switch rest = strings.TrimLeft(rest, whitespace); {
	case number > math.MaxUint32:
		return clock, text
	case len(rest) > 1 && startsWithDigit(rest):
		clock[hourField], _, rest = cutNumber(rest, len(rest))
		clock[hourField] += number * 24
	case startsWithField(rest):
		clock[hourField] = number
	default:
		return fields{hourField: number / 10000, minuteField: number / 100 % 100, secondField: number % 100}, rest
	}
	for index := minuteField; index <= secondField && startsWithField(rest); index++ {
		clock[index], _, rest = cutNumber(rest[1:], len(rest))
	}
	return clock, rest
}

// ParseTimeNumber parses the digits of a number, [-]hhmmss[.fraction], or those of a datetime.
// As in MySQL, only the whole seconds are checked, so the result can exceed MaxTime by its fraction.
func ParseTimeNumber(text string) (Time, Status) {
	if number, _, _ := cutNumber(text, len(text)); number >= 1e10 {
		parsed, status := ParseDateTimeNumber(text)
		return Time{GetTimeOfDay(parsed.WallClock), parsed.Scale}, status
	}
	integer, fraction, _ := strings.Cut(text, ".")
	whole, status := ParseTime(integer, time.UTC)
	microseconds, scale, rest := cutFraction(fraction)
	if status != Valid || rest != "" {
		return Time{}, Invalid
	}
	if startsWithAny(text, "-") {
		microseconds = -microseconds
	}
	return Time{whole.Duration + time.Duration(microseconds)*time.Microsecond, scale}, Valid
}

// IsDateTimeSyntax reports whether text is read as a datetime even where a time is expected.
func IsDateTimeSyntax(text string) bool {
	_, ok := scanUnambiguousDateTime(text)
	return ok
}

func scanUnambiguousDateTime(text string) (scanned scannedDateTime, ok bool) {
	if len(text) >= len("YYMMDDhhmmss") {
		scanned, ok = scanDateTime(text)
	}
	return scanned, ok && (scanned.hasSeparator || !scanned.hasDelimiter)
}
