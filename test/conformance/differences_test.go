package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestCopiedTimestampsOfRepeatedHour(t *testing.T) {
	c := startFixture(t).startComparison(t, "repeated", `CREATE DATABASE ~; USE ~; CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL);
		INSERT INTO t VALUES (1, '2023-10-29 00:40:00'), (2, '2023-10-29 01:05:00'), (3, '2023-10-29 01:40:00')`)
	testmysql.LoadTimeZone(t, c.connections[0].pool, "Europe/Berlin")
	c.requireEqual(c.run("SET time_zone = 'Europe/Berlin'", false))
	c.requireEqual(c.run("SELECT id, at FROM (SELECT * FROM t) d ORDER BY at", false))
	assert.Equal(t, [3]string{"2|1\n1|2", "1|1\n2|1\n3|1", "1|1\n2|1\n3|1"},
		c.run("SELECT MIN(id), COUNT(*) FROM (SELECT * FROM t LIMIT 9) d GROUP BY at ORDER BY at", false))
	// MySQL's own groups depend on its plan.
	c.requireEqual(c.run("CREATE INDEX by_time ON t (at)", false))
	const countGroups = "SELECT COUNT(*) FROM (SELECT MIN(id) FROM t %s INDEX (by_time) GROUP BY at) d"
	assert.Equal(t, [3]string{"3", "3", "3"}, c.run(fmt.Sprintf(countGroups, "FORCE"), false))
	assert.Equal(t, [3]string{"2", "3", "3"}, c.run(fmt.Sprintf(countGroups, "IGNORE"), false))
}

func TestStringWithTimeInSubqueryOfDates(t *testing.T) {
	c := startFixture(t).startComparison(t, "dates", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, day DATE, note VARCHAR(30)); INSERT INTO t VALUES (1, '2024-03-05', '2024-03-05 10:20:30')`)
	const query = "SELECT COUNT(*) FROM t WHERE note IN (SELECT /*+ %s */ day FROM t)"
	assert.Equal(t, [3]string{"1", "0", "0"}, c.run(fmt.Sprintf(query, "SEMIJOIN(FIRSTMATCH)"), false))
	assert.Equal(t, [3]string{"0", "0", "0"}, c.run(fmt.Sprintf(query, "NO_SEMIJOIN()"), false))
}

func TestDefaultLengthOfGroupConcat(t *testing.T) {
	c := startFixture(t).startComparison(t, "concatenation", "CREATE DATABASE ~; USE ~")
	const query = "SELECT LENGTH(GROUP_CONCAT(REPEAT('a', 2000)))"
	assert.Equal(t, [3]string{"1024", "2000", "2000"}, c.run(query, false))
	c.requireEqual(c.run("CREATE TABLE t (text MEDIUMTEXT)", false))
	for _, maxLength := range []int{1024, 1500, 16 << 20} { // Only the default differs.
		c.requireEqual(c.run(fmt.Sprint("SET group_concat_max_len = ", maxLength), false))
		c.requireEqual(c.run(query, false))
		c.requireEqual(c.run("INSERT INTO t SELECT GROUP_CONCAT(REPEAT('a', 2000))", false))
	}
}

func TestQuotientsInAggregateDependOnPlan(t *testing.T) {
	c := startFixture(t).startComparison(t, "quotients", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, seller INT, a INT, KEY by_seller (seller)); INSERT INTO t VALUES (1, 1, 1), (2, 1, 1), (3, 1, 1)`)
	const query, exact = "SELECT SUM(a / 3), AVG(a / 3) FROM t %s INDEX (by_seller) GROUP BY seller", "1.0000|0.33333333"
	assert.Equal(t, [3]string{exact, exact, exact}, c.run(fmt.Sprintf(query, "FORCE"), false))
	assert.Equal(t, [3]string{"0.9999|0.33330000", exact, exact}, c.run(fmt.Sprintf(query, "IGNORE"), false))
}

func TestUpdateFromSeveralDerivedRows(t *testing.T) {
	c := startFixture(t).startComparison(t, "matches", joinedUpdateSetup)
	c.requireEqual(c.run("CREATE TABLE matches (id INT PRIMARY KEY, x INT, KEY x (x))", false))
	c.requireEqual(c.run("INSERT INTO matches VALUES (1, 8), (2, 7)", false))
	// MySQL takes the first match in the index that it scans.
	for hint, expected := range map[string]string{"FORCE": "7", "IGNORE": "8"} {
		c.requireEqual(c.run("UPDATE b SET x = 0", false))
		c.requireEqual(c.run("UPDATE /*+ NO_BNL() */ b STRAIGHT_JOIN (SELECT x FROM matches "+hint+" INDEX (x)) d SET b.x = b.x + d.x", false))
		outcomes := c.run("SELECT x FROM b WHERE id = 1", false)
		assert.Equal(t, expected, outcomes[0])
		assert.Subset(t, []string{"7", "8"}, outcomes[1:])
	}
}

func TestUpdateJoinedToRewrittenEquality(t *testing.T) {
	c := startFixture(t).startComparison(t, "rewritten", joinedUpdateSetup)
	c.requireEqual(c.run("UPDATE a JOIN b ON a.k = b.id SET a.x = b.x, a.y = a.x WHERE NOT b.id <> 2", false))
	c.requireEqual(c.run(joinedUpdateContents, false))
}

func TestQuotientOfPlaceholdersBesideBigint(t *testing.T) {
	c := startFixture(t).startComparison(t, "quotient", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, big BIGINT, huge BIGINT UNSIGNED, total BIGINT);
		INSERT INTO t VALUES (1, 9007199254740995, 18446744073709551001, 0), (2, -9007199254740999, 9007199254740997, 0), (3, NULL, NULL, 0)`)
	for _, parameters := range [][]any{{"9", "4"}, {"11", "4"}, {"8", "4"}, {"1", "3"}} {
		for _, sum := range []string{"big + ? / ?", "? / ? - big", "big - ? / ? + id"} {
			require.NoError(t, c.checkRows(t, "SELECT CAST("+sum+" AS SIGNED) FROM t ORDER BY id", parameters...))
			require.NoError(t, c.checkRows(t, "UPDATE t SET total = "+sum, parameters...))
			c.requireEqual(c.run("SELECT total FROM t ORDER BY id", false))
		}
		require.NoError(t, c.checkRows(t, "UPDATE t SET huge = huge + ? / ?", parameters...))
		c.requireEqual(c.run("SELECT huge FROM t ORDER BY id", false))
	}
	for _, query := range []string{"SELECT 9007199254740993 + ? / ?", "SELECT CAST(9007199254740993 + ? / ? + 0.0 AS SIGNED)"} {
		assert.NoError(t, c.checkRows(t, query, "9", "4"))
	}
}

func TestRefusedExplicitValueKeepsCounter(t *testing.T) {
	c := startFixture(t).startComparison(t, "refusedvalue", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, code INT, n INT DEFAULT 0, UNIQUE KEY (code));
		CREATE TABLE keyed (id INT AUTO_INCREMENT, code INT PRIMARY KEY, n INT DEFAULT 0, KEY (id))`)
	for _, table := range []string{"t", "keyed"} {
		c.requireEqual(c.run("INSERT INTO "+table+" (code) VALUES (1)", false))
		for index, statement := range []string{
			"INSERT INTO ? (id, code) VALUES (2147483647, 1)",
			"INSERT IGNORE INTO ? (id, code) VALUES (2147483647, 1)",
			"INSERT INTO ? (id, code) VALUES (2147483647, 1) ON DUPLICATE KEY UPDATE n = n + 1",
			"INSERT INTO ? (id, code) VALUES (100, 100)",
			"INSERT IGNORE INTO ? (id, code) VALUES (200, 200), (2147483647, 1)",
			"INSERT INTO ? (id, code) VALUES (300, 300), (2147483647, 300) ON DUPLICATE KEY UPDATE code = 301",
			"INSERT INTO ? (id, code) VALUES (400, 400) ON DUPLICATE KEY UPDATE n = n + 1",
			"INSERT INTO ? (id, code) VALUES (500, 400) ON DUPLICATE KEY UPDATE id = VALUES(id)",
			"REPLACE INTO ? (id, code) VALUES (600, 400)",
			"BEGIN; INSERT INTO ? (id, code) VALUES (2147483647, 1); INSERT INTO ? (id, code) VALUES (700, 700); COMMIT",
		} {
			for part := range strings.SplitSeq(strings.ReplaceAll(statement, "?", table), "; ") {
				c.requireEqual(c.run(part, false))
			}
			c.requireEqual(c.run(fmt.Sprintf("INSERT INTO %s (code) VALUES (%d)", table, 2+index), false))
			require.NoError(t, c.checkRows(t, "SELECT * FROM "+table+" ORDER BY code"), statement)
		}
	}
}
