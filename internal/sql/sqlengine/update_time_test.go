package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestSharedIncrementsKeepTheLaterUpdateTime(t *testing.T) {
	const decrement = "UPDATE shop.stock SET quantity = quantity - 1 WHERE id = 1 AND quantity > 0"
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, updated_at TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6))")
	first.mustRun("INSERT INTO stock (id, quantity) VALUES (1, 100)")
	for _, c := range []*client{first, second} {
		c.mustRun("BEGIN")
		c.mustRun(decrement)
	}
	second.mustRun("COMMIT")
	second.mustRun("SELECT updated_at INTO @previous FROM shop.stock WHERE id = 1")
	first.mustRun("COMMIT")
	second.expect("SELECT quantity FROM shop.stock WHERE id = 1", "98")
	knownissue.Expect(t, "shared_increment_reverses_update_time", func() error {
		isReversed, err := second.run("SELECT updated_at < @previous FROM shop.stock WHERE id = 1")
		if err != nil || isReversed != "1" {
			return err
		}
		return knownissue.NewViolation("updated_at of quantity 98 is earlier than that of quantity 99")
	})
}

func TestSharedIncrementStoresAllItsConstants(t *testing.T) {
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE jobs (id INT PRIMARY KEY, version INT, state INT, run_at DATETIME(6))")
	first.mustRun("INSERT INTO jobs VALUES (1, 0, 0, '2020-01-01')")
	first.mustRun("BEGIN")
	first.mustRun("UPDATE jobs SET version = version + 1, state = 1, run_at = NOW(6) WHERE id = 1")
	second.mustRun("UPDATE shop.jobs SET version = version + 1, state = 2, run_at = '9000-01-01' WHERE id = 1")
	first.mustRun("COMMIT")
	first.expect("SELECT COUNT(*) FROM jobs WHERE version = 2 AND state = 1 AND run_at < '9000-01-01'", "1")
}
