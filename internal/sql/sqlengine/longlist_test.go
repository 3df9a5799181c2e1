package sqlengine

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// Over all rows, the lists would count more than kvclient.MaxReadBytes if the commit evaluated them.
func TestWriteWithLongListStaysWithinReadLimit(t *testing.T) {
	const batchCount, batchRowCount, listLength = 55, 1000, 1900
	f := startFixture(t)
	f.engines[0].statementMemoryBytes = 64 << 20
	c := f.connectToNewDatabase(t, "lists")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, number INT, hit_count INT) PARTITION BY KEY (id) PARTITIONS 8")
	for batch := range batchCount {
		c.runUntilApplied(fmt.Sprintf("INSERT INTO t %sSELECT %d + i, -1, 0 FROM n", formatSequence(batchRowCount), batch*batchRowCount))
	}
	c.runUntilApplied("UPDATE t SET number = 7 WHERE id = 5")
	values := make([]string, listLength)
	for index := range values {
		values[index] = strconv.Itoa(index)
	}
	c.runUntilApplied(fmt.Sprintf("UPDATE t SET hit_count = hit_count + 1 WHERE "+
		"number - 10 NOT IN (%[1]s) AND number - 20 NOT IN (%[1]s) AND number IN (%[1]s)", strings.Join(values, ",")))
	c.expect("SELECT id, hit_count FROM t WHERE hit_count > 0", "5 | 1")
}

func TestWriteWithLongListIgnoresUnlistedRows(t *testing.T) {
	f := startFixture(t)
	writer, other := f.connectToNewDatabase(t, "lists"), f.connect(t, 0, "root")
	other.mustRun("USE lists")
	writer.mustRun("CREATE TABLE t (id INT PRIMARY KEY, tracking VARCHAR(20), state INT) PARTITION BY KEY (id)")
	writer.runUntilApplied("INSERT INTO t VALUES (1, 'T7', 0), (2, 'unlisted', 0)")
	values := make([]string, 1000)
	for index := range values {
		values[index] = fmt.Sprintf("'t%d'", index)
	}
	other.mustRun("SET innodb_lock_wait_timeout = 1")
	writer.mustRun("BEGIN")
	writer.mustRun("UPDATE t SET state = state + 1 WHERE tracking IN (" + strings.Join(values, ",") + ")")
	other.mustRun("INSERT INTO t VALUES (3, 'new', 0)")
	other.mustRun("UPDATE t SET state = 9 WHERE id = 2")
	writer.mustRun("COMMIT")
	writer.expect("SELECT id, state FROM t ORDER BY id", "1 | 1\n2 | 9\n3 | 0")
}
