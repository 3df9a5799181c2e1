package clients

import (
	"database/sql"
	"fmt"
	"sync"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// A client that gets error 1213 repeats its whole query. A broken table lock supplies that error to each SELECT of its table.
func TestSelectAfterCommittedWriteInOneQueryIsNotRetryable(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE entries (id INT PRIMARY KEY)", "CREATE TABLE counters (id INT PRIMARY KEY, total INT)")
	db := testmysql.Open(t, "root@tcp("+f.Routers[0].Address+")/shop?multiStatements=true")
	db.SetMaxOpenConns(1)
	runScript(t, db, "SET foreign_key_checks = 0", "PREPARE p FROM 'INSERT INTO entries VALUES (3)'")
	for index, current := range []struct {
		query           string
		laterStatements []string
	}{
		{"INSERT INTO entries VALUES (1); DO 1; " + readCounter, []string{readCounter + "!", "DO 1; " + readCounter + "!", "UNLOCK TABLES!"}},
		// A skipped BEGIN still fails the statements that the client has queued.
		{"INSERT INTO entries VALUES (2); " + readCounter + "; BEGIN", []string{"COMMIT!", "UNLOCK TABLES!"}},
		// A skipped COMMIT does not end the aborted transaction, which its client may continue after error 1105.
		{"EXECUTE p; SET autocommit = 0; INSERT INTO entries VALUES (4); " + readCounter + "; COMMIT", []string{"COMMIT!", "SET autocommit = 1", "UNLOCK TABLES!"}},
		{"INSERT INTO entries VALUES (5); UNLOCK TABLES", nil},
	} {
		runScript(t, db, "LOCK TABLES entries WRITE, counters READ")
		f.Execute(f.db, fmt.Sprintf("ALTER TABLE counters ADD note%d INT", index))
		requireErrorCode(t, getError(db.Exec(current.query)), sqlerror.Unknown)
		runScript(t, db, current.laterStatements...)
	}
	requireEqual(t, queryText(t, f.db, "SELECT id FROM entries ORDER BY id"), "1\n2\n3\n5")
}

// Connector/J reports error 1205 with the SQLSTATE of 1213.
func TestLockTimeoutAfterCommitInOneQueryIsNotRetryable(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE entries (id INT PRIMARY KEY)", "CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "INSERT INTO counters VALUES (1, 0)")
	connect := func() *sql.DB {
		db := testmysql.Open(t, "root@tcp("+f.Routers[0].Address+")/shop?multiStatements=true&innodb_lock_wait_timeout=1")
		db.SetMaxOpenConns(1)
		return db
	}
	runScript(t, connect(), "BEGIN", "SELECT total FROM counters WHERE id = 1 FOR UPDATE")
	var clients sync.WaitGroup
	for prefix, expected := range map[string]sqlerror.Code{
		"INSERT INTO entries VALUES (1)":                             sqlerror.Unknown,
		"INSERT INTO entries SELECT 2":                               sqlerror.Unknown,
		"BEGIN; INSERT INTO entries VALUES (3); BEGIN":               sqlerror.Unknown,
		"SET autocommit = 0; INSERT INTO entries VALUES (4); COMMIT": sqlerror.Unknown,
		"CREATE TABLE notes (id INT PRIMARY KEY)":                    sqlerror.Unknown,
		"BEGIN; INSERT INTO entries VALUES (5)":                      sqlerror.LockWaitTimeout,
		"BEGIN; INSERT INTO entries VALUES (6); ROLLBACK":            sqlerror.LockWaitTimeout,
		"SELECT total INTO @total FROM counters; COMMIT":             sqlerror.LockWaitTimeout,
		"DELETE FROM entries WHERE id = 7":                           sqlerror.LockWaitTimeout,
	} {
		db := connect()
		clients.Go(func() {
			if err := checkErrorCode(getError(db.Exec(prefix+"; DELETE FROM counters WHERE id = 1")), expected); err != nil {
				t.Errorf("%s: %v", prefix, err)
			}
		})
	}
	clients.Wait()
}
