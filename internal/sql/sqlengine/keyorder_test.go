package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// TestUpsertKeyOrderAfterAlter expects the row that MySQL 8.4 updates, which sorts the keys at every ALTER TABLE.
func TestUpsertKeyOrderAfterAlter(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "TestUpsertKeyOrderAfterAlter")
	knownissue.Expect(t, "upsert_key_order_changes_with_nullability", func() error {
		c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, phone INT UNIQUE, login INT NOT NULL, visits INT)")
		c.mustRun("INSERT INTO t VALUES (1, 1, 1, 0), (2, 2, 2, 0)")
		c.mustRun("ALTER TABLE t ADD UNIQUE (login)")
		c.mustRun("ALTER TABLE t MODIFY phone INT NOT NULL")
		c.mustRun("INSERT INTO t VALUES (9, 1, 2, 0) ON DUPLICATE KEY UPDATE visits = 1")
		if id := c.mustRun("SELECT id FROM t WHERE visits = 1"); id != "2" {
			return knownissue.NewViolation("the upsert updated id %s, expected 2", id)
		}
		return nil
	})
}
