package clients

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const (
	readCounter      = "SELECT total FROM counters WHERE id = 1"
	incrementCounter = "UPDATE counters SET total = total + 1 WHERE id = 1"
	resetCounter     = "UPDATE counters SET total = 0 WHERE id = 1"
)

// abortScripts follow a transaction that has inserted entry 1, set a savepoint, and got error 1213.
// A statement that ends with "!" must get that error too.
var abortScripts = []struct {
	start           string
	statements      []string
	expectedEntries string
}{
	{"BEGIN", []string{"INSERT INTO entries VALUES (2)!", "ROLLBACK", "INSERT INTO entries VALUES (3)"}, "3"},
	{"BEGIN", []string{"INSERT INTO entries SELECT 2!", "COMMIT!", "INSERT INTO entries VALUES (3)"}, "3"},
	{"BEGIN", []string{readCounter, "SAVEPOINT s", "SET autocommit = 1", "REPLACE INTO entries VALUES (2)!"}, ""},
	{"BEGIN", []string{"BEGIN", "INSERT INTO entries VALUES (2)", "COMMIT"}, "2"},
	{"BEGIN", []string{"DROP TABLE entries!", "INSERT INTO entries VALUES (2)"}, "2"},
	{"BEGIN", []string{"COMMIT AND CHAIN!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"BEGIN", []string{"PREPARE p FROM 'INSERT INTO entries VALUES (2)'", "EXECUTE p!"}, ""},
	{"BEGIN", []string{"INSERT INTO entries VALUES (2); COMMIT!", "INSERT INTO entries VALUES (3)"}, "3"},
	{"BEGIN", []string{"SET autocommit = 0", "INSERT INTO entries VALUES (2)", "COMMIT!"}, ""},
	{"SET autocommit = 0", []string{"INSERT INTO entries VALUES (2)", "COMMIT!", "INSERT INTO entries VALUES (3)", "COMMIT"}, "3"},
	{"SET autocommit = 0", []string{"INSERT INTO entries VALUES (2)", "ROLLBACK", "INSERT INTO entries VALUES (3)", "COMMIT"}, "3"},
	{"SET autocommit = 0", []string{"INSERT INTO entries VALUES (2)", "SET autocommit = 1!"}, ""},
	{"SET autocommit = 0", []string{"INSERT INTO entries VALUES (2)", "BEGIN!", "INSERT INTO entries VALUES (3)", "COMMIT!"}, ""},
	{"SET autocommit = 0", []string{"SET autocommit = 1", "INSERT INTO entries VALUES (2)"}, "2"},
}

// skipScripts follow a transaction that has inserted entry 1, and whose commit will get error 1213.
var skipScripts = []struct {
	start           string
	statements      []string
	expectedEntries string
}{
	{"BEGIN", []string{"COMMIT; BEGIN!", "INSERT INTO entries VALUES (2)!", "ROLLBACK", "INSERT INTO entries VALUES (3)"}, "3"},
	{"BEGIN", []string{"COMMIT; BEGIN; INSERT INTO entries VALUES (2)!", "INSERT INTO entries VALUES (3); COMMIT!", "INSERT INTO entries VALUES (4)"}, "4"},
	{"BEGIN", []string{"COMMIT; BEGIN; COMMIT AND CHAIN!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"BEGIN", []string{"COMMIT; BEGIN /*" + strings.Repeat(" ", 8<<10) + "*/!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"BEGIN", []string{"COMMIT; BEGIN; INSERT INTO entries VALUES (2); COMMIT; DO 1!", "INSERT INTO entries VALUES (3)"}, "3"},
	{"BEGIN", []string{resetCounter + "; COMMIT; DO 1!", "INSERT INTO entries VALUES (2)"}, "2"},
	{"BEGIN", []string{"COMMIT; SET autocommit = OFF!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"BEGIN", []string{"COMMIT; SET autocommit = 1 - 1!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"SET autocommit = 0", []string{"COMMIT; INSERT INTO entries VALUES (2)!", "INSERT INTO entries VALUES (3); COMMIT!", "INSERT INTO entries VALUES (4); COMMIT"}, "4"},
	{"SET autocommit = 0", []string{"SET autocommit = 1; SET autocommit = 0; INSERT INTO entries VALUES (2)!", "INSERT INTO entries VALUES (3); COMMIT!"}, ""},
	{"SET autocommit = 0", []string{"SET autocommit = 1!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"SET autocommit = 0", []string{"SET autocommit = 1!", "SET autocommit = 1", "INSERT INTO entries VALUES (2)"}, "2"},
	{"SET autocommit = 0", []string{"COMMIT; BEGIN!", "INSERT INTO entries VALUES (2); COMMIT"}, "2"},
	{"SET autocommit = 0", []string{"COMMIT; SET autocommit = 1!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"SET autocommit = 0", []string{"COMMIT; SET autocommit = 1!", "SET autocommit = 0; INSERT INTO entries VALUES (2); COMMIT; SET autocommit = 1"}, "2"},
	{"SET autocommit = 0", []string{"COMMIT; SET autocommit = 1; BEGIN!", "SET autocommit = 1!"}, ""},
	{"SET autocommit = 0", []string{"SET autocommit = 1; DO 1!", "SET autocommit = 1; INSERT INTO entries VALUES (2)"}, "2"},
	{"BEGIN", []string{"COMMIT; SET autocommit = 0!", readCounter + "!"}, ""},
	{"BEGIN", []string{"PREPARE p FROM 'BEGIN'", "COMMIT; EXECUTE p!", "INSERT INTO entries VALUES (2)!"}, ""},
	{"BEGIN", []string{"COMMIT; SET @q = 'BEGIN'!", "PREPARE p FROM @q!"}, ""},
	{"BEGIN", []string{"SET @q = 'DO 1'", "COMMIT; SELECT 'BEGIN' INTO @Q!", "SET @r = @q", "PREPARE p FROM @r!"}, ""},
	{"BEGIN", []string{"COMMIT; SET @q = 'BEGIN'!", "SET @Q = 'INSERT INTO entries VALUES (2)'", "PREPARE p FROM @q", "EXECUTE p"}, "2"},
	{"BEGIN", []string{"COMMIT; SET @q = 'DO ?', @a = 2!", "SET @q = 'INSERT INTO entries VALUES (?)'", "PREPARE p FROM @q", "SET @a = 2", "EXECUTE p USING @a"}, "2"},
	{"BEGIN", []string{"SET @a = 1", "COMMIT; SET @a = 0!", "SET autocommit = @a!"}, ""},
	{"BEGIN", []string{"SET @a = 1", "PREPARE p FROM 'SET autocommit = ?'", "COMMIT; SET @a = 0!", "EXECUTE p USING @a!"}, ""},
	{"BEGIN", []string{"SET @q = 'DO 1 AS '", "COMMIT; SET @q = 'START '!", "SET @q = CONCAT(@q, 'TRANSACTION')", "PREPARE p FROM @q!"}, ""},
	{"BEGIN", []string{"SET @r = 'DO 1'", "COMMIT; SET @r = 'BEGIN'!", "SELECT @r INTO @q", "SET @r = NULL", "PREPARE p FROM @q!"}, ""},
	{"BEGIN", []string{"SET @q = 'DO 1', @a = 0", "COMMIT; SET @a = 1!", "SELECT 'BEGIN' INTO @q FROM DUAL WHERE @a = 1", "PREPARE p FROM @q!"}, ""},
	{"BEGIN", []string{"SET @a = 1", "COMMIT; SET @a = 0!", "SET unique_checks = @a", "SET autocommit = @@unique_checks!"}, ""},
	{"BEGIN", []string{"COMMIT; SET unique_checks = 0!", "SET autocommit = @@unique_checks!"}, ""},
	{"BEGIN", []string{"COMMIT; SET autocommit = 0!", "SET @a = @@AUTOCOMMIT", "SET autocommit = @a!"}, ""},
	{"BEGIN", []string{"COMMIT; SET unique_checks = 0!", "SET unique_checks = 1", "SET autocommit = @@unique_checks", "INSERT INTO entries VALUES (2)"}, "2"},
	{"BEGIN", []string{"SET @a = 1", "COMMIT; SET @a = 0!", "DO @a", "SET autocommit = 1", "PREPARE p FROM 'INSERT INTO entries VALUES (2)'", "EXECUTE p"}, "2"},
	{"BEGIN", []string{"PREPARE p FROM 'COMMIT'", resetCounter + "; EXECUTE p!", "INSERT INTO entries VALUES (2)"}, "2"},
}

func TestFailedTransactionStoresNothing(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "INSERT INTO counters VALUES (1, 0)",
		"CREATE TABLE entries (id INT PRIMARY KEY)", "CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE)")
	runCase := func(name, expectedEntries string, body func(*testing.T, *sql.DB)) {
		t.Run(name, func(t *testing.T) {
			f.Execute(f.db, "DELETE FROM entries")
			db := testmysql.Open(t, "root@tcp("+f.Routers[0].Address+")/shop?multiStatements=true")
			db.SetMaxOpenConns(1)
			body(t, db)
			requireEqual(t, queryText(t, f.db, "SELECT id FROM entries ORDER BY id"), expectedEntries)
		})
	}
	abort := func(t *testing.T, db *sql.DB, start string) {
		runScript(t, db, start, "INSERT INTO entries VALUES (1)", "SAVEPOINT s", readCounter)
		f.Execute(f.db, incrementCounter)
		runScript(t, db, resetCounter+"!")
	}
	for index, script := range abortScripts {
		runCase(fmt.Sprint("script ", index), script.expectedEntries, func(t *testing.T, db *sql.DB) {
			abort(t, db, script.start)
			runScript(t, db, script.statements...)
		})
	}
	causeConflict := func(t *testing.T, db *sql.DB, start string) {
		runScript(t, db, start, readCounter, "INSERT INTO entries VALUES (1)")
		f.Execute(f.db, incrementCounter)
	}
	for index, script := range skipScripts {
		runCase(fmt.Sprint("skip script ", index), script.expectedEntries, func(t *testing.T, db *sql.DB) {
			causeConflict(t, db, script.start)
			runScript(t, db, script.statements...)
		})
	}
	for _, commit := range []string{"COMMIT; DO 1", "COMMIT AND CHAIN"} {
		runCase("repeated "+commit, "2", func(t *testing.T, db *sql.DB) {
			causeConflict(t, db, "SET autocommit = 0")
			for attemptCount := 1; getError(db.Exec("INSERT INTO entries VALUES (2); "+commit)) != nil; attemptCount++ {
				if attemptCount == 10 {
					t.Fatal("the pool's connection fails every commit")
				}
			}
		})
	}
	runCase("BEGIN skipped by a duplicate", "1\n2", func(t *testing.T, db *sql.DB) {
		runScript(t, db, "INSERT INTO entries VALUES (1)")
		requireErrorCode(t, getError(db.Exec("INSERT INTO entries VALUES (1); BEGIN")), sqlerror.DuplicateKey)
		runScript(t, db, "INSERT INTO entries VALUES (2)")
	})
	runCase("failed BEGIN", "", func(t *testing.T, db *sql.DB) {
		runScript(t, db, "BEGIN", readCounter, "INSERT INTO entries VALUES (1)")
		f.Execute(f.db, incrementCounter)
		runScript(t, db, "BEGIN!", "INSERT INTO entries VALUES (2)!")
	})
	runCase("failed COMMIT", "2", func(t *testing.T, db *sql.DB) {
		runScript(t, db, "SET autocommit = 0", readCounter, "INSERT INTO entries VALUES (1)")
		f.Execute(f.db, incrementCounter)
		runScript(t, db, "COMMIT!", "INSERT INTO entries VALUES (2)", "COMMIT")
	})
	runCase("skipped COMMIT of a retry", "", func(t *testing.T, db *sql.DB) {
		abort(t, db, "SET autocommit = 0")
		runScript(t, db, "INSERT INTO entries VALUES (2)")
		requireErrorCode(t, getError(db.Exec("INSERT INTO entries VALUES (2); COMMIT")), sqlerror.DuplicateKey)
		runScript(t, db, "INSERT INTO entries VALUES (3); COMMIT!")
	})
	runCase("reads before an implicit commit", "", func(t *testing.T, db *sql.DB) {
		abort(t, db, "SET autocommit = 0")
		runScript(t, db, readCounter)
		f.Execute(f.db, incrementCounter)
		runScript(t, db, "SELECT id FROM entries", "SET autocommit = 1!")
	})
	runCase("pool without ROLLBACK", "2", func(t *testing.T, db *sql.DB) {
		abort(t, db, "BEGIN")
		requireErrorCode(t, getError(db.Exec("ROLLBACK TO s")), sqlerror.DoesNotExist)
		for attemptCount := 1; getError(db.Exec("INSERT INTO entries VALUES (?)", 2)) != nil; attemptCount++ {
			if attemptCount == 10 {
				t.Fatal("the pool's connection refuses every write")
			}
		}
	})
	runCase("lock timeout in COMMIT", "", func(t *testing.T, db *sql.DB) {
		f.Execute(f.db, "INSERT INTO users VALUES (1, 'old')")
		// The failed insert keeps the lock of the index entry, which the update needs at its commit.
		holder, err := f.db.Begin()
		requireNoError(t, err)
		defer func() { requireNoError(t, holder.Rollback()) }()
		requireErrorCode(t, getError(holder.Exec("INSERT INTO users VALUES (2, 'old')")), sqlerror.DuplicateKey)
		runScript(t, db, "SET innodb_lock_wait_timeout = 1", "BEGIN", "INSERT INTO entries VALUES (1)",
			"UPDATE users SET email = 'new' WHERE id = 1", "COMMIT!")
	})
	runCase("Sequelize", "1\n2\n3\n4\n5", func(t *testing.T, _ *sql.DB) {
		requireEqual(t, runProgram(t, "", "node", "testdata/node/aborted.js", f.host, f.port),
			"1213, 0 entries\n1213, 0 entries\ncommitted, 5 entries\n")
	})
	runCase("mysqlclient", "0\n1", func(t *testing.T, _ *sql.DB) {
		requireEqual(t, runProgram(t, "", "/usr/bin/python3", "-B", "testdata/python/aborted.py", f.host, f.port),
			"1213 committed\n1213 1213 committed\n")
	})
	runCase("JDBC", "3", func(t *testing.T, _ *sql.DB) {
		requireEqual(t, runProgram(t, "", "java", "-cp", "/usr/share/java/mariadb-java-client.jar", "testdata/jdbc/Aborted.java",
			"jdbc:mariadb://"+f.Routers[0].Address+"/shop"), "update 1213\nupdate 1213\ncommit 1213\n")
	})
}

func runScript(t *testing.T, db *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		text, isRefused := strings.CutSuffix(statement, "!")
		err := getError(db.Exec(text))
		if isRefused {
			err = checkErrorCode(err, sqlerror.Retryable)
		}
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
	}
}
