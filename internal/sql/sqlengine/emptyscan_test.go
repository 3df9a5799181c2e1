package sqlengine

import "testing"

// Only error 1062 exempts an earlier scan that found no row from the validation at COMMIT.
func TestEmptyScanBeforeInsert(t *testing.T) {
	f := startFixture(t)
	c, other := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	other.mustRun("USE shop")
	c.mustRun("CREATE TABLE t (seller INT, id INT, u INT, g INT, n INT, PRIMARY KEY (seller, id), UNIQUE (seller, u), UNIQUE (g)) PARTITION BY KEY (seller)")
	c.mustRun("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
	outdateScan := func() {
		c.mustRun("ROLLBACK")
		c.mustRun("DELETE FROM t")
		c.mustRun("BEGIN")
		c.expect("DELETE FROM t WHERE n > 4", "affected 0")
		other.mustRun("INSERT INTO t VALUES (1, 2, 0, 0, 5)")
	}
	const duplicate, row = "INSERT INTO t VALUES (1, 1, 0, 1, 0)", " WHERE seller = 1 AND id = 2"

	outdateScan()
	c.expect(duplicate, "error 1062")
	c.expect("UPDATE t SET u = 9"+row, "affected 1")
	c.expect("COMMIT", "affected 0")

	outdateScan()
	c.expect("UPDATE t SET id = 3"+row, "affected 1")
	c.expect("COMMIT", "error 1213")

	outdateScan()
	c.mustRun("SET innodb_lock_wait_timeout = 1")
	other.mustRun("BEGIN")
	other.mustRun("INSERT INTO t VALUES (8, 8, 8, 8, 0)")
	c.expect("INSERT INTO t VALUES (1, 2, 7, 8, 0)", "error 1205")
	other.mustRun("ROLLBACK")
	c.mustRun("SET innodb_lock_wait_timeout = DEFAULT")
	c.expect("UPDATE t SET u = 9"+row, "affected 1")
	c.expect("COMMIT", "error 1213")

	// IGNORE hides this error 1062, whose duplicate is row 4.
	outdateScan()
	other.mustRun("INSERT INTO t VALUES (1, 4, 4, 4, 0)")
	c.mustRun("INSERT IGNORE INTO t VALUES (1, 2, 0, 0, 0) ON DUPLICATE KEY UPDATE id = 4")
	c.expect("COMMIT", "error 1213")

	outdateScan()
	c.expect(duplicate, "error 1062")
	other.mustRun("UPDATE t SET n = n + 1" + row)
	c.expect("UPDATE t SET u = 9"+row, "affected 1")
	c.expect("COMMIT", "affected 0")

	// The duplicate may also change while the transaction does not read it, or leave the scan. Other rows stay checked.
	for _, change := range [][2]string{
		{"UPDATE t SET n = 7" + row, "affected 0"},
		{"UPDATE t SET n = 0" + row, "affected 0"},
		{"INSERT INTO t VALUES (1, 2, 0, 0, 5), (2, 6, 6, 6, 6) ON DUPLICATE KEY UPDATE n = 7", "error 1213"},
	} {
		outdateScan()
		c.expect(duplicate, "error 1062")
		c.expect("INSERT INTO t VALUES (3, 3, 3, 3, 0)", "affected 1")
		other.mustRun(change[0])
		c.expect("COMMIT", change[1])
	}

	outdateScan()
	c.mustRun("SELECT * FROM t" + row + " FOR UPDATE")
	c.expect("INSERT INTO t VALUES (1, 2, 7, 7, 0)", "error 1062")
	c.expect("UPDATE t SET u = 9"+row, "affected 1")
	c.expect("COMMIT", "affected 0")

	// A lock on the duplicate exempts nothing without error 1062.
	outdateScan()
	c.mustRun("SELECT * FROM t" + row + " FOR UPDATE")
	c.expect("DELETE FROM t"+row, "affected 1")
	c.expect("INSERT INTO t VALUES (1, 2, 0, 0, 0)", "affected 1")
	c.expect("COMMIT", "error 1213")

	outdateScan()
	c.mustRun("INSERT INTO t VALUES (1, 4, 4, 4, 0)")
	c.expect("UPDATE t SET id = 2 WHERE seller = 1 AND id = 4", "error 1062")
	c.expect("UPDATE t SET u = 9"+row, "affected 1")
	c.expect("COMMIT", "affected 0")

	for _, assignment := range []string{"u = 0", "g = 0", "id = 7, u = 0"} {
		outdateScan()
		c.mustRun("INSERT INTO t VALUES (1, 4, 4, 4, 0)")
		c.expect("UPDATE t SET "+assignment+" WHERE seller = 1 AND id = 4", "error 1062")
		c.expect("UPDATE t SET u = 9"+row, "affected 1")
		c.expect("COMMIT", "affected 0")
	}

	// The scan would find the updated row, which is not the duplicate.
	outdateScan()
	other.mustRun("INSERT INTO t VALUES (1, 4, 4, 4, 0)")
	c.expect("UPDATE t SET id = 4"+row, "error 1062")
	c.expect("COMMIT", "error 1213")

	// Row 4 collides with the statement's own write of row 2, not with the stored row.
	outdateScan()
	c.mustRun("INSERT INTO t VALUES (1, 4, 4, 4, 0)")
	c.expect("UPDATE t SET u = 8 WHERE seller = 1 AND id IN (2, 4)", "error 1062")
	c.expect("COMMIT", "error 1213")

	// IGNORE hides this error 1062, whose duplicate is row 2.
	outdateScan()
	c.mustRun("INSERT INTO t VALUES (1, 4, 4, 4, 0)")
	c.mustRun("INSERT IGNORE INTO t VALUES (1, 4, 4, 4, 0) ON DUPLICATE KEY UPDATE id = 2")
	c.expect("COMMIT", "error 1213")
}
