package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestBatchedCopyIsNotRestartedAfterACommit(t *testing.T) {
	f := startFixture(t)
	c, copier, holder := f.connectToNewDatabase(t, "restart"), f.connect(t, 0, "root"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE source (id INT PRIMARY KEY, target_id INT)")
	c.mustRun("CREATE TABLE target (id INT AUTO_INCREMENT PRIMARY KEY, source_id INT NOT NULL)")
	c.mustRun("INSERT INTO source VALUES (1, NULL), (2, NULL), (3, -3), (4, NULL), (5, -5)")
	c.mustRun("INSERT INTO target VALUES (-5, 0)")
	holder.mustRun("BEGIN")
	holder.mustRun("SELECT * FROM restart.target WHERE id = -3 FOR UPDATE")
	copier.mustRun("SET hotsplit_insert_batch_rows = 2")
	result := make(chan error, 1)
	go func() {
		_, err := copier.run("INSERT INTO restart.target (id, source_id) SELECT target_id, id FROM restart.source ORDER BY id " +
			"ON DUPLICATE KEY UPDATE source_id = DEFAULT")
		result <- err
	}()
	for len(result) == 0 && c.mustRun("SELECT COUNT(*) FROM target") != "3" {
		time.Sleep(10 * time.Millisecond)
	}
	c.mustRun("CREATE DATABASE unrelated")
	require.Empty(t, result, "the second batch has not waited for its row")
	holder.mustRun("ROLLBACK")
	err := <-result
	require.True(t, sqlerror.HasCode(err, sqlerror.NoDefault), "%v", err)
	require.ErrorContains(t, err, "the first 4 rows are committed")
	c.expect("SELECT source_id FROM target ORDER BY source_id", "0\n1\n2\n3\n4")
}
