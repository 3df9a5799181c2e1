package simulation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The seller grows slowly, so only its size can split it. A store restarts meanwhile.
func TestLargeValueIsSpreadWithoutLoad(t *testing.T) {
	const storeCount = 6
	t.Parallel()
	runSeeds(t, 1, func() {
		options, spreadValueBytes := newDefaultOptions(), uint64(16<<10)
		options.storeCount, options.settings.SpreadValueBytes = storeCount, &spreadValueBytes
		c := startCluster(options)
		r := c.routers[0].current.router
		for order := range int64(400) {
			mutation := r.newMutation(kvclient.Replace, rowID{"counters", saleSeller, -100 - order, 0}, 127)
			_, err := r.client.Mutate(context.Background(), mutation)
			requireSuccess("load the rows", err)
		}
		time.Sleep(rand.N(3 * time.Second))
		restarted := chooseOne(c.stores...)
		restarted.kill()
		restarted.start()

		prefix := c.schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(saleSeller)})
		waitUntil("spread the seller", recoveryTimeout, func() error {
			leaders := map[uint64]bool{}
			for _, status := range c.listPartitions() {
				if bytes.HasPrefix(status.Route.Partition.Start, prefix) {
					leaders[status.Route.LeaderStoreId] = true
				}
			}
			if delete(leaders, 0); len(leaders) < storeCount {
				return fmt.Errorf("%d stores lead a piece, expected %d", len(leaders), storeCount)
			}
			return nil
		})
		c.verifyAndReport()
	})
}
