package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// cutAllStores uses one survivalRate, because a replica that keeps a write would
// hide its loss on the others.
func (s *scenario) cutAllStores(survivalRate float64) {
	var restores []func()
	for _, n := range s.stores {
		restores = append(restores, n.cutPowerKeeping(survivalRate))
	}
	combineFunctions(restores...)()
	s.readDirectly(time.Second, 1, 2, 3, 4)
	s.waitForLeader(s.parentID)
}

func TestLogKeepsUnflushedWrites(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.LogFlushBytes = 1 << 30 }, func(s *scenario) {
		s.workloads.stop()
		s.writeWatchedRow()
		time.Sleep(25 * time.Second) // Stores try to truncate their logs, but do not flush.
		s.cutAllStores(0)
	})
}

// The parent cannot replay its split until store 3 returns. Until then the child's
// log has no replica, and is the only copy of the child's writes.
func TestChildLogOutlastsLongOutage(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.LogFlushBytes = 1 << 30 }, func(s *scenario) {
		s.workloads.stop()
		s.splitAtWatchedRow()
		restoreThird := s.getStore(3).cutPowerKeeping(0)
		s.writeWatchedRow()
		combineFunctions(s.getStore(1).cutPowerKeeping(0), s.getStore(2).cutPowerKeeping(0))()
		time.Sleep(11 * time.Minute)
		restoreThird()
		s.waitForDirectRead(1, 2, 3)
	})
}

func TestPowerLossOnAllReplicasKeepsAcknowledgedWrites(t *testing.T) {
	runScenario(t, 2, func(o *clusterOptions) { o.syncDelay = 3 * time.Millisecond }, func(s *scenario) {
		for range 8 {
			s.insertOrders(rand.IntN(10))
			if rand.IntN(2) == 0 {
				s.move(s.parentID, chooseOne([]uint64{1, 2, 3}, []uint64{4, 3, 2}, []uint64{1, 4, 2})...)
			}
			s.writeWatchedRow()
			s.cutAllStores(drawSurvivalRate())
		}
	})
}

func TestDamagedReplicaIsPushedToLead(t *testing.T) {
	runSeeds(t, 4, func() {
		options := newDefaultOptions()
		options.storeCount = 4
		c := startCluster(options)
		c.workloads.start(20 * time.Millisecond)
		time.Sleep(3 * time.Second)
		damaged := c.stores[rand.IntN(3)]
		damaged.kill()
		damaged.damageFile(chooseOne(".sst", ".segment"))
		damaged.start()
		waitUntil("give the damaged store the leadership", recoveryTimeout, func() error {
			ctx, cancel := newCallContext()
			defer cancel()
			partitions, err := c.control.ListPartitions(ctx, c.schema.Table.GroupId)
			if err != nil {
				return err
			}
			return c.changePartitions(newMoveRequest(partitions[0].Route.Partition.PartitionId, damaged), callTimeout)
		})
		c.verifyAndReport()
	})
}

// runForgetfulDisk commits writes on stores 1 and 2 only, gives store 1 the disk
// that createDisk returned beforehand, and cuts off store 2.
func runForgetfulDisk(t *testing.T, createDisk func(*scenario) *simdisk.Disk) {
	runScenario(t, 1, nil, func(s *scenario) {
		disk := createDisk(s)
		healThird := s.isolate(s.getStore(3))
		s.insertOrders(10)
		s.writeWatchedRow()
		healSecond := s.isolate(s.getStore(2))
		first := s.getStore(1)
		first.kill()
		first.isDamaged = true // A copy of another store's disk is refused.
		first.replaceDisk(disk)
		s.network.ResetConnections("store3") // The writes in flight must not arrive later.
		first.start()
		healThird()
		s.startControllers()
		s.readDirectly(8*time.Second, 1, 3)
		if s.tryWriteWatchedRow() == nil {
			failf("stores 1 and 3 accepted a write without the writes that only store 2 has")
		}
		healSecond()
	})
}

func TestRolledBackDiskServesNothing(t *testing.T) {
	runForgetfulDisk(t, func(s *scenario) *simdisk.Disk { return s.getStore(1).disk.CloneAfterPowerLoss(0) })
}

func TestEmptyDiskServesNothing(t *testing.T) {
	runForgetfulDisk(t, func(*scenario) *simdisk.Disk { return simdisk.New() })
}

func TestClonedDiskServesNothing(t *testing.T) {
	runForgetfulDisk(t, func(s *scenario) *simdisk.Disk { return s.getStore(3).disk.CloneAfterPowerLoss(0) })
}

// As above, but store 2 starts on an empty directory by mistake. Its own disk is
// intact and has the only copy of the writes, so the others must wait for it.
func TestEmptyNodeAtAPeersAddressEndsNoWait(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		first, second := s.getStore(1), s.getStore(2)
		oldDisk := first.disk.CloneAfterPowerLoss(0)
		heal := s.isolate(s.getStore(3))
		s.writeWatchedRow()
		first.kill()
		second.kill()
		s.network.ResetConnections("store3") // The writes in flight must not arrive later.
		heal()
		ownDisk := second.disk
		first.replaceDisk(oldDisk)
		second.replaceDisk(simdisk.New())
		for _, n := range s.listServers() {
			n.start()
		}
		s.readDirectly(15*time.Second, 1, 3)
		second.kill()
		second.replaceDisk(ownDisk)
		second.start()
		s.waitForDirectRead(1, 2, 3)
	})
}

// Store 3 has not restarted, so neither the parent nor the child waits for a report from store 2.
func TestSnapshotRestoresQuorumWhileAPeerIsDown(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		heal := s.isolate(s.getStore(3))
		s.outrunLog()
		s.splitAtWatchedRow()
		s.outrunLog()
		restore := s.getStore(2).cutPower()
		heal()
		s.writeWatchedRow()
		waitUntil("commit an entry of the parent", stepTimeout, func() error { return s.tryAdminister(s.parentID, newChecksumRequest()) })
		restore()
	})
}

// Store 3 misses a split and its removal from the parent, so no snapshot replaces its parent replica.
func TestChildOfARemovedParentRestoresQuorum(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		heal := s.isolate(s.getStore(3))
		s.splitAtWatchedRow()
		s.move(s.parentID, 1, 2, 4)
		restore := s.getStore(2).cutPower()
		s.network.ResetConnections("store3") // The split must not arrive later.
		heal()
		s.writeWatchedRow()
		restore()
	})
}

// As above, but the parent is then merged away, so no descriptor of it tells store 3 of its removal.
func TestChildOfAMergedParentRestoresQuorum(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		leftID, boundary := s.parentID, s.getWatchedBoundary()
		middleID := s.split(boundary[:len(boundary)-2])[0]
		time.Sleep(time.Second)
		s.intercept = isRaftTo("store3")
		s.parentID = middleID
		s.splitAtWatchedRow()
		s.parentID = leftID
		s.move(leftID, 1, 2, 4)
		s.move(middleID, 1, 2, 4)
		s.merge(middleID)
		restore := s.getStore(2).cutPower()
		time.Sleep(time.Second)
		s.intercept = nil
		s.writeWatchedRow()
		restore()
	})
}

// The old disk of store 3 precedes a split and its removal from the parent. Only stores 1 and 3
// had the child's last write, so the child must wait for store 1.
func TestChildOfARolledBackParentRecovers(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		third := s.getStore(3)
		oldDisk := third.disk.CloneAfterPowerLoss(0)
		childID := s.splitAtWatchedRow()
		s.move(childID, 1, 2, 3)
		s.move(s.parentID, 2, 1, 4)
		s.dropMessages(isAppendTo("store2"))
		s.writeWatchedRow()
		s.getStore(1).kill()
		third.kill()
		s.intercept = nil
		third.replaceDisk(oldDisk)
		third.start()
		waitFor("install the child on store 3", func() bool {
			route, _ := third.getLocalRoute(childID)
			return route != nil
		})
		s.readDirectly(5*time.Second, 2, 3)
	})
}

// The old disk's descriptor does not name the leader, and no write wakes that leader.
func TestOldDiskCatchesUpWithAnIdleLeaderThatItDoesNotKnow(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		third := s.getStore(3)
		oldDisk := third.disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 4, 2, 3)
		time.Sleep(time.Second)
		third.kill()
		third.replaceDisk(oldDisk)
		// The leader's heartbeats after the restart reach a replica that still waits.
		s.intercept = func(frame simnet.Frame) bool { return frame.From == "store2" && frame.To == "store3" }
		third.start()
		time.Sleep(2 * time.Second)
		s.intercept = nil
		waitFor("catch up", func() bool {
			route, _ := third.getLocalRoute(s.parentID)
			return route.GetLeaderStoreId() == 4 && route.Partition.FindReplicaOnStore(4) != nil
		})
	})
}

// The old half of the joint configuration has two voters, one of them forgotten, and
// the new half has three.
func TestSurvivorOfTwoVotersPromotesALearnerBesideTheForgottenOne(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.move(s.parentID, 1, 2)
		second := s.getStore(2)
		second.kill()
		second.replaceDisk(simdisk.New())
		s.getStore(1).current.store.ForgetStores([]uint64{2})
		s.move(s.parentID, 1, 2, 3)
		s.writeWatchedRow()
	})
}

// runTwoDiskFaultsOfFive commits a write on stores 1, 2 and 3 of five, and stops those. Store 2
// returns with an old disk, and loseFirstCopy decides what becomes of store 1.
func runTwoDiskFaultsOfFive(t *testing.T, loseFirstCopy func(s *scenario, oldDisk *simdisk.Disk)) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeCount, o.settings.ReplicationFactor = 5, 5 }, func(s *scenario) {
		s.workloads.stop()
		s.move(s.parentID, 3, 1, 2, 4, 5)
		time.Sleep(time.Second)
		second := s.getStore(2)
		firstDisk, secondDisk := s.getStore(1).disk.CloneAfterPowerLoss(0), second.disk.CloneAfterPowerLoss(0)
		s.intercept = func(frame simnet.Frame) bool { return isRaftTo("store4")(frame) || isRaftTo("store5")(frame) }
		s.writeWatchedRow()
		for _, n := range s.stores[:3] {
			n.kill()
		}
		s.intercept = nil
		second.replaceDisk(secondDisk)
		second.start()
		loseFirstCopy(s, firstDisk)
		s.readDirectly(5*time.Second, 1, 2, 4, 5)
		s.getStore(3).start()
		s.waitForDirectRead(1, 2, 3, 4, 5)
	})
}

func TestTwoRolledBackDisksOfFiveServeNothing(t *testing.T) {
	runTwoDiskFaultsOfFive(t, func(s *scenario, oldDisk *simdisk.Disk) {
		s.getStore(1).replaceDisk(oldDisk)
		s.getStore(1).start()
	})
}

func TestRolledBackAndForgottenDisksOfFiveServeNothing(t *testing.T) {
	runTwoDiskFaultsOfFive(t, func(s *scenario, _ *simdisk.Disk) {
		s.getStore(1).replaceDisk(simdisk.New())
		s.startControllers()
		ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
		defer cancel()
		requireSuccess("forget store 1", s.control.ChangeStore(ctx, "1", protocol.StoreAction_STORE_ACTION_FORGET))
	})
}

// rollBackThirdReplica stops store 3, and gives it a disk from before it had its replica.
func (s *scenario) rollBackThirdReplica() {
	third := s.getStore(3)
	s.move(s.parentID, 1, 2)
	time.Sleep(6 * time.Second) // Store 3 flushes the deletion.
	oldDisk := third.disk.CloneAfterPowerLoss(0)
	s.move(s.parentID, 1, 2, 3)
	time.Sleep(time.Second)
	third.kill()
	third.replaceDisk(oldDisk)
}

// The leader's first heartbeats after the restart are lost, and no write wakes it again.
func TestIdleLeaderRestoresAReplicaThatAnOldDiskLacks(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.rollBackThirdReplica()
		s.dropMessages(func(frame simnet.Frame, _ *protocol.RaftMessage) bool { return frame.To == "store3" })
		s.getStore(3).start()
		time.Sleep(time.Second)
		s.intercept = nil
		waitFor("restore the replica", func() bool {
			route, _ := s.getStore(3).getLocalRoute(s.parentID)
			return route != nil
		})
	})
}
