package controller_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// Each reader's commit holds its shared locks for a round trip, and the readers start at even intervals.
func TestOverlappingReadersBesideAWriter(t *testing.T) {
	const readerCount, latency = 12, 20 * time.Millisecond
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 1), c.createArchive()
		rows := []kvclient.Mutation{c.newMutation(kvclient.Replace, orders, 1, 1), c.newMutation(kvclient.Replace, archive, 1, 1)}
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.Method != protocol.MethodWrite {
				return false
			}
			frame.DeliverAfter(latency)
			return true
		})
		_, err := c.rows.Mutate(c.ctx, rows...)
		require.NoError(c.t, err, "the write without readers")

		var isStopped atomic.Bool
		var readers sync.WaitGroup
		defer readers.Wait()
		defer isStopped.Store(true)
		for range readerCount {
			readers.Go(func() {
				for !isStopped.Load() {
					transaction := c.rows.Begin()
					// The writer may abort a reader, which then starts again.
					for _, row := range rows {
						_, _ = transaction.Get(c.ctx, row.Schema, row.Key)
					}
					_ = transaction.Commit(c.ctx)
					time.Sleep(time.Millisecond)
				}
			})
			time.Sleep(latency / 2)
		}
		knownissue.Expect(c.t, "read_transactions_starve_writers", func() error {
			_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.Replace, orders, 1, 2), c.newMutation(kvclient.Replace, archive, 1, 2))
			if sqlerror.HasCode(err, sqlerror.Retryable) {
				return knownissue.NewViolation("transactions that only read kept a write from committing: %v", err)
			}
			return err
		})
	})
}
