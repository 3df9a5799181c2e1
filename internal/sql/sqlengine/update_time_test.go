package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedIncrementsKeepTheLaterUpdateTime(t *testing.T) {
	const (
		onUpdate = "updated_at TIMESTAMP(6) NULL ON UPDATE NOW(6)"
		future   = "'2037-01-01'"
	)
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	second.mustRun("USE shop")
	// Its row is the primary of a commit, so the row of stock is prepared.
	first.mustRun("CREATE TABLE counters (id INT PRIMARY KEY, total INT)")
	first.mustRun("INSERT INTO counters VALUES (1, 0)")
	for _, test := range []struct{ name, column, assignment, initialTime, before, after string }{
		{name: "replayed", column: onUpdate, initialTime: "NOW(6)"},
		{name: "null", column: onUpdate, initialTime: "NULL"},
		{name: "future", column: onUpdate, initialTime: future},
		{name: "indexed", column: onUpdate + ", LOCAL KEY (updated_at)", initialTime: "NOW(6)"},
		{name: "explicit", column: "updated_at DATETIME(6)", assignment: ", updated_at = NOW(6)", initialTime: future},
		{name: "upgraded", column: onUpdate, initialTime: "NOW(6)", after: "SELECT * FROM stock WHERE id = 1"},
		{name: "prepared", column: onUpdate, initialTime: "NOW(6)", before: "UPDATE counters SET total = total + 1 WHERE id = 1"},
		{name: "prepared future", column: onUpdate, initialTime: future, before: "UPDATE counters SET total = total + 1 WHERE id = 1"},
	} {
		first.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, " + test.column + ")")
		first.mustRun("INSERT INTO stock VALUES (1, 100, " + test.initialTime + ")")
		for _, c := range []*client{first, second} {
			if c.mustRun("BEGIN"); test.before != "" {
				c.mustRun(test.before)
			}
			c.mustRun("UPDATE stock SET quantity = quantity - 1" + test.assignment + " WHERE id = 1 AND quantity > 0")
		}
		second.mustRun("COMMIT")
		laterTime := second.mustRun("SELECT updated_at FROM stock WHERE id = 1 AND updated_at < " + future)
		require.NotEmpty(t, laterTime, test.name)
		if test.after != "" {
			first.mustRun(test.after)
		}
		first.mustRun("COMMIT")
		require.Equal(t, laterTime, second.mustRun("SELECT updated_at FROM stock WHERE id = 1"), test.name)
		require.Equal(t, "98", second.mustRun("SELECT quantity FROM stock WHERE updated_at = '"+laterTime+"'"), test.name)
		first.mustRun("DROP TABLE stock")
	}
}

func TestSharedIncrementAssignsEarlierLiteralTime(t *testing.T) {
	const decrement = "UPDATE shop.stock SET quantity = quantity - 1, updated_at = "
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, updated_at DATETIME ON UPDATE NOW())")
	first.mustRun("INSERT INTO stock VALUES (1, 100, NULL)")
	first.mustRun("BEGIN")
	first.mustRun(decrement + "'2020-01-01' WHERE id = 1")
	second.mustRun(decrement + "NOW() WHERE id = 1")
	first.mustRun("COMMIT")
	second.expect("SELECT updated_at FROM shop.stock WHERE quantity = 98", "2020-01-01 00:00:00")
}

// With a shared lock, the first update would keep the second's time, change nothing, and fail its COMMIT.
func TestIncrementOfNullTakesExclusiveLock(t *testing.T) {
	const increment = "UPDATE shop.posts SET views = views + 1, viewed_at = NOW(6) WHERE id = 1"
	f := startFixture(t)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	first.mustRun("CREATE TABLE posts (id INT PRIMARY KEY, views INT, viewed_at DATETIME(6))")
	first.mustRun("INSERT INTO posts (id) VALUES (1)")
	first.mustRun("BEGIN")
	first.mustRun(increment)
	second.mustRun("SET innodb_lock_wait_timeout = 1")
	second.expect(increment, "error 1205")
	first.mustRun("COMMIT")
}
