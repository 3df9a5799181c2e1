package conformance

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestTimeZoneNamesAndSkippedTimes(t *testing.T) {
	c := startFixture(t).startComparison(t, "zones", "CREATE DATABASE ~; USE ~")
	for _, name := range []string{"Europe/Madrid", "GMT"} {
		testmysql.LoadTimeZone(t, c.connections[0].pool, name)
	}
	for _, name := range []string{"europe/MADRID", "gmt", "GMT ", "system", "+8:00", "+008:0", "-0:00", "-0:30", "Europe//Madrid", "./GMT"} {
		c.requireEqual(c.run("SELECT CONVERT_TZ('2030-03-31 02:15:00.250', '"+name+"', '+00:00')", false))
		c.requireEqual(c.run("SET time_zone = '"+name+"'", false))
		c.requireEqual(c.run("SELECT LOWER(@@time_zone), UNIX_TIMESTAMP('2030-03-31 02:15:00.250')", false))
	}
}
