package txn

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// The store ignores holds, and rows of both pieces change before each request.
func TestListThatWritesDelayUntilTimeoutAsksForSnapshot(t *testing.T) {
	t.Parallel()
	store, _ := newListFixture(t, 100, 2)
	requireListAsksForSnapshot(t, store, store.newClient(kvclient.Config{Timeout: 300 * time.Millisecond}))
}

// A list of over 32 pieces runs only at relays, which have the default timeout.
// Its first rounds must end within that, so it does not share the CPUs with the parallel tests.
func TestRelayedListThatWritesDelayUntilTimeoutAsksForSnapshot(t *testing.T) {
	store, _ := newListFixture(t, 100, 40)
	client := store.newClient(kvclient.Config{Timeout: 1900 * time.Millisecond})
	relay := scan.NewListRelay(client.Config.Pool, time.Now, 1<<30)
	defer relay.Close()
	transport.HandleUnary(store.server, protocol.MethodRelayList, relay.ServeList)
	runList(t, client, newList(listedTable.Primary, 10)) // The client learns the routes.
	requireListAsksForSnapshot(t, store, client)
}

func requireListAsksForSnapshot(t *testing.T, store *fakeStore, client *Client) {
	store.setReadHook(func(*protocol.ReadRequest) {
		for id := int64(90); id < 100; id++ {
			store.mutateLocked(listedTable.newMutation(kvclient.Update, order{0, id, 0, 0, 1}))
		}
	})
	waitUntil(t, "a list sees a change before its timeout", func() bool {
		var asksForSnapshot bool
		ctx, cancel := context.WithCancel(t.Context())
		_ = client.RunQuery(ctx, func(ctx context.Context, reads *scan.ReadSet) error {
			defer cancel()
			_, err := listedTable.collectOrders(client.Scan(ctx, newList(listedTable.Primary, 10)))
			require.Error(t, err)
			asksForSnapshot = reads.IsAbandoned()
			return err
		})
		return asksForSnapshot
	})
	store.setReadHook(nil)
}
