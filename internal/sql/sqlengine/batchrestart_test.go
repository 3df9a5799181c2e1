package sqlengine

import (
	"fmt"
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

func TestBatchedCopyReadsEachMovingRowOnce(t *testing.T) {
	const rowCount = 3000
	f := startFixture(t)
	c, copier, holder := f.connectToNewDatabase(t, "moving"), f.connect(t, 0, "root"), f.connect(t, 0, "root")
	c.mustRun(`CREATE TABLE source (seller_id INT, id INT, status INT, rating INT, note VARCHAR(1000), PRIMARY KEY (seller_id, id),
		KEY (seller_id, status, rating)) PARTITION BY KEY (seller_id)`)
	c.mustRun("CREATE TABLE target (id INT PRIMARY KEY)")
	for first := 0; first < rowCount; first += 1000 {
		c.mustRun(fmt.Sprintf(`INSERT INTO source WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 999)
			SELECT 1, %[1]d + i, 2, %[1]d + i, REPEAT('x', 1000) FROM n`, first))
	}
	copier.mustRun("SET hotsplit_insert_batch_rows = 100")
	for condition, move := range map[string]string{"status IN (1, 2)": "status = 1", "status = 2": "rating = -1"} {
		c.mustRun("UPDATE source SET status = 2, rating = id WHERE seller_id = 1")
		c.mustRun("DELETE FROM target")
		c.mustRun("INSERT INTO target VALUES (150)")
		holder.mustRun("BEGIN")
		holder.mustRun("DELETE FROM moving.target WHERE id = 150") // The second batch waits for it.
		result := make(chan error, 1)
		go func() {
			_, err := copier.run("INSERT INTO moving.target SELECT id FROM moving.source WHERE seller_id = 1 AND note <> '' AND " + condition)
			result <- err
		}()
		for len(result) == 0 && c.mustRun("SELECT COUNT(*) FROM target") != "101" {
			time.Sleep(10 * time.Millisecond)
		}
		c.mustRun(fmt.Sprintf("UPDATE source SET %s WHERE seller_id = 1 AND id = %d", move, rowCount-1))
		holder.mustRun("COMMIT")
		require.NoError(t, <-result)
		c.expect("SELECT COUNT(*) FROM target", fmt.Sprint(rowCount))
	}
}
