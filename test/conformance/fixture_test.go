// Package conformance compares hotsplit with MySQL 8.4 on seeded sequences of account
// statements, session statements and query structures.
package conformance

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var (
	firstSeed    = flag.Int("first-seed", 1, "seed of the first sequence")
	seedCount    = flag.Int("seeds", 3, "number of sequences in each test")
	contextCount = flag.Int("context", 20, "number of statements to print before a difference")
)

// fixture is a MySQL server and a cluster with two routers.
type fixture struct {
	// Each is "network(address)".
	referenceAddress string
	routerAddresses  [2]string
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	reference := testmysql.StartMySQL(t, "--mysql-native-password=ON", "--activate-all-roles-on-login=ON",
		"--authentication-policy=mysql_native_password", "--max-connections=1000", "--max-prepared-stmt-count=1000000",
		"--local-infile=ON")
	f := &fixture{referenceAddress: strings.TrimPrefix(reference, "root@")}
	for index, router := range clustertest.Start(t, cluster.Options{RouterCount: 2, ControllerCount: 1}).Routers {
		f.routerAddresses[index] = "tcp(" + router.Address + ")"
	}
	return f
}

// generator draws the choices of one sequence.
type generator struct {
	*rand.Rand
	seed int
}

func runSeeds(t *testing.T, run func(t *testing.T, g generator)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, generator{rand.New(rand.NewPCG(uint64(seed), 0)), seed})
		})
	}
}

// grammar maps a symbol to its alternatives, in which "$symbol" stands for an expansion.
type grammar map[string][]string

// expand returns a random expansion of symbol. "$seed" is the seed.
func (g generator) expand(rules grammar, symbol string) string {
	if symbol == "seed" {
		return strconv.Itoa(g.seed)
	}
	alternatives := rules[symbol]
	return os.Expand(alternatives[g.IntN(len(alternatives))], func(name string) string { return g.expand(rules, name) })
}

// connection reports the outcome of each statement as text.
type connection struct {
	t        *testing.T
	pool     *sql.DB
	session  *sql.Conn
	prepared map[string]*sql.Stmt
	// lastError is that of the latest statement.
	lastError error
}

func tryConnect(t *testing.T, dataSourceName string) (*connection, error) {
	c := &connection{t: t, pool: testmysql.Open(t, dataSourceName), prepared: map[string]*sql.Stmt{}}
	var err error
	if c.session, err = c.pool.Conn(t.Context()); err != nil {
		return nil, err
	}
	t.Cleanup(c.close)
	return c, nil
}

func connectAsRoot(t *testing.T, address string, statements ...string) *connection {
	c, err := tryConnect(t, "root@"+address+"/")
	require.NoError(t, err)
	c.mustRun(statements...)
	return c
}

func (c *connection) close() {
	_ = c.session.Close()
	_ = c.pool.Close()
}

func (c *connection) mustRun(statements ...string) {
	for _, statement := range statements {
		c.run(statement)
		require.NoError(c.t, c.lastError, statement)
	}
}

var queryPattern = regexp.MustCompile(`^\(*(SELECT|SHOW|WITH|EXECUTE)`)

// run uses the text protocol.
func (c *connection) run(statement string) string {
	if queryPattern.MatchString(statement) {
		return c.formatRows(c.session.QueryContext(c.t.Context(), statement))
	}
	return c.formatResult(c.session.ExecContext(c.t.Context(), statement))
}

// runPrepared prepares statement at its first successful use, and keeps it.
func (c *connection) runPrepared(statement string) string {
	if c.prepared[statement] == nil {
		prepared, err := c.session.PrepareContext(c.t.Context(), statement)
		if err != nil {
			return c.formatError(err)
		}
		c.prepared[statement] = prepared
	}
	if queryPattern.MatchString(statement) {
		return c.formatRows(c.prepared[statement].QueryContext(c.t.Context()))
	}
	return c.formatResult(c.prepared[statement].ExecContext(c.t.Context()))
}

func (c *connection) formatError(err error) string {
	serverError, ok := errors.AsType[*mysql.MySQLError](err)
	require.True(c.t, ok, err)
	c.lastError = err
	return fmt.Sprint("error ", serverError.Number)
}

func (c *connection) formatResult(result sql.Result, err error) string {
	if c.lastError = err; err != nil {
		return c.formatError(err)
	}
	rowCount, _ := result.RowsAffected()
	id, _ := result.LastInsertId()
	return fmt.Sprintf("affected %d, id %d", rowCount, id)
}

func (c *connection) formatRows(rows *sql.Rows, err error) string {
	if c.lastError = err; err != nil {
		return c.formatError(err)
	}
	lines, err := testmysql.FormatRows(rows, "|")
	if err != nil {
		return c.formatError(err)
	}
	return strings.Join(lines, "\n")
}

// comparison sends the same statements to MySQL, and to hotsplit with and without cached plans.
type comparison struct {
	t *testing.T
	// connections[0] is the reference. Each has databases of its own, named "~" in statements.
	connections [3]*connection
	prefixes    [3]string
	script      []string
}

func (f *fixture) startComparison(t *testing.T, name string, setup string) *comparison {
	c := &comparison{t: t, prefixes: [3]string{"reference_" + name, "cached_" + name, "engine_" + name}}
	for index, address := range []string{f.referenceAddress, f.routerAddresses[0], f.routerAddresses[1]} {
		statements := strings.Split(strings.ReplaceAll(setup, "~", c.prefixes[index]), ";")
		c.connections[index] = connectAsRoot(t, address, statements...)
	}
	c.connections[2].mustRun("SET hotsplit_plan_cache = OFF", "SET hotsplit_operator_memory = 300") // Each operator spills after a row or two.
	return c
}

// run returns the outcomes of statement, that of MySQL first.
func (c *comparison) run(statement string, isPrepared bool) (outcomes [3]string) {
	run, note := (*connection).run, ""
	if isPrepared {
		run, note = (*connection).runPrepared, " -- prepared"
	}
	c.script = append(c.script, statement+";"+note)
	for index, prefix := range c.prefixes {
		outcome := run(c.connections[index], strings.ReplaceAll(statement, "~", prefix))
		outcomes[index] = strings.ReplaceAll(outcome, prefix, "~")
	}
	return outcomes
}

// describeDifference returns "" if the outcomes are equal.
func (c *comparison) describeDifference(outcomes [3]string) string {
	for index, actual := range outcomes {
		if actual != outcomes[0] {
			return fmt.Sprintf("%s: actual %q (%v), expected %q (%v)",
				c.prefixes[index], actual, c.connections[index].lastError, outcomes[0], c.connections[0].lastError)
		}
	}
	return ""
}

// requireEqual ends a sequence at the first difference, after which the states may differ too.
func (c *comparison) requireEqual(outcomes [3]string) {
	if difference := c.describeDifference(outcomes); difference != "" {
		c.t.Fatalf("\n%s\n%s", strings.Join(c.script[max(0, len(c.script)-*contextCount):], "\n"), difference)
	}
}
