package simulation

import (
	"context"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Stores 1 and 2 refuse an insert, and forget that in a restart. Store 3 applies the entry only
// afterwards, and must not take the new leader's word that it found no duplicate key.
func TestLaggingFollowerRefusesADuplicateAfterItsPeersRestart(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.LogRetentionBytes = 1 << 20 }, func(s *scenario) {
		s.workloads.stop()
		s.dropMessages(isAppendTo("store3"))
		_, err := s.router.client.Mutate(context.Background(), s.router.newMutation(kvclient.Insert, s.watchedID, 0))
		if !sqlerror.HasCode(err, sqlerror.DuplicateKey) {
			failf("insert the watched row again: %v, expected a duplicate key", err)
		}
		s.insertOrders(20)
		for _, n := range s.stores[:2] {
			n.stopGracefully()
			n.start()
			waitUntil("restart "+n.name, stepTimeout, n.checkReady)
		}
		s.insertOrders(20)
		s.intercept = nil
		s.move(s.parentID, 3, 1, 2)
		s.waitForDirectRead(3)
	})
}
