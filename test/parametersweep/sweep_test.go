// Package parametersweep compares hotsplit with MySQL 8.4 on generated prepared statements. Each runs several
// times with values of different types, by the binary protocol or by EXECUTE, with and without the plan cache.
package parametersweep

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "seed of the first sequence")
	seedCount      = flag.Uint64("seeds", 2, "number of sequences")
	statementCount = flag.Int("statements", 500, "statements in each sequence")
	maxDepth       = flag.Int("depth", 2, "levels of nested operations")
	mixedPercent   = flag.Int("mixed", 0, "percentage of operands whose class is not the one that their operation expects")
)

const setupScript = `CREATE DATABASE ~; USE ~;
	CREATE TABLE t (id INT PRIMARY KEY, i INT, b BIGINT, u BIGINT UNSIGNED, iu INT UNSIGNED, d DECIMAL(24,2), f FLOAT, g DOUBLE,
		s VARCHAR(200), x TEXT, l VARCHAR(200) CHARACTER SET latin1, y VARBINARY(200), e ENUM('b', 'abc'),
		da DATE, dt DATETIME, d3 DATETIME(3), ts TIMESTAMP NULL, tm TIME, t2 TIME(2), j JSON);
	INSERT INTO t VALUES (1, 7, 9007199254740993, 9007199254740993, 10, 19.99, 1.5, 2.5, 'abc', 'ABC', 'é', 'abc', 'abc',
		'2024-03-05', '2024-03-05 10:00:00', '2024-03-05 10:00:00.5', '2024-03-05 10:00:00', '10:00:00', '10:00:00.4', '{"a": 7}'),
		(2, -3, -9007199254740992, 7, 0, 1.5, -3, 10, '10', '9', 'b', 'B', 'b',
		'2024-03-06', '2024-03-05 00:00:00', '2024-03-06 10:00:00.25', '2024-03-06 00:00:00', '100:00:00', '09:00:00', '[1, "abc"]');
	INSERT INTO t (id) VALUES (3)`

// comparison holds sessions with equal tables.
type comparison struct {
	t                                            *testing.T
	reference, cached, uncached                  *client
	comparedCount, documentedCount, refusedCount int
}

// startServers returns a function that connects to both servers, in new databases.
func startServers(t *testing.T) func(t *testing.T, name string) *comparison {
	t.Parallel()
	referenceAddress := testmysql.StartMySQL(t, "--max-allowed-packet=16M")
	hotsplit := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1})
	return func(t *testing.T, name string) *comparison {
		connect := func(dataSourceName, database, setting string) *client {
			return connectClient(t, dataSourceName, append(strings.Split(strings.ReplaceAll(setupScript, "~", database), ";"), setting)...)
		}
		return &comparison{
			t:         t,
			reference: connect(referenceAddress+"/", name, "SET default_collation_for_utf8mb4 = utf8mb4_general_ci"),
			cached:    connect(hotsplit.FormatDSN(0, ""), name+"_cached", "SET hotsplit_plan_cache = ON"),
			uncached:  connect(hotsplit.FormatDSN(0, ""), name+"_uncached", "SET hotsplit_plan_cache = OFF"),
		}
	}
}

func TestGeneratedStatementsMatchMySQL(t *testing.T) {
	rules, connect := readGrammar(t), startServers(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, g := connect(t, fmt.Sprint("seed", seed)), generator{rand.New(rand.NewPCG(seed, 0)), rules}
			for range *statementCount {
				current := g.generateCase()
				if err := c.checkCase(current); err != nil {
					current, err = c.shrinkCase(current, err)
					t.Errorf("%s => %v", current, err)
				}
			}
			t.Logf("%d executions compared: %d documented differences, %d refusals", c.comparedCount, c.documentedCount, c.refusedCount)
		})
	}
}

// checkCase returns the first execution that differs from MySQL's. One that depends on the plan cache fails the test.
func (c *comparison) checkCase(current testCase) error {
	expected, cached, uncached := c.reference.runCase(current), c.cached.runCase(current), c.uncached.runCase(current)
	for index, actual := range uncached {
		if cacheDifference := describeDifference(cached[index], actual); cacheDifference != "" {
			c.t.Errorf("%s depends on the plan cache: %s", current, cacheDifference)
		}
		c.comparedCount++
		switch difference := describeDifference(actual, expected[index]); {
		case difference == "":
		case index > 0 && c.dependsOnEarlierExecution(current, index, actual, expected[index]), c.isDocumentedDifference(current, index, actual, expected[index]):
			c.documentedCount++
		case isDocumentedRefusal(actual):
			c.refusedCount++
		default:
			literal := c.reference.runCase(testCase{current.text, current.executions[index : index+1], false}.inlineValues())[0]
			return fmt.Errorf("execution %d: %s; with literals in MySQL: %s", index+1, difference, cmp.Or(describeDifference(actual, literal), "equal"))
		}
	}
	return nil
}

// shrinkCase removes the executions without which current still differs from MySQL.
func (c *comparison) shrinkCase(current testCase, difference error) (testCase, error) {
	for index := len(current.executions) - 1; index >= 0; index-- {
		shrunk := testCase{current.text, slices.Delete(slices.Clone(current.executions), index, index+1), current.isNamed}
		if err := c.checkCase(shrunk); err != nil {
			current, difference = shrunk, err
		}
	}
	return current, difference
}

// describeDifference returns "" if the rows are equal, or both outcomes are errors.
func describeDifference(actual, expected outcome) string {
	switch {
	case actual.err != nil && expected.err != nil:
		return ""
	case actual.err != nil:
		return fmt.Sprintf("got %.70v, expected %.30q", actual.err.Error(), strings.Join(expected.rows, ","))
	case expected.err != nil:
		return fmt.Sprintf("got %.30q, expected %.70v", strings.Join(actual.rows, ","), expected.err.Error())
	}
	actualValues, expectedValues := actual.listValues(), expected.listValues()
	if slices.Equal(actualValues, expectedValues) {
		return ""
	}
	for index := range actualValues {
		if len(actualValues) == len(expectedValues) && actualValues[index] != expectedValues[index] {
			return fmt.Sprintf("value %d is %.90q, expected %.90q", index, actualValues[index], expectedValues[index])
		}
	}
	return fmt.Sprintf("got %.9q, expected %.9q", actual.rows, expected.rows)
}

// listValues returns the values of all rows. A zero has no sign, because hotsplit stores none.
func (o outcome) listValues() []string {
	values := strings.Split(strings.Join(o.rows, "|"), "|")
	for index, value := range values {
		if value == "-0" {
			values[index] = "0"
		}
	}
	return values
}
