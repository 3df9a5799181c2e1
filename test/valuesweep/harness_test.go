// Package valuesweep compares hotsplit with MySQL 8.4 on every operator, cast and
// function, over ordinary, extreme and malformed values of every type.
//
// A case passes if hotsplit gives MySQL's result, or fails where MySQL fails. It
// may also refuse a case that is not ordinary, and testdata/excluded.txt lists
// the cases in which MySQL contradicts itself.
// Each case runs with and without the plan cache.
package valuesweep

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var (
	seed      = flag.Uint64("seed", 1, "seed of the choice of samples")
	caseCount = flag.Int("cases", 20, "cases for each template")

	checksOnlyExclusions = flag.Bool("only-exclusions", false, "skip the cases that no pattern of testdata/excluded.txt matches")
)

// timeZones are the session time zones. Half of the cases use the first.
var timeZones = []string{"+00:00", "+00:00", "+08:00", "America/New_York"}

// sweep holds both servers with the same tables.
type sweep struct {
	referenceDSN, hotsplitDSN string
	samples, generalSamples   []sample
	tables                    []typedTable
	exclusions                []exclusion

	checkedCount, refusedCount, failedCount, excludedCount atomic.Int64
}

func TestValuesMatchMySQL(t *testing.T) {
	// Strict mode would refuse the table "samples" for its width.
	address := testmysql.StartMySQL(t, "--innodb-strict-mode=OFF", "--max-allowed-packet=16M",
		"--group-concat-max-len=1000000", "--max-connections=1000")
	hotsplit := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1})
	s := &sweep{referenceDSN: address + "/sweep", hotsplitDSN: hotsplit.FormatDSN(0, "sweep"), samples: readSamples(t)}
	s.generalSamples = slices.DeleteFunc(slices.Clone(s.samples), func(s sample) bool { return !s.isGeneral() })
	s.tables = groupByType(s.generalSamples)
	s.exclusions = compileExclusions(t)
	reference := testmysql.Open(t, address+"/")
	testmysql.LoadTimeZone(t, reference, "America/New_York")
	testmysql.LoadTimeZone(t, reference, "UTC")
	testmysql.Execute(t, reference, "CREATE DATABASE sweep")
	testmysql.Execute(t, testmysql.Open(t, hotsplit.FormatDSN(0, "")), "CREATE DATABASE sweep")
	for _, dsn := range []string{s.referenceDSN, s.hotsplitDSN} {
		testmysql.Execute(t, testmysql.Open(t, dsn), listSetupStatements(s.samples, s.tables)...)
	}
	t.Run("exclusions", s.checkEvidence)
	t.Run("expressions", s.sweepExpressions)
	t.Run("nested", s.sweepNestedExpressions)
	t.Run("queries", s.sweepQueries)
	t.Run("filters", s.sweepFilters)
	t.Run("writes", s.sweepWrites)
	t.Logf("%d cases, %d refused, %d failed, %d excluded",
		s.checkedCount.Load(), s.refusedCount.Load(), s.failedCount.Load(), s.excludedCount.Load())
}

// worker runs the cases of one subtest on connections of its own.
type worker struct {
	*sweep
	*rand.Rand
	t                         *testing.T
	timeZone                  string
	reference, cached, engine *sql.Conn
}

func (s *sweep) newWorker(t *testing.T) *worker {
	w := &worker{
		sweep: s, t: t,
		reference: connect(t, s.referenceDSN), cached: connect(t, s.hotsplitDSN), engine: connect(t, s.hotsplitDSN),
	}
	w.execute(w.reference, "SET default_collation_for_utf8mb4 = utf8mb4_general_ci")
	w.execute(w.engine, "SET hotsplit_plan_cache = OFF")
	return w
}

// runCases calls checkCase count times in a parallel subtest.
func (s *sweep) runCases(t *testing.T, name string, count int, checkCase func(*worker)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		w := s.newWorker(t)
		w.Rand = rand.New(rand.NewPCG(*seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
		for _, w.timeZone = range timeZones {
			for _, connection := range []*sql.Conn{w.reference, w.cached, w.engine} {
				w.execute(connection, "SET time_zone = '"+w.timeZone+"'")
			}
			for range (count + len(timeZones) - 1) / len(timeZones) {
				checkCase(w)
			}
		}
	})
}

func connect(t *testing.T, dsn string) *sql.Conn {
	connection, err := testmysql.Open(t, dsn).Conn(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (w *worker) execute(connection *sql.Conn, text string) {
	if _, err := connection.ExecContext(w.t.Context(), text); err != nil {
		w.t.Fatalf("%s: %v", text, err)
	}
}

// statement is SQL text with its bound parameters.
type statement struct {
	text       string
	parameters []any
}

// testCase is a statement and the rules for judging its outcome.
type testCase struct {
	statement
	// equivalents are other spellings of the statement. MySQL's result can depend on
	// the access path and on whether a value is bound, so any of theirs is accepted.
	equivalents []statement
	// verification is set for a write. It reads the outcome before the write is rolled back.
	verification string
	isOrdinary   bool
	isUnordered  bool
}

// getLiteralText returns the statement with literals in place of its parameters.
func (c testCase) getLiteralText() string {
	if len(c.parameters) > 0 {
		return c.equivalents[0].text
	}
	return c.text
}

// outcome is an error, or the values of all rows.
type outcome struct {
	values []string
	err    *mysql.MySQLError
}

func (o outcome) String() string {
	if o.err != nil {
		return fmt.Sprintf("error %d %.70q", o.err.Number, o.err.Message)
	}
	return fmt.Sprintf("%.200q", strings.Join(o.values, "|"))
}

func (o outcome) equals(other outcome) bool {
	if o.err != nil || other.err != nil {
		return o.err != nil && other.err != nil
	}
	return slices.Equal(o.values, other.values)
}

func (w *worker) run(connection *sql.Conn, current statement, verification string) outcome {
	if verification != "" {
		w.execute(connection, "BEGIN")
		defer w.execute(connection, "ROLLBACK")
	}
	values, err := w.readValues(connection, current)
	if verification != "" && err == nil {
		values, err = w.readValues(connection, statement{text: verification})
	}
	serverError, ok := errors.AsType[*mysql.MySQLError](err)
	if err != nil && !ok {
		w.t.Fatalf("%v: %v", current, err)
	}
	return outcome{values, serverError}
}

func (w *worker) readValues(connection *sql.Conn, current statement) (values []string, err error) {
	rows, err := connection.QueryContext(w.t.Context(), current.text, current.parameters...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var value sql.NullString
		if err := rows.Scan(&value); err != nil {
			return nil, err
		}
		if !value.Valid {
			value.String = nullText
		}
		values = append(values, value.String)
	}
	return values, rows.Err()
}

// inexactFunctionPattern matches the functions whose last digits depend on the math library.
var inexactFunctionPattern = regexp.MustCompile(`\b(EXP|LN|LOG\d*|POW|A?(SIN|COS|TAN2?)|COT)\(`)

var utcDateTimePattern = regexp.MustCompile(`^[\d-]+T[\d:.]+Z$`)

const nullText = "<NULL>"

var nullOperandPattern = regexp.MustCompile(`\bNULL\b`)

func (c testCase) matches(actual, expected outcome) bool {
	if actual.err != nil || expected.err != nil {
		// Beside a NULL operand, the order of evaluation decides whether an invalid one is noticed.
		isNull := slices.Equal(slices.Concat(actual.values, expected.values), []string{nullText})
		return actual.err != nil && expected.err != nil || isNull && nullOperandPattern.MatchString(c.getLiteralText())
	}
	if c.isUnordered {
		slices.Sort(actual.values)
		slices.Sort(expected.values)
	}
	return slices.EqualFunc(actual.values, expected.values, func(actual, expected string) bool {
		if actual == expected || !inexactFunctionPattern.MatchString(c.text) {
			return actual == expected
		}
		left, leftErr := strconv.ParseFloat(actual, 64)
		right, rightErr := strconv.ParseFloat(expected, 64)
		return leftErr == nil && rightErr == nil && math.Abs(left-right) <= 1e-15*math.Abs(right)
	})
}

// refusalCodes say that a construct is unsupported, or that a value is invalid or too large.
var refusalCodes = []uint16{1235, 1267, 1292, 1300, 1301, 1406, 1525, 1690, 3156}

func (w *worker) check(c testCase) {
	if *checksOnlyExclusions && len(w.listExclusions(c)) == 0 {
		return
	}
	w.checkedCount.Add(1)
	c.addEquivalents(w.respellISODateTimes)
	// Whether MySQL keeps the time of a bound string with "Z" depends on its earlier executions; test/parametersweep shows that.
	if w.timeZone == "+00:00" && len(c.parameters) > 0 {
		respelled := slices.Clone(c.parameters)
		for index, parameter := range respelled {
			if text, isText := parameter.(string); isText && utcDateTimePattern.MatchString(text) {
				respelled[index] = strings.TrimSuffix(text, "Z")
			}
		}
		c.equivalents = append(c.equivalents, statement{c.text, respelled})
	}
	expected := w.run(w.reference, c.statement, c.verification)
	outcomes := []outcome{w.run(w.engine, c.statement, c.verification), w.run(w.cached, c.statement, c.verification)}
	// The engine can also refuse while it prepares, when it takes all parameters for NULL.
	if (outcomes[0].err == nil) != (outcomes[1].err == nil) && len(c.parameters) == 0 {
		w.failedCount.Add(1)
		w.t.Errorf("%s %#v gives %s, but with a cached plan %s", c.text, c.parameters, outcomes[0], outcomes[1])
	}
	for index, actual := range outcomes {
		switch {
		case c.matches(actual, expected):
		case slices.ContainsFunc(c.equivalents, func(equivalent statement) bool {
			return c.matches(actual, w.run(w.reference, equivalent, c.verification))
		}):
		case actual.err != nil && slices.Contains(refusalCodes, actual.err.Number) && !c.isOrdinary:
			if index == 0 {
				w.refusedCount.Add(1)
			}
		case w.isExcluded(c, actual):
			w.excludedCount.Add(1)
			w.t.Logf("excluded: %s %#v (zone %s) gives %s, expected %s", c.text, c.parameters, w.timeZone, actual, expected)
			return
		default:
			w.failedCount.Add(1)
			w.t.Errorf("%s %#v (zone %s, cached %t) gives %s, expected %s",
				c.text, c.parameters, w.timeZone, index > 0, actual, expected)
			return
		}
	}
}
