package controller_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestCheckReportsNothingBesideTruncations(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 2)
		request.GetCreateTable().Table.Indexes = []*protocol.Index{{Name: "by_amount", ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}}}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		// Slow calls make each check span several truncations, each of which drops the index's group.
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.From != "client" || frame.Method != protocol.MethodAdmin && frame.Method != protocol.MethodInspect {
				return false
			}
			frame.DeliverAfter(500 * time.Millisecond)
			return true
		})
		var isStopped atomic.Bool
		var truncations sync.WaitGroup
		defer truncations.Wait()
		defer isStopped.Store(true)
		truncations.Go(func() {
			for !isStopped.Load() && assert.NoError(c.t, c.changeSchema(newTruncateTable(c.getTable("orders").Table.Id))) {
				time.Sleep(200 * time.Millisecond)
			}
		})
		for range 3 {
			require.Empty(c.t, c.checkCluster().Problems)
		}
	})
}
