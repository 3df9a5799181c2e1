package sqlengine

import (
	"fmt"
	"testing"
)

func TestSharedIncrementsKeepTheLaterUpdateTime(t *testing.T) {
	const decrement = "UPDATE shop.stock SET quantity = quantity - 1 WHERE id = 1 AND quantity > 0"
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, updated_at TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6))")
	first.mustRun("CREATE TABLE totals (name CHAR(1) PRIMARY KEY, total INT, updated_at DATETIME(6) ON UPDATE NOW(6))")
	first.mustRun("INSERT INTO stock (id, quantity) VALUES (1, 100)")
	first.mustRun("INSERT INTO totals VALUES ('a', 0, NOW(6))")
	for index, variant := range []struct{ isTwoPhase, readsOwnWrite bool }{{}, {isTwoPhase: true}, {readsOwnWrite: true}} {
		for _, c := range []*client{first, second} {
			c.mustRun("BEGIN")
			if c.mustRun(decrement); variant.isTwoPhase { // One of the two rows is prepared.
				c.mustRun("UPDATE shop.totals SET total = total + 1 WHERE name = 'a'")
			}
		}
		second.mustRun("COMMIT")
		second.mustRun("SELECT s.updated_at, t.updated_at INTO @stock, @totals FROM shop.stock s, shop.totals t")
		if variant.readsOwnWrite {
			first.mustRun("SELECT updated_at FROM stock WHERE id = 1")
		}
		first.mustRun("COMMIT")
		second.expect("SELECT quantity FROM shop.stock WHERE updated_at > @stock", fmt.Sprint(98-2*index))
		if variant.isTwoPhase {
			second.expect("SELECT total FROM shop.totals WHERE updated_at > @totals", "2")
		}
	}
	first.mustRun("UPDATE stock SET updated_at = NOW(6) + INTERVAL 1 HOUR")
	first.mustRun(decrement)
	first.expect("SELECT updated_at <= NOW(6) FROM stock", "1")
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
