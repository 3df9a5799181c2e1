package sqlengine

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// joinNumbered joins count copies of format, each formatted with its index.
func joinNumbered(format string, count int, separator string) string {
	items := make([]string, count)
	for index := range items {
		items[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(items, separator)
}

// The test is not parallel, because it measures the allocations of the process.
func TestCompilationStaysWithinLimits(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "compilation")
	c.mustRun("CREATE TABLE wide (id INT PRIMARY KEY, " + joinNumbered("c%d INT", 1000, ",") + ")")
	c.mustRun("CREATE TABLE keyed (a INT, b INT, name VARCHAR(700), PRIMARY KEY (a, b, name))")
	c.mustRun("CREATE TABLE indexed (a INT, b INT, c INT, PRIMARY KEY (a, b), " + repeatList("KEY (a, c)", 64) + ")")
	keyLists := fmt.Sprintf("a IN (%s) AND b IN (%[1]s)", joinNumbered("%d", 60, ","))

	t.Run("ordinary statements", func(*testing.T) {
		c.expect("SELECT * FROM wide a JOIN wide b USING (id) JOIN wide c USING (id) JOIN wide d USING (id)", "no rows")
		c.expect("SELECT * FROM keyed WHERE name = 'short' AND "+keyLists, "no rows")
		c.expect("SELECT * FROM indexed WHERE a IN ("+joinNumbered("%d", 2000, ",")+")", "no rows")
	})

	t.Run("memory", func(t *testing.T) {
		expectWithinMemory := func(statement, expected string) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			c.expect(statement, expected)
			runtime.ReadMemStats(&after)
			assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*testStatementMemoryBytes), "%.60s", statement)
		}
		for _, statement := range []string{
			"SELECT " + repeatList("(SELECT id FROM wide LIMIT 1)", 400),
			"SELECT * FROM wide WHERE 0" + strings.Repeat(" UNION ALL SELECT * FROM wide WHERE 0", 200),
			"SELECT * FROM keyed WHERE name = REPEAT('x', 700) AND " + keyLists,
		} {
			expectWithinMemory(statement, "error 3170")
		}
		expectWithinMemory("SELECT * FROM keyed WHERE b BETWEEN 1 AND 1000 AND a IN ("+joinNumbered("%d", 90, ",")+")", "no rows")
	})

	// The unknown column gives another error if the compilation reaches it.
	t.Run("interrupt", func(t *testing.T) {
		for _, statement := range []string{
			"SELECT missing FROM wide a NATURAL JOIN wide b",
			"SELECT missing FROM (SELECT * FROM wide) d",
			"SELECT 1 FROM " + joinNumbered("keyed k%d", 20, ",") + " UNION SELECT missing",
			"SELECT a FROM keyed GROUP BY " + repeatList("1", 100) + ", missing",
			"SELECT a FROM keyed ORDER BY " + repeatList("a", 100) + ", missing",
			"EXPLAIN SELECT * FROM keyed WHERE " + keyLists,
		} {
			x, finish := c.startExecution(t.Context(), statement, new(error))
			parsed, err := x.parse(statement, c.settings.mode)
			require.NoError(t, err)
			x.ctx, x.sink = &checkLimitContext{Context: x.ctx, maxCheckCount: 30}, &textSink{}
			assert.ErrorIs(t, x.runStatement(parsed), context.Canceled, "%.60s", statement)
			finish()
		}
	})
}

// checkLimitContext reports a cancellation after maxCheckCount calls of Err.
type checkLimitContext struct {
	context.Context
	maxCheckCount int64
	checkCount    atomic.Int64
}

func (c *checkLimitContext) Err() error {
	if c.checkCount.Add(1) > c.maxCheckCount {
		return context.Canceled
	}
	return nil
}
