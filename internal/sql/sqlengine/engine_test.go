package sqlengine

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// TestEngine shares one cluster among the tests that need more than a script.
func TestEngine(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *fixture, *client)
	}{
		{"AccessPaths", testAccessPaths},
		{"LikeRanges", testLikeRanges},
		{"AutoIncrement", testAutoIncrementAcrossEngines},
		{"ExplicitValueInOtherBlock", testExplicitValueInOtherBlock},
		{"RevokedBlock", testRevokedBlock},
		{"RevokedValueUpdatedInTransaction", testRevokedValueUpdatedInTransaction},
		{"ConcurrentExplicitValues", testConcurrentExplicitValues},
		{"ExplicitValuesKeepBlocks", testExplicitValuesKeepBlocks},
		{"ConsecutiveGeneratedValues", testConsecutiveGeneratedValues},
		{"ValuesAscendBeforeTheCounterMoves", testValuesAscendBeforeTheCounterMoves},
		{"RevocationsKeepValuesSmall", testRevocationsKeepValuesSmall},
		{"RetriesAfterImportKeepValuesSmall", testRetriesAfterImportKeepValuesSmall},
		{"RefusedExplicitValueKeepsBlock", testRefusedExplicitValueKeepsBlock},
		{"UpsertBesideNewDuplicate", testUpsertBesideNewDuplicate},
		{"BatchedLoadWithSubquery", testBatchedLoadWithSubquery},
		{"LoadReportsEmptyRows", testLoadReportsEmptyRows},
		{"SelectIntoVariables", testSelectIntoVariables},
		{"SetReadsOneSnapshot", testSetReadsOneSnapshot},
		{"TimestampWithOffset", testTimestampWithOffset},
		{"ConcurrentTransfers", testConcurrentTransfers},
		{"BatchedChanges", testBatchedChanges},
		{"BatchedChangeBesideWrites", testBatchedChangeBesideWrites},
		{"BatchedChangeUsesTemporaryTables", testBatchedChangeUsesTemporaryTables},
		{"BatchedChangeSpills", testBatchedChangeSpills},
		{"BatchedChangeIsKilled", testBatchedChangeIsKilled},
		{"Explain", testExplain},
		{"IndexedVirtualColumnLimits", testIndexedVirtualColumnLimits},
		{"Kill", testKill},
		{"LoadData", testLoadData},
		{"MemoryLimit", testMemoryLimit},
		{"OnlineSchemaChange", testOnlineSchemaChange},
		{"SchemaChangeOfReplacedImporter", testSchemaChangeOfReplacedImporter},
		{"DelayedChangeOfFreeName", testDelayedChangeOfFreeName},
		{"Prepare", testPrepare},
		{"ShowCreateTable", testShowCreateTableRoundTrip},
		{"Snapshot", testSnapshot},
		{"TableLocks", testTableLocks},
		{"WithoutController", testWithoutController},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, f, f.connectToNewDatabase(t, "Test"+test.name)) })
	}
	if reservedBytes := f.memory.GetReservedBytes(); reservedBytes != 0 {
		t.Errorf("%d bytes are still reserved after all statements", reservedBytes)
	}
}

// formatSequence returns a WITH clause that defines n(i) as 1 to count.
func formatSequence(count int) string {
	return fmt.Sprintf("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) ", count)
}

func testExplain(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE o (s INT, id INT, status INT, PRIMARY KEY (s, id), KEY by_status (s, status)) PARTITION BY KEY (s, id) PARTITIONS 1")
	c.mustRun("ALTER TABLE o SPLIT INTO PARTITIONS 4 BY HOT VALUE (88)")
	for query, expected := range map[string]string{
		"SELECT * FROM o WHERE s = 88 AND id = 1":                                            "const | PRIMARY | 1 | ''",
		"SELECT * FROM o WHERE s = '88' ORDER BY id DESC LIMIT 5":                            "range | PRIMARY | 4 | Limit at stores; Ordered by key",
		"SELECT * FROM o WHERE s = 88 AND (status, id) > (1, 7) ORDER BY status, id LIMIT 5": "range | by_status | 4 | Filter at stores; Limit at stores; Ordered by key",
		"SELECT MAX(id) FROM o WHERE s = 88":                                                 "range | PRIMARY | 4 | Limit at stores; Ordered by key",
		"DELETE FROM o WHERE s = 7 AND status = 1":                                           "range | by_status | 1 | ''",
		"SELECT * FROM o WHERE status % 2 ORDER BY status LIMIT 1":                           "ALL | PRIMARY | 6 | Filter at router; Sort at router",
	} {
		clustertest.WaitUntil(t, 10*time.Second, func() error {
			columns := strings.Split(c.mustRun("EXPLAIN "+query), " | ")
			if actual := strings.Join([]string{columns[2], columns[3], columns[4], columns[6]}, " | "); actual != expected {
				return fmt.Errorf("EXPLAIN %s: %s, expected %s", query, actual, expected)
			}
			return nil
		})
	}
	clustertest.WaitUntil(t, 10*time.Second, func() error {
		if output := c.mustRun("SHOW TOPOLOGY FROM o FOR VALUE (88)"); strings.Count(output, "\n") != 3 {
			return fmt.Errorf("expected 4 partitions of the hot value:\n%s", output)
		}
		return nil
	})
}

func testMemoryLimit(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, padding TEXT)")
	for batch := range 4 {
		c.mustRun("INSERT INTO t "+formatSequence(500)+"SELECT ? + i, LPAD(? + i, 4000, '0') FROM n", rowcodec.NewInt(int64(batch)*500), rowcodec.NewInt(int64(batch)*500))
	}
	for _, statement := range []string{
		"SELECT GROUP_CONCAT(padding) FROM t",
		"UPDATE t SET padding = 'x'",
		"SELECT id FROM t WHERE id IN (0" + strings.Repeat(",1", 5000) + ")",
		"SELECT '" + strings.Repeat("x", 1<<20) + "'",
	} {
		c.expect(statement, "error 3170")
	}
	// Top-N, aggregates, lookup joins and scans hold few rows.
	c.expect("SELECT id FROM t ORDER BY padding DESC LIMIT 1, 2", "1999\n1998")
	c.expect("SELECT SUM(LENGTH(b.padding)) FROM t a JOIN t b ON b.id = a.id", "8000000")
}

func testPrepare(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT UNSIGNED PRIMARY KEY, name VARCHAR(5) NOT NULL)")
	const query = "SELECT a.id AS x, b.name, SUM(a.id) FROM t a LEFT JOIN t b ON b.id = ? GROUP BY 1 LIMIT ?"
	var binder resolve.Binder
	columns, err := c.Prepare(t.Context(), query, &binder)
	if err != nil || len(binder.GetTypes()) != 2 || len(columns) != 3 {
		t.Fatalf("Prepare = %d parameters, %d columns, error %v; expected 2 and 3", len(binder.GetTypes()), len(columns), err)
	}
	for index, expected := range []Column{
		{"TestPrepare", "a", "t", "x", "id", 63, 10, 3, flagNotNull | flagPrimaryKey | flagUnsigned, 0},
		{"TestPrepare", "b", "t", "name", "name", textCollationID, 20, 253, 0, 0},
		{"", "", "", "SUM(a.id)", "", 63, 66, 246, 0, 0},
	} {
		if columns[index] != expected {
			t.Errorf("column %d = %+v, expected %+v", index, columns[index], expected)
		}
	}
	c.expect("INSERT INTO t VALUES (?, ?)", "affected 1", rowcodec.NewString("007"), rowcodec.NewBytes([]byte("'?'")))
	c.expect(query, "7 | '?' | 7", rowcodec.NewDouble(7), rowcodec.NewString("1"))
	c.expect(query, "error 1210", rowcodec.NewInt(7), rowcodec.NewInt(-1))
}

func testShowCreateTableRoundTrip(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLEGROUP `round trip`")
	c.mustRun("CREATE TABLE `a``b` (`x y` INT AUTO_INCREMENT, e ENUM('a''b', 'c\\\\') DEFAULT 'c\\\\', s CHAR(3) CHARACTER SET latin1 DEFAULT '%' COMMENT 'two\nlines', " +
		"u BINARY(16) DEFAULT (UUID_TO_BIN(UUID())), f FLOAT DEFAULT 1.5, t TIME(2) DEFAULT '1:02', PRIMARY KEY (`x y`, e), UNIQUE KEY (`x y`, s)) " +
		"AUTO_INCREMENT = 50 PARTITION BY KEY (`x y`) TABLEGROUP = `round trip` LAST_HASH_BITS = 12")
	original := c.mustRun("SHOW CREATE TABLE `a``b`")
	c.mustRun("DROP TABLE `a``b`")
	c.mustRun("DROP TABLEGROUP `round trip`")
	c.mustRun(strings.TrimPrefix(original, "a`b | "))
	c.expect("SHOW CREATE TABLE `a``b`", original)
	if !strings.Contains(original, "LAST_HASH_BITS = 12") {
		t.Errorf("the definition lacks the hash width:\n%s", original)
	}
	c.expect("INSERT INTO `a``b` () VALUES ()", "affected 1, id 50")
}

func testWithoutController(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
	c.mustRun("INSERT INTO t VALUES (NULL)")
	controller := f.processes.Controllers[0]
	controller.Pause()
	defer controller.Resume()
	c.expect("INSERT INTO t VALUES (NULL)", "affected 1, id 2")
	c.expect("SHOW TABLES", "t")
	// Another router may have created these.
	c.expect("SELECT * FROM missing", "error 1213")
	c.expect("USE missing", "error 1213")
}

func testKill(t *testing.T, f *fixture, c *client) {
	other, output := f.connect(t, 0, "root"), make(chan string)
	go func() {
		// The join needs no store and would not end for hours.
		text, _ := other.run(formatSequence(1000) + "SELECT COUNT(*) FROM n a, n b, n c, n d")
		output <- text
	}()
	id := strconv.Itoa(int(other.options.ConnectionID))
	clustertest.WaitUntil(t, 10*time.Second, func() error {
		if command := c.mustRun("SELECT command FROM information_schema.processlist WHERE id = " + id); command != "Query" {
			return fmt.Errorf("command = %s, expected Query", command)
		}
		return nil
	})
	c.mustRun("KILL QUERY " + id)
	if actual := <-output; actual != "error 1317" {
		t.Errorf("the killed query returned %s, expected error 1317", actual)
	}
}

func testLoadData(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(10), price DECIMAL(5,2))")
	const load = `LOAD DATA LOCAL INFILE 'f' INTO TABLE t FIELDS TERMINATED BY ',' `
	const quoted = load + `OPTIONALLY ENCLOSED BY '"' `
	for _, test := range []struct{ statement, content, expectedMessage string }{
		{quoted, "1,a,1\n2,b,x\n", "line 2: Incorrect decimal value"},
		{quoted, "1;a;1\n", `FIELDS TERMINATED BY ";"`},
		{quoted, "1,a,1,5\n", "has 4 fields, expected 3"},
		{quoted, "ID,Name,Price\n1,a,1\n", "IGNORE n LINES"},
		{quoted + "IGNORE 1 LINES", "id,name,price\r1,a,1\r", "LINES TERMINATED BY"},
		{quoted + "IGNORE 1 LINES", "price,name,id\n1,a,2\n", "column list (price, name, id)"},
		{quoted + "IGNORE 1 LINES", "Price (EUR),Product,I.D.\n1,a,2\n", "column list (price, <Product>, id)"},
		{quoted, "1,a,\"1\"\r2,b,\"2\"\r", `LINES TERMINATED BY '\r'`},
		{quoted, "\"1\";a;1\n", `FIELDS TERMINATED BY ";"`},
		{quoted, "1,caf\xe9,1\n", "CHARACTER SET latin1"},
		{load, "1,\"a\",1\n", "ENCLOSED BY"},
	} {
		c.fileContent = test.content
		if _, err := c.run(test.statement); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%q: error %v, expected %q", test.content, err, test.expectedMessage)
		}
	}
	c.expect("SELECT COUNT(*) FROM t", "0")

	c.fileContent = "\xef\xbb\xbfid,name,price\r\n1,\"a, \"\"b\"\"\",1.5\r\n\r\n2,,\r\n1,duplicate,0\r\n,,\r\n"
	c.expect(quoted+"IGNORE 1 LINES", "affected 2")
	c.fileContent = "3,x,250\n"
	c.expect(load+"(id, @name, @cents) SET name = CONCAT(@name, id + 1), price = @cents / 100", "affected 1")
	c.expect("SELECT * FROM t ORDER BY id", "1 | a, \"b\" | 1.50\n2 | '' | NULL\n3 | x4 | 2.50")

	c.mustRun("SET hotsplit_load_batch_rows = 2")
	c.fileContent = "4,a,1\n5,a,1\n6,a,1\n7,a,x\n"
	if _, err := c.run(load); err == nil || !strings.Contains(err.Error(), "the first 2 records are loaded") {
		t.Errorf("batched load: error %v, expected the number of loaded records", err)
	}
	c.expect("SELECT MAX(id) FROM t", "5")
}
