package temporal

import (
	"strings"
	"time"
)

// ParseOffset parses a UTC offset, [+-]h:mm, of at most 14 hours.
func ParseOffset(text string) (offset time.Duration, ok bool) {
	if !startsWithAny(text, "+-") {
		return 0, false
	}
	hours, _, rest := cutNumber(text[1:], 2)
	rest, hasColon := strings.CutPrefix(rest, ":")
	minutes, length, rest := cutNumber(rest, 2)
	offset = time.Duration(hours*60+minutes) * time.Minute
	ok = hasColon && length > 0 && rest == "" && minutes < 60 && offset <= 14*time.Hour
	if text[0] == '-' {
		offset = -offset
	}
	return offset, ok
}

// LoadZone resolves an offset or a zone name. Every spelling of a zero offset gives time.UTC.
func LoadZone(name string) (location *time.Location, found bool) {
	offset, isOffset := ParseOffset(name)
	switch {
	case isOffset && offset == 0 || strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "UTC"):
		return time.UTC, true
	case isOffset:
		return time.FixedZone(name, int(offset.Seconds())), offset > -14*time.Hour
	}
	location, err := time.LoadLocation(name)
	return location, err == nil && name != "" && location != time.Local
}

func getOffset(instant time.Time, location *time.Location) time.Duration {
	_, seconds := instant.In(location).Zone()
	return time.Duration(seconds) * time.Second
}

// ToWallClock returns what a clock in location shows at instant.
func ToWallClock(instant time.Time, location *time.Location) time.Time {
	return instant.UTC().Add(getOffset(instant, location))
}

// ToInstant is the inverse of ToWallClock. If the clock shows wallClock twice, isRepeated
// selects the second time. If it skips wallClock, the result is the moment of the skip.
func ToInstant(wallClock time.Time, location *time.Location, isRepeated bool) (instant time.Time, exists bool) {
	if location == time.UTC {
		return wallClock, true
	}
	preferred := wallClock.Add(-getOffset(wallClock.Add(-Day), location))
	other := wallClock.Add(-getOffset(wallClock.Add(Day), location))
	if isRepeated {
		preferred, other = other, preferred
	}
	for _, instant := range [...]time.Time{preferred, other} {
		if ToWallClock(instant, location).Equal(wallClock) {
			return instant, true
		}
	}
	instant, _ = preferred.In(location).ZoneBounds()
	return instant.UTC(), false
}
