package changefeed

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestLargeTransactionsArriveWhole(t *testing.T) {
	t.Parallel()
	testLargeTransactions(t, startSmallFixture(t))
}

// deleteFiles repeats its statement after a timeout. That sends only keys, so its timeout does not grow with the rows' size.
func (f *fixture) deleteFiles(rowCount int64) {
	f.t.Helper()
	mayHaveCommitted := false
	clustertest.WaitUntil(f.t, waitTimeout, func() error {
		result, err := f.db.Exec("DELETE FROM files")
		isUnknown := errors.Is(err, &mysql.MySQLError{Number: uint16(sqlerror.OutcomeUnknown)})
		if isUnknown || errors.Is(err, &mysql.MySQLError{Number: uint16(sqlerror.Retryable)}) {
			f.t.Logf("DELETE: %v", err)
			mayHaveCommitted = mayHaveCommitted || isUnknown
			return err
		}
		require.NoError(f.t, err)
		deletedCount, err := result.RowsAffected()
		require.NoError(f.t, err)
		require.True(f.t, deletedCount == rowCount || mayHaveCommitted, "deleted %d rows, expected %d", deletedCount, rowCount)
		return nil
	})
}

// The backlog exceeds a segment, and each transaction exceeds a record, a page, a read of blocks and a rows event.
func testLargeTransactions(t *testing.T, f *fixture) {
	const rowCount = 14
	content := make([]byte, 1_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	f.Execute(f.db, "CREATE TABLE files (id INT PRIMARY KEY, version INT NOT NULL, content LONGBLOB) PARTITION BY KEY (id) PARTITIONS 3")
	start := f.readStatus(f.db)
	f.Collectors[0].Kill()
	var arguments []any
	for id := range rowCount {
		arguments = append(arguments, id, content)
	}
	_, err := f.db.Exec("INSERT INTO files VALUES (?, 0, ?)"+strings.Repeat(", (?, 0, ?)", rowCount-1), arguments...)
	require.NoError(t, err)
	f.Execute(f.db, "UPDATE files SET version = 1")
	f.deleteFiles(rowCount)
	f.Restart(f.Collectors[0])
	require.Equal(t, countTransactions(start)+3, countTransactions(f.readStatus(f.db)))

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	syncer := f.newSyncer(0, "root")
	defer syncer.Close()
	streamer, err := startSync(syncer, start, true)
	require.NoError(t, err)
	var imageCounts []int
	files := map[string]bool{}
	for file, imageCount := "", 0; len(imageCounts) < 3; {
		event, err := streamer.GetEvent(ctx)
		require.NoError(t, err)
		switch body := event.Event.(type) {
		case *replication.RotateEvent:
			file = string(body.NextLogName)
		case *replication.RowsEvent:
			for _, row := range body.Rows {
				require.True(t, bytes.Equal(content, row[2].([]byte)))
				imageCount++
			}
		case *replication.XIDEvent:
			imageCounts, imageCount, files[file] = append(imageCounts, imageCount), 0, true
		}
	}
	require.Equal(t, []int{rowCount, 2 * rowCount, rowCount}, imageCounts)
	require.Greater(t, len(files), 1, "one segment has the whole backlog")
}
