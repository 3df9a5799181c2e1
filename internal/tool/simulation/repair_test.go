package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

// demotionTimeout bounds the time after a disk loss in which another restart needs the operator.
const demotionTimeout = 1500 * time.Millisecond

// runDiskLossDuringMerge starts a merge of two partitions that store 1 leads, and erases the
// disk of store 3 when delayMerge returns. Store 2 then restarts, and no operator acts.
func runDiskLossDuringMerge(t *testing.T, delayMerge func(c *cluster, startMerge func())) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.partitionCount = 2
		c := startCluster(options)
		var partitionIDs []uint64
		for _, partition := range c.listPartitions() {
			partitionID := partition.Route.Partition.PartitionId
			partitionIDs = append(partitionIDs, partitionID)
			requireSuccess("move the leader", c.changePartitions(newMoveRequest(partitionID, c.stores[0]), stepTimeout))
		}
		c.workloads.requireProgress()
		delayMerge(c, func() {
			go c.changePartitions(newMergeRequest(partitionIDs...), stepTimeout) //nolint:errcheck // The disk loss ends it.
		})
		c.stores[2].kill()
		c.intercept = nil
		c.stores[2].replaceDisk(simdisk.New())
		c.stores[2].start()
		waitUntil("demote store 3", demotionTimeout, func() error {
			for _, partitionID := range partitionIDs {
				route, _ := c.stores[0].getLocalRoute(partitionID)
				if member := route.Partition.FindReplicaOnStore(3); member != nil && member.Role != protocol.ReplicaRole_ROLE_LEARNER {
					return fmt.Errorf("it votes in %s", formatRoute(route))
				}
			}
			return nil
		})
		logf("store 3 is demoted")
		c.workloads.requireProgress()
		c.stores[1].kill()
		c.stores[1].start()
		c.verifyAndReport()
	})
}

// The merge waits for store 3 to catch up.
func TestRepairPreemptsAMerge(t *testing.T) {
	runDiskLossDuringMerge(t, func(c *cluster, startMerge func()) {
		c.dropMessages(isAppendTo("store3"))
		time.Sleep(300 * time.Millisecond)
		startMerge()
		time.Sleep(200 * time.Millisecond)
	})
}

// The statement's job has failed seven times, and waits 6.4 s before its last attempt.
func TestRepairDoesNotWaitForAManualJob(t *testing.T) {
	runDiskLossDuringMerge(t, func(c *cluster, startMerge func()) {
		heal := c.cut(c.stores[:1], c.stores[2:])
		time.Sleep(time.Second)
		startMerge()
		time.Sleep(7 * time.Second)
		heal()
	})
}

// The left partition has two voters, and its repair is still copying, when the merge starts.
func TestMergeKeepsTheLargerVoterCount(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		rightID := s.splitAtWatchedRow()
		s.move(s.parentID, 1, 2)
		held := s.holdFrames(isSnapshotOpening)
		time.AfterFunc(5*time.Second, held.release)
		s.startControllers()
		defer runInBackground(func() {
			if route := s.findLeader(rightID); route != nil && len(route.Partition.ListVoterStoreIDs()) < 3 {
				failf("the merge has removed a voter: %s", formatRoute(route))
			}
		})()
		waitUntil("merge", stepTimeout, func() error { return s.changePartitions(newMergeRequest(s.parentID, rightID), stepTimeout) })
	})
}

// The partition has two voters, and its repair is still copying, when its leader is moved.
func TestManualMoveWaitsForARepair(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.move(s.parentID, 1, 2)
		held := s.holdFrames(isSnapshotOpening)
		s.startControllers()
		held.waitForFrame()
		time.AfterFunc(time.Second, held.release)
		requireSuccess("move the leader", s.changePartitions(newMoveRequest(s.parentID, s.getStore(2)), stepTimeout))
		if route := s.waitForLeader(s.parentID); len(route.Partition.ListVoterStoreIDs()) != 3 {
			failf("the move has cancelled the repair: %s", formatRoute(route))
		}
	})
}

// Store 3 is dead, and its repair is still copying to store 4, when it returns with an empty disk.
func TestDemotionDoesNotWaitForACopy(t *testing.T) {
	runWithControllers(t, 2, func(o *clusterOptions) { shortenDeadTimeout(o); o.storeCount = 4 }, func(s *scenario) {
		s.move(s.parentID, 1, 2, 3)
		held := s.holdFrames(isSnapshotChunk)
		s.getStore(3).loseDisk()
		held.waitForFrame()
		time.Sleep(time.Second) // A heartbeat tells the controller of the learner.
		learnerID := s.waitForLeader(s.parentID).Partition.FindReplicaOnStore(4).GetReplicaId()
		s.getStore(3).start()
		// The leader works on the last request of the cancelled move for up to a second.
		waitUntil("demote store 3", time.Second+demotionTimeout, func() error {
			if route := s.waitForLeader(s.parentID); route.Partition.IsJoint() || slices.Contains(route.Partition.ListVoterStoreIDs(), 3) {
				return fmt.Errorf("it votes in %s", formatRoute(route))
			}
			return nil
		})
		held.release()
		s.waitForVoters(3)
		if route := s.waitForLeader(s.parentID); route.Partition.FindReplica(learnerID) == nil {
			failf("the demotion has removed learner %d: %s", learnerID, formatRoute(route))
		}
	})
}
