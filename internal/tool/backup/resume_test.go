package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestInterruptedRestoreShowsNoRowsAndResumes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	db, pool := createBank(c), transport.NewPool(transport.TCP{})
	defer pool.Close()
	config := backup.Config{Pool: pool, Controller: controlclient.New(pool, c.ListAddresses(cluster.RoleController)), Directory: t.TempDir()}
	const pointQuery, fullQuery = "SELECT * FROM accounts WHERE branch = 1 AND id = 1", "SELECT * FROM accounts ORDER BY id"
	expectedRow, expectedRows := queryText(t, db, pointQuery), queryText(t, db, fullQuery)
	_, err := backup.Create(t.Context(), config)
	require.NoError(t, err)
	c.Execute(db, "DROP TABLE accounts, transfers")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.OnProgress = func(progress backup.Progress) {
		if progress.Phase == "verifying" {
			cancel()
		}
	}
	_, err = backup.Restore(ctx, config)
	require.ErrorContains(t, err, "the restore is incomplete")
	for _, statement := range []string{pointQuery, fullQuery, "INSERT INTO accounts VALUES (9, 9, 9)", "ALTER TABLE accounts ADD note INT", "RENAME TABLE accounts TO other"} {
		_, err := db.ExecContext(t.Context(), statement)
		require.ErrorContains(t, err, "is still being loaded", statement)
	}
	_, err = db.ExecContext(t.Context(), "CREATE TABLE receipts (id BIGINT PRIMARY KEY, FOREIGN KEY (id) REFERENCES transfers (id))")
	require.ErrorContains(t, err, "is still being loaded")
	c.Execute(db, "DROP TABLE transfers")
	snapshot, err := db.Conn(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	_, err = snapshot.ExecContext(t.Context(), "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	require.NoError(t, err)
	var loadTime string
	require.NoError(t, db.QueryRowContext(t.Context(), "SELECT CAST(NOW(6) AS CHAR)").Scan(&loadTime))

	config.OnProgress = nil
	_, err = backup.Restore(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, expectedRow, queryText(t, db, pointQuery))
	require.Equal(t, expectedRows, queryText(t, db, fullQuery))
	require.Empty(t, queryText(t, db, "SELECT * FROM transfers"))
	_, err = snapshot.ExecContext(t.Context(), fullQuery)
	require.ErrorContains(t, err, "is still being loaded")
	_, err = db.ExecContext(t.Context(), "SELECT * FROM accounts AS OF TIMESTAMP '"+loadTime+"'")
	require.ErrorContains(t, err, "1412")
}
