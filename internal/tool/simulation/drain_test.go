package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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
	const symptom = "the cut-off store keeps its voter"
	t.Parallel()
	output, err := runSeed(t, *firstSeed, func() {
		options := newDefaultOptions()
		shortenDeadTimeout(&options)
		options.storeCount = 4
		s := newScenario(options)
		s.workloads.stop()
		s.move(s.parentID, 2, 3, 1)
		s.cut(s.stores[:1], s.stores)
		time.Sleep(3 * time.Second)
		s.writeWatchedRow()
		time.Sleep(3 * time.Duration(options.settings.StoreDeadTimeoutNanoseconds))
		if s.findLeader(s.parentID).Partition.FindReplicaOnStore(1) != nil {
			failf(symptom)
		}
	})
	knownissue.Expect(t, "cut_off_store_keeps_voters", func() error {
		if strings.Contains(output, symptom) {
			return knownissue.NewViolation(symptom)
		}
		return err
	})
}
