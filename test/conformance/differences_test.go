package conformance

import (
	"testing"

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
	c := startFixture(t).startComparison(t, "quotient", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "placeholder_quotient_rounds_bigint", func() error {
		return c.checkRows(t, "SELECT CAST(9007199254740993 + ? / ? AS SIGNED)", "9", "4")
	})
}
