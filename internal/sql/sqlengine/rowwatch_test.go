package sqlengine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// The inserted keys are twice what a store keeps for a watch, and nobody asks for them meanwhile.
func TestWatchOutlastsItsCapacity(t *testing.T) {
	const batchCount, batchRowCount = 5, 400
	f, network := startFixture(t), &hookedNetwork{}
	writer := f.connectToNewDatabase(t, "watched")
	writer.mustRun("CREATE TABLE logs (id INT, name VARBINARY(1000), PRIMARY KEY (id, name)) PARTITION BY KEY (id) PARTITIONS 1")
	engine := f.startEngineWith(t, network, time.Minute)
	snapshot, _ := engine.tryRefresh(t.Context())
	schema, transaction := snapshot.GetTable("watched", "logs"), engine.kv.Begin()
	defer transaction.Rollback()
	watch, err := transaction.StartWatch(t.Context(), schema, [][]byte{hashvector.AppendGroupPrefix(nil, schema.Table.GroupId)}, nil)
	require.NoError(t, err)
	defer watch.Close()

	for batch := range batchCount {
		writer.mustRun("INSERT INTO logs VALUES " + formatList(batchRowCount, func(index int) string {
			return fmt.Sprintf("(%d, REPEAT('x', 1000))", batch*batchRowCount+index)
		}))
		polled := make(chan struct{})
		network.replaceHooks(requestHook{isWatchPoll, func() {}}, requestHook{isWatchPoll, func() { close(polled) }})
		select {
		case <-polled:
		case <-time.After(time.Minute):
			t.Fatal("the watch is not polled")
		}
	}
	rowCount := 0
	isBehind, err := watch.VisitChanges(t.Context(), func(rows []scan.Row) error {
		rowCount += len(rows)
		return nil
	})
	require.NoError(t, err)
	require.False(t, isBehind, "the watch was lost")
	require.Equal(t, batchCount*batchRowCount, rowCount)
}
