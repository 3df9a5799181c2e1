package sqlengine

import (
	"fmt"
	"strings"
	"testing"
	"time"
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

func TestIncrementsWithDifferentConstantsKeepTheirOrder(t *testing.T) {
	const update = "UPDATE shop.jobs SET version = version + 1, state = 2, run_at = '9000-01-01' WHERE id = 1"
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE jobs (id INT PRIMARY KEY, version INT, state INT, run_at DATETIME(6), owner INT)")
	first.mustRun("INSERT INTO jobs VALUES (1, 0, 0, '2020-01-01', 0)")
	first.mustRunAll("BEGIN", "UPDATE jobs SET version = version + 1, state = 1, run_at = NOW(6) WHERE id = 1")
	second.mustRunAll("UPDATE shop.jobs SET version = version + 1, state = 1, owner = 7 WHERE id = 1", "SET innodb_lock_wait_timeout = 1")
	second.expect(update, "error 1205")
	second.mustRun("BEGIN")
	second.expect(update, "error 1205")
	first.mustRun("COMMIT")
	first.expect("SELECT COUNT(*) FROM jobs WHERE version = 2 AND state = 1 AND run_at BETWEEN '2021-01-01' AND NOW(6) AND owner = 7", "1")
	second.mustRunAll(update, "COMMIT")
	first.expect("SELECT version, state, YEAR(run_at) FROM jobs", "3 | 2 | 9000")
	// Unlike an ON UPDATE time, NOW(6) replaces a later stored time, also under a shared lock.
	first.mustRunAll("BEGIN", "UPDATE jobs SET version = version + 1, state = 1, run_at = NOW(6) WHERE id = 1")
	second.mustRun("UPDATE shop.jobs SET version = version + 1 WHERE id = 1")
	first.mustRun("COMMIT")
	first.expect("SELECT COUNT(*) FROM jobs WHERE version = 5 AND state = 1 AND run_at < '9000-01-01'", "1")
}

// TestUpdateTimeFollowsOtherRoutersClock writes through a router whose clock is an hour ahead,
// and then through a new one, which can learn of that clock only from the stores.
func TestUpdateTimeFollowsOtherRoutersClock(t *testing.T) {
	f := startFixture(t)
	f.connectToNewDatabase(t, "shop").mustRun(`CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, code INT UNIQUE,
		instant TIMESTAMP(6) NULL ON UPDATE NOW(6), local_time DATETIME ON UPDATE NOW())`)
	leadingEngine := f.startEngineOnClock(t, func() time.Time { return time.Now().Add(time.Hour) })
	leading := f.connectToEngine(t, leadingEngine, "root")
	for _, zone := range []string{"+00:00", "+09:00", "-05:00"} {
		for _, statements := range [][]string{
			{"UPDATE stock SET quantity = quantity - 1 WHERE id = 1"},
			{"UPDATE stock SET quantity = LENGTH(MD5(code))"},
			{"UPDATE stock a JOIN stock b ON b.id = a.code SET a.quantity = b.id"},
			{"INSERT INTO stock (id, code) VALUES (2, 1) ON DUPLICATE KEY UPDATE quantity = 3"},
			{"BEGIN", "UPDATE stock SET quantity = quantity - 1 WHERE id = 1", "COMMIT"},
			{"BEGIN", "UPDATE stock SET quantity = quantity - 1 WHERE id = 1", "SELECT * FROM stock WHERE id = 1", "COMMIT"},
			{"BEGIN", "UPDATE stock SET quantity = 7 WHERE id = 1", "SELECT * FROM stock WHERE id = 1", "COMMIT"},
		} {
			other := f.connectToEngine(t, f.startEngine(t), "root")
			for _, c := range []*client{leading, other} {
				c.mustRun("USE shop")
				c.mustRun("SET time_zone = '" + zone + "'")
			}
			// The engine's NOW() ignores the injected clock, so the statement adds the lead.
			for lead, expected := range map[string]string{"59 MINUTE": "1|1", "2 HOUR": "0|0"} {
				leading.mustRun(fmt.Sprintf("REPLACE INTO stock VALUES (1, 100, 1, NOW(6) + INTERVAL %s, NOW() + INTERVAL %[1]s)", lead))
				leading.mustRun("SELECT instant, local_time INTO @instant, @local_time FROM stock")
				for _, statement := range statements {
					other.mustRun(statement)
				}
				leading.expect("SELECT CONCAT(instant >= @instant, '|', local_time >= @local_time) FROM stock WHERE quantity <> 100", expected)
			}
		}
	}
}

func TestIncrementWithExplicitTimeIsNotOvertaken(t *testing.T) {
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, sold_at DATETIME(6), updated_at DATETIME(6) ON UPDATE NOW(6))")
	first.mustRun("INSERT INTO stock VALUES (1, 100, NULL, NULL)")
	second.mustRun("SET innodb_lock_wait_timeout = 1")
	for assignment, condition := range map[string]string{
		"sold_at = NOW(6)": "updated_at = sold_at", "updated_at = '2020-01-01'": "updated_at = '2020-01-01'",
	} {
		first.mustRun("BEGIN")
		first.mustRun("UPDATE stock SET quantity = quantity - 1, " + assignment + " WHERE id = 1")
		second.expect("UPDATE shop.stock SET quantity = quantity - 1 WHERE id = 1", "error 1205")
		first.mustRun("COMMIT")
		first.expect("SELECT "+condition+" FROM stock", "1")
	}
}

func TestIncrementsThatAssignNowShareTheirLock(t *testing.T) {
	const checkout = "UPDATE shop.stock SET sold_at = NOW(6), quantity = quantity - 1 WHERE id = 1 AND quantity > 0"
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRunAll("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, sold_at DATETIME(6))",
		"CREATE TABLE totals (name CHAR(1) PRIMARY KEY, total INT, sold_at TIMESTAMP(6) NULL)", "INSERT INTO totals VALUES ('a', 0, NULL)")
	second.mustRun("SET innodb_lock_wait_timeout = 1")
	for _, initialTime := range []string{"NULL", "NOW(6)", "'2038-01-01'"} {
		for _, variant := range []struct{ isTwoPhase, readsOwnWrite, isAutocommit bool }{{}, {isTwoPhase: true}, {readsOwnWrite: true}, {isAutocommit: true}} {
			first.mustRunAll("REPLACE INTO stock VALUES (1, 100, "+initialTime+")", "UPDATE totals SET sold_at = "+initialTime)
			for _, c := range []*client{first, second} {
				if c == first || !variant.isAutocommit {
					c.mustRun("BEGIN")
				}
				if c.mustRunAll("SET @start = NOW(6)", checkout); variant.isTwoPhase { // One of the two rows is prepared.
					c.mustRun("UPDATE shop.totals SET total = total + 1, sold_at = NOW(6) WHERE name = 'a'")
				}
			}
			if second.mustRun("COMMIT"); variant.readsOwnWrite {
				first.mustRun("SELECT sold_at FROM stock WHERE id = 1")
			}
			first.mustRun("COMMIT")
			second.expect("SELECT quantity FROM shop.stock WHERE sold_at BETWEEN @start AND NOW(6)", "98")
			if variant.isTwoPhase {
				second.expect("SELECT COUNT(*) FROM shop.totals WHERE sold_at BETWEEN @start AND NOW(6)", "1")
			}
		}
	}
	// A time that the row already had is replaced, although it has passed at the commit.
	first.mustRunAll("UPDATE stock SET sold_at = NOW(6) + INTERVAL 200000 MICROSECOND", "BEGIN", checkout, "SET @end = NOW(6)", "DO SLEEP(0.2)", "COMMIT")
	first.expect("SELECT quantity FROM stock WHERE sold_at <= @end", "97")
	// These times are not comparable with a clock in UTC, or are rounded.
	first.mustRunAll("BEGIN", checkout)
	second.expect(strings.Replace(checkout, "NOW(6)", "NOW(3)", 1), "error 1205")
	second.mustRun("SET time_zone = '+09:00'")
	second.expect(checkout, "error 1205")
	first.mustRun("COMMIT")
}

func TestIncrementWithoutEffectStoresItsNow(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "shop")
	c.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, weight FLOAT, sold_at DATETIME(6))")
	for _, increment := range []string{"quantity = quantity + 1", "weight = weight + 1"} {
		c.mustRunAll("REPLACE INTO stock VALUES (1, NULL, 1e20, NULL)",
			"BEGIN", "UPDATE stock SET "+increment+", sold_at = NOW(6) WHERE id = 1", "COMMIT")
		c.expect("SELECT COUNT(sold_at) FROM stock", "1")
	}
}
