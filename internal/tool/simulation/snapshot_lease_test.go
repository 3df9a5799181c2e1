package simulation

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// The leadership passes on before the snapshot's first renewal, and the new leader writes the row.
func TestSnapshotOutlastsEarlyLeaderChange(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func() {
		// The workloads' snapshots would start the history.
		s := &scenario{cluster: startCluster(newDefaultOptions()), watchedID: rowID{table: "counters", seller: hotSeller, id: -1}}
		s.router, s.parentID = s.routers[0].current.router, s.listPartitions()[0].Route.Partition.PartitionId
		s.move(s.parentID, 1, 2, 3)
		s.writeWatchedRow()
		transaction, known, expected := s.router.client.Begin(), s.router.watcher.Get(), s.acknowledgedValue
		defer transaction.Rollback()
		readRow := func(id rowID) (value int64) {
			requireSuccess("read the snapshot", transaction.RunSnapshotQuery(context.Background(), known, func(ctx context.Context, _ *scan.ReadSet) (err error) {
				value, err = s.router.readValue(queryExecutor{transaction, ctx}, id)
				return err
			}))
			return value
		}
		if rand.IntN(2) == 0 {
			requireSuccess("take the snapshot", transaction.TakeSnapshot(context.Background(), known))
		}
		otherID := s.watchedID
		otherID.id++
		readRow(otherID)
		s.move(s.parentID, 2, 1, 3)
		s.writeWatchedRow()
		if actual := readRow(s.watchedID); actual != expected {
			failf("the snapshot has value %d, expected %d", actual, expected)
		}
	})
}
