package testmysql

import (
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

// strictMode is hotsplit's sql_mode: the default of MySQL 8 without ONLY_FULL_GROUP_BY.
const strictMode = "STRICT_ALL_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO"

// Start runs an empty MariaDB server on a Unix socket until the test ends, and
// returns its go-sql-driver address, to which callers append "/database". It
// skips the test if mariadbd is not installed.
func Start(t testing.TB) string {
	t.Helper()
	return newServer(t, findMariaDB(t)).start(t, "--skip-grant-tables", "--sql-mode="+strictMode+",TIME_ROUND_FRACTIONAL",
		"--optimizer-switch=subquery_cache=off", // The cache confuses parameters that differ only in case.
		"--use-stat-tables=NEVER", "--innodb-log-file-size=8M", "--debug-no-sync")
}

func findMariaDB(t testing.TB) string {
	t.Helper()
	program, err := exec.LookPath("mariadbd")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/mariadbd"); err != nil {
			testenv.SkipOutsideCI(t, "mariadbd is not installed; run scripts/install-test-dependencies.sh")
		}
	}
	return program
}

// StartMySQL is Start for MySQL 8.4, with hotsplit's default collation, sql_mode,
// time zone and case-insensitive table names. It enforces grants; root has no
// password. The options are passed to mysqld last, so they override these defaults.
func StartMySQL(t testing.TB, options ...string) string {
	t.Helper()
	return newMySQLServer(t).start(t, append([]string{"--mysqlx=OFF", "--sql-mode=" + strictMode}, options...)...)
}

func newMySQLServer(t testing.TB) *server {
	t.Helper()
	program := testenv.FindProgram(t, "mysql-8.4", "mysqld")
	s := newServer(t, program, "--lower-case-table-names=1", "--skip-log-bin", "--innodb-redo-log-capacity=8M",
		"--innodb-doublewrite=OFF", "--innodb-flush-method=nosync", "--innodb-use-native-aio=OFF",
		"--performance-schema=OFF")
	if err := s.newCommand("--initialize-insecure").Run(); err != nil {
		t.Fatalf("initialize the data directory of %s: %v\n%s", program, err, s.readLog())
	}
	return s
}

// server is a server program with its temporary directory.
type server struct {
	program   string
	directory string
	options   []string
	kill      func() // Ends the current process.
}

func newServer(t testing.TB, program string, options ...string) *server {
	t.Helper()
	// t.TempDir can exceed the length limit of a socket path.
	directory, err := os.MkdirTemp("", filepath.Base(program))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	dataDirectory := filepath.Join(directory, "data")
	if err := os.Mkdir(dataDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	account, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	s := &server{program: program, directory: directory, kill: func() {}, options: append([]string{
		"--no-defaults", "--datadir=" + dataDirectory, "--tmpdir=" + directory, "--user=" + account.Username,
		"--log-error=" + filepath.Join(directory, "error.log"), "--default-time-zone=+00:00",
		"--character-set-server=utf8mb4", "--collation-server=utf8mb4_general_ci",
		"--innodb-flush-log-at-trx-commit=0", "--innodb-stats-persistent=0",
	}, options...)}
	t.Cleanup(func() { s.kill() })
	return s
}

func (s *server) newCommand(options ...string) *exec.Cmd {
	return exec.Command(s.program, slices.Concat(s.options, options)...)
}

func (s *server) readLog() []byte {
	log, _ := os.ReadFile(filepath.Join(s.directory, "error.log"))
	return log
}

// start runs the server until the test ends and returns its address.
func (s *server) start(t testing.TB, options ...string) string {
	t.Helper()
	socket := filepath.Join(s.directory, "socket")
	command := s.newCommand(append([]string{"--socket=" + socket, "--skip-networking"}, options...)...)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	s.kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	address := "root@unix(" + socket + ")"
	database := Open(t, address+"/")
	for deadline := time.Now().Add(time.Minute); database.Ping() != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s did not accept connections within a minute:\n%s", s.program, s.readLog())
		}
	}
	return address
}
