package sqlengine

import "testing"

// The expected values are those of MySQL 8.4.
func TestNationalString(t *testing.T) {
	t.Parallel()
	c := startFixture(t).connectToNewDatabase(t, "national")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, bytes VARBINARY(9))")
	for _, literal := range []string{"_utf8mb3'😀'", "_ascii'é'"} {
		c.expect("INSERT INTO t VALUES (1, "+literal+")", "error 1300")
		c.expect("CREATE VIEW v AS SELECT "+literal, "error 1300")
		c.expect("ALTER TABLE t ADD label VARCHAR(9) AS (CONCAT(id, "+literal+"))", "error 1300")
	}
	for _, characterSet := range []string{"utf8mb4", "binary"} {
		c.mustRun("SET NAMES " + characterSet)
		c.expect("SELECT CHAR_LENGTH(N'é'), CHAR_LENGTH(N'\xff'), HEX(N'\xff')", "1 | 1 | FF")
		c.mustRun("REPLACE INTO t SELECT 1, N'\xfe'")
		c.mustRun("UPDATE t SET bytes = N'\xff' WHERE id = 1")
		c.expect("SELECT HEX(bytes) FROM t", "FF")
		// MySQL reads 4 invalid bytes, which no text column accepts.
		for _, literal := range []string{"N'😀'", "n'a😀'"} {
			c.expect("SELECT CHAR_LENGTH("+literal+")", "error 1300")
			c.expect("UPDATE t SET bytes = "+literal+" WHERE id = 1", "error 1300")
		}
	}
}
