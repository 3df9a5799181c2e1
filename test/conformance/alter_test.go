package conformance

import (
	"strconv"
	"strings"
	"testing"
)

const alterSetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE t (id TINYINT PRIMARY KEY, n TINYINT, extra INT, s VARCHAR(2), d DECIMAL(3,1), e ENUM('a'),
		KEY (n), KEY (e, d), KEY (extra))`

var alterGrammar = grammar{
	"statement": {
		"ALTER TABLE t $clause", "INSERT INTO t (id, n, s, d, e) VALUES ($id, 1, '1', 1, 'a')",
		"UPDATE t SET $column = $value WHERE id = $id", "UPDATE t SET $column = $value WHERE id = $id",
		"UPDATE t SET extra = $id WHERE id = $id", "SELECT id FROM t WHERE $column IS NULL ORDER BY id",
		"SELECT id FROM t WHERE n < $id ORDER BY id", "SELECT id FROM t WHERE e = 'a' AND d >= 1 ORDER BY id",
	},
	"clause": {
		"MODIFY $definition$null$position", "MODIFY $definition$null$position", "MODIFY id BIGINT",
		"DROP COLUMN extra", "ADD COLUMN extra INT DEFAULT 7$position",
	},
	"definition": {
		"n TINYINT", "n INT", "n BIGINT", "n BIGINT UNSIGNED", "s VARCHAR(2)", "s VARCHAR(300)", "s TEXT",
		"d DECIMAL(3,1)", "d DECIMAL(30,1)", "d DECIMAL(30,2)", "e ENUM('a')", "e ENUM('a','b')", "e ENUM('b','a')",
	},
	"null":     {"", " NOT NULL"},
	"position": {"", "", " FIRST", " AFTER id"},
	"column":   {"n", "s", "d", "e"},
	"id":       {"1", "2", "3", "1000"},
	"value":    {"NULL", "1", "2", "1000", "10000000000"},
}

func TestColumnChangesMatchMySQL(t *testing.T) {
	const stepCount = 200
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c, changeCount := f.startComparison(t, strconv.Itoa(g.seed), alterSetup), 0
		for range stepCount {
			if statement := g.expand(alterGrammar, "statement"); !strings.HasPrefix(statement, "ALTER") {
				c.requireEqual(c.run(statement, false))
			} else if c.alterTable(statement) {
				changeCount++
			}
			c.requireEqual(c.run("SELECT * FROM t ORDER BY id", false))
		}
		if changeCount == 0 {
			t.Error("no ALTER TABLE succeeded")
		}
	})
}

// alterTable skips a change that hotsplit refuses, and ignores the count of rows that MySQL copies.
func (c *comparison) alterTable(statement string) (isApplied bool) {
	actual := c.connections[1].run(statement)
	if actual == "error 1235" {
		return false
	}
	c.script = append(c.script, statement+";")
	outcomes := [3]string{c.connections[0].run(statement), actual, c.connections[2].run(statement)}
	if isApplied = c.connections[0].lastError == nil; isApplied {
		outcomes[0] = "affected 0, id 0"
	}
	// MySQL reports a NULL as 1265 if it copies the table.
	outcomes[0] = strings.Replace(outcomes[0], "1265", "1138", 1)
	c.requireEqual(outcomes)
	return isApplied
}

const clauseSetup = `CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, UNIQUE KEY i (a), UNIQUE KEY j (b, c), KEY k (c, a))`

var clauseGrammar = grammar{
	"statement": {"$clause", "$clause, $clause", "$clause, $clause", "$clause, $clause, $clause"},
	"clause": {
		"DROP COLUMN $column", "ADD COLUMN $column INT$attribute$position", "ADD COLUMN d INT$attribute$position",
		"MODIFY $column BIGINT$attribute$position", "CHANGE $column $column INT$position", "RENAME COLUMN $column TO $column",
		"RENAME COLUMN a TO b, RENAME COLUMN b TO a", "DROP COLUMN c, ADD COLUMN c INT$attribute", "ALTER COLUMN $column SET DEFAULT 5",
		"DROP INDEX $index", "DROP CONSTRAINT $index", "DROP FOREIGN KEY $index", "DROP CHECK $index", "RENAME INDEX $index TO $index",
		"ADD KEY ($column)", "ADD UNIQUE KEY $index ($column)", "ADD UNIQUE KEY ($column, id)", "COMMENT 'changed'",
	},
	"attribute": {"", "", " NOT NULL", " DEFAULT 7", " UNIQUE"},
	"position":  {"", "", " FIRST", " AFTER $column"},
	"column":    {"a", "b", "c", "d"},
	"index":     {"i", "j", "k", "l"},
}

// The servers may report different ones of a statement's errors, so only its success and its effects are compared.
func TestClausesAreResolvedTogetherAsInMySQL(t *testing.T) {
	const statementCount = 15
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), "CREATE DATABASE ~; USE ~")
		for range statementCount {
			c.run("DROP TABLE IF EXISTS t", false)
			c.requireEqual(c.run(clauseSetup, false))
			c.requireEqual(c.run("INSERT INTO t VALUES (1, 1, 1, 1), (2, 2, 1, 2), (3, NULL, 3, 3)", false))
			outcomes := c.run("ALTER TABLE t "+g.expand(clauseGrammar, "statement"), false)
			for index, outcome := range outcomes {
				outcomes[index], _, _ = strings.Cut(outcome, " ")
			}
			c.requireEqual(outcomes)
			const filter = " WHERE table_schema = DATABASE() ORDER BY 1, 2"
			c.requireEqual(c.run("SELECT ordinal_position, column_name, column_type, is_nullable, column_default FROM information_schema.columns"+filter, false))
			c.requireEqual(c.run("SELECT index_name, seq_in_index, column_name, non_unique FROM information_schema.statistics"+filter, false))
			c.requireEqual(c.run("SELECT * FROM t ORDER BY id", false))
			for _, column := range clauseGrammar["column"] {
				c.requireEqual(c.run("SELECT id FROM t WHERE "+column+" IN (0, 1, 7) ORDER BY id", false))
			}
		}
	})
}
