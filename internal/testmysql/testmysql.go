// Package testmysql starts a MariaDB server as the reference for tests.
package testmysql

import (
	"database/sql"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql" // Registers the "mysql" driver.
)

// sqlMode makes MariaDB follow the defaults of MySQL 8 where it can.
const sqlMode = "STRICT_ALL_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,TIME_ROUND_FRACTIONAL"

// Start runs an empty server on a Unix socket until the test ends, and returns
// its go-sql-driver address, to which callers append "/database". It skips the
// test if mariadbd is not installed.
func Start(t testing.TB) string {
	t.Helper()
	program, err := exec.LookPath("mariadbd")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/mariadbd"); err != nil {
			t.Skip("mariadbd is not installed (Debian package mariadb-server)")
		}
	}
	// t.TempDir can exceed the length limit of a socket path.
	directory, err := os.MkdirTemp("", "mariadb")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	account, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	socket, logFile := filepath.Join(directory, "socket"), filepath.Join(directory, "error.log")
	server := exec.Command(program, "--no-defaults", "--datadir="+directory, "--socket="+socket, "--log-error="+logFile,
		"--user="+account.Username, "--skip-networking", "--skip-grant-tables", "--sql-mode="+sqlMode,
		"--character-set-server=utf8mb4", "--default-time-zone=+00:00", "--use-stat-tables=NEVER",
		"--optimizer-switch=subquery_cache=off", // The cache confuses parameters that differ only in case.
		"--innodb-flush-log-at-trx-commit=0", "--innodb-log-file-size=8M", "--innodb-stats-persistent=0", "--debug-no-sync")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	address := "root@unix(" + socket + ")"
	database := Open(t, address+"/")
	for deadline := time.Now().Add(time.Minute); database.Ping() != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(logFile)
			t.Fatalf("mariadbd did not accept connections within a minute:\n%s", log)
		}
	}
	return address
}

// Open returns a connection pool that is closed when the test ends.
func Open(t testing.TB, dataSourceName string) *sql.DB {
	t.Helper()
	database, err := sql.Open("mysql", dataSourceName)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	return database
}

// Execute runs statements and fails the test at the first error.
func Execute(t testing.TB, database *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		if _, err := database.Exec(statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
}
