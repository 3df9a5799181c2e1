package changefeed

import (
	"context"
	"fmt"
	"testing"

	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/stretchr/testify/require"
)

// The backlog exceeds a segment, and each transaction exceeds a record, a page and a rows event.
func TestLargeTransactionsArriveWhole(t *testing.T) {
	t.Parallel()
	const rowCount, rowBytes = 14, 1_000_000
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE files (id INT PRIMARY KEY, version INT NOT NULL, content LONGBLOB) PARTITION BY KEY (id) PARTITIONS 3")
	start := f.readStatus(f.db)
	f.Collectors[0].Kill()
	insert := "INSERT INTO files VALUES "
	for id := range rowCount {
		insert += fmt.Sprintf("(%d, 0, REPEAT('x', %d)),", id, rowBytes)
	}
	f.Execute(f.db, insert[:len(insert)-1], "UPDATE files SET version = 1", "DELETE FROM files")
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
				require.Len(t, row[2], rowBytes)
				imageCount++
			}
		case *replication.XIDEvent:
			imageCounts, imageCount, files[file] = append(imageCounts, imageCount), 0, true
		}
	}
	require.Equal(t, []int{rowCount, 2 * rowCount, rowCount}, imageCounts)
	require.Greater(t, len(files), 1, "one segment has the whole backlog")
}
