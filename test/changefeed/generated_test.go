package changefeed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var (
	firstSequenceSeed = flag.Uint64("sequence-seed", 1, "the first seed of TestReplicaFollowsGeneratedSequences")
	sequenceCount     = flag.Uint64("sequence-count", 3, "the number of its seeds")
)

// sequenceGrammar has the alternatives of each <symbol>. The columns' names imply their types, so that most statements are valid.
var sequenceGrammar = map[string][]string{
	"table":   {"t", "t", "u", "u", "W"},
	"view":    {"v1", "v2"},
	"number":  {"a", "b", "c"},
	"any":     {"a", "b", "c", "s", "ts", "g", "h"},
	"key":     {"1", "2", "3", "4", "5"},
	"value":   {"1", "2", "3", "NULL"},
	"text":    {"'a'", "'A '", "'é'", "'it''s'", "NULL"},
	"time":    {"'2024-01-01 01:00:00'", "'2024-06-30 23:30:00'", "NULL"},
	"integer": {"INT", "INT", "BIGINT", "INT UNSIGNED", "INT NOT NULL DEFAULT 1", "INT DEFAULT (1 + 1)", "INT COMMENT 'x'"},
	"wide": {
		"ENUM('a', 'b') NOT NULL", "ENUM('a', 'b', 'c') DEFAULT 'b'", "CHAR(3) DEFAULT 'a'", "VARCHAR(5) COLLATE <collation> DEFAULT 'a '", "TEXT", "TEXT DEFAULT ('a')", "BINARY(2) NOT NULL",
		"VARBINARY(4)", "JSON", "DECIMAL(4, 1) DEFAULT 1.5", "DECIMAL(9, 3)", "FLOAT DEFAULT 0.1", "DOUBLE", "BIT(4) DEFAULT 5", "DATE", "DATETIME DEFAULT CURRENT_TIMESTAMP",
		"TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3)", "TIME NOT NULL", "VARCHAR(5) CHARACTER SET latin1 DEFAULT 'é'",
	},
	"collation":  {"utf8mb4_general_ci", "utf8mb4_bin", "utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci"},
	"position":   {"", "", " FIRST", " AFTER <any>"},
	"storage":    {"STORED", "VIRTUAL"},
	"action":     {"", " ON DELETE CASCADE", " ON DELETE SET NULL", " ON UPDATE CASCADE"},
	"name":       {"k1", "k2", "t_chk_x", "t_chk_1", "u_chk_1", "t_ibfk_1", "u_ibfk_1"},
	"primary":    {", PRIMARY KEY (id))", ", PRIMARY KEY (id))", ")", ") PARTITION BY KEY (id)", ", UNIQUE KEY (id))"},
	"generation": {"INT AS (<number> + 1)", "INT AS (HOUR(ts))", "DATE AS (DATE(ts))", "VARCHAR(30) AS (CONCAT(s, '''', <number>))", "INT AS (DAYNAME(ts) = 'monday')", "INT AS (g + 1)"},
	"condition":  {"<number> < 9", "<number> >= 0", "s <> 'x'", "HOUR(ts) IN (1, 23)", "HEX(<number>) <> 'f'", "g IS NULL OR id > 0"},
	"clause": {
		"ADD <number> <integer><position>", "ADD g <generation> STORED<position>", "ADD h <generation> <storage>", "ADD ts TIMESTAMP NULL DEFAULT <time>",
		"DROP <any>", "MODIFY <number> <integer><position>", "CHANGE <number> <number> <integer>", "RENAME COLUMN <number> TO <number>",
		"RENAME COLUMN a TO b, RENAME COLUMN b TO a", "MODIFY s VARCHAR(20)<position>", "MODIFY id INT NOT NULL AUTO_INCREMENT", "MODIFY id INT NOT NULL<position>",
		"ADD KEY k1 (s)", "ADD KEY k1 (g)", "ADD UNIQUE KEY k2 (<number>)", "ADD KEY (<number>, id)", "DROP KEY k1", "DROP KEY k2", "DROP KEY <number>", "RENAME KEY k1 TO k2", "ADD PRIMARY KEY (id)",
		"ADD CHECK (<condition>)", "ADD CHECK (<condition>)", "DROP CONSTRAINT <name>", "ALTER CHECK <name> NOT ENFORCED", "ALTER CHECK <name> ENFORCED",
		"ADD FOREIGN KEY (<number>) REFERENCES <table> (id)<action>", "ADD FOREIGN KEY (<number>) REFERENCES <table> (<number>)<action>",
		"ADD x <wide><position>", "MODIFY x <wide>", "MODIFY x <wide>", "DROP x", "ADD KEY k2 (x)", "ADD KEY k1 (x(2))", "DROP x, ADD x <wide>", "RENAME COLUMN <number> TO d, ADD <number> <integer>",
		"DROP <number>, RENAME COLUMN d TO <number>", "ADD CONSTRAINT <name> FOREIGN KEY (<number>) REFERENCES <table> (id)", "MODIFY s VARCHAR(9) NOT NULL", "MODIFY ts TIMESTAMP(3) NULL",
		"MODIFY g <generation> STORED", "MODIFY g INT", "RENAME COLUMN g TO x", "ALTER <number> SET DEFAULT 2", "ALTER <number> DROP DEFAULT", "RENAME TO <table>",
	},
	"create": {"CREATE TABLE <table> (id INT NOT NULL, a INT, b INT, s VARCHAR(9) COLLATE <collation>, ts TIMESTAMP NULL<primary>"},
	"statement": {
		"ALTER TABLE <table> <clause>", "ALTER TABLE <table> <clause>", "ALTER TABLE <table> <clause>", "ALTER TABLE <table> <clause>",
		"ALTER TABLE <table> <clause>, <clause>", "ALTER TABLE <table> <clause>, <clause>", "ALTER TABLE <table> <clause>, <clause>, <clause>",
		"<write>", "<write>", "<write>", "<write>", "<rare>", "<rare>",
	},
	"write": {
		"REPLACE INTO <table> (id, s, ts) VALUES (<key>, <text>, <time>), (<key>, <text>, <time>)", "INSERT INTO <table> (id, <number>, ts) VALUES (<key>, <value>, <time>)",
		"UPDATE <table> SET <number> = <value> WHERE id > <key>", "UPDATE <table> SET ts = <time>, s = <text> WHERE id = <key>", "UPDATE <table> SET id = <key> WHERE id = <key>",
		"DELETE FROM <table> WHERE id = <key>", "UPDATE <table> SET x = <value> WHERE id < <key>", "BEGIN", "SET time_zone = '<zone>'",
	},
	"zone": {"+00:00", "+09:00", "-03:30", "Europe/Berlin"},
	"rare": {
		"<create>", "<create>", "<create>", "ALTER TABLE <table> ADD FOREIGN KEY (<number>) REFERENCES <table> (id)<action>", "ALTER TABLE <table> ADD h <generation> VIRTUAL<position>",
		"ALTER TABLE <table> ADD UNIQUE KEY k2 (<number>, id)", "ALTER TABLE <table> MODIFY id BIGINT NOT NULL", "CREATE TABLE <table> AS SELECT * FROM <table>",
		"CREATE OR REPLACE VIEW <view> AS SELECT * FROM <table> a NATURAL JOIN <table> b", "CREATE OR REPLACE VIEW <view> AS SELECT * FROM <view> WITH CHECK OPTION",
		"CREATE TABLE <table> LIKE <table>", "DROP TABLE <table>", "TRUNCATE <table>", "RENAME TABLE <table> TO <table>", "RENAME TABLE <view> TO <view>",
		"CREATE OR REPLACE VIEW <view> AS SELECT id, 'a' = 'A' AS same FROM <table> WHERE <number> > 0", "CREATE OR REPLACE VIEW <view> AS SELECT id FROM <view>", "DROP VIEW <view>",
		"SET NAMES utf8mb4 COLLATE <collation>", "SET foreign_key_checks = 0", "SET foreign_key_checks = 1",
	},
}

var symbolPattern = regexp.MustCompile(`<[a-z]+>`)

func expandSymbols(random *rand.Rand, text string) string {
	return symbolPattern.ReplaceAllStringFunc(text, func(symbol string) string {
		alternatives := sequenceGrammar[strings.Trim(symbol, "<>")]
		return expandSymbols(random, alternatives[random.IntN(len(alternatives))])
	})
}

func TestReplicaFollowsGeneratedSequences(t *testing.T) {
	t.Parallel()
	const statementCount = 450
	f, r := startFollowedFixture(t)
	// The replica lacks the tables of named zones. These rows describe 2024.
	testmysql.Execute(t, r.DB, "INSERT INTO mysql.time_zone VALUES (1, 'N')", "INSERT INTO mysql.time_zone_name VALUES ('Europe/Berlin', 1)",
		"INSERT INTO mysql.time_zone_transition_type VALUES (1, 0, 3600, 0, 'CET'), (1, 1, 7200, 1, 'CEST')",
		"INSERT INTO mysql.time_zone_transition VALUES (1, 1698541200, 0), (1, 1711846800, 1), (1, 1729990800, 0)")
	var accepted []string
	defer func() {
		if t.Failed() {
			t.Logf("the accepted statements:\n%s", strings.Join(accepted, ";\n"))
		}
	}()
	for seed := *firstSequenceSeed; seed < *firstSequenceSeed+*sequenceCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		f.Execute(f.db, "DROP DATABASE shop", "CREATE DATABASE shop", "USE shop", "SET foreign_key_checks = 1")
		accepted = []string{fmt.Sprint("-- seed ", seed)}
		for index := range statementCount {
			statement := expandSymbols(random, "<statement>")
			if index < 4 {
				statement = expandSymbols(random, "<create>")
			}
			if _, err := f.db.Exec(statement); err == nil {
				accepted = append(accepted, statement)
			}
		}
		require.Greater(t, len(accepted), statementCount/10)
		f.Execute(f.db, "COMMIT", "SET NAMES utf8mb4")
		r.requireReplicated(f)
	}
}
