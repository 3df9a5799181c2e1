package sqlengine

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func countSpillFiles(t *testing.T) (count int) {
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); strings.Contains(target, "hotsplit-spill-") { // A descriptor can close meanwhile.
			require.Contains(t, target, "(deleted)", "a killed process must leave no file")
			count++
		}
	}
	return count
}

// The test is not parallel, because it counts the open files of the process. The rows have twice the memory of a statement.
func TestOperatorsSpillWithinQuota(t *testing.T) {
	f := startFixture(t)
	c, quota := f.connectToNewDatabase(t, "spilling"), f.engines[0].spillQuota
	c.mustRun("CREATE TABLE digits (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO digits " + formatSequence(200) + "SELECT i FROM n")
	const with = "WITH t AS (SELECT a.id * 200 + b.id - 200 AS id, LPAD((a.id * 200 + b.id) % 20000, 200, '0') AS padding FROM digits a, digits b) "
	for _, test := range []struct{ query, expected string }{
		{"SELECT id FROM t ORDER BY padding DESC LIMIT 39998, 2", "19800\n39800"},
		{"SELECT id FROM t ORDER BY CAST(-id AS JSON), padding LIMIT 39999, 1", "1"},
		{"SELECT COUNT(DISTINCT padding), SUM(DISTINCT id DIV 2) FROM t", "20000 | 200010000"},
		{"SELECT COUNT(*), MIN(n), MAX(n) FROM (SELECT COUNT(DISTINCT id) n FROM t GROUP BY padding WITH ROLLUP) g", "20001 | 2 | 40000"},
		{"SELECT COUNT(*) FROM (SELECT DISTINCT padding FROM t) d", "20000"},
		{"SELECT COUNT(*) FROM (SELECT padding FROM t EXCEPT ALL SELECT padding FROM t WHERE id > 10000) d", "10000"},
		{"SELECT COUNT(*), SUM(a.id = b.id) FROM t a JOIN t b ON a.padding = b.padding", "80000 | 40000"},
		{"SELECT SUM(s = (40000 + id) * (40001 - id) / 2), SUM(l = id - 15000), MAX(LENGTH(padding)) FROM (SELECT id, padding, LAG(id, 15000) OVER w l, " +
			"SUM(id) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) s FROM t WINDOW w AS (ORDER BY id)) d", "40000 | 25000 | 200"},
		{"SELECT id FROM t ORDER BY padding, IF(id = 40000, 9223372036854775807 + id, 0)", "error 1690"},
	} {
		c.expect(with+test.query, test.expected)
		require.Zero(t, quota.GetUsedBytes(), test.query)
		require.Zero(t, countSpillFiles(t), test.query)
	}

	const endlessSort = with + "SELECT SHA2(CONCAT(t.id, '-', a.id, '-', b.id), 512) FROM digits a, digits b, t ORDER BY t.id"
	_, err := c.run(endlessSort)
	require.ErrorContains(t, err, "--spill-limit of 32 MiB")
	require.True(t, sqlerror.HasCode(err, sqlerror.CapacityExceeded))
	require.Zero(t, countSpillFiles(t))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil && quota.GetUsedBytes() == 0 {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	_, err = c.Execute(c.StartStatement(ctx, time.Now()), endlessSort, nil, &textSink{})
	require.Error(t, err)
	require.Zero(t, quota.GetUsedBytes())
	require.Zero(t, countSpillFiles(t))
}
