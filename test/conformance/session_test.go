package conformance

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const sessionSetup = `CREATE DATABASE ~; CREATE DATABASE ~_archive; USE ~;
	CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE ~_archive.t (id INT PRIMARY KEY, n INT);
	SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE`

var sessionGrammar = grammar{
	"statement": {"$transaction", "$transaction", "$access", "$access", "$setting", "$named", "$query"},
	"transaction": {
		"BEGIN", "START TRANSACTION", "START TRANSACTION $accessMode", "COMMIT", "ROLLBACK", "COMMIT", "ROLLBACK",
		"COMMIT AND CHAIN", "ROLLBACK AND CHAIN", "SAVEPOINT s$flag", "ROLLBACK TO s$flag", "RELEASE SAVEPOINT s$flag",
		"SET TRANSACTION $accessMode", "SET TRANSACTION $accessMode", "SET TRANSACTION ISOLATION LEVEL $isolation",
		"SET SESSION TRANSACTION $accessMode", "SET SESSION TRANSACTION READ WRITE, ISOLATION LEVEL $isolation",
		"SET ${scope}transaction_read_only = $flag", "SET autocommit = $flag", "SET autocommit = 1",
		"CREATE TABLE IF NOT EXISTS t (id INT)", "DROP TABLE IF EXISTS absent", "DROP TABLE absent", "UNLOCK TABLES",
	},
	"accessMode": {"READ ONLY", "READ WRITE"},
	"isolation":  {"READ COMMITTED", "SERIALIZABLE"},
	"scope":      {"", "@@", "@@", "@@session.", "SESSION "},
	"lock":       {"UPDATE", "SHARE"},
	"flag":       {"0", "1"},
	"id":         {"1", "2", "3"},
	"access": {
		"INSERT IGNORE INTO t VALUES ($id, 0)", "REPLACE INTO t VALUES ($id, -1), ($id, -2)",
		"INSERT INTO t VALUES ($id, 1) ON DUPLICATE KEY UPDATE n = n + 1", "UPDATE t SET n = n + 1 WHERE id = $id",
		"UPDATE t SET n = LAST_INSERT_ID(LAST_INSERT_ID() + 1) ORDER BY id", "DELETE FROM t WHERE id = $id",
		"SELECT n FROM t WHERE id = $id", "SELECT * FROM t ORDER BY id", "SELECT n FROM t WHERE id = $id FOR $lock",
		"SELECT n INTO @v FROM t WHERE id = $id", "SET @v = (SELECT MAX(n) FROM t)", "SELECT absent FROM t",
		"SELECT 1 FROM absent", `SELECT "n" FROM t WHERE id = $id`,
	},
	"setting": {
		"USE ~", "USE ~_archive", "USE absent", "SET @v = $id", "SET @v = @v + 1, autocommit = 7",
		"SET sql_mode = 'STRICT_ALL_TABLES'", "SET sql_mode = 'STRICT_ALL_TABLES'",
		"SET sql_mode = 'STRICT_ALL_TABLES,ANSI_QUOTES'", "SET sql_select_limit = 1", "SET sql_select_limit = DEFAULT",
		"SET sql_select_limit = DEFAULT", "DO LAST_INSERT_ID($id)", "SET max_execution_time = ${flag}00000",
	},
	"named": {
		"PREPARE p$flag FROM '$access'", "PREPARE p$flag FROM '$access'", "EXECUTE p$flag", "EXECUTE p$flag",
		"EXECUTE P$flag", "PREPARE p$flag FROM 'EXECUTE p0'", "DEALLOCATE PREPARE p$flag",
	},
	"query": {
		"SELECT ROW_COUNT()", "SELECT LAST_INSERT_ID(), @v", "SELECT DATABASE()",
		"SELECT @@autocommit, @@transaction_isolation, @@transaction_read_only",
	},
}

var textOnlyPattern = regexp.MustCompile(
	`^(USE|PREPARE|EXECUTE|DEALLOCATE|BEGIN|START|SAVEPOINT|RELEASE|ROLLBACK TO|UNLOCK)|TRANSACTION|DATABASE\(`)

func TestSessionStatementsMatchMySQL(t *testing.T) {
	const stepCount = 600
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), sessionSetup)
		for range stepCount {
			statement := g.expand(sessionGrammar, "statement")
			if strings.HasPrefix(statement, "SAVEPOINT") {
				c.run("SELECT 1 FROM t", false) // In MySQL, SAVEPOINT alone starts no transaction.
			}
			c.requireEqual(c.run(statement, g.IntN(3) == 0 && !textOnlyPattern.MatchString(statement)))
		}
	})
}
