package txn

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// Rows of both pieces change before each request, as they do between the slow rounds of saturated stores.
func TestListEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout, maxListCount = 300 * time.Millisecond, 50
	store, _ := newListFixture(t, 100, 2)
	client := store.newClient(kvclient.Config{Timeout: timeout})
	defer store.setReadHook(nil)
	knownissue.Expect(t, "list_outlasts_timeout", func() error {
		for range maxListCount { // A list that sees no change in time ends as it should.
			var hasLatePin atomic.Bool
			deadline := time.Now().Add(timeout)
			store.setReadHook(func(request *protocol.ReadRequest) {
				if usesSnapshot(request) {
					hasLatePin.Store(time.Now().After(deadline))
					return
				}
				for id := int64(90); id < 100; id++ {
					store.mutateLocked(listedTable.newMutation(kvclient.Update, order{0, id, 0, 0, 1}))
				}
			})
			err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
				_, err := listedTable.collectOrders(client.Scan(ctx, newList(listedTable.Primary, 10)))
				return err
			})
			if hasLatePin.Load() {
				return knownissue.NewViolation("the list used a snapshot after its timeout of %v, and returned the error %v", timeout, err)
			}
		}
		return nil
	})
}
