package kvclient

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The store ignores holds, and rows of both pieces change before each request.
func TestListThatWritesDelayUntilTimeoutAsksForSnapshot(t *testing.T) {
	t.Parallel()
	store, _ := newListFixture(t, 100, 2)
	client := store.newClient(Config{Timeout: 300 * time.Millisecond})
	client.version.Raise(clusterversion.Latest)
	store.setReadHook(func(*protocol.ReadRequest) {
		for id := int64(90); id < 100; id++ {
			store.mutateLocked(listedTable.newMutation(Update, order{0, id, 0, 0, 1}))
		}
	})
	waitUntil(t, "a list sees a change before its timeout", func() bool {
		reads := &ReadSet{client: client}
		reads.requiresSnapshot = true
		_, err := listedTable.collectOrders(client.Scan(reads.Attach(t.Context()), newList(listedTable.Primary, 10)))
		require.Error(t, err)
		return errors.Is(err, errNewSnapshot) && reads.IsAbandoned()
	})
	store.setReadHook(nil)
}
