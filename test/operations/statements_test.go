package operations_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestStatementsOfAllRouters(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{RouterCount: 2, OnExit: func(*cluster.Node, error) {}})
	routers := []*sql.DB{c.OpenDatabase(0, "shop"), c.OpenDatabase(1, "shop")}
	c.Execute(routers[0], "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT SELECT ON shop.* TO clerk")
	clerk, err := sql.Open("mysql", strings.Replace(c.FormatDSN(1, "shop"), "root", "clerk:secret", 1))
	require.NoError(t, err)
	defer clerk.Close()
	for id := range 20 {
		c.Execute(routers[id%2], fmt.Sprintf("INSERT INTO t VALUES (%d, 'secret')", id))
	}
	_, err = routers[0].Exec("INSERT INTO t VALUES (?, ?)", 1, "secret")
	require.ErrorContains(t, err, "1062")
	_, err = routers[0].Exec("INSERT INTO t VALUES (1, 'it's secret')")
	require.ErrorContains(t, err, "1064")
	c.Execute(clerk, "SELECT 'secret', COUNT(*) FROM t WHERE note = 'secret'", "SELECT note FROM t WHERE id = 3")

	listShapes := func(db *sql.DB) (shapes string) {
		require.NoError(t, db.QueryRow(`SELECT GROUP_CONCAT(CONCAT_WS('|', USER, DIGEST_TEXT, COUNT_STAR, SUM_ERRORS, SUM_ROWS_AFFECTED, SUM_ROWS_EXAMINED) SEPARATOR '\n')
			FROM performance_schema.events_statements_summary_by_digest WHERE SUM_TIMER_WAIT > 0`).Scan(&shapes))
		return shapes
	}
	all := listShapes(routers[0])
	require.Contains(t, all, "root|INSERT INTO t VALUES (...)|21|1|20|0")
	require.Contains(t, all, "clerk|SELECT note FROM t WHERE id = ?|1|0|0|1")
	require.Regexp(t, `clerk\|SELECT \?, COUNT\(\*\) FROM t WHERE note = \?\|1\|0\|0\|[2-9]\d`, all)
	require.NotContains(t, all, "secret")
	require.NotContains(t, listShapes(clerk), "root|")

	runStatements := func(arguments ...string) string {
		output, err := clustertest.RunCommand(t, append([]string{"statements", "--dir", c.Directory}, arguments...)...)
		require.NoError(t, err, output)
		require.NotContains(t, output, "secret")
		return output
	}
	require.Regexp(t, `root@\S+ +shop +21 .* 1 +INSERT INTO t VALUES`, runStatements("--total", "--sort", "count", "--limit", "1"))

	sleepErrors := make(chan error, 1)
	go func() {
		_, err := routers[1].Exec("SELECT SLEEP(600), 'secret'")
		sleepErrors <- err
	}()
	const findSleeper = "SELECT ID FROM information_schema.cluster_processlist WHERE INFO LIKE 'SELECT SLEEP%'"
	var id int
	require.Eventually(t, func() bool { return routers[0].QueryRow(findSleeper).Scan(&id) == nil }, waitTimeout, 10*time.Millisecond)
	require.ErrorIs(t, clerk.QueryRow(findSleeper).Scan(new(int)), sql.ErrNoRows)
	require.Regexp(t, fmt.Sprint(id, " +", c.Routers[1].Address, ".*SELECT SLEEP"), runStatements("--running"))
	c.Execute(routers[0], fmt.Sprint("KILL ", id))
	require.Error(t, <-sleepErrors)

	routers[0].SetMaxOpenConns(1)
	c.Execute(routers[0], "SET long_query_time = 0.01", "DO SLEEP(0.02), 'secret'")
	require.Contains(t, c.Routers[0].ReadLogTail(10), "DO SLEEP(...), ?")

	c.Routers[1].Kill()
	require.Contains(t, runStatements(), "1 of 2 routers did not answer")
}
