package temporal

import (
	"cmp"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// ParseOffset parses a UTC offset, [+-]h:mm, of at most 14 hours.
func ParseOffset(text string) (offset time.Duration, ok bool) {
	if !startsWithAny(text, "+-") {
		return 0, false
	}
	hours, _, rest := cutNumber(text[1:], len(text))
	rest, hasColon := strings.CutPrefix(rest, ":")
	minutes, length, rest := cutNumber(rest, len(rest))
	offset = time.Duration(hours*60+minutes) * time.Minute
	ok = hasColon && length > 0 && rest == "" && hours <= 14 && minutes < 60 && offset <= 14*time.Hour
	if text[0] == '-' {
		offset = -offset
	}
	return offset, ok
}

// zoneNames lists the zones of package time/tzdata, which has no function for that.
//
//go:generate sh -c "unzip -Z1 $GOROOT/lib/time/zoneinfo.zip > zonenames.txt"
//go:embed zonenames.txt
var zoneNames string

var getZoneNamesByLowerCase = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for name := range strings.FieldsSeq(zoneNames) {
		names[strings.ToLower(name)] = name
	}
	names["system"] = "SYSTEM"
	return names
})

// NormalizeZoneName returns an offset as [+-]hh:mm, and a known name in its own letter case.
func NormalizeZoneName(name string) string {
	if offset, isOffset := ParseOffset(name); isOffset {
		return time.Time{}.In(time.FixedZone("", int(offset.Seconds()))).Format("-07:00")
	}
	return cmp.Or(getZoneNamesByLowerCase()[strings.ToLower(strings.TrimRight(name, " "))], name)
}

// LoadZone resolves an offset, or a zone name in any letter case. Every spelling of a zero offset gives time.UTC.
func LoadZone(name string) (location *time.Location, found bool) {
	name = NormalizeZoneName(name)
	if name == "+00:00" || name == "SYSTEM" || name == "UTC" {
		return time.UTC, true
	}
	if offset, isOffset := ParseOffset(name); isOffset {
		return time.FixedZone(name, int(offset.Seconds())), offset > -14*time.Hour
	}
	location, err := time.LoadLocation(name)
	return location, err == nil && fs.ValidPath(name) && location != time.Local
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
