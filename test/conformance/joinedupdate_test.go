package conformance

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	joinedUpdateSetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE a (id INT PRIMARY KEY, k INT, j INT, x INT, y INT, KEY k (k)); CREATE TABLE b LIKE a; CREATE TABLE c LIKE a;
	INSERT INTO a VALUES (1, 1, 2, 11, 107), (2, 2, 3, 12, 114), (3, 2, 4, 13, 121), (4, 3, 1, 14, 128), (5, 3, 2, 15, 135);
	INSERT INTO b VALUES (1, 2, 3, 21, 207), (2, 2, 4, 22, 214), (3, 3, 1, 23, 221), (4, 3, 2, 24, 228);
	INSERT INTO c VALUES (1, 2, 4, 31, 307), (2, 3, 1, 32, 314), (3, 3, 2, 33, 321)`
	joinedUpdateContents = `SELECT 1, id, k, j, x, y FROM a UNION ALL SELECT 2, id, k, j, x, y FROM b
	UNION ALL SELECT 3, id, k, j, x, y FROM c ORDER BY 1, 2`
)

// In joinedUpdateGrammar, "#" marks where a table can have an index hint.
var joinedUpdateGrammar = grammar{
	"statement": {
		"$from SET $assignments$where", "$from SET $assignments$where",
		"$from $join c# ON $table.$key = c.$key SET $assignments, c.x = $column + 7$where",
	},
	"from":        {"a# $join b# ON a.$key = b.$key$extra"},
	"join":        {"JOIN", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "STRAIGHT_JOIN"},
	"extra":       {"", "", "", "", " AND a.x < b.y", " AND a.x > 11"},
	"key":         {"id", "id", "k", "j"},
	"table":       {"a", "b"},
	"column":      {"$table.x", "$table.x", "$table.y", "$table.k"},
	"assignments": {"$keyChange$column = $column + 1000, $column = $column + 30000$third"},
	"keyChange":   {"", "", "", "", "", "", "a.id = a.id + 50, "},
	"third":       {"", ", $table.j = $column + $column"},
	"where":       {"", " WHERE $condition", " WHERE $condition", " WHERE $condition AND $condition"},
	"condition": {
		"$table.id = 2", "$table.k = 2", "$table.j = 2", "$table.k > 2", "$table.id IN (1, 2)", "$table.x < $table.y",
		"(b.x > 21 OR b.y < 0)", "(b.x IS NULL OR b.y > 0)",
	},
}

// rewrittenConditionGrammar fixes the key of table a in forms that MySQL rewrites to an equality, and varies a cached LIMIT.
var rewrittenConditionGrammar = grammar{
	"statement": {
		"a JOIN b ON a.k = b.id SET $assignments WHERE b.id = 2 AND $condition",
		"a $join b ON a.k = b.id SET a.id = a.id + 50, a.y = a.id WHERE $ownCondition",
		"a JOIN (SELECT * FROM b WHERE id > 1 ORDER BY id LIMIT $limit) b ON a.k = b.id SET $assignments WHERE a.id = $id",
	},
	"join":        {"JOIN", "LEFT JOIN", "STRAIGHT_JOIN"},
	"assignments": {"a.x = b.x, a.y = a.x + 10", "a.j = a.j + b.j, a.x = a.j"},
	"limit":       {"1", "5", "1 OFFSET 0", "1 OFFSET 1", "5 OFFSET 1"},
	"id":          {"2", "3", "4"},
	"condition":   {"$ownCondition", "$ownCondition", "$ownCondition", "a.id = b.id + 1"},
	"ownCondition": {
		"(a.id, a.k) IN (($id, 2))", "(a.id, a.k) = ($id, 2)", "(1 IS NULL OR a.id = $id)", "NOT a.id <> $id", "a.id IN (SELECT $id)",
		"a.id BETWEEN 2 AND 2", "(a.id = 2 OR a.id = 2)", "NOT (a.id <> $id OR a.j = 0)", "a.id = ANY (SELECT $id)", "a.id <=> $id",
	},
}

// normalizedConditionGrammar combines conditions that fix a key only after MySQL's rewrites with similar ones that do not.
var normalizedConditionGrammar = grammar{
	"statement": {
		"a $join b ON a.k = b.id SET $assignments WHERE $condition", "a JOIN b ON a.$key = b.id AND $condition SET $assignments",
		"b JOIN a ON a.$key = b.id SET $assignments WHERE $condition AND $filter",
	},
	"join":        {"JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN"},
	"key":         joinedUpdateGrammar["key"],
	"assignments": {"a.x = b.x, a.y = a.x", "a.x = b.x, a.y = a.x", "b.x = 0, b.y = b.x", "b.id = b.id + 50, b.y = b.id"},
	"condition":   {"$fixed", "$fixed", "($fixed OR $false)", "($fixed AND $filter OR $fixed)", "($fixed OR $filter)", "$range", "$unlisted", "$unlisted"},
	"fixed": {
		"b.id = 2", "NOT b.id <> 2", "NOT b.id NOT IN (2)", "NOT (b.id != 2 OR a.x < 0)", "NOT NOT ($fixed)", "b.id BETWEEN 2 AND 2",
		"NOT b.id NOT BETWEEN 2 AND 2", "2 BETWEEN b.id AND b.id", "b.id IN (SELECT 2)", "NOT b.id <> ALL (SELECT 2)", "(b.id, b.k) IN ((2, 2))",
		"NOT (b.id, b.k) <> (2, 2)", "((b.id = 2 OR b.k < 2) AND b.k = 2)", "b.id <=> 2",
	},
	"false":  {"0", "NULL", "1 IS NULL", "(SELECT 0)", "a.x <> a.x", "b.id = 2.5", "a.x > 9999999999", "(a.j = 1 AND a.j = 2)", "@unset IS NOT NULL"},
	"filter": {"a.x > 11", "a.id = 2", "b.j = 4", "a.x < b.x"},
	"range":  {"b.id BETWEEN 2 AND 3", "b.id >= 2 AND b.id <= 2", "b.id IN (2, 2)", "(b.id = 2 OR b.id = 3)"},
	// These are outside the allowlist, so their refusals do not count against the limit.
	"unlisted": {
		"b.id = a.j - 1 AND a.j = 3", "(b.id = 2) IS TRUE", "(b.id, b.k) = (SELECT 2, 2)", "(b.id = 2 OR b.id = 1 + 1)", "(b.id = '2' OR b.id = 2)",
		"(b.id = a.j - 1 AND a.j = 3 OR b.id = 2)", "(b.id = 2 OR EXISTS (SELECT 1 FROM c WHERE 0))",
		"b.id IN (SELECT k FROM c WHERE k = 2)", "EXISTS (SELECT 1 FROM c WHERE c.k = b.id AND c.k = 2)",
		"b.id IN (SELECT id FROM c WHERE id = 2)", "EXISTS (SELECT 1 FROM c WHERE NOT id <> 1)", "b.id IN (SELECT MAX(k) FROM c WHERE id = 1)",
	},
}

// updateTimeGrammar reads the ON UPDATE column of another target.
var updateTimeGrammar = grammar{
	"statement":   {"a# $join b# ON a.$key = b.id$extra SET $assignments$where"},
	"join":        joinedUpdateGrammar["join"],
	"key":         joinedUpdateGrammar["key"],
	"extra":       {"", "", " AND a.updated_at <= b.updated_at"},
	"assignments": {"a.x = 0, $readOfA", "$readOfA, a.x = 0", "b.x = 0, $readOfB", "$readOfB, b.x = 0", "a.x = 0, a.y = a.x, b.x = 0"},
	"readOfA":     {"b.y = YEAR(a.updated_at) > 2020"},
	"readOfB":     {"a.y = YEAR(b.updated_at) > 2020"},
	"where":       {"", " WHERE a.id = 2", " WHERE b.id = 2"},
}

// runAndRollBack returns the outcome of statement, followed by the tables' rows if it succeeds.
func (c *connection) runAndRollBack(statement string, run func(*connection, string) string) string {
	c.mustRun("BEGIN")
	defer c.mustRun("ROLLBACK")
	outcome := run(c, statement)
	if c.lastError != nil {
		return outcome
	}
	return outcome + "\n" + c.run(joinedUpdateContents)
}

// listHintedUpdates returns the UPDATE of body for each join order and choice of indexes, beginning with the one without hints.
func listHintedUpdates(body string) (statements []string) {
	if strings.Contains(body, "#") {
		for _, hint := range []string{"", " FORCE INDEX (k, PRIMARY)", " FORCE INDEX (k)", " IGNORE INDEX (k)", " IGNORE INDEX (k, PRIMARY)"} {
			statements = append(statements, listHintedUpdates(strings.Replace(body, "#", hint, 1))...)
		}
		return statements
	}
	statements = []string{"UPDATE " + body}
	for _, prefix := range []string{"a, b", "b, a", "a, c", "b, c", "c, a", "c, b"} {
		statements = append(statements, "UPDATE /*+ NO_BNL() JOIN_PREFIX("+prefix+") */ "+body)
	}
	return statements
}

func TestJoinedUpdatesMatchAPlanOfMySQL(t *testing.T) {
	compareJoinedUpdates(t, joinedUpdateSetup, joinedUpdateGrammar)
}

func TestJoinedUpdatesWithRewrittenConditions(t *testing.T) {
	compareJoinedUpdates(t, joinedUpdateSetup, rewrittenConditionGrammar)
}

func TestJoinedUpdatesWithNormalizedConditions(t *testing.T) {
	compareJoinedUpdates(t, joinedUpdateSetup, normalizedConditionGrammar)
}

func TestJoinedUpdatesThatReadUpdateTime(t *testing.T) {
	const column = "updated_at DATETIME DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP"
	setup := strings.NewReplacer("KEY k", column+", KEY k", "VALUES", "(id, k, j, x, y) VALUES").Replace(joinedUpdateSetup)
	compareJoinedUpdates(t, setup, updateTimeGrammar)
}

func compareJoinedUpdates(t *testing.T, setup string, rules grammar) {
	const statementCount = 200
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c, refusedCount := f.startComparison(t, strconv.Itoa(g.seed), setup), 0
		for range statementCount {
			statements := listHintedUpdates(g.expand(rules, "statement"))
			actual := c.connections[2].runAndRollBack(statements[0], (*connection).run)
			for range 2 {
				require.Equal(t, actual, c.connections[1].runAndRollBack(statements[0], (*connection).runPrepared), statements[0])
			}
			if actual == "error 1235" {
				if !slices.ContainsFunc(rules["unlisted"], func(condition string) bool { return strings.Contains(statements[0], condition) }) {
					refusedCount++
				}
			} else if !slices.ContainsFunc(statements, func(statement string) bool {
				return c.connections[0].runAndRollBack(statement, (*connection).run) == actual
			}) {
				t.Errorf("%s\nno plan of MySQL gives %s", statements[0], actual)
			}
		}
		assert.Less(t, refusedCount, statementCount/10)
	})
}

func TestJoinedUpdateWithDisjunctionThatMayFixKey(t *testing.T) {
	c := startFixture(t).startComparison(t, "disjunction", joinedUpdateSetup+"; ALTER TABLE a ADD state CHAR(1)")
	for condition, isRefused := range map[string]bool{
		"a.state = 'x' AND a.state = 'y'": true, "EXISTS (SELECT 1 FROM c WHERE x < 0)": true, "b.id = 2.0": true,
		"a.state = 'x'": false, "EXISTS (SELECT 1 FROM c WHERE c.x < a.j)": false, "b.id = 3": false, "b.id IN (3, 4)": false,
	} {
		statement := "UPDATE a JOIN b ON a.k = b.id SET a.x = b.x, a.y = a.x WHERE b.id = 2 OR " + condition
		assert.Equal(t, isRefused, c.connections[1].runAndRollBack(statement, (*connection).run) == "error 1235", condition)
	}
}

// TestJoinedUpdateOutsideAllowlist expects MySQL's result, or 1235 where the listed plans read new values of another table.
func TestJoinedUpdateOutsideAllowlist(t *testing.T) {
	setup := joinedUpdateSetup + "; ALTER TABLE a ADD updated_at DATETIME DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP"
	c := startFixture(t).startComparison(t, "allowlist", setup)
	for _, condition := range []string{
		"a.updated_at < NOW()", "a.updated_at < NOW() - INTERVAL 1 DAY", "DATE(a.updated_at) < CURDATE()", "(a.x > a.y OR a.k < UNIX_TIMESTAMP())",
	} {
		const prefix = "UPDATE a JOIN b ON b.id = a.k JOIN c ON c.x > 0 SET "
		where := " WHERE a.id = 2 AND " + condition
		assert.Equal(t, "error 1235", c.connections[1].runAndRollBack(prefix+"b.x = b.x + a.x, a.x = 0"+where, (*connection).run), condition)
		statement := prefix + "a.x = 0, a.y = a.x" + where
		assert.Equal(t, c.connections[0].runAndRollBack(statement, (*connection).run), c.connections[1].runAndRollBack(statement, (*connection).run), statement)
	}
}

// In aliasedUpdateGrammar each row has at most one match, so that no result depends on MySQL's plan.
var aliasedUpdateGrammar = grammar{
	"statement": {"UPDATE a p $join a q ON $on SET $assignments$where"},
	"join":      {"JOIN", "LEFT JOIN", "RIGHT JOIN"},
	"on":        {"p.id = q.id", "p.id = q.id + 1", "p.id + q.id = 6"},
	"where":     {"", " WHERE p.id > 2", " WHERE q.k = 2"},
	"assignments": {
		"p.$column = $value, q.$column = $value", "q.$column = $value, p.$column = $value", "p.x = $value, q.$column = $value, p.y = $value",
	},
	"column": {"x", "y", "j"},
	"value":  {"1", "2", "p.k", "q.id", "p.$column + 1", "q.$column"},
}

func TestUpdateOfOneRowThroughTwoAliases(t *testing.T) {
	const statementCount = 40
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c, appliedCount := f.startComparison(t, strconv.Itoa(g.seed), joinedUpdateSetup), 0
		for range statementCount {
			c.requireEqual(c.run("BEGIN", false))
			// Assignments that read each other can be refused, as in any self-join.
			if outcomes := c.run(g.expand(aliasedUpdateGrammar, "statement"), false); outcomes[1] != "error 1235" {
				appliedCount++
				c.requireEqual(outcomes)
				c.requireEqual(c.run(joinedUpdateContents, false))
			}
			c.requireEqual(c.run("ROLLBACK", false))
		}
		assert.Greater(t, appliedCount, statementCount/2)
	})
}
