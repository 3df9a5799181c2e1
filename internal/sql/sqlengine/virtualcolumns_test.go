package sqlengine

import (
	"fmt"
	"testing"
)

func testIndexedVirtualColumnLimits(t *testing.T, f *fixture, c *client) {
	c.mustRunAll("CREATE TABLE events (seller INT, id INT, at TIMESTAMP NULL, hour INT AS (HOUR(at)), PRIMARY KEY (seller, id), KEY (seller, hour))",
		"INSERT INTO events (seller, id, at) VALUES "+formatList(10, func(index int) string { return fmt.Sprintf("(1, %d, '2024-01-01 1%d:00:00')", index, index) }))
	other := f.connect(t, 0, "root")
	other.mustRun("USE TestIndexedVirtualColumnLimits")
	const first = "FROM events WHERE seller = 1 AND hour BETWEEN 11 AND 18 ORDER BY hour LIMIT 2"
	for statement, expected := range map[string]string{
		"SELECT id " + first + " FOR UPDATE":                                     "1\n2",
		"DELETE " + first:                                                        "affected 2",
		"SELECT MAX(hour) FROM events WHERE seller = 1 FOR UPDATE":               "19",
		"SELECT MAX(hour) FROM events WHERE seller = 1 AND hour < 18 FOR UPDATE": "17",
	} {
		c.mustRun("BEGIN")
		c.expect(statement, expected)
		other.expect("SELECT id FROM events WHERE seller = 1 AND id = 3 FOR UPDATE NOWAIT", "3")
		c.mustRun("ROLLBACK")
	}

	// In this zone, the first row of the range no longer matches. MAX returns the writer's value, as in MySQL.
	c.mustRunAll("SET time_zone = '-01:00'", "BEGIN")
	c.expect("SELECT id "+first+" FOR UPDATE", "2\n3")
	c.expect("SELECT MAX(hour) FROM events WHERE seller = 1", "19")
	c.expect("SELECT MAX(hour) FROM events WHERE seller = 1 AND id = 9", "18")
	c.mustRun("COMMIT")
}
