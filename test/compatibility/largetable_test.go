package compatibility

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// The second router keeps the cluster at version 2, in which a large statement cannot read a snapshot.
func TestLargeStatementsWarnDuringAnUpgrade(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, clusterversion.V2), ControllerCount: 1, RouterCount: 2})
	c.Execute(c.OpenDatabase(1, "shop"), "CREATE TABLE numbers (n INT)",
		"INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 511) SELECT n FROM s",
		"CREATE TABLE orders (seller_id INT, order_id INT, PRIMARY KEY (seller_id, order_id))",
		"CREATE TABLE logs (id INT PRIMARY KEY, age INT)")
	upgradeNodes(t, c, slices.Concat(c.Controllers, c.Stores, c.Routers[:1])...)
	waitForVersion(t, c, clusterversion.V2, 1)
	db := c.OpenDatabase(0, "shop")
	db.SetMaxOpenConns(1)
	c.Execute(db, "SET hotsplit_insert_batch_rows = 10000")

	t.Run("Query", func(t *testing.T) {
		const rowCount = 30_000
		c.Execute(db, fmt.Sprint("INSERT INTO orders SELECT 7, 512 * a.n + b.n FROM numbers a, numbers b WHERE 512 * a.n + b.n < ", rowCount))
		expected := make([]string, rowCount)
		for orderID := range expected {
			expected[orderID] = strconv.Itoa(orderID)
		}
		slices.Sort(expected)
		for _, query := range []string{
			"SELECT order_id FROM orders WHERE seller_id = 7",
			"SELECT order_id FROM orders WHERE seller_id = 7 ORDER BY order_id DESC",
			"SELECT order_id + 0 FROM orders",
		} {
			for range 2 { // The second execution can use a cached plan.
				actual := slices.Sorted(strings.FieldsSeq(queryText(t, db, query)))
				require.True(t, slices.Equal(expected, actual), "%s returned %d rows, expected each of %d once", query, len(actual), rowCount)
				require.Regexp(t, `^Warning\t1105\t.*not a snapshot.*\n$`, queryText(t, db, "SHOW WARNINGS"), query)
			}
		}
		for _, query := range []string{"SELECT order_id FROM orders LIMIT 10", "SELECT order_id FROM orders FOR SHARE"} {
			queryText(t, db, query)
			require.Empty(t, queryText(t, db, "SHOW WARNINGS"), query)
		}
	})

	t.Run("DeleteWithLimit", func(t *testing.T) {
		// The table has 262,144 rows, which is above kvclient.MaxScannedKeys.
		c.Execute(db, "INSERT INTO logs SELECT 512 * a.n + b.n + 1, 512 * a.n + b.n FROM numbers a, numbers b")
		result, err := db.Exec("DELETE FROM logs WHERE age < 90 ORDER BY age LIMIT 50")
		require.NoError(t, err)
		affectedRowCount, err := result.RowsAffected()
		require.NoError(t, err)
		require.EqualValues(t, 50, affectedRowCount)
		require.Regexp(t, `^Warning\t1105\t.*may have missed a row.*\n$`, queryText(t, db, "SHOW WARNINGS"))
		require.Equal(t, "50\t262094\n", queryText(t, db, "SELECT MIN(age), COUNT(*) FROM logs"))
	})
}
