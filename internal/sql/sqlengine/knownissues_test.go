package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestConsistentSnapshotQueryOfAnIncrementedRow(t *testing.T) {
	f := startFixture(t)
	c, writer := f.connectToNewDatabase(t, "transfer"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, reserved INT)")
	c.mustRun("INSERT INTO stock VALUES (1, 10, 100), (2, 10, 100)")
	c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	c.mustRun("UPDATE stock SET quantity = quantity - 1 WHERE id = 1")
	writer.mustRun("BEGIN")
	writer.mustRun("UPDATE transfer.stock SET reserved = reserved - 5 WHERE id = 1")
	writer.mustRun("UPDATE transfer.stock SET reserved = reserved + 5 WHERE id = 2")
	writer.mustRun("COMMIT")
	knownissue.Expect(t, "snapshot_query_shows_half_a_transfer", func() error {
		total, err := c.run("SELECT SUM(reserved) FROM stock WHERE id IN (1, 2)")
		if sqlerror.HasCode(err, sqlerror.Retryable) {
			return nil
		} else if err != nil || total == "200" {
			return err
		}
		c.expect("COMMIT", "error 1213")
		return knownissue.NewViolation("the sum is %s, expected 200 or error 1213", total)
	})
}
