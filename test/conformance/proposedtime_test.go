package conformance

import "testing"

func TestStringLiteralIsNotRoundedToProposedTime(t *testing.T) {
	c := startFixture(t).startComparison(t, "proposedtime", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, opens TIME, n INT); INSERT INTO t VALUES (1, '10:00:00', 5)`)
	for _, clause := range []string{
		"ON DUPLICATE KEY UPDATE n = VALUES(opens)", "ON DUPLICATE KEY UPDATE n = opens", "AS proposed ON DUPLICATE KEY UPDATE n = proposed.opens",
	} {
		c.requireEqual(c.run("INSERT INTO t VALUES (1, '10:00:00', 0) "+clause+" = '10:00:00.4'", false))
		c.requireEqual(c.run("SELECT n FROM t", false))
	}
}
