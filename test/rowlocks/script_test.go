package rowlocks

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const (
	// A statement that has no answer after waitProbeTime counts as waiting.
	waitProbeTime = 300 * time.Millisecond
	answerTimeout = 30 * time.Second
)

// script runs statements on sessions that are named by one letter. A line is one of:
//
//	a> STATEMENT            must succeed
//	a> STATEMENT => RESULT  one column as "1, 2", or "none", "affected N", "error N" or "waits"
//	a> => RESULT            the result of the statement that was waiting
type script struct {
	t *testing.T
	// getDSN selects the server of a session.
	getDSN   func(name byte) string
	sessions map[byte]*session
}

type session struct {
	connection *sql.Conn
	results    chan string
}

func newScript(t *testing.T, getDSN func(name byte) string) *script {
	return &script{t: t, getDSN: getDSN, sessions: map[byte]*session{}}
}

func (s *script) getSession(name byte) *session {
	if s.sessions[name] == nil {
		connection, err := testmysql.Open(s.t, s.getDSN(name)).Conn(s.t.Context())
		if err != nil {
			s.t.Fatal(err)
		}
		s.t.Cleanup(func() { connection.Close() })
		s.sessions[name] = &session{connection, make(chan string, 1)}
	}
	return s.sessions[name]
}

func (s *script) runLines(text string) {
	s.t.Helper()
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		current := s.getSession(line[0])
		statement, expected, hasExpected := strings.Cut(line[2:], " => ")
		if statement = strings.TrimSpace(statement); statement != "" {
			go func() { current.results <- runStatement(s.t.Context(), current.connection, statement) }()
		}
		actual, timeout := "waits", answerTimeout
		if expected == "waits" {
			timeout = waitProbeTime
		}
		select {
		case actual = <-current.results:
		case <-time.After(timeout):
		}
		summary, _, _ := strings.Cut(actual, ":")
		if hasExpected && summary != expected ||
			!hasExpected && (actual == "waits" || strings.HasPrefix(actual, "error")) {
			s.t.Fatalf("line %d: %s\nactual: %s", index+1, line, actual)
		}
	}
}

func runStatement(ctx context.Context, connection *sql.Conn, statement string) string {
	if !strings.HasPrefix(statement, "SELECT") {
		result, err := connection.ExecContext(ctx, statement)
		if err != nil {
			return formatError(err)
		}
		affectedCount, _ := result.RowsAffected()
		return fmt.Sprint("affected ", affectedCount)
	}
	rows, err := connection.QueryContext(ctx, statement)
	if err != nil {
		return formatError(err)
	}
	defer rows.Close()
	var values []string
	for rows.Next() {
		values = append(values, "")
		err = errors.Join(err, rows.Scan(&values[len(values)-1]))
	}
	if err = errors.Join(err, rows.Err()); err != nil {
		return formatError(err)
	} else if values == nil {
		return "none"
	}
	return strings.Join(values, ", ")
}

func formatError(err error) string {
	if serverErr, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprintf("error %d: %s", serverErr.Number, serverErr.Message)
	}
	return fmt.Sprint("error: ", err)
}

// runFiles runs each script that matches pattern in a database of its own.
func runFiles(t *testing.T, pattern, prefix string, getDSN func(name byte, database string) string) {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		database := prefix + strings.TrimSuffix(filepath.Base(path), ".txt")
		t.Run(database, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			testmysql.Execute(t, testmysql.Open(t, getDSN('a', "")), "CREATE DATABASE "+database)
			s := newScript(t, func(name byte) string { return getDSN(name, database) })
			s.runLines(
				"a> CREATE TABLE t (id INT PRIMARY KEY, n INT)\na> INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)",
			)
			s.runLines(strings.ReplaceAll(string(text), "$DATABASE", database))
		})
	}
}

func TestScripts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1, RouterCount: 2})
	for prefix, options := range map[string]string{"cached_": "", "engine_": "?hotsplit_plan_cache=0"} {
		runFiles(t, "testdata/*/*.txt", prefix, func(name byte, database string) string {
			return c.FormatDSN(int(name%2), database) + options
		})
	}
}

func TestScriptsOnMySQL(t *testing.T) {
	t.Parallel()
	server := testmysql.StartMySQL(t)
	runFiles(
		t,
		"testdata/mysql/*.txt",
		"mysql_",
		func(_ byte, database string) string { return server + "/" + database },
	)
}
