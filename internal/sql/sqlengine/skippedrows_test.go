package sqlengine

import (
	"fmt"
	"testing"
)

func TestSkippedRowsKeepAutoIncrementValues(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "imports")
	for code := range 100 {
		c.fileContent += fmt.Sprintln(code + 1)
	}
	const load = "LOAD DATA LOCAL INFILE 'rows' IGNORE INTO TABLE t (code)"
	for _, options := range []string{"", "AUTO_ID_CACHE = 100"} {
		for _, test := range []struct {
			statement     string
			batchRowCount int
		}{
			{"INSERT IGNORE INTO t (code) " + formatSequence(300) + "SELECT 1 + i % 100 FROM n", 0},
			{"INSERT INTO t (code) " + formatSequence(100) + "SELECT i FROM n ON DUPLICATE KEY UPDATE code = VALUES(code)", 0},
			{"INSERT INTO t (code) " + formatSequence(100) + "SELECT i FROM n ON DUPLICATE KEY UPDATE id = id", 0},
			{"INSERT INTO t (code) " + formatSequence(100) + "SELECT i FROM n ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)", 0},
			{load, 0}, {load, 50},
		} {
			c.mustRun("CREATE TABLE t (id TINYINT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE) " + options)
			c.mustRun(fmt.Sprint("SET hotsplit_load_batch_rows = ", test.batchRowCount))
			for range 10 {
				c.mustRun(test.statement)
			}
			c.expect("SELECT COUNT(*), MAX(id) FROM t", "100 | 100")
			c.mustRun("DROP TABLE t")
		}
	}

	// Each update frees the code, so two predicted duplicates are new rows.
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)")
	c.mustRun("INSERT INTO t (code) VALUES (1)")
	c.mustRun("INSERT INTO t (code) " + formatSequence(4) + "SELECT 1 FROM n ON DUPLICATE KEY UPDATE code = -id")
	c.expect("SELECT COUNT(*), SUM(code = -id), MAX(id) - LAST_INSERT_ID() FROM t", "3 | 2 | 1")

	// Duplicates that store their proposed value get one each, although no key would refuse a shared one.
	c.mustRun("CREATE TABLE u (seller INT, id INT AUTO_INCREMENT, code INT UNIQUE, PRIMARY KEY (seller, id))")
	c.mustRun("INSERT INTO u (seller, code) " + formatSequence(3) + "SELECT i, i FROM n")
	c.mustRun("INSERT INTO u (seller, code) " + formatSequence(3) + "SELECT 0, i FROM n ON DUPLICATE KEY UPDATE id = VALUES(id)")
	c.expect("SELECT COUNT(DISTINCT id), MIN(id) > 3 FROM u", "3 | 1")
}
