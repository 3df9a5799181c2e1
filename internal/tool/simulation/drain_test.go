package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Store 1 reaches the controllers but no other store. It leads nothing, so it looks like the best target.
func TestDrainEndsBesideAStoreThatItsPeersCannotReach(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { o.storeCount, o.partitionCount = 5, 20 }, func(s *scenario) {
		drained := s.getStore(2)
		defer s.cut(s.stores[:1], s.stores)()
		time.Sleep(3 * time.Second)
		s.workloads.stop()
		s.changeStore(drained, protocol.StoreAction_STORE_ACTION_DRAIN)
		s.changeStore(drained, protocol.StoreAction_STORE_ACTION_REMOVE)
		drained.loseDisk()
	})
}
