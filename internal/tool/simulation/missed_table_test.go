package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// Store 3 receives the new partitions by snapshot. It need not wait for a report from the lost disk.
func TestTableThatAStoreMissedSurvivesALostDisk(t *testing.T) {
	runWithControllers(t, 2, func(options *clusterOptions) { options.storeCount = 3 }, func(s *scenario) {
		time.Sleep(time.Second)
		heal := s.isolate(s.getStore(3))
		s.createMissedTable()
		lost := s.getStore(2)
		lost.kill()
		lost.replaceDisk(simdisk.New())
		s.network.ResetConnections("store3") // The creation must not arrive later.
		heal()
		lost.start()
		waitUntil("replace the lost replicas", recoveryTimeout, s.checkReplication)
	})
}

// failOverMissedTable creates a table during an outage of store 3, which catches up while all controllers
// are down. It reports whether the table has a leader after store 2 has been killed.
func (s *scenario) failOverMissedTable(startOutage func(*node) (endOutage func())) bool {
	s.workloads.stop()
	time.Sleep(time.Second)
	endOutage := startOutage(s.getStore(3))
	partitionID := s.createMissedTable()
	for _, n := range s.controllers {
		n.kill()
	}
	s.network.ResetConnections("store3") // The creation must not arrive later.
	endOutage()
	time.Sleep(stepTimeout)
	s.getStore(2).kill()
	time.Sleep(stepTimeout)
	return s.findLeader(partitionID) != nil
}

func TestTableThatARunningStoreMissedFailsOverWithoutControllers(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		if !s.failOverMissedTable(s.isolate) {
			failf("the new table has no leader")
		}
	})
}

func TestTableThatAStoppedStoreMissedFailsOverWithoutControllers(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		killStore := func(n *node) func() {
			n.kill()
			return func() { n.start() }
		}
		if !newScenario(newDefaultOptions()).failOverMissedTable(killStore) {
			failf("the new table has no leader")
		}
	})
}

// createMissedTable creates a table, and returns the id of its partition, which is the highest on store 1.
func (s *scenario) createMissedTable() (partitionID uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	create := &protocol.ChangeSchemaRequest_CreateTable{CreateTable: &protocol.CreateTable{Table: newTable("missed")}}
	requireSuccess("create the table", s.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: create}))
	const maxPartitionID = 1000
	for candidateID := range uint64(maxPartitionID) {
		if route, _ := s.getStore(1).getLocalRoute(candidateID); route != nil {
			partitionID = candidateID
		}
	}
	return partitionID
}

// Store 4 learns the next partition id before it receives an older partition, whose writes its disk has lost.
func TestOlderPartitionRecoversAfterASnapshot(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		fourth := s.getStore(4)
		s.workloads.stop()
		oldDisk := fourth.disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 1, 2, 4)
		time.Sleep(time.Second)
		s.dropMessages(isAppendTo("store2"))
		s.writeWatchedRow()
		s.getStore(1).kill()
		fourth.kill()
		s.intercept = isRaftTo("store4")
		s.startControllers()
		fourth.replaceDisk(oldDisk)
		fourth.start()
		time.Sleep(3 * time.Second)
		s.intercept = nil
		waitFor("install the partition on store 4", func() bool {
			route, _ := fourth.getLocalRoute(s.parentID)
			return route != nil
		})
		s.readDirectly(5*time.Second, 2, 4)
	})
}

// runMissedTable creates a table when store 3 has been killed for outage. Store 3 restarts with
// its disk and its restart marker, but only after store 2 is lost. No operator acts.
func runMissedTable(t *testing.T, outage time.Duration) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.getStore(3).kill()
		time.Sleep(outage)
		s.createMissedTable()
		s.getStore(2).loseDisk()
		s.getStore(3).start()
		s.writeWatchedRow()
		s.workloads.stop()
		time.Sleep(stepTimeout)
		ctx, cancel := newCallContext()
		defer cancel()
		status, err := s.control.GetStatus(ctx)
		if requireSuccess("get the status", err); status.UnavailableCount > 0 {
			failf("the new table waits for the lost store")
		}
	})
}

func TestTableThatARestartedStoreMissedSurvivesALostDisk(t *testing.T) { runMissedTable(t, 0) }
func TestTableCreatedBesideADownStoreSurvivesALostDisk(t *testing.T) {
	runMissedTable(t, 5*time.Second)
}

// Store 3 becomes the new partition's learner, and the controllers cannot promote it at first.
func TestStoreThatMissedATableIsReadyOnlyAfterItsPromotion(t *testing.T) {
	runWithControllers(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		third := s.getStore(3)
		third.stopGracefully()
		partitionID := s.createMissedTable()
		heal := s.cut(s.controllers, s.stores)
		third.start()
		waitFor("install the partition on store 3", func() bool {
			route, _ := third.getLocalRoute(partitionID)
			return route != nil
		})
		// The leader may still finish a promotion that it received before the cut.
		for start := time.Now(); time.Since(start) <= 3*time.Second; time.Sleep(10 * time.Millisecond) {
			isReady := third.checkReady() == nil
			if route, _ := third.getLocalRoute(partitionID); isReady && route.Partition.FindReplicaOnStore(3).Role == protocol.ReplicaRole_ROLE_LEARNER {
				failf("%s is ready before its promotion: %s", third.name, formatRoute(route))
			}
		}
		heal()
		waitUntil("promote store 3", recoveryTimeout, third.checkReady)
	})
}

// Store 3 is killed with entries that it does not know to be committed, and needs snapshots of the parent and the child.
func TestSplitThatARestartedStoreMissedSurvivesALostDisk(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		time.Sleep(time.Second)
		s.intercept = func(frame simnet.Frame) bool {
			return frame.To == "store3" && hasMessage(frame, func(m *protocol.RaftMessage) bool { return len(m.Entries) == 0 })
		}
		s.writeWatchedRow()
		time.Sleep(100 * time.Millisecond)
		s.getStore(3).kill()
		s.intercept = nil
		s.move(s.parentID, 2, 1, 3) // A new leader does not know which entries store 3 has.
		s.move(s.parentID, 1, 2, 3)
		s.outrunLog()
		s.splitAtWatchedRow()
		s.outrunLog()
		restore := s.getStore(2).cutPower()
		s.getStore(3).start()
		s.writeWatchedRow()
		restore()
	})
}

// The child has no write after store 3 has copied it.
func TestIdleCopySurvivesARebootWithoutControllers(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		third := s.getStore(3)
		third.kill()
		s.outrunLog()
		childID := s.splitAtWatchedRow()
		s.outrunLog()
		third.start()
		waitFor("install the child on store 3", func() bool {
			route, _ := third.getLocalRoute(childID)
			return route != nil
		})
		time.Sleep(3 * time.Second)
		restores := []func(){s.getStore(1).cutPower(), s.getStore(2).cutPower(), third.cutPower()}
		for _, restore := range restores {
			restore()
		}
		s.writeWatchedRow()
	})
}

// Store 3 restarts once more between the snapshots of the parent and of the child.
func TestMissedSplitSurvivesASecondRestartAndALostDisk(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		s := startScenario(newDefaultOptions())
		s.workloads.stop()
		third := s.getStore(3)
		third.kill()
		s.outrunLog()
		childID := s.splitAtWatchedRow()
		s.outrunLog()
		s.intercept = func(frame simnet.Frame) bool { return getOpenedPartition(frame) == childID }
		third.start()
		waitFor("install the parent on store 3", func() bool {
			route, _ := third.getLocalRoute(s.parentID)
			return route != nil && !route.Partition.ContainsKey(s.getWatchedBoundary())
		})
		third.kill()
		s.getStore(2).loseDisk()
		s.intercept = nil
		third.start()
		if time.Sleep(stepTimeout); s.tryWriteWatchedRow() != nil {
			failf("the child waits for the lost store")
		}
	})
}
