package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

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

	checkCommit := func() error {
		c.expect("UPDATE t SET u = 9"+row, "affected 1")
		_, err := c.run("COMMIT")
		if sqlerror.HasCode(err, sqlerror.Retryable) {
			return knownissue.NewViolation("COMMIT after error 1062 returned %v", err)
		}
		return err
	}
	outdateScan()
	c.expect(duplicate, "error 1062")
	other.mustRun("UPDATE t SET n = n + 1" + row)
	knownissue.Expect(t, "changed_duplicate_fails_commit", checkCommit)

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
	knownissue.Expect(t, "primary_key_update_1062_exempts_no_scan", checkCommit)
}
