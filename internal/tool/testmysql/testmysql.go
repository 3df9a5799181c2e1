// Package testmysql starts MySQL 8.4 and MariaDB servers as references for tests.
package testmysql

import (
	"database/sql"
	"testing"

	_ "github.com/go-sql-driver/mysql" // Registers the "mysql" driver.
)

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
