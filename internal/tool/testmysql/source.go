package testmysql

import (
	"database/sql"
	"fmt"
	"os/exec"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

// Source is a server with a binary log and GTIDs that listens on loopback. root has no password.
type Source struct {
	// Address is host:port.
	Address string
	// DSN is the go-sql-driver address, to which callers append "/database".
	DSN string

	server  *server
	options []string
}

// StartMySQLSource is StartMySQL for a source of an import.
func StartMySQLSource(t testing.TB, options ...string) *Source {
	t.Helper()
	return startSource(t, newMySQLServer(t), append([]string{"--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency=ON"}, options...))
}

// StartMariaDBSource is Start for a source of an import.
func StartMariaDBSource(t testing.TB, options ...string) *Source {
	t.Helper()
	s := newServer(t, findMariaDB(t), "--innodb-log-file-size=8M", "--debug-no-sync")
	if output, err := exec.Command("mariadb-install-db", append(s.options, "--skip-test-db", "--auth-root-authentication-method=normal")...).CombinedOutput(); err != nil {
		t.Fatalf("initialize the data directory of %s: %v\n%s%s", s.program, err, output, s.readLog())
	}
	return startSource(t, s, options)
}

func startSource(t testing.TB, s *server, options []string) *Source {
	t.Helper()
	port := testenv.ReservePort(t)
	address := "127.0.0.1:" + port
	source := &Source{Address: address, DSN: fmt.Sprintf("root@tcp(%s)", address), server: s, options: append([]string{
		"--skip-networking=0", "--bind-address=127.0.0.1", "--port=" + port, "--server-id=" + port, "--sql-mode=" + strictMode,
		"--log-bin=binlog", "--binlog-format=ROW", "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=2",
	}, options...)}
	source.Restart(t)
	return source
}

// Open returns a connection pool for database, which may be empty.
func (s *Source) Open(t testing.TB, database string) *sql.DB {
	t.Helper()
	return Open(t, s.DSN+"/"+database)
}

// Kill ends the server as in a crash.
func (s *Source) Kill() { s.server.kill() }

// Restart kills the server if it runs, and starts it with the same data and address.
func (s *Source) Restart(t testing.TB) {
	t.Helper()
	s.Kill()
	s.server.start(t, s.options...)
}
