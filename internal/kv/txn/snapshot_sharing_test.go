package txn

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A second query arrives while the store answers one round of the first. Only an early one may share its snapshot.
func TestConcurrentQueriesShareOnlyCurrentSnapshot(t *testing.T) {
	t.Parallel()
	countSnapshots := func(arrivalRound int) int {
		store, client := newListFixture(t, 10, 1)
		takeSnapshot := func() {
			must(client.TakeGroupSnapshot(t.Context(), []*protocol.TableGroup{{Id: listedTable.Table.GroupId}})).Release()
		}
		var queries sync.WaitGroup
		roundCount := 0
		store.setReadHook(func(*protocol.ReadRequest) {
			if roundCount++; roundCount == arrivalRound {
				queries.Go(takeSnapshot)
				time.Sleep(10 * time.Millisecond)
			}
		})
		takeSnapshot()
		queries.Wait()
		return store.countSnapshots()
	}
	// On a busy machine the second query can start after the sleep.
	waitUntil(t, "a query shares a snapshot", func() bool { return countSnapshots(1) == 1 })
	for range 5 {
		require.Greater(t, countSnapshots(2), 1)
	}
}
