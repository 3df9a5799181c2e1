package migration

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const createNotes = "CREATE TABLE notes (id INT PRIMARY KEY, text VARCHAR(20), day DATE, UNIQUE KEY (text))"

// TestBinlogEvents runs each scenario against MySQL without GTIDs and against MariaDB. TestDocumentedSteps has MySQL's GTIDs.
func TestBinlogEvents(t *testing.T) {
	t.Parallel()
	c := startSmallCluster(t)
	for _, flavor := range []string{"mysql", "mariadb"} {
		t.Run(flavor, func(t *testing.T) {
			t.Parallel()
			isMariaDB := flavor == "mariadb"
			var server *testmysql.Source
			if isMariaDB {
				server = testmysql.StartMariaDBSource(t)
			} else {
				server = testmysql.StartMySQLSource(t, "--gtid-mode=OFF", "--enforce-gtid-consistency=OFF")
			}
			for _, scenario := range []struct {
				name string
				run  func(m *migration, isMariaDB bool)
			}{
				{"types", checkTypes}, {"keys", checkKeys}, {"ddl", checkSchemaChanges}, {"session", checkSessionVariables}, {"refusals", checkRefusals}, {"xa", checkXA},
				{"large", checkLargeTransaction}, {"verify", checkVerify}, {"cutover", checkCutover}, {"again", checkSecondCopy},
				{"replaced", checkReplacedTables}, {"unowned", checkUnownedTables}, {"excluded", checkOmittedExclusion},
				{"definitions", checkDefinitions}, {"select", checkSkippedCreateSelect}, {"cascade", checkLargeCascade}, {"prepared", checkEarlierPreparedXA},
				{"phases", checkTwoPhaseAlter}, {"padding", checkPaddedCascade}, {"order", checkColumnOrder}, {"moved", checkMovedColumnOrder},
				{"others", checkOrdersOfOtherTables}, {"rename", checkCopyingRename}, {"lost", checkLostBinlog},
			} {
				t.Run(scenario.name, func(t *testing.T) {
					scenario.run(newMigration(t, c, flavor+"_"+scenario.name, []*testmysql.Source{server}, createNotes), isMariaDB)
				})
			}
		})
	}
}

func checkTypes(m *migration, isMariaDB bool) {
	follower := m.startFollowing()
	if isMariaDB {
		m.execute("SET GLOBAL log_bin_compress = ON, log_bin_compress_min_len = 10")
		defer m.execute("SET GLOBAL log_bin_compress = OFF")
	} else {
		m.execute("SET binlog_transaction_compression = ON")
	}
	for _, statement := range testmysql.ListTypeStatements() {
		if isMariaDB {
			statement = strings.ReplaceAll(statement, "utf8mb4_0900_bin", "utf8mb4_bin")
		}
		m.execute(statement)
	}
	m.requireApplied(follower, "CREATE TABLE computed (id INT PRIMARY KEY, n INT, twice INT AS (n * 2) VIRTUAL, label VARCHAR(9) AS (CONCAT('n', n)) STORED)",
		"ALTER TABLE computed ADD balance DECIMAL(5, 2) DEFAULT (-1)",
		"INSERT INTO computed (id, n) VALUES (1, 1), (2, 2)", "UPDATE computed SET n = 5 WHERE id = 1")
	if !isMariaDB { // The existing row gets a document of no bytes, and MySQL prints base64 in lines.
		m.execute("CREATE TABLE documents (id INT PRIMARY KEY, n INT)", "INSERT INTO documents VALUES (1, 1)", "ALTER TABLE documents ADD body JSON NOT NULL")
		m.requireApplied(follower, "UPDATE documents SET n = 2", "INSERT INTO documents VALUES (2, 2, JSON_ARRAY(CAST(REPEAT('x', 99) AS BINARY)))")
	}
	m.requireVerified()
}

func checkKeys(m *migration, _ bool) {
	m.execute("CREATE TABLE parents (id INT PRIMARY KEY, code VARCHAR(5) UNIQUE)",
		`CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, code VARCHAR(5), changed TIMESTAMP(6) NULL ON UPDATE CURRENT_TIMESTAMP(6),
			FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE, FOREIGN KEY (code) REFERENCES parents (code) ON DELETE SET NULL ON UPDATE CASCADE)`,
		"CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT, child_id INT, FOREIGN KEY (parent_id) REFERENCES tree (id) ON DELETE CASCADE, "+
			"FOREIGN KEY (child_id) REFERENCES children (id) ON DELETE CASCADE)", "CREATE TABLE words (word VARCHAR(5) PRIMARY KEY)")
	statements := []string{
		"INSERT INTO notes (id, text) VALUES (1, 'a'), (2, 'b'), (3, 'c')", "INSERT INTO words VALUES ('a')", "UPDATE words SET word = 'A'",
		"BEGIN", "UPDATE notes SET text = 't' WHERE id = 1", "UPDATE notes SET text = 'A' WHERE id = 2", "UPDATE notes SET text = 'B' WHERE id = 1", "COMMIT",
		"UPDATE notes SET id = id + 1 ORDER BY id DESC", "REPLACE INTO notes (id, text) VALUES (9, 'c')",
		"BEGIN", "DELETE FROM notes WHERE id = 2", "SAVEPOINT s", "DELETE FROM notes", "ROLLBACK TO s", "COMMIT",
		"INSERT INTO parents VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e')",
		"INSERT INTO children (id, parent_id, code) VALUES (1, 1, 'b'), (2, 2, 'a'), (3, 3, 'c'), (4, 4, 'd'), (5, 5, 'e')",
		"INSERT INTO tree VALUES (1, NULL, 1), (2, 1, NULL), (3, 2, NULL), (4, NULL, 3)",
		"DELETE FROM parents WHERE id = 1", "UPDATE parents SET id = 12 WHERE id = 2", "UPDATE parents SET code = 'z' WHERE id = 3", "UPDATE parents SET code = 'E' WHERE id = 5",
		"SET foreign_key_checks = 0", "DELETE FROM parents WHERE id = 4", "INSERT INTO children (id, parent_id) VALUES (7, 77)", "SET foreign_key_checks = 1",
	}
	follower := m.startFollowing()
	for _, statement := range statements { // One transaction in each batch.
		if m.execute(statement); !strings.Contains("BEGIN SAVEPOINT s", statement) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	m.requireApplied(follower)
	follower.kill()
	m.execute("DELETE FROM notes", "DELETE FROM words", "DELETE FROM parents", "DELETE FROM children")
	m.execute(statements...) // Many in one.
	m.requireApplied(m.startFollowing())
	m.requireVerified()
}

func checkSchemaChanges(m *migration, isMariaDB bool) {
	follower := m.startFollowing()
	other := m.database + "_other"
	m.execute("CREATE DATABASE "+other, "CREATE TABLE "+other+".notes (year YEAR)", "INSERT INTO "+other+".notes VALUES (2020)", "TRUNCATE "+other+".notes",
		"INSERT INTO notes (id) VALUES (1)", "ALTER TABLE "+m.database+".notes ADD COLUMN size INT NOT NULL DEFAULT 7 AFTER id", "INSERT INTO notes (id, size) VALUES (2, 3)")
	m.requireApplied(follower, "CREATE INDEX by_size ON notes (size)", "CREATE TABLE copies (PRIMARY KEY (id)) SELECT id, size FROM notes", "ANALYZE TABLE notes")
	follower.kill()
	m.execute("TRUNCATE notes", "INSERT INTO notes (id) VALUES (3)", "RENAME TABLE copies TO archive", "ALTER TABLE notes DROP COLUMN size", "DELETE FROM archive WHERE id = 1",
		"CREATE TRIGGER count_notes AFTER INSERT ON notes FOR EACH ROW UPDATE archive SET size = size + 1", "INSERT INTO notes (id) VALUES (4)", "DROP TRIGGER count_notes",
		"CREATE TABLE words (word VARCHAR(9) PRIMARY KEY) CHARSET utf8mb4", "INSERT INTO words VALUES ('a')", "DROP TABLE archive")
	if !isMariaDB {
		m.execute("INSERT INTO words VALUES ('a ')") // Distinct only in MySQL's default collation.
	}
	follower = m.startFollowing()
	m.requireApplied(follower)

	m.execute("ALTER TABLE notes ADD COLUMN created DATETIME DEFAULT CURRENT_TIMESTAMP", "INSERT INTO notes (id) VALUES (5)")
	flags := follower.requireFailure("ADD COLUMN created", "source's clock")
	created, err := listRows("SELECT created FROM notes WHERE id = 3", m.sources[0])
	require.NoError(m.t, err)
	m.cluster.Execute(m.target, fmt.Sprintf("ALTER TABLE notes ADD COLUMN created DATETIME DEFAULT '%s'", created[0]))
	follower = m.startFollowing(flags...)
	m.requireApplied(follower)

	m.execute("CREATE TABLE years (year YEAR)", "INSERT INTO years VALUES (2020)", "DROP TABLE years", "DELETE FROM notes WHERE id = 3")
	follower.requireFailure("CREATE TABLE years")
	follower = m.startFollowing("--exclude", "years")
	m.requireApplied(follower)

	m.execute("CREATE TABLE "+other+".parents (id INT PRIMARY KEY)", "ALTER TABLE notes ADD parent_id INT, ADD FOREIGN KEY (parent_id) REFERENCES "+other+".parents (id) ON DELETE CASCADE")
	follower.requireFailure("parents is not imported")
}

// checkSessionVariables runs definitions that would mean something else in the importer's session.
func checkSessionVariables(m *migration, isMariaDB bool) {
	m.execute("ALTER TABLE notes ADD changed TIMESTAMP NULL", "INSERT INTO notes (id, changed) VALUES (1, '2020-01-01 23:00:00')")
	follower := m.startFollowing()
	refusals := [][3]string{
		{"sql_mode = 'NO_BACKSLASH_ESCAPES'", `ALTER TABLE notes ADD a VARCHAR(9) DEFAULT 'C:\new'`, "NO_BACKSLASH_ESCAPES"},
		{"sql_mode = 'ANSI_QUOTES'", `ALTER TABLE notes ADD b VARCHAR(20) AS (UPPER("text"))`, "ANSI_QUOTES"},
		{"NAMES latin1", "ALTER TABLE notes ADD c VARCHAR(9) DEFAULT 'é'", "UTF-8"},
		{"time_zone = '+05:00'", "ALTER TABLE notes ADD d DATE AS (DATE(changed)) STORED", "time_zone"},
		{"explicit_defaults_for_timestamp = OFF", "CREATE TABLE stamps (id INT PRIMARY KEY, changed TIMESTAMP)", "explicit_defaults_for_timestamp"},
	}
	if isMariaDB {
		refusals = append(refusals, [3]string{"@unused = 0", "/*M!100000 TRUNCATE TABLE notes */", "only MariaDB executes"},
			[3]string{"@unused = 0", "ALTER TABLE notes ADD e INT AS (GREATEST(id, '30')) STORED", "by MySQL's rules"})
	} else {
		refusals = append(refusals, [3]string{"default_week_format = 1", "ALTER TABLE notes ADD e INT AS (WEEK(day)) STORED", "default_week_format"},
			[3]string{"div_precision_increment = 10", "ALTER TABLE notes ADD f DOUBLE AS (id / 3) STORED", "div_precision_increment"},
			[3]string{"lc_time_names = 'de_DE'", "ALTER TABLE notes ADD g VARCHAR(20) AS (DATE_FORMAT(day, '%M')) STORED", "lc_time_names"})
	}
	for _, refusal := range refusals {
		m.execute("SET "+refusal[0], refusal[1], "SET NAMES utf8mb4, sql_mode = DEFAULT, time_zone = DEFAULT")
		follower = m.startFollowing(follower.requireFailure(refusal[2])...)
	}
}

// The binlog has each statement twice: at its start, and at its commit or rollback.
func checkTwoPhaseAlter(m *migration, isMariaDB bool) {
	if !isMariaDB {
		m.t.Skip("only MariaDB has binlog_alter_two_phase")
	}
	follower := m.startFollowing()
	m.requireApplied(follower, "SET binlog_alter_two_phase = ON", "INSERT INTO notes (id) VALUES (1), (2)", "ALTER TABLE notes ADD n INT DEFAULT 7")
	_, err := m.sources[0].Exec("ALTER TABLE notes ADD other INT, ADD UNIQUE (n)")
	require.ErrorContains(m.t, err, "Error 1062")
	m.requireApplied(follower, "INSERT INTO notes (id) VALUES (3)")
}

func checkPaddedCascade(m *migration, _ bool) {
	m.execute("CREATE TABLE parents (code CHAR(5) PRIMARY KEY)", "INSERT INTO parents VALUES ('aaaaa')",
		"CREATE TABLE children (id INT PRIMARY KEY, code VARCHAR(5), FOREIGN KEY (code) REFERENCES parents (code) ON UPDATE CASCADE)", "INSERT INTO children VALUES (1, 'aaaaa')")
	follower := m.startFollowing()
	m.requireApplied(follower, "UPDATE parents SET code = 'bbbbb'")
	m.execute("UPDATE parents SET code = 'c'")
	follower.requireFailure("the source pads", "--skip-transaction")
}

func checkRefusals(m *migration, isMariaDB bool) {
	follower := m.startFollowing()
	m.execute("INSERT INTO notes (id) VALUES (1)")
	for _, refusal := range []struct{ setting, restoration, statement, equivalent, reason string }{
		{"binlog_format = STATEMENT", "binlog_format = ROW", "UPDATE notes SET text = 'a'", "UPDATE notes SET text = 'a'", "binlog_format = ROW"},
		{"binlog_row_image = MINIMAL", "binlog_row_image = FULL", "UPDATE notes SET text = 'b'", "UPDATE notes SET text = 'b'", "binlog_row_image = FULL"},
		{"sql_mode = ''", "sql_mode = DEFAULT", "INSERT INTO notes VALUES (2, 'z', '0000-00-00')", "DO 0", "0000-00-00"},
	} {
		m.execute("SET "+refusal.setting, refusal.statement, "SET "+refusal.restoration)
		flags := follower.requireFailure(refusal.reason)
		m.cluster.Execute(m.target, refusal.equivalent)
		follower = m.startFollowing(flags...)
		follower.waitForOutput("skipped transaction")
		if refusal.equivalent != "DO 0" {
			m.requireApplied(follower, "UPDATE notes SET day = COALESCE(day + INTERVAL 1 DAY, '2020-01-01')")
		}
	}
	// The old row cannot be stored either.
	m.requireApplied(follower, "UPDATE notes SET day = NULL")
	if !isMariaDB {
		m.execute("CREATE TABLE documents (id INT PRIMARY KEY, body JSON)", "INSERT INTO documents VALUES (1, JSON_OBJECT('a', 1, 'b', REPEAT('x', 99)))",
			"SET binlog_row_value_options = PARTIAL_JSON", "UPDATE documents SET body = JSON_SET(body, '$.a', 2)")
		follower.requireFailure("binlog_row_value_options")
	}
}

func checkXA(m *migration, _ bool) {
	follower := m.startFollowing()
	finish := func(statement string) { // MariaDB detaches the transaction some time after its session has closed.
		follower.waitUntil(func() error { _, err := m.sources[0].Exec(statement); return err })
	}
	for id := range 3 {
		m.prepareXA(id)
	}
	finish("XA COMMIT 'x0'")
	finish("XA ROLLBACK 'x1'")
	m.requireApplied(follower, "XA START 'y'", "INSERT INTO notes (id) VALUES (9)", "XA END 'y'", "XA COMMIT 'y' ONE PHASE")
	follower.kill()
	follower = m.startFollowing()
	finish("XA COMMIT 'x2'")
	m.requireApplied(follower)
}

func checkLargeTransaction(m *migration, _ bool) {
	const rowCount = 64
	m.execute("CREATE TABLE files (id INT PRIMARY KEY, content LONGBLOB)", "INSERT INTO files VALUES (0, '')")
	for count := 1; count < rowCount; count *= 2 {
		m.execute(fmt.Sprintf("INSERT INTO files SELECT id + %d, content FROM files", count))
	}
	follower := m.startFollowing()
	// A repeated part would delete a row that a later part has moved, or collide with it.
	m.execute("UPDATE files SET id = id - 1, content = REPEAT('x', 400000) ORDER BY id")
	flags := follower.requireFailure("exceeds the cluster's limits")
	require.ErrorIs(m.t, m.target.QueryRow("SELECT id FROM files WHERE id = -1").Scan(new(int)), sql.ErrNoRows)
	follower = m.startFollowing(flags...)
	follower.waitForOutput("is applied in parts")
	follower.waitUntil(func() error { return m.target.QueryRow("SELECT id FROM files WHERE id = -1").Scan(new(int)) })
	follower.kill()
	follower = m.startFollowing()
	m.execute("INSERT INTO notes (id) VALUES (1)")
	follower.waitUntil(func() error { return m.target.QueryRow("SELECT id FROM notes").Scan(new(int)) })
	require.NoError(m.t, m.compareTables())
}

func checkVerify(m *migration, _ bool) {
	m.execute("CREATE TABLE pairs (name VARCHAR(9) CHARSET latin1, id INT, count INT, PRIMARY KEY (name, id))", "INSERT INTO pairs VALUES ('é', 0, 0), ('B', 0, 0), ('a', 0, 0)")
	for count := 1; count < 2048; count *= 2 {
		m.execute(fmt.Sprintf("INSERT INTO pairs SELECT name, id + %d, 0 FROM pairs", count))
	}
	m.startFollowing()
	m.cluster.Execute(m.target, "UPDATE pairs SET count = NULL WHERE name = 'é' AND id = 2047", "DELETE FROM pairs WHERE name = 'B' AND id = 2047", "INSERT INTO pairs VALUES ('c', 1, 0)",
		"INSERT INTO notes (id) SELECT id FROM pairs WHERE name = 'a' AND id < 900")
	verifier := m.startImporter("--verify")
	for !verifier.hasExited() {
		m.execute("UPDATE pairs SET count = count + 1 WHERE name = 'a' AND id < 5")
		time.Sleep(time.Millisecond)
	}
	verifier.requireFailure("found 903 differences in 6144 rows")
	require.Regexp(m.t, `pairs \(name = "B", id = 2047\) of \S+ is missing in the cluster`, verifier.readOutput())
	require.Regexp(m.t, `pairs \(name = "é", id = 2047\) of \S+: count is 0, and NULL in the cluster`, verifier.readOutput())
	require.Contains(m.t, verifier.readOutput(), `pairs (name = "c", id = 1) is only in the cluster`)
}

func checkCutover(m *migration, _ bool) {
	m.execute("CREATE TABLE counted (id INT AUTO_INCREMENT PRIMARY KEY)")
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("accepts writes")
	m.execute("INSERT INTO counted VALUES (5)", "BEGIN", "INSERT INTO counted VALUES (NULL)", "ROLLBACK", "FLUSH BINARY LOGS", "SET GLOBAL /*!80000 super_read_only = ON, GLOBAL */ read_only = ON")
	defer m.execute("SET GLOBAL read_only = OFF")
	require.NoError(m.t, cutover.waitForExit())
	require.NoError(m.t, m.compareTables())
	m.cluster.Execute(m.target, "INSERT INTO counted VALUES (NULL)")
	ids, err := listRows("SELECT id FROM counted", m.target)
	require.NoError(m.t, err)
	require.Equal(m.t, []string{"5", "7"}, ids)
}

// checkSecondCopy drops the copy of an idle source, so that the next one has the same position.
func checkSecondCopy(m *migration, _ bool) {
	dropCopy := func() { m.cluster.Execute(m.target, "DROP TABLE notes") }
	earlier := m.startFollowing()
	dropCopy()
	require.NoError(m.t, m.startImporter().waitForExit())
	earlier.requireFailure("another importer has taken over")

	m.execute("SET GLOBAL /*!80000 super_read_only = ON, GLOBAL */ read_only = ON")
	require.NoError(m.t, m.startImporter("--cutover").waitForExit())
	m.execute("SET GLOBAL read_only = OFF")
	dropCopy()
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("accepts writes")
	m.requireApplied(cutover, "INSERT INTO notes (id) VALUES (1)")
}

func checkLostBinlog(m *migration, isMariaDB bool) {
	reset := "RESET BINARY LOGS AND GTIDS"
	if isMariaDB {
		reset = "RESET MASTER"
	}
	m.execute(reset)
	follower := m.startFollowing()
	m.requireApplied(follower, "INSERT INTO notes (id) VALUES (1)")
	follower.kill()

	m.execute("INSERT INTO notes (id) VALUES (2)", "FLUSH BINARY LOGS")
	clustertest.WaitUntil(m.t, waitTimeout, func() error { // A file is kept while it has a reader, or recovery may need it.
		m.execute("PURGE BINARY LOGS TO 'binlog.000002'")
		if files, err := listRows("SHOW BINARY LOGS", m.sources[0]); err != nil || len(files) > 1 {
			return fmt.Errorf("the files are %s, error %w", files, err)
		}
		return nil
	})
	m.startImporter("--follow").requireFailure("purged", "import again")

	// The new file has the name of the old one, and a transaction that starts at the saved offset.
	time.Sleep(time.Second)
	m.execute(reset, "INSERT INTO notes (id) VALUES (3)", "INSERT INTO notes (id) VALUES (4)")
	m.startImporter("--follow").requireFailure("reset", "import again")
}

// A checkpoint that stands still does not show that the rows behind it will stay different.
func TestVerifyWaitsForTheImporter(t *testing.T) {
	t.Parallel()
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{testmysql.StartMariaDBSource(t)}, createNotes)
	require.NoError(t, m.startImporter().waitForExit())
	m.execute("INSERT INTO notes (id) VALUES (1)")
	m.startImporter("--verify").requireFailure("found 1 differences")
	follower := m.startFollowing("--verify")
	follower.waitForOutput("no differences")
	follower.kill()

	m.execute("INSERT INTO notes (id) VALUES (2)")
	verifier := m.startImporter("--verify")
	verifier.waitForOutput("needs a running --follow")
	m.startFollowing()
	require.NoError(t, verifier.waitForExit())
}

func TestSeveralSources(t *testing.T) {
	t.Parallel()
	servers := []*testmysql.Source{testmysql.StartMariaDBSource(t), testmysql.StartMariaDBSource(t)}
	m := newMigration(t, startSmallCluster(t), "shop", servers, createNotes)
	second := m.sources[1]
	follower := m.startFollowing()
	const addColumn = "ALTER TABLE notes ADD COLUMN size INT FIRST"
	m.execute("INSERT INTO notes (id, text) VALUES (1, 'a')", addColumn, "INSERT INTO notes (id, size) VALUES (2, 2)")
	follower.waitForOutput("waiting until all sources have run")
	testmysql.Execute(t, second, "INSERT INTO notes (id, text) VALUES (3, 'b')", addColumn, "INSERT INTO notes (id, size) VALUES (4, 4)")
	m.requireApplied(follower)
	m.requireVerified()

	testmysql.Execute(t, second, "INSERT INTO notes (id) VALUES (5)", "INSERT INTO notes (id, text) VALUES (1, 'c')", "INSERT INTO notes (id) VALUES (6)")
	flags := follower.requireFailure(servers[0].Address, servers[1].Address, "both have notes (id = 1)")
	require.NoError(t, m.target.QueryRow("SELECT id FROM notes WHERE id = 5").Scan(new(int)))
	// The removal of the duplicate must not delete the other source's row.
	testmysql.Execute(t, second, "DELETE FROM notes WHERE id = 1")
	flags = m.startImporter(append(flags, "--follow")...).requireFailure("that of another source")
	follower = m.startFollowing(flags...)
	m.requireApplied(follower)

	m.execute("UPDATE notes SET text = 'B' WHERE id = 2")
	follower.requireFailure(servers[0].Address, servers[1].Address, `both have notes (text = "B")`)
}
