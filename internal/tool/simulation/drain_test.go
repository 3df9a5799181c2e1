package simulation

import (
	"slices"
	"strings"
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

// Store 1 reaches the controllers but no other store, and the fourth store is a spare.
func TestVotersOnAStoreThatItsPeersCannotReachAreReplaced(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { shortenDeadTimeout(o); o.storeCount = 4 }, func(s *scenario) {
		s.workloads.stop()
		s.move(s.parentID, 2, 3, 1)
		defer s.cut(s.stores[:1], s.stores)()
		time.Sleep(3 * time.Second)
		s.writeWatchedRow()
		time.Sleep(3 * time.Duration(s.options.settings.StoreDeadTimeoutNanoseconds))
		if route := s.waitForLeader(s.parentID); slices.Contains(route.Partition.ListVoterStoreIDs(), 1) {
			failf("the cut-off store keeps its voter: %s", formatRoute(route))
		}
		s.getStore(2).kill()
		s.writeWatchedRow()
	})
}

// Each store reaches the controllers and no other store, so none is a better place for a replica.
func TestStoresThatAreAllCutOffAreNotIsolated(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { shortenDeadTimeout(o); o.storeCount, o.partitionCount = 4, 8 }, func(s *scenario) {
		s.workloads.stop()
		heal := s.cut(s.stores, s.stores)
		time.Sleep(3 * time.Duration(s.options.settings.StoreDeadTimeoutNanoseconds))
		ctx, cancel := newCallContext()
		defer cancel()
		events, err := s.control.ListEvents(ctx, &protocol.ListEventsRequest{})
		requireSuccess("list the events", err)
		for _, event := range events {
			if strings.Contains(event.Description, "cannot reach") {
				failf("unexpected event: %s", event.Description)
			}
		}
		heal()
	})
}
