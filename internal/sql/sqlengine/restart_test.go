package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// runAcrossDDL runs statement, whose first attempt uses the catalog from before other runs ddl.
func (c *client) runAcrossDDL(statement string, other *client, ddl string) (lines []string, err error) {
	x, finish := c.startExecution(c.StartStatement(c.t.Context(), time.Now()), statement, &err)
	defer finish()
	sink, attemptCount := &textSink{}, 0
	x.sink = sink
	x.parsed, err = x.parse(statement, x.settings.mode)
	require.NoError(c.t, err)
	err = x.retryWithNewerCatalog(func() error {
		if attemptCount++; attemptCount == 1 {
			other.mustRun(ddl)
		}
		if write, isWrite := x.parsed.Node.(ast.Write); isWrite {
			return x.runWrite(write)
		}
		return x.runSelect(x.parsed.Node.(ast.Query))
	})
	require.Greater(c.t, attemptCount, 1)
	return sink.lines, err
}

func TestStatementRestart(t *testing.T) {
	f := startFixture(t)
	runCase := func(name string, body func(t *testing.T, c, other *client)) {
		t.Run(name, func(t *testing.T) {
			c, other := f.connectToNewDatabase(t, name), f.connect(t, 0, "root")
			other.mustRun("USE " + name)
			for _, table := range []string{"a", "b"} {
				c.mustRun("CREATE TABLE " + table + " (id INT PRIMARY KEY, n INT)")
				c.runUntilApplied("INSERT INTO " + table + " VALUES (1, 0)")
			}
			body(t, c, other)
		})
	}
	const (
		addColumn = "ALTER TABLE b ADD COLUMN added INT"
		readBoth  = "SELECT (SELECT n FROM a WHERE id = 1), (SELECT n FROM b WHERE id = 1)"
		writeBoth = "UPDATE a, b SET a.n = a.n + 1, b.n = b.n + 1"
	)
	runCase("first_read_only_query", func(t *testing.T, c, other *client) {
		c.mustRun("START TRANSACTION READ ONLY")
		lines, err := c.runAcrossDDL(readBoth, other, addColumn)
		require.NoError(t, err)
		require.Equal(t, []string{"0 | 0"}, lines)
		other.runUntilApplied(writeBoth)
		c.expect(readBoth, "0 | 0")
		c.expect("COMMIT", "affected 0")
	})
	runCase("select_into", func(t *testing.T, c, other *client) {
		c.mustRun("SET @total = 0")
		c.mustRun("BEGIN")
		_, err := c.runAcrossDDL("SELECT @total + 1 FROM a UNION ALL SELECT n FROM b WHERE n > 0 INTO @total", other, addColumn)
		require.NoError(t, err)
		c.expect("SELECT @total", "1")
	})
	runCase("timeout_covers_all_attempts", func(t *testing.T, c, _ *client) {
		require.NoError(t, backfill.NewRunner(c.engine.kv.Client, nil).DropTable(t.Context(), c.engine.watcher.Get().GetTable(c.database, "b").Table))
		c.mustRun("SET max_execution_time = 500") // Below fenceWaitTimeout.
		c.expect("SELECT n FROM b", "error 3024")
	})
	// The plan cache passes a statement to the engine after its own attempt has failed.
	runCase("timeout_counts_from_statement_start", func(t *testing.T, c, _ *client) {
		c.mustRun("SET max_execution_time = 60000")
		_, err := c.Execute(c.StartStatement(t.Context(), time.Now().Add(-time.Hour)), readBoth, nil, &textSink{})
		require.True(t, sqlerror.HasCode(err, sqlerror.QueryTimeout), "error %v", err)
		c.expect(readBoth, "0 | 0")
	})
}
