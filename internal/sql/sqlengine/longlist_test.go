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
