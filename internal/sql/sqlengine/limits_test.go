package sqlengine

import (
	"context"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func repeatList(item string, count int) string { return item + strings.Repeat(","+item, count-1) }

// The test is not parallel, because it measures the allocations of the process.
func TestStatementsStayWithinLimits(t *testing.T) {
	f := startFixture(t)
	c := f.connectToNewDatabase(t, "limits")
	c.mustRun("CREATE TABLE documents (id INT PRIMARY KEY, document JSON, body MEDIUMBLOB)")
	c.mustRun("INSERT INTO documents VALUES (1, CONCAT('[', REPEAT('1,', 10000), '1]'), REPEAT('x', 200000))")
	c.mustRun("CREATE TABLE arrays (id INT PRIMARY KEY, document JSON)")
	array := "'[" + repeatList("1", 100_000) + "]'"
	c.mustRun("INSERT INTO arrays VALUES (1, " + array + ")")
	c.mustRun("INSERT INTO arrays VALUES (2, " + array + ")")
	c.mustRun("CREATE TABLE events (id INT PRIMARY KEY, name MEDIUMTEXT)")
	c.mustRun("INSERT INTO events " + formatSequence(1000) + "SELECT i, SHA1(i) FROM n")

	c.expect("SELECT COUNT(DISTINCT REPEAT(CONCAT(IF(id > 5, 'a', 'A'), id % 3), 40000), id % 2) FROM events WHERE id < 20", "6")
	t.Run("memory", func(t *testing.T) {
		const maxAllocatedBytes = 16 * testStatementMemoryBytes
		for _, statement := range []string{
			"SELECT LAG(REPEAT(name, 5000)) OVER (ORDER BY id) FROM events",
			"SELECT " + repeatList("body", 1000) + " FROM documents",
			"SELECT JSON_ARRAY(" + repeatList("document", 300) + ") FROM documents",
			"SELECT JSON_MERGE_PRESERVE(" + repeatList("document", 300) + ") FROM documents",
			`SELECT JSON_SEARCH(JSON_OBJECT(REPEAT('k', 20000), CAST(CONCAT('[', REPEAT('"a",', 10000), '1]') AS JSON)), 'all', 'a')`,
			"SELECT JSON_PRETTY(CONCAT(REPEAT('[', 99), REPEAT('1,', 700000), '1', REPEAT(']', 99)))",
			`SELECT 'a' REGEXP REPEAT('\\w', 5000)`,
			"SELECT 'a' REGEXP REPEAT('a{1000}', 1000)",
			"UPDATE events SET name = REPEAT(name, 5000)",
			"SELECT id FROM arrays WHERE document < CAST(id AS JSON)",
			"SELECT MAX(document) FROM arrays",
			"SELECT id FROM arrays ORDER BY document",
			"SELECT id FROM arrays ORDER BY document LIMIT 1 FOR UPDATE SKIP LOCKED",
			"SELECT RANK() OVER (ORDER BY document) FROM arrays",
			"SELECT COUNT(DISTINCT document) FROM arrays",
			"SELECT COUNT(*) FROM arrays GROUP BY document",
			"SELECT COUNT(*) FROM arrays a JOIN arrays b USING (document)",
			"SELECT LENGTH(HEX(REPEAT('a', 1000000)))",
			"SELECT LENGTH(TO_BASE64(REPEAT('a', 1000000)))",
			"SELECT " + repeatList("("+repeatList("id", 500)+") < ("+repeatList("id", 500)+")", 5) + " FROM documents",
		} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := c.run(statement)
			runtime.ReadMemStats(&after)
			isRefused := sqlerror.HasCode(err, sqlerror.CapacityExceeded) || sqlerror.HasCode(err, sqlerror.ResultTooLong)
			if allocated := after.TotalAlloc - before.TotalAlloc; !isRefused || allocated > maxAllocatedBytes {
				t.Errorf("%.60s: error %v after allocating %d MiB", statement, err, allocated>>20)
			}
		}
	})

	t.Run("key conditions", func(t *testing.T) {
		compareRows := func(count int) string { return "(" + repeatList("id", count) + ") < (" + repeatList("3", count) + ")" }
		_, err := c.run("SELECT id FROM events WHERE " + compareRows(1018))
		require.True(t, sqlerror.HasCode(err, sqlerror.NestingTooDeep), err)
		for _, condition := range []string{compareRows(300), "id IN (1" + strings.Repeat(", 2", 99) + ")" + strings.Repeat(" AND id < 9", 300)} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			c.expect("SELECT MAX(id) FROM events WHERE "+condition, "2")
			runtime.ReadMemStats(&after)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*testStatementMemoryBytes), "%.60s", condition)
		}
	})

	// Each statement interrupts itself at its first warning, which the conversion of 'x' gives.
	t.Run("interrupt", func(t *testing.T) {
		for _, statement := range []string{
			"SELECT MAX(v) FROM (SELECT LAG(id + CONCAT(name, 'x')) OVER () AS v FROM events) d",
			"SELECT id FROM events GROUP BY id HAVING CONCAT(MAX(name), 'x') + 0 < 0",
			"SELECT id FROM events WHERE CONCAT(SHA1(name), 'x') + 0 < 0",
			"SELECT id FROM events ORDER BY CONCAT(name, 'x') + 0",
			"SELECT REPEAT('a', 100000 + CONCAT(0, 'x')) REGEXP '[a-z]{1,1000}b'",
			"SELECT JSON_EXTRACT(document, CONCAT('$', REPEAT('**[0]', 100 + CONCAT(0, 'x')))) FROM documents",
		} {
			x, finish := c.startExecution(t.Context(), statement, new(error))
			x.ctx, x.sink = warningContext{x.ctx, &c.diagnostics}, &textSink{}
			c.diagnostics.clear()
			parsed, err := x.parse(statement, c.settings.mode)
			require.NoError(t, err)
			require.ErrorIs(t, x.runStatement(parsed), context.Canceled, statement)
			require.Less(t, c.diagnostics.count, 3, statement)
			finish()
		}
	})
}

// warningContext reports a cancellation once the statement has a warning.
type warningContext struct {
	context.Context
	diagnostics *diagnostics
}

func (c warningContext) Err() error {
	if c.diagnostics.count > 0 {
		return context.Canceled
	}
	return nil
}
