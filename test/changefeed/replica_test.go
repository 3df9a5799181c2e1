package changefeed

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// schemaSteps are each followed by a comparison.
var schemaSteps = [][]string{
	{
		"CREATE TABLE people (id INT PRIMARY KEY, name VARCHAR(10) NOT NULL, level INT, extra INT, UNIQUE KEY by_name (name)) COMMENT 'it''s'",
		"INSERT INTO people VALUES (1, 'a', 1, NULL), (2, 'b', 2, NULL), (3, 'c', 3, NULL)",
		"BEGIN", "UPDATE people SET name = 't' WHERE id = 1", "UPDATE people SET name = 'A' WHERE id = 2", "UPDATE people SET name = 'B' WHERE id = 1", "COMMIT",
		"BEGIN", "DELETE FROM people WHERE id = 3", "INSERT INTO people VALUES (0, 'c', 4, NULL)", "COMMIT",
		"UPDATE people SET id = 9 WHERE id = 2", "REPLACE INTO people VALUES (5, 'b', 5, NULL)", "UPDATE people SET level = level",
		"BEGIN", "INSERT INTO people VALUES (7, 'x', 0, NULL)", "UPDATE people SET level = 8 WHERE id = 7", "INSERT INTO people VALUES (8, 'y', 0, NULL)", "DELETE FROM people WHERE id = 8", "COMMIT",
		"CREATE TABLE notes (text VARCHAR(10), count INT)", "INSERT INTO notes VALUES ('a', 1), ('a', 1), (NULL, 2)", "DELETE FROM notes WHERE text = 'a' LIMIT 1", "UPDATE notes SET count = 3",
	},
	{
		"ALTER TABLE people ADD COLUMN score INT NOT NULL DEFAULT 5 AFTER id, ADD COLUMN created DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6), ADD KEY by_score (id, score)",
		"ALTER TABLE people ADD COLUMN zero DECIMAL(4,1) NOT NULL FIRST", "UPDATE people SET score = score + 1 WHERE id = 5", "ALTER TABLE notes ADD COLUMN tag TEXT DEFAULT 'n'",
	},
	{"ALTER TABLE people DROP COLUMN level, MODIFY name VARCHAR(100) NOT NULL COMMENT 'wide', MODIFY extra DATE", "UPDATE people SET name = REPEAT('n', 100), extra = '2020-01-01' WHERE id = 5"},
	{"ALTER TABLE people DROP INDEX by_name", "ALTER TABLE people RENAME COLUMN id TO person, RENAME INDEX by_score TO scores, COMMENT 'new'", "INSERT INTO people (zero, person, name) VALUES (1, 20, 'c')"},
	{"CREATE UNIQUE INDEX by_created ON people (created, name)", "ALTER TABLE people MODIFY score BIGINT NOT NULL FIRST", "UPDATE people SET score = 5000000000"},
	{"CREATE DATABASE `other db`", "RENAME TABLE people TO `other db`.`a.b`", "ALTER TABLE notes RENAME TO people", "INSERT INTO people (text) VALUES ('new')", "DELETE FROM `other db`.`a.b` WHERE person = 20"},
	{"TRUNCATE people", "INSERT INTO people (count) VALUES (1)", "CREATE TABLE counted (id INT AUTO_INCREMENT PRIMARY KEY, amount INT UNSIGNED CHECK (amount >= 0))", "INSERT INTO counted (amount) VALUES (1), (2)"},
	{"ALTER TABLE counted RENAME COLUMN amount TO total", "UPDATE counted SET total = 3", "INSERT INTO copies (id) VALUES (10)", "DROP TABLE copies", "DROP DATABASE `other db`"},
	{ // MySQL accepts AUTO_INCREMENT only while the key by_id exists.
		"CREATE TABLE sales (seller INT, id INT AUTO_INCREMENT, PRIMARY KEY (seller, id))", "INSERT INTO sales (seller) VALUES (1), (2)",
		"UPDATE sales SET id = 0 WHERE seller = 2", "ALTER TABLE sales ADD KEY by_id (id)", "ALTER TABLE sales DROP KEY by_id", "INSERT INTO sales (seller) VALUES (3)",
	},
	{
		"CREATE TABLE links (url VARCHAR(768) PRIMARY KEY, code INT, UNIQUE KEY by_code (code))", "INSERT INTO links VALUES ('a', 1), ('b', 2)",
		"ALTER TABLE links RENAME COLUMN code TO old_code, ADD COLUMN code INT DEFAULT 4 FIRST", "ALTER TABLE links DROP KEY by_code",
	},
	{ // MySQL has no foreign keys between partitioned tables, and must not repeat the actions.
		"CREATE TABLE parents (id INT PRIMARY KEY, n INT CHECK (n > 0), twice INT AS (n * 2), label VARCHAR(9) AS (CONCAT('n', n)) STORED)",
		"CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE)",
		"INSERT INTO parents (id, n) VALUES (1, 1), (2, 2), (3, 3)", "INSERT INTO children VALUES (1, 1), (2, 2), (3, 3)",
		"DELETE FROM parents WHERE id = 1", "UPDATE parents SET id = 4, n = 4 WHERE id = 2", "ALTER TABLE parents RENAME COLUMN id TO parent, RENAME TO elders",
		"RENAME TABLE children TO kids", "ALTER TABLE kids DROP FOREIGN KEY kids_ibfk_1", "ALTER TABLE elders ALTER CHECK elders_chk_1 NOT ENFORCED",
		"ALTER TABLE kids ADD FOREIGN KEY (parent_id) REFERENCES elders (parent) ON DELETE SET NULL, ADD CHECK (id < 9)", "DELETE FROM elders WHERE parent = 3",
		"CREATE VIEW family AS SELECT * FROM elders", "RENAME TABLE family TO relatives", "ALTER VIEW relatives AS SELECT id, label FROM kids JOIN elders ON parent = parent_id",
	},
	{"DROP VIEW relatives", "DROP TABLE kids", "ALTER TABLE elders ADD COLUMN next INT AS (twice + 1) STORED NOT NULL", "UPDATE elders SET n = 7"},
	{
		"CREATE TABLE pages (id INT PRIMARY KEY, body TEXT, UNIQUE KEY by_start (body(2)))", "INSERT INTO pages VALUES (1, 'abc'), (2, 'xyz')",
		"BEGIN", "UPDATE pages SET body = 't' WHERE id = 2", "UPDATE pages SET body = 'xy!' WHERE id = 1", "UPDATE pages SET body = 'ab!' WHERE id = 2", "COMMIT",
		"ALTER TABLE pages ADD KEY by_body (id, body(9))",
	},
	{
		"CREATE TABLE totals SELECT seller, COUNT(*) AS sale_count FROM sales GROUP BY seller", "ALTER TABLE totals ADD PRIMARY KEY (seller)",
		"ALTER TABLE totals MODIFY seller INT AUTO_INCREMENT", "CREATE TEMPORARY TABLE work SELECT sale_count FROM totals",
		"BEGIN", "UPDATE work SET sale_count = 9", "INSERT INTO totals (sale_count) SELECT sale_count FROM work", "COMMIT", "DROP TABLE work", "DELETE FROM totals WHERE seller = 1",
	},
}

func TestMySQLReplicaFollowsAllTypesAndSchemaChanges(t *testing.T) {
	t.Parallel()
	f, r := startSmallFixture(t), startReplica(t)
	f.db.SetMaxOpenConns(1)
	r.follow(f, 0, "SOURCE_AUTO_POSITION=1")
	for _, statements := range append([][]string{testmysql.ListTypeStatements()}, schemaSteps...) {
		f.Execute(f.db, statements...)
		r.waitForGTIDs(f.readStatus(f.db).gtids)
		r.requireEqualTables(f)
	}

	// mysqlbinlog prints statements that rebuild the same tables.
	host, port := f.getHostAndPort(0)
	firstFile := regexp.MustCompile(`\d+$`).ReplaceAllString(f.readStatus(f.db).file, "000001")
	script := runClient(t, "mysqlbinlog", nil, "--host", host, "--port", port, "--read-from-remote-server", "--to-last-log", "--verify-binlog-checksum", "--verbose", firstFile)
	require.Contains(t, string(script), "### UPDATE `shop`.`copies`")
	testmysql.Execute(t, r.DB, "STOP REPLICA", "DROP DATABASE shop", "RESET BINARY LOGS AND GTIDS")
	runClient(t, "mysql", script, "--socket", r.socket, "--binary-mode")
	r.requireEqualTables(f)
}
