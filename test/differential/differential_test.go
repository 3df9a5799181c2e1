// Package differential compares hotsplit with MariaDB on random statements.
//
// Each seed is one scenario: a random schema, then statements in the text or
// prepared protocol, mixed with transactions, schema changes, splits and merges.
// Every statement runs on MariaDB and on two hotsplit databases, one with the
// plan cache and one without. Rows, affected rows and error codes must agree,
// and so must the table contents after each write.
package differential

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var (
	firstSeed       = flag.Int("first-seed", 1, "seed of the first scenario")
	seedCount       = flag.Int("seeds", 12, "number of scenarios")
	stepCount       = flag.Int("steps", 400, "statements in each scenario")
	scriptDirectory = flag.String("scripts", "", "directory in which to save the statements of each failed scenario")
)

func TestRandomStatementsMatchMariaDB(t *testing.T) {
	referenceAddress := testmysql.Start(t)
	hotsplit := clustertest.Start(t, cluster.Options{RouterCount: 2})
	t.Cleanup(func() { requireCachedStatements(t, hotsplit.Routers[0]) })
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, fmt.Sprint(seed), referenceAddress, hotsplit)
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			s.generator = &generator{Rand: random, valueSource: random}
			defer s.saveScript(seed)
			s.run()
		})
	}
}

// requireCachedStatements guards against comparing only the engine with itself.
func requireCachedStatements(t *testing.T, router *cluster.Node) {
	response, err := http.Get("http://" + router.HTTPAddress + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	counts := regexp.MustCompile(`statement_duration_seconds_count{kind="(select|insert|update|delete)",path="cached"} [1-9].*`).FindAll(metrics, -1)
	if t.Logf("%s", counts); len(counts) != 4 {
		t.Error("expected SELECT, INSERT, UPDATE and DELETE statements on the cached path")
	}
	reuses := regexp.MustCompile(`plan_reuses_total [1-9].*`).Find(metrics)
	if t.Logf("%s", reuses); reuses == nil {
		t.Error("expected the engine to reuse plans")
	}
}

// TestScriptsMatchMariaDB runs testdata/*.sql, which have one statement per line.
// A line that starts with "-- hotsplit: " is not sent to MariaDB.
func TestScriptsMatchMariaDB(t *testing.T) {
	referenceAddress := testmysql.Start(t)
	hotsplit := clustertest.Start(t, cluster.Options{RouterCount: 2})
	paths, _ := filepath.Glob("testdata/*.sql")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".sql")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := newScenario(t, name, referenceAddress, hotsplit)
			s.reference.conditions, s.subjects[0].conditions, s.subjects[1].conditions = nil, nil, nil
			for line := range strings.Lines(string(script)) {
				text := strings.TrimSuffix(strings.TrimSpace(line), ";")
				if command, ok := strings.CutPrefix(text, "-- hotsplit: "); ok {
					s.subjects[0].execute(command)
					s.subjects[1].execute(command)
				} else if text != "" && !strings.HasPrefix(text, "--") {
					isQuery := strings.HasPrefix(text, "SELECT") || strings.HasPrefix(text, "WITH") || text[0] == '('
					s.check(statement{text: text, isQuery: isQuery, isOrdered: finalOrderPattern.MatchString(text)})
				}
			}
		})
	}
}

var finalOrderPattern = regexp.MustCompile(`ORDER BY [^)]*$`)

func newScenario(t *testing.T, name, referenceAddress string, hotsplit *clustertest.Cluster) *scenario {
	s := &scenario{T: t, reference: connect(t, "reference_"+name, referenceAddress+"/"), subjects: []*server{
		connect(t, "cached_"+name, hotsplit.FormatDSN(0, "")),
		connect(t, "engine_"+name, hotsplit.FormatDSN(1, "")),
	}}
	s.reference.conditions = filteredConditions
	s.subjects[1].execute("SET hotsplit_plan_cache = OFF, hotsplit_check_inserts = ON")
	return s
}

// Generated conditions are in braces. The reference evaluates them as plain
// filters, because its index lookups round constants: "k = 2.5" can find k = 3.
var (
	plainConditions    = strings.NewReplacer("{", "", "}", "")
	filteredConditions = strings.NewReplacer("{", "(", "}", ") IS TRUE")
)

// server is one connection to a database of its own.
type server struct {
	t          *testing.T
	name       string
	pool       *sql.DB
	connection *sql.Conn
	conditions *strings.Replacer
}

func connect(t *testing.T, name, dataSourceName string) *server {
	pool := testmysql.Open(t, dataSourceName)
	connection, err := pool.Conn(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	s := &server{t, name, pool, connection, plainConditions}
	s.execute("CREATE DATABASE " + name)
	s.execute("USE " + name)
	return s
}

func (s *server) execute(text string) {
	if _, err := s.connection.ExecContext(s.t.Context(), text); err != nil {
		s.t.Fatalf("%s: %s: %v", s.name, text, err)
	}
}

// outcome is a statement's error, or its result as lines.
type outcome struct {
	lines []string
	err   *mysql.MySQLError
}

func (s *server) run(statement statement) outcome {
	var lines []string
	var err error
	if s.conditions != nil {
		statement.text = s.conditions.Replace(statement.text)
	}
	if statement.isQuery {
		lines, err = s.query(statement)
	} else {
		var result sql.Result
		if result, err = s.connection.ExecContext(s.t.Context(), statement.text, statement.arguments...); err == nil {
			count, _ := result.RowsAffected()
			lines = []string{fmt.Sprint(count, " rows affected")}
		}
	}
	serverError, ok := errors.AsType[*mysql.MySQLError](err)
	if err != nil && !ok {
		s.t.Fatalf("%s: %s: %v", s.name, statement, err)
	}
	return outcome{lines, serverError}
}

func (s *server) query(statement statement) (lines []string, err error) {
	rows, err := s.connection.QueryContext(s.t.Context(), statement.text, statement.arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	types, err := rows.ColumnTypes()
	if err != nil {
		return nil, err
	}
	rowValues, err := testmysql.ScanRows(rows)
	for _, values := range rowValues {
		lines = append(lines, joinGenerated(len(values), " ", func(index int) string {
			if !values[index].Valid {
				return "NULL"
			}
			return fmt.Sprintf("%q", values[index].String)
		}))
	}
	if !statement.isOrdered {
		slices.Sort(lines)
	}
	if statement.hasPlainColumns {
		lines = append(lines, joinGenerated(len(types), ", ", func(index int) string { return types[index].Name() + " " + types[index].DatabaseTypeName() }))
	}
	return lines, err
}

// describeDifference returns "" if the outcomes agree.
func describeDifference(statement statement, actual, expected outcome) string {
	switch {
	case actual.err != nil && expected.err != nil && (actual.err.Number == expected.err.Number ||
		statement.hasAmbiguousError && isRowError(actual.err) && isRowError(expected.err)):
		return ""
	case actual.err != nil || expected.err != nil:
		return fmt.Sprintf("error %v, expected %v", actual.err, expected.err)
	case statement.hasUnreliableCount:
		return ""
	}
	for index := range max(len(actual.lines), len(expected.lines)) {
		if index >= len(actual.lines) || index >= len(expected.lines) || actual.lines[index] != expected.lines[index] {
			return fmt.Sprintf("line %d of %d is %s, expected line %[1]d of %[4]d to be %s", index+1,
				len(actual.lines), append(actual.lines, "absent")[index], len(expected.lines), append(expected.lines, "absent")[index])
		}
	}
	return ""
}

// isRowError reports whether err is about the values of one row.
func isRowError(err *mysql.MySQLError) bool {
	return slices.Contains([]uint16{1048, 1062, 1264, 1265, 1292, 1366, 1406, 1690}, err.Number)
}

func (s *scenario) saveScript(seed int) {
	if s.Failed() && *scriptDirectory != "" {
		path := filepath.Join(*scriptDirectory, fmt.Sprint(seed, ".sql"))
		if err := os.WriteFile(path, []byte(strings.Join(s.script, "\n")+"\n"), 0o644); err != nil {
			s.Error(err)
		}
	}
}

// TestWritesRefuseTextAsNumber follows MySQL. MariaDB would delete every row.
func TestWritesRefuseTextAsNumber(t *testing.T) {
	s := connect(t, "strict", clustertest.Start(t, cluster.Options{}).FormatDSN(0, ""))
	s.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(5))")
	s.execute("INSERT INTO t VALUES (1, 'a')")
	for _, text := range []string{"DELETE FROM t WHERE name = 0", "DELETE FROM t WHERE id = 1 AND name IN (0, 1)", "UPDATE t SET name = 'b' WHERE id = '1x'"} {
		if err := s.run(statement{text: text}).err; err == nil || err.Number != 1292 {
			t.Errorf("%s gives %v, expected error 1292", text, err)
		}
	}
}
