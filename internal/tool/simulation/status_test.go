package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// waitForStableStatus waits until isExpected has held for three seconds.
func (c *cluster) waitForStableStatus(description string, isExpected func(*protocol.ClusterStatus) bool) {
	lastMismatch := time.Now()
	waitUntil(description, 10*time.Second, func() error {
		ctx, cancel := newCallContext()
		defer cancel()
		status, err := c.control.GetStatus(ctx)
		if err != nil || !isExpected(status) {
			lastMismatch = time.Now()
		}
		if time.Since(lastMismatch) < 3*time.Second {
			return fmt.Errorf("%d partitions are under-replicated and %d unavailable", status.GetUnderReplicatedCount(), status.GetUnavailableCount())
		}
		return nil
	})
}

func (s *scenario) startControllers() {
	for _, n := range s.controllers {
		n.start()
	}
}

func isSnapshotOpening(frame simnet.Frame) bool { return getOpenedPartition(frame) != 0 }

// The last leader has lost its replica, so none of its reports mentions the partition.
func TestStatusListsAPartitionWithoutALeader(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		oldTables := s.getStore(4).disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 4, 1, 2)
		s.startControllers()
		waitUntil("report the leader", stepTimeout, s.checkHealth)
		s.intercept = isSnapshotOpening
		s.writeToOrphanLog(oldTables)
		expected := &protocol.UnavailablePartition{PartitionId: s.parentID, VoterStoreIds: []uint64{1, 2, 4}, WorkingStoreIds: []uint64{1, 2, 4}}
		s.waitForStableStatus("list the partition", func(status *protocol.ClusterStatus) bool {
			return status.UnavailableCount == 1 && proto.Equal(status.UnavailablePartitions[0], expected)
		})
	})
}

// runCatchUp requires the status to show that store 3 is catching up when delayCatchUp returns.
func runCatchUp(t *testing.T, delayCatchUp func(*scenario)) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeCount = 3 }, func(s *scenario) {
		s.workloads.stop()
		delayCatchUp(s)
		s.startControllers()
		s.waitForStableStatus("count the replica as absent", func(status *protocol.ClusterStatus) bool {
			return status.UnderReplicatedCount == 1 && status.UnavailableCount == 0 && status.Stores[2].LaggingCount == 1
		})
	})
}

func TestStatusShowsAVoterThatLacksEntries(t *testing.T) {
	runCatchUp(t, func(s *scenario) {
		s.dropMessages(isAppendTo("store3"))
		s.writeWatchedRow()
	})
}

// The partition is idle, so the leader's match index for store 3 is still the end of its log.
func TestStatusShowsAVoterThatLostItsReplica(t *testing.T) {
	runCatchUp(t, func(s *scenario) {
		s.rollBackThirdReplica()
		s.intercept = isSnapshotOpening
		s.getStore(3).start()
	})
}
