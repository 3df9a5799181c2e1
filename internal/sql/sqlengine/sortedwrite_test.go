package sqlengine

import "testing"

func TestSortedWriteReportsOnlyChangedRow(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "claims")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, buyer_id INT)")
	c.mustRun("INSERT INTO t " + formatSequence(20) + "SELECT i, NULL FROM n")
	const condition = " WHERE buyer_id IS NULL AND LAST_INSERT_ID(id)"
	for _, write := range []string{"UPDATE t SET buyer_id = 1", "DELETE FROM t"} {
		c.expect(write+condition+" ORDER BY id LIMIT 1", "error 1235")
		c.expect(write+condition+" ORDER BY id", "error 1235")
	}
	c.expect("UPDATE t SET buyer_id = 1, id = LAST_INSERT_ID(id) WHERE id > LAST_INSERT_ID() ORDER BY id LIMIT 1", "affected 1, id 1")
	c.mustRun("UPDATE t SET buyer_id = 2" + condition + " LIMIT 1")
	c.expect("SELECT buyer_id FROM t WHERE id = LAST_INSERT_ID()", "2")
}
