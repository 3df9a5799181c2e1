package conformance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestCopiedTimestampsOfRepeatedHour(t *testing.T) {
	c := startFixture(t).startComparison(t, "repeated", `CREATE DATABASE ~; USE ~; CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL);
		INSERT INTO t VALUES (1, '2023-10-29 00:40:00'), (2, '2023-10-29 01:05:00'), (3, '2023-10-29 01:40:00')`)
	testmysql.LoadTimeZone(t, c.connections[0].pool, "Europe/Berlin")
	c.requireEqual(c.run("SET time_zone = 'Europe/Berlin'", false))
	c.requireEqual(c.run("SELECT id, at FROM (SELECT * FROM t) d ORDER BY at", false))
	knownissue.Expect(t, "repeated_hour_keeps_instants", func() error {
		return c.checkRows(t, "SELECT MIN(id), COUNT(*) FROM (SELECT * FROM t LIMIT 9) d GROUP BY at ORDER BY at")
	})
	// MySQL's own groups depend on its plan.
	c.requireEqual(c.run("CREATE INDEX by_time ON t (at)", false))
	const countGroups = "SELECT COUNT(*) FROM (SELECT MIN(id) FROM t %s INDEX (by_time) GROUP BY at) d"
	assert.Equal(t, [3]string{"3", "3", "3"}, c.run(fmt.Sprintf(countGroups, "FORCE"), false))
	assert.Equal(t, [3]string{"2", "3", "3"}, c.run(fmt.Sprintf(countGroups, "IGNORE"), false))
}

func TestStringWithTimeInSubqueryOfDates(t *testing.T) {
	c := startFixture(t).startComparison(t, "dates", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, day DATE, note VARCHAR(30)); INSERT INTO t VALUES (1, '2024-03-05', '2024-03-05 10:20:30')`)
	knownissue.Expect(t, "in_subquery_differs_from_equality", func() error {
		return c.checkRows(t, "SELECT id FROM t WHERE note IN (SELECT /*+ SEMIJOIN(FIRSTMATCH) */ day FROM t)")
	})
}

func TestDefaultLengthOfGroupConcat(t *testing.T) {
	c := startFixture(t).startComparison(t, "concatenation", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "group_concat_default_is_longer", func() error {
		return c.checkRows(t, "SELECT LENGTH(GROUP_CONCAT(REPEAT('a', 2000)))")
	})
}

func TestUpdateOfOneRowThroughTwoAliases(t *testing.T) {
	c := startFixture(t).startComparison(t, "aliases", joinedUpdateSetup)
	c.run("UPDATE a JOIN a other ON a.id = other.id SET a.x = 1, other.y = 2", false)
	knownissue.Expect(t, "joined_update_refuses_two_aliases", func() error { return c.checkRows(t, joinedUpdateContents) })
}

func TestUpdateFromSeveralDerivedRows(t *testing.T) {
	c := startFixture(t).startComparison(t, "matches", joinedUpdateSetup)
	c.requireEqual(c.run("UPDATE /*+ NO_BNL() */ b STRAIGHT_JOIN (SELECT x FROM a) d ON d.x > b.id + 9 SET b.x = d.x", false))
	knownissue.Expect(t, "joined_update_takes_other_match", func() error { return c.checkRows(t, joinedUpdateContents) })
}

func TestUpdateJoinedToRewrittenEquality(t *testing.T) {
	c := startFixture(t).startComparison(t, "rewritten", joinedUpdateSetup)
	c.requireEqual(c.run("UPDATE a JOIN b ON a.k = b.id SET a.x = b.x, a.y = a.x WHERE NOT b.id <> 2", false))
	knownissue.Expect(t, "joined_update_misses_rewritten_equality", func() error { return c.checkRows(t, joinedUpdateContents) })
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
		knownissue.Expect(t, "placeholder_quotient_rounds_bigint", func() error { return c.checkRows(t, query, "9", "4") })
	}
}
