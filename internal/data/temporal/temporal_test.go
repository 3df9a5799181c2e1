package temporal

import (
	"testing"
	"time"
)

func FuzzParse(f *testing.F) {
	for _, text := range []string{"2024-03-05T10:20:30.123Z", "240305102030.5", "2024-3-5 1:2:3+08:00", "-1 02:03:04.5"} {
		f.Add(text, "%Y-%m-%dT%r.%f %b")
	}
	f.Fuzz(func(t *testing.T, text, format string) {
		if parsed, status := ParseDateTime(text, time.UTC); status.HasValue() {
			canonical := Format(parsed.WallClock, "%Y-%m-%d %T.%f")
			if again, status := ParseDateTime(
				canonical,
				time.UTC,
			); status != Valid ||
				again.WallClock != parsed.WallClock {
				t.Errorf("%q is %s, which parses to %v with status %d", text, canonical, again.WallClock, status)
			}
			Format(parsed.WallClock, format)
		}
		if parsed, status := ParseTime(text, time.UTC); status.HasValue() && parsed.Duration.Abs() > MaxTime {
			t.Errorf("%q is the time %v, which exceeds MaxTime", text, parsed.Duration)
		}
		if layout, ok := NewLayout(format); ok {
			if wallClock, status := layout.Parse(text); status.HasValue() && !IsInRange(wallClock) {
				t.Errorf("%q in format %q is %v, which is out of range", text, format, wallClock)
			}
		}
	})
}

func TestToInstantInvertsToWallClock(t *testing.T) {
	// These zones shift by an hour, by half an hour and, in 2011, by a day.
	for _, name := range []string{"America/New_York", "Europe/Berlin", "Australia/Lord_Howe", "Pacific/Apia"} {
		location, found := LoadZone(name)
		if !found {
			t.Fatalf("zone %s is unknown", name)
		}
		for instant := time.Date(2011, 1, 1, 0, 0, 0, 0, time.UTC); instant.Year() < 2013; {
			wallClock := ToWallClock(instant, location)
			first, _ := ToInstant(wallClock, location, false)
			second, exists := ToInstant(wallClock, location, true)
			if !exists || second.Before(first) || !instant.Equal(first) && !instant.Equal(second) {
				t.Fatalf("%v in %s converts back to %v or %v", instant, name, first, second)
			}
			instant = instant.Add(20 * time.Minute)
		}
	}
}

func TestISOWeeksMatchPackageTime(t *testing.T) {
	for date := time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC); date.Year() < 2040; date = date.Add(Day) {
		year, week := GetYearWeek(date, ISOWeekMode)
		if expectedYear, expectedWeek := date.ISOWeek(); year != expectedYear || week != expectedWeek {
			t.Fatalf("%v is in week %d of %d, expected %d of %d", date, week, year, expectedWeek, expectedYear)
		}
	}
}
