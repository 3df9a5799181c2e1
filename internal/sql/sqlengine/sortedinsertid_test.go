package sqlengine

import "testing"

func TestSortedWriteReportsOnlyChangedRow(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "claims")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, buyer_id INT)")
	c.mustRun("INSERT INTO t " + formatSequence(20) + "SELECT i, NULL FROM n")
	const condition = " WHERE buyer_id IS NULL AND LAST_INSERT_ID(id)"
	for _, write := range []string{"UPDATE t SET buyer_id = 1", "DELETE FROM t"} {
		c.expect(write+" WHERE id > LAST_INSERT_ID() AND LAST_INSERT_ID(id) ORDER BY -id LIMIT 1", "error 1235")
	}
	c.expect("UPDATE t SET buyer_id = 1, id = LAST_INSERT_ID(id) WHERE id > LAST_INSERT_ID() ORDER BY id LIMIT 1", "affected 1, id 1")
	c.mustRun("UPDATE t SET buyer_id = 2" + condition + " LIMIT 1")
	c.expect("SELECT buyer_id FROM t WHERE id = LAST_INSERT_ID()", "2")

	c.mustRun("UPDATE t SET buyer_id = NULL")
	c.expect("UPDATE t SET buyer_id = 1"+condition+" ORDER BY id LIMIT 1", "affected 1, id 1")
	c.expect("UPDATE t SET buyer_id = 1 WHERE id = LAST_INSERT_ID(2) ORDER BY id LIMIT 1", "affected 1, id 2")
	c.mustRun("DELETE FROM t" + condition + " ORDER BY id LIMIT 1")
	c.expect("SELECT LAST_INSERT_ID()", "3")
	c.expect("UPDATE t SET buyer_id = 1"+condition+" ORDER BY id", "affected 17, id 20")
}

func TestSortedQueryAssignsIDOfLastRow(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "sorted")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO t " + formatSequence(20) + "SELECT i FROM n")
	for query, expected := range map[string]string{
		"SELECT LAST_INSERT_ID(id) FROM t WHERE id % 2 ORDER BY id LIMIT 1, 2": "5",
		"SELECT LAST_INSERT_ID(id) FROM t ORDER BY id":                         "20",
		"SELECT id FROM t WHERE LAST_INSERT_ID(id) ORDER BY id LIMIT 1":        "1",
		"SELECT IF(id = 5, LAST_INSERT_ID(id), 0) FROM t ORDER BY id":          "5",
		"SELECT LAST_INSERT_ID(LAST_INSERT_ID() + 1) FROM t ORDER BY id":       "120",

		"SELECT LAST_INSERT_ID(id), ROW_NUMBER() OVER (ORDER BY id = 7) FROM t ORDER BY id": "7",
		"SELECT SQL_CALC_FOUND_ROWS LAST_INSERT_ID(id) FROM t ORDER BY id LIMIT 2":          "2",
	} {
		c.mustRun("DO LAST_INSERT_ID(100)")
		c.mustRun(query)
		c.expect("SELECT LAST_INSERT_ID() /* "+query+" */", expected)
	}
}
