package operations_test

import (
	"context"
	"database/sql"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// openAccount returns a pool that logs in for each statement.
func openAccount(t *testing.T, c *clustertest.Cluster, routerIndex int, user string) *sql.DB {
	db, err := sql.Open("mysql", strings.Replace(c.FormatDSN(routerIndex, "shop"), "root", user, 1))
	require.NoError(t, err)
	db.SetMaxIdleConns(0)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func queryText(t *testing.T, db *sql.DB, query string) (text string) {
	require.NoError(t, db.QueryRow(query).Scan(&text), query)
	return text
}

func requireErrorCode(t *testing.T, db *sql.DB, code string, statements ...string) {
	for _, statement := range statements {
		_, err := db.Exec(statement)
		require.ErrorContains(t, err, "Error "+code, statement)
	}
}

func TestLimitsAndDefaults(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{RouterCount: 2, OnExit: func(*cluster.Node, error) {}})
	root := c.OpenDatabase(0, "shop")
	c.Execute(root, "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)",
		"CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT ALL ON shop.* TO clerk")
	clerks := []*sql.DB{openAccount(t, c, 0, "clerk:secret"), openAccount(t, c, 1, "clerk:secret")}

	t.Run("SET GLOBAL", func(t *testing.T) {
		const query = "SELECT CONCAT_WS('|', @@max_execution_time, @@GLOBAL.max_execution_time, @@tx_isolation, @@long_query_time, FROM_UNIXTIME(0), 'a' || 'b')"
		initial := queryText(t, clerks[1], query)
		c.Execute(root, "SET GLOBAL long_query_time = 0.5, time_zone = '+02:00', sql_mode = 'pipes_as_concat'",
			"SET GLOBAL TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET PERSIST max_execution_time = 300")
		const expected = "300|300|READ-COMMITTED|0.5|1970-01-01 02:00:00|ab"
		require.Equal(t, expected, queryText(t, clerks[1], query))
		requireErrorCode(t, clerks[1], "3024", "SELECT SLEEP(600) FROM t")
		requireErrorCode(t, clerks[1], "1227", "SET GLOBAL max_execution_time = 0")
		requireErrorCode(t, root, "1231", "SET GLOBAL max_execution_time = 1, sql_mode = 'x'", "SET GLOBAL wait_timeout = 'x'")
		requireErrorCode(t, root, "1235", "SET GLOBAL autocommit = 0", "SET PERSIST_ONLY wait_timeout = 1",
			"SET @@persist_only.wait_timeout = 1", "SET @a = 1, GLOBAL wait_timeout = 1", "SET GLOBAL TRANSACTION READ ONLY")
		var name, value string
		require.NoError(t, root.QueryRow("SHOW GLOBAL VARIABLES LIKE 'time_zone'").Scan(&name, &value))
		require.Equal(t, "+02:00", value)
		c.Routers[1].Kill()
		c.Restart(c.Routers[1])
		require.Equal(t, expected, queryText(t, clerks[1], query))
		c.Execute(root, "SET GLOBAL long_query_time = DEFAULT, time_zone = DEFAULT, sql_mode = DEFAULT, tx_isolation = DEFAULT, max_execution_time = DEFAULT")
		require.Equal(t, initial, queryText(t, clerks[1], query))
	})

	t.Run("MAX_STATEMENT_TIME", func(t *testing.T) {
		clerk := openAccount(t, c, 1, "clerk:secret")
		clerk.SetMaxIdleConns(1)
		c.Execute(clerk, "SET max_execution_time = 0")
		c.Execute(root, "ALTER USER clerk WITH MAX_STATEMENT_TIME 0.2 MAX_QUERIES_PER_HOUR 0")
		requireErrorCode(t, root, "1235", "ALTER USER clerk WITH MAX_QUERIES_PER_HOUR 5")
		requireErrorCode(t, root, "1064", "ALTER USER clerk WITH", "ALTER USER clerk WITH MAX_STATEMENT_TIME NaN", "ALTER USER clerk WITH MAX_USER_CONNECTIONS -1")
		holder, err := root.Begin()
		require.NoError(t, err)
		_, err = holder.Exec("SELECT * FROM t WHERE id = 1 FOR UPDATE")
		require.NoError(t, err)
		requireErrorCode(t, clerk, "3024", "SELECT /*+ MAX_EXECUTION_TIME(900000) */ SLEEP(600) FROM t",
			"UPDATE t SET n = 1 WHERE id = 1", "DELETE FROM t WHERE n = 0")
		require.NoError(t, holder.Commit())
		slowItem := "1" + strings.Repeat(" + 1", 20_000)
		c.Execute(root, "ALTER USER clerk WITH MAX_STATEMENT_TIME 0.001")
		_, err = clerk.Prepare("SELECT " + strings.Repeat(slowItem+", ", 20) + "?")
		require.ErrorContains(t, err, "Error 3024")
		c.Execute(root, "ALTER USER clerk WITH MAX_STATEMENT_TIME 0.2")
		require.Equal(t, "0.2", queryText(t, root, "SELECT max_statement_time FROM mysql.user WHERE user = 'clerk'"))
		c.Execute(root, "ALTER USER clerk WITH MAX_STATEMENT_TIME 600")
		requireErrorCode(t, clerk, "1227", "ALTER USER clerk IDENTIFIED BY 'secret' WITH MAX_STATEMENT_TIME 0")
		require.Equal(t, "0", queryText(t, clerk, "SELECT n FROM t WHERE id = 1"))
	})

	t.Run("an interrupted write has an unknown outcome", func(t *testing.T) {
		c.Execute(clerks[1], "INSERT INTO t VALUES (2, 1)")
		c.Execute(root, "ALTER USER clerk WITH MAX_STATEMENT_TIME 1")
		connection, err := clerks[1].Conn(t.Context())
		require.NoError(t, err)
		defer connection.Close()
		for _, store := range c.Stores {
			store.Pause()
		}
		_, err = connection.ExecContext(t.Context(), "INSERT INTO t VALUES (3, 1)")
		for _, store := range c.Stores {
			store.Resume()
		}
		require.ErrorContains(t, err, "Error 1180")
		c.Execute(root, "ALTER USER clerk WITH MAX_STATEMENT_TIME 600")
	})

	t.Run("MAX_STORE_SHARE", func(t *testing.T) {
		requireErrorCode(t, root, "1064", "ALTER USER clerk WITH MAX_STORE_SHARE 101")
		c.Execute(root, "ALTER USER clerk WITH MAX_STORE_SHARE 5")
		require.Equal(t, "600 5", queryText(t, root, "SELECT CONCAT(max_statement_time, ' ', max_store_share) FROM mysql.user WHERE user = 'clerk'"))
		// More scans than a quota runs at once, so each must release it.
		for index := range 20 {
			require.Equal(t, "1", queryText(t, clerks[index%2], "SELECT COUNT(*) FROM t WHERE n = 0"))
		}
	})

	t.Run("MAX_USER_CONNECTIONS", func(t *testing.T) {
		c.Execute(root, "CREATE USER analyst WITH MAX_USER_CONNECTIONS 3", "GRANT SELECT ON shop.* TO analyst")
		analysts := []*sql.DB{openAccount(t, c, 0, "analyst"), openAccount(t, c, 1, "analyst")}
		var logins sync.WaitGroup
		var admittedCount atomic.Int32
		connections := make(chan *sql.Conn, 20)
		connect := func(routerIndex int) error {
			connection, err := analysts[routerIndex].Conn(t.Context())
			if err == nil {
				admittedCount.Add(1)
				connections <- connection
			}
			return err
		}
		for index := range cap(connections) {
			logins.Go(func() {
				if err := connect(index % 2); err != nil {
					assert.ErrorContains(t, err, "Error 1226 (42000)")
				}
			})
		}
		logins.Wait()
		// Logins that are being refused count too, so fewer can succeed.
		require.Eventually(t, func() bool { return admittedCount.Load() >= 3 || connect(0) == nil && admittedCount.Load() == 3 }, waitTimeout, 10*time.Millisecond)
		require.EqualValues(t, 3, admittedCount.Load())
		require.ErrorContains(t, connect(0), "1226")
		require.ErrorContains(t, connect(1), "1226")
		for range 3 {
			require.NoError(t, (<-connections).Close())
		}
		for range 3 {
			require.Eventually(t, func() bool { return connect(0) == nil }, waitTimeout, 10*time.Millisecond)
		}
		require.ErrorContains(t, connect(1), "1226")

		for _, controller := range c.Controllers {
			controller.Kill()
		}
		require.ErrorContains(t, connect(0), "1226")
		for range 3 {
			require.NoError(t, connect(1))
		}
		require.ErrorContains(t, connect(1), "1226")
		for len(connections) > 0 {
			require.NoError(t, (<-connections).Close())
		}
	})
}

// Quadratic work on either of these takes many minutes.
func TestLongChainsTakeLinearTime(t *testing.T) {
	db := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1}).OpenDatabase(0, "")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var document string
	require.NoError(t, db.QueryRowContext(ctx, "SELECT JSON_REMOVE('[1, 2]', CONCAT('$', REPEAT('[0]', 300000)))").Scan(&document))
	require.Equal(t, "[2]", document)
	chain := "1" + strings.Repeat(" + ?", 20_000)
	prepared, err := db.PrepareContext(ctx, "SELECT "+strings.Repeat(chain+", ", 2)+chain)
	require.NoError(t, err)
	require.NoError(t, prepared.Close())
}
