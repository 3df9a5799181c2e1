package sqlengine

import (
	"fmt"
	"testing"

	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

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

func TestRepeatedSearchRefusesOrderDependentInsertID(t *testing.T) {
	const batchRowCount = 1000
	c := startFixture(t).connectToNewDatabase(t, "repeated")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, state INT)")
	for offset := 0; offset <= scan.MaxScannedKeys; offset += batchRowCount {
		c.mustRun(fmt.Sprintf("INSERT INTO t %sSELECT i + %d, i + %[2]d <= 3 FROM n", formatSequence(batchRowCount), offset))
	}
	const update = "UPDATE t SET state = 2 WHERE state = 1 AND "
	c.mustRun("DO LAST_INSERT_ID(0)")
	c.expect(update+"id > LAST_INSERT_ID() AND LAST_INSERT_ID(id) LIMIT 10", "error 1235")
	c.expect(update+"LAST_INSERT_ID(state) LIMIT 10", "affected 3, id 1")
	c.expect("UPDATE t SET state = LAST_INSERT_ID(LAST_INSERT_ID() + 1) WHERE state = 2 LIMIT 10", "affected 2, id 4")
}

func TestInsertIDRefusalDependsOnlyOnStatement(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "partitioned")
	for _, column := range []string{"seller", "id"} {
		c.mustRun("CREATE TABLE t (seller INT, id INT, v INT, PRIMARY KEY (seller, id)) PARTITION BY KEY (" + column + ")")
		c.mustRun("INSERT INTO t VALUES (1, 1, 0), (1, 2, 0), (1, 3, 0)")
		for _, write := range []string{
			"UPDATE t SET v = LAST_INSERT_ID() WHERE LAST_INSERT_ID(id)",
			"UPDATE t SET v = (SELECT LAST_INSERT_ID()) WHERE seller = 2 AND LAST_INSERT_ID(id)",
			"UPDATE t SET v = @@last_insert_id WHERE LAST_INSERT_ID(id)",
			"UPDATE t SET v = LAST_INSERT_ID(5) + @@session.identity",
			"UPDATE t SET v = LAST_INSERT_ID() ORDER BY LAST_INSERT_ID(id)",
			"UPDATE t JOIN (SELECT 1 AS seller) s ON LAST_INSERT_ID(id) SET v = LAST_INSERT_ID(LAST_INSERT_ID())",
			"WITH s AS (SELECT LAST_INSERT_ID(id) AS id FROM t) UPDATE t JOIN s USING (id) SET v = LAST_INSERT_ID()",
			"UPDATE t SET v = 1 WHERE seller = 1 AND id > LAST_INSERT_ID() AND LAST_INSERT_ID(id) ORDER BY id LIMIT 1",
			"UPDATE t SET v = 1 WHERE id > LAST_INSERT_ID() AND LAST_INSERT_ID(id) LIMIT 10",
			"DELETE FROM t WHERE id > LAST_INSERT_ID() AND LAST_INSERT_ID(id)",
		} {
			c.expect(write, "error 1235")
		}
		c.expect("UPDATE t SET v = 5 WHERE seller = 1 AND LAST_INSERT_ID(id) ORDER BY id LIMIT 1", "affected 1, id 1")
		c.expect("UPDATE t SET v = LAST_INSERT_ID(v + 1) WHERE seller = 1 AND id = LAST_INSERT_ID()", "affected 1, id 6")
		c.expect("UPDATE t SET v = LAST_INSERT_ID(LAST_INSERT_ID() + 1) ORDER BY id", "affected 3, id 9")
		c.expect("SELECT v FROM t ORDER BY id", "7\n8\n9")
		c.mustRun("DROP TABLE t")
	}
}

// The expected rows and values are those of MySQL 8.4.
func TestUpsertEvaluatesInsertIDInRowOrder(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "upserted")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
	c.mustRun("CREATE TABLE u (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO u VALUES (1), (2)")
	format := func(source, value string) string {
		return "INSERT INTO t " + source + " ON DUPLICATE KEY UPDATE v = " + value
	}
	for _, test := range []struct{ source, value, expectedValues, expectedID string }{
		{"VALUES (1, LAST_INSERT_ID(7)), (2, LAST_INSERT_ID(8))", "LAST_INSERT_ID()", "7\n8", "8"},
		{"VALUES (1, 0), (20, LAST_INSERT_ID())", "LAST_INSERT_ID(t.id + 50)", "51\n0\n51", "51"},
		{"VALUES (1, LAST_INSERT_ID(7)), (20, LAST_INSERT_ID(8))", "LAST_INSERT_ID(v + 1)", "1\n0\n8", "8"},
		{"SELECT 1, LAST_INSERT_ID(7)", "LAST_INSERT_ID() + 1", "8\n0", "7"},
		{"SELECT 1, LAST_INSERT_ID(7) FROM DUAL", "LAST_INSERT_ID(v + 1)", "1\n0", "1"},
		{"SELECT 20, LAST_INSERT_ID(MAX(id) + 1) FROM u", "LAST_INSERT_ID(v + 1)", "0\n0\n3", "3"},
		{"SELECT * FROM (SELECT 1, LAST_INSERT_ID(7)) n", "LAST_INSERT_ID(v + 1)", "1\n0", "1"},
		{"SELECT id, LAST_INSERT_ID(id) FROM u WHERE id = 1", "LAST_INSERT_ID() + 1", "2\n0", "1"},
		{"SELECT id, LAST_INSERT_ID() FROM u", "LAST_INSERT_ID()", "3\n3", "3"},
		{"SELECT id, 0 FROM u ORDER BY id", "LAST_INSERT_ID(LAST_INSERT_ID() + 1)", "4\n5", "5"},
	} {
		c.mustRun("DELETE FROM t")
		c.mustRun("INSERT INTO t VALUES (1, 0), (2, 0)")
		c.mustRun("DO LAST_INSERT_ID(3)")
		c.mustRun(format(test.source, test.value))
		c.expect("SELECT v FROM t ORDER BY id", test.expectedValues)
		c.expect("SELECT LAST_INSERT_ID()", test.expectedID)
	}
	c.expect(format("SELECT id, LAST_INSERT_ID(id) FROM u", "LAST_INSERT_ID()"), "error 1235")
	c.expect(format("SELECT 1, 0 UNION ALL SELECT 20, LAST_INSERT_ID()", "LAST_INSERT_ID(v + 1)"), "error 1235")
	c.expect(format("SELECT 1, 0 FROM u WHERE LAST_INSERT_ID(id) = 1", "LAST_INSERT_ID()"), "error 1235")
	c.expect(format("SELECT 1, LAST_INSERT_ID(id) AS n FROM u HAVING n = 1", "LAST_INSERT_ID()"), "error 1235")
	c.expect(format("SELECT 1, LAST_INSERT_ID(LAST_INSERT_ID() + 1) FROM u LIMIT 1, 1", "LAST_INSERT_ID()"), "error 1235")
	c.mustRun("SET hotsplit_load_batch_rows = 1")
	c.expect(format("SELECT id, LAST_INSERT_ID(id) FROM u", "LAST_INSERT_ID()"), "error 1235")
	c.expect("SELECT v FROM t ORDER BY id", "4\n5")
}

// The upsert is applied twice, because its duplicates leave AUTO_INCREMENT values unused.
func TestRepeatedUpsertRestoresInsertID(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "repeated")
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, k INT UNIQUE, v INT)")
	c.mustRun("INSERT INTO t (k, v) VALUES (1, 0), (2, 0)")
	c.mustRun("DO LAST_INSERT_ID(3)")
	c.mustRun("INSERT INTO t (k, v) VALUES (1, 0), (2, 0), (3, 0) ON DUPLICATE KEY UPDATE v = LAST_INSERT_ID(LAST_INSERT_ID() + 1)")
	c.expect("SELECT v FROM t ORDER BY k", "4\n5\n0")
}

func TestDeleteReportsNoInsertID(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "deleted")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO t VALUES (7)")
	c.expect("DELETE FROM t WHERE LAST_INSERT_ID(id)", "affected 1")
	c.expect("SELECT LAST_INSERT_ID()", "7")
}
