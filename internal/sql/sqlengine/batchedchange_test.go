package sqlengine

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// createBatchTable creates 600 orders of 6 sellers, of which seller 1 is split.
func createBatchTable(c *client, name string) {
	c.mustRun("CREATE TABLE " + name + ` (seller INT, id INT, total INT NOT NULL, code VARCHAR(9), PRIMARY KEY (seller, id),
		KEY (seller, total), UNIQUE KEY (code)) PARTITION BY KEY (seller, id) PARTITIONS 3`)
	c.mustRun("INSERT INTO " + name + " " + formatSequence(600) + "SELECT i % 6, i, i % 50, CONCAT('c', i) FROM n")
	c.mustRun("ALTER TABLE " + name + " SPLIT INTO PARTITIONS 3 BY HOT VALUE (1)")
}

// testBatchedChanges compares each statement with the same one in a single transaction.
func testBatchedChanges(t *testing.T, _ *fixture, c *client) {
	createBatchTable(c, "atomic")
	createBatchTable(c, "batched")
	c.mustRun("CREATE TABLE sellers (id INT PRIMARY KEY, bonus INT)")
	c.mustRun("INSERT INTO sellers VALUES (1, 10), (2, 20), (4, NULL)")
	c.mustRun("SET @low = 30")
	for _, statement := range []string{
		"UPDATE %s SET total = total + 7",
		"UPDATE %s SET total = total + 1 WHERE seller = 1 AND total >= @low", // The index has the assigned column.
		"UPDATE %s SET code = CONCAT('x', code) WHERE seller IN (2, 3) AND id > 100",
		"UPDATE %s SET total = total + 1 WHERE SQRT(id) < 9 OR code = 'c599'",
		"UPDATE %s SET total = 0 WHERE seller = (SELECT MAX(id) FROM sellers) AND id < 200",
		"UPDATE %s o JOIN sellers s ON s.id = o.seller SET o.total = o.total + s.bonus WHERE s.bonus > 0",
		"UPDATE sellers s JOIN %s o ON s.id <= o.seller SET o.total = o.total + 1", // A row has several matches.
		"UPDATE sellers s LEFT JOIN %s o ON s.id = o.seller AND o.id < 50 SET o.total = o.total + 2",
		"UPDATE %s o JOIN sellers s ON s.id = 2 AND o.seller = s.id SET o.total = 3 WHERE o.id < 90",
		"DELETE FROM %s WHERE seller = 5 AND id IN (5, 11, 12)",
		"DELETE FROM %s WHERE seller IN (SELECT id FROM sellers WHERE bonus = 20) AND id > 300",
		"DELETE o FROM %s o LEFT JOIN sellers s ON s.id = o.seller WHERE s.id IS NULL AND o.id > 400",
		"DELETE FROM %s WHERE seller = 1 AND seller = 2",
		"DELETE FROM %s WHERE RAND(id) < 0.1",
		"DELETE FROM %s WHERE total < 25",
	} {
		c.expect("BATCH LIMIT 17 "+fmt.Sprintf(statement, "batched"), c.mustRun(fmt.Sprintf(statement, "atomic")))
		c.expect("SELECT * FROM batched ORDER BY id", c.mustRun("SELECT * FROM atomic ORDER BY id"))
	}
	c.expect("BATCH DELETE FROM batched WHERE id < ?", c.mustRun("DELETE FROM atomic WHERE id < 99"), rowcodec.NewInt(99))
	for _, statement := range []string{
		"UPDATE batched SET id = id + 1000",
		"DELETE FROM batched LIMIT 5",
		"DELETE FROM batched ORDER BY id",
		"DELETE b, s FROM batched b JOIN sellers s ON s.id = b.seller",
		"DELETE a FROM batched a JOIN batched b ON a.id = b.id + 1",
		"UPDATE batched SET total = LAST_INSERT_ID(total)",
		"UPDATE batched SET total = RAND(1) * 100",
		"DELETE FROM batched WHERE id IN (SELECT id FROM sellers WHERE RAND(@low) < 0.5)",
	} {
		c.expect("BATCH "+statement, "error 1235")
	}
	c.mustRun("CREATE TABLE derived (base INT, total INT, doubled INT AS (base * 2) STORED, id INT AS (doubled + 1) STORED PRIMARY KEY)")
	c.mustRun("INSERT INTO derived (base, total) VALUES (1, 0), (2, 0)")
	c.expect("BATCH UPDATE derived SET base = base + 1000", "error 1235")
	c.mustRun("BATCH LIMIT 1 UPDATE derived SET total = total + 1")
	c.expect("SELECT SUM(total), SUM(id) FROM derived", c.mustRun("SELECT 2, 8"))
	c.expect("BATCH LIMIT 0 DELETE FROM batched", "error 1064")
	c.expect("BATCH SELECT 1", "error 1064")
	c.mustRun("BEGIN")
	c.expect("BATCH DELETE FROM batched", "error 1235")
	c.mustRun("ROLLBACK")
	c.expect("SELECT * FROM batched ORDER BY id", c.mustRun("SELECT * FROM atomic ORDER BY id"))

	_, err := c.run("BATCH LIMIT 1 UPDATE batched SET code = 'same'")
	if err == nil || !strings.HasSuffix(err.Error(), "the changes of 1 rows are committed") {
		t.Errorf("a duplicate in the second batch returned %v, expected the count of committed rows", err)
	}
	c.expect("SELECT COUNT(*) FROM batched WHERE code = 'same'", "1")
}

// testBatchedChangeBesideWrites requires one increment of each row, while rows move in the index and the table changes.
func testBatchedChangeBesideWrites(t *testing.T, f *fixture, c *client) {
	createBatchTable(c, "orders")
	c.mustRun("ALTER TABLE orders ADD COLUMN visit_count INT NOT NULL DEFAULT 0")
	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	var group sync.WaitGroup
	group.Go(func() {
		for _, statement := range []string{
			"UPDATE orders SET total = 100 - total WHERE seller = 1", "ALTER TABLE orders SPLIT INTO PARTITIONS 4 BY HOT VALUE (2)",
			"ALTER TABLE orders ADD COLUMN note INT", "UPDATE orders SET total = 100 - total WHERE seller = 2", "CREATE INDEX by_visits ON orders (seller, visit_count)",
		} {
			if _, err := other.run(statement); err != nil {
				t.Errorf("%s: %v", statement, err)
			}
		}
	})
	c.expect("BATCH LIMIT 2 UPDATE orders SET visit_count = visit_count + 1 WHERE seller BETWEEN 0 AND 5 AND total >= 0", "affected 600")
	group.Wait()
	c.expect("SELECT visit_count, COUNT(*) FROM orders GROUP BY visit_count", "1 | 600")
}

func testBatchedChangeUsesTemporaryTables(_ *testing.T, _ *fixture, c *client) {
	createBatchTable(c, "orders")
	c.mustRun("CREATE TABLE obsolete (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO obsolete VALUES (1), (2)")
	c.mustRun("CREATE TEMPORARY TABLE obsolete (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO obsolete VALUES (3)")
	c.expect("BATCH DELETE FROM orders WHERE id IN (SELECT id FROM obsolete)", "affected 1")
	c.expect("SELECT id FROM orders WHERE id BETWEEN 1 AND 3 ORDER BY id", "1\n2")
	c.expect("BATCH DELETE FROM obsolete", "affected 1")
	c.mustRun("DROP TEMPORARY TABLE obsolete")
	c.expect("SELECT COUNT(*) FROM obsolete", "2")
}

func testBatchedChangeSpills(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE target (id INT PRIMARY KEY, total INT)")
	c.mustRun("INSERT INTO target VALUES (1, 0)")
	c.mustRun("CREATE TABLE source (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO source " + formatSequence(900) + "SELECT i FROM n")
	c.expect("BATCH UPDATE target SET total = (SELECT COUNT(DISTINCT LPAD(id, 8000, '0')) FROM source)", "affected 1")
	_, err := c.run("BATCH UPDATE target SET total = (SELECT COUNT(DISTINCT SHA2(a.id * 1000 + b.id, 512)) FROM source a, source b)")
	if err == nil || !strings.Contains(err.Error(), "--spill-limit") {
		t.Errorf("100 MB of distinct values returned %v, expected the error of --spill-limit", err)
	}
	c.expect("SELECT total FROM target", "900")
}

func testBatchedChangeIsKilled(t *testing.T, f *fixture, c *client) {
	createBatchTable(c, "orders")
	c.mustRun("BEGIN")
	c.mustRun("SELECT * FROM orders WHERE seller = 3 AND id = 3 FOR UPDATE")
	other, observer, result := f.connect(t, 0, "root"), f.connect(t, 0, "root"), make(chan error)
	other.mustRun("USE " + c.GetDatabase())
	go func() {
		_, err := other.run("BATCH LIMIT 10 DELETE FROM orders")
		result <- err
	}()
	id := strconv.Itoa(int(other.options.ConnectionID))
	clustertest.WaitUntil(t, 30*time.Second, func() error {
		var rowCount, finishedCount, rangeCount int
		state := observer.mustRun("SELECT state FROM information_schema.processlist WHERE id = " + id)
		if _, err := fmt.Sscanf(state, "changed %d rows; finished %d of %d ranges", &rowCount, &finishedCount, &rangeCount); err != nil || rowCount == 0 || finishedCount != rangeCount-1 {
			return fmt.Errorf("state = %s, expected one unfinished range", state)
		}
		return nil
	})
	observer.mustRun("KILL QUERY " + id)
	match := regexp.MustCompile(`the changes of (at least )?(\d+) rows are committed$`).FindStringSubmatch(fmt.Sprint(<-result))
	if match == nil {
		t.Fatal("the killed statement's error has no count of committed rows")
	}
	c.mustRun("ROLLBACK")
	maxUnknownCount := "0"
	if match[1] != "" {
		maxUnknownCount = "10" // One batch was running.
	}
	c.expect("SELECT 600 - COUNT(*) - "+match[2]+" BETWEEN 0 AND "+maxUnknownCount+" FROM orders", "1")
	c.expect("SELECT COUNT(*) FROM orders WHERE seller = 3 AND id = 3", "1")
}
