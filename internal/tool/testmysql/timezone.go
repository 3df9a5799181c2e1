package testmysql

import (
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// LoadTimeZone copies the rules of the zone name from 1960 to 2059 into a server from StartMySQL.
func LoadTimeZone(t testing.TB, database *sql.DB, name string) {
	t.Helper()
	location, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	result, err := database.Exec("INSERT INTO mysql.time_zone (Use_leap_seconds) VALUES ('N')")
	if err != nil {
		t.Fatal(err)
	}
	zoneID, _ := result.LastInsertId()
	var offsets []int
	var types, transitions []string
	for start := time.Date(1960, 1, 1, 0, 0, 0, 0, location); !start.IsZero() && start.Year() < 2060; {
		abbreviation, offset := start.Zone()
		if !slices.Contains(offsets, offset) {
			types = append(types, fmt.Sprintf("(%d, %d, %d, %t, '%s')",
				zoneID, len(offsets), offset, start.IsDST(), abbreviation))
			offsets = append(offsets, offset)
		}
		transitions = append(transitions,
			fmt.Sprintf("(%d, %d, %d)", zoneID, start.Unix(), slices.Index(offsets, offset)))
		// After 2037, ZoneBounds does not advance from the last day of a leap year.
		_, start = start.AddDate(0, 0, 2).ZoneBounds()
	}
	Execute(t, database, fmt.Sprintf("INSERT INTO mysql.time_zone_name VALUES ('%s', %d)", name, zoneID),
		"INSERT INTO mysql.time_zone_transition_type VALUES "+strings.Join(types, ", "),
		"INSERT INTO mysql.time_zone_transition VALUES "+strings.Join(transitions, ", "))
}
