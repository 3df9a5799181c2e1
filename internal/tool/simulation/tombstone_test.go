package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

// tombstoneDelay is how long a former member needs to flush its tombstone and drop its log.
const tombstoneDelay = 8 * time.Second

// removeFiles deletes the entries of directory whose names contain part.
func (n *node) removeFiles(directory, part string) {
	names, err := n.disk.List(directory)
	requireSuccess("list "+directory, err)
	for _, name := range names {
		if strings.Contains(name, part) {
			requireSuccess("remove "+name, n.disk.RemoveAll(directory+"/"+name))
		}
	}
}

// loseTombstones restarts n with oldDisk, or with damage from which the salvage can save nothing.
func (n *node) loseTombstones(oldDisk *simdisk.Disk) {
	if rand.IntN(2) == 0 {
		n.restoreDisk(oldDisk)
	} else {
		n.kill()
		logf("remove the table files of %s", n.name)
		n.removeFiles(dataDirectory+"/tables", ".sst")
	}
	n.start()
	waitUntil("restart "+n.name, recoveryTimeout, n.checkReady)
}

// returnPartition moves the partition off stores 1 to 3 and back, and returns their disks from in between.
func (s *scenario) returnPartition() (oldDisks []*simdisk.Disk) {
	s.workloads.stop()
	s.move(s.parentID, 4, 5, 6)
	time.Sleep(tombstoneDelay)
	for _, n := range s.stores[:3] {
		oldDisks = append(oldDisks, n.disk.CloneAfterPowerLoss(0))
	}
	s.move(s.parentID, 1, 2, 3)
	time.Sleep(time.Second)
	for _, n := range s.stores[:3] { // After the flush, no descriptor on their disks names another store.
		n.stopGracefully()
		n.start()
		waitUntil("restart "+n.name, recoveryTimeout, n.checkReady)
	}
	s.move(s.parentID, chooseOne([]uint64{1, 2, 3}, []uint64{2, 1, 3})...)
	s.writeWatchedRow()
	time.Sleep(time.Second)
	return oldDisks
}

// moveWithout moves the partition to stores 4 to 6 and writes to it, while absent is cut off, killed or without power.
func (s *scenario) moveWithout(absent *node) (endOutage func()) {
	endOutage = chooseOne(s.isolate, (*node).cutPower, func(n *node) func() {
		n.kill()
		return n.start
	})(absent)
	s.move(s.parentID, 4, 5, 6)
	waitUntil("write the watched row", recoveryTimeout, s.tryWriteWatchedRow)
	time.Sleep(tombstoneDelay)
	s.network.ResetConnections(absent.name) // The move must not arrive later.
	return endOutage
}

// requireNoRevival restarts the former members at random. They must not serve, with or without the controllers.
func (s *scenario) requireNoRevival() {
	for round := range 4 {
		s.readDirectly(3*time.Second, 1, 2, 3)
		chooseOne(s.stores[:3]...).cutPower()()
		if round == 2 {
			s.startControllers()
		}
	}
}

func configureSixStores(options *clusterOptions) { options.storeCount = 6 }

// Store 1 misses the move. Stores 2 and 3 then lose their tombstones, one after the other.
func TestLostTombstonesReviveNoPartition(t *testing.T) {
	runScenario(t, 4, configureSixStores, func(s *scenario) {
		oldDisks := s.returnPartition()
		endOutage := s.moveWithout(s.getStore(1))
		s.getStore(2).loseTombstones(oldDisks[1])
		s.getStore(3).loseTombstones(oldDisks[2])
		endOutage()
		s.requireNoRevival()
	})
}

// Store 1 misses the move, and store 2 loses its tombstone. Store 3 later starts from a disk that has the replica.
func TestLostTombstoneAndALaterOldDiskReviveNoPartition(t *testing.T) {
	runScenario(t, 2, configureSixStores, func(s *scenario) {
		oldDisks := s.returnPartition()
		third := s.getStore(3)
		diskWithReplica := third.disk.CloneAfterPowerLoss(0)
		endOutage := s.moveWithout(s.getStore(1))
		s.getStore(2).loseTombstones(oldDisks[1])
		third.restoreDisk(diskWithReplica)
		third.start()
		endOutage()
		s.requireNoRevival()
	})
}

// As above, but the partition that moved is then merged away, so no descriptor of it is newer than that of store 1.
func TestLostTombstonesReviveNoMergedPartition(t *testing.T) {
	runScenario(t, 3, configureSixStores, func(s *scenario) {
		leftID := s.parentID
		s.parentID = s.splitAtWatchedRow()
		s.move(leftID, 4, 5, 6)
		oldDisks := s.returnPartition()
		endOutage := s.moveWithout(s.getStore(1))
		rightID := s.parentID
		s.parentID = leftID
		s.merge(rightID)
		s.getStore(2).loseTombstones(oldDisks[1])
		s.getStore(3).loseTombstones(oldDisks[2])
		endOutage()
		s.requireNoRevival()
	})
}

// salvageAndDeleteQuarantine starts a stopped store whose tables lack a replica, and deletes what it sets aside.
func (n *node) salvageAndDeleteQuarantine() {
	n.start()
	waitUntil("restart "+n.name, recoveryTimeout, n.checkReady)
	n.removeFiles(dataDirectory, "corrupt-")
}

// Store 1 loses the write, and store 4 its replica. Nobody can offer store 4 a snapshot for a long time.
func TestOrphanLogOutlastsTheOutageOfItsPeers(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		first, fourth := s.getStore(1), s.getStore(4)
		oldTables := fourth.disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 4, 1, 2)
		time.Sleep(time.Second)
		oldDisk, heal := first.disk.CloneAfterPowerLoss(0), s.isolate(s.getStore(2))
		s.writeWatchedRow()
		for _, n := range s.stores {
			n.kill()
		}
		heal()
		first.restoreDisk(oldDisk)
		fourth.restoreTables(oldTables)
		fourth.salvageAndDeleteQuarantine()
		time.Sleep(11 * time.Minute)
		first.start()
		s.getStore(2).start()
		s.waitForDirectRead(1, 2, 4)
	})
}

// Store 4 loses its replica and misses its removal, so it has a log without a tombstone.
func TestOrphanLogOfARemovedReplicaStartsNoSecondSalvage(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		fourth := s.getStore(4)
		oldTables := fourth.disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 1, 2, 4)
		s.writeWatchedRow()
		fourth.kill()
		s.move(s.parentID, 1, 2, 3)
		fourth.restoreTables(oldTables)
		fourth.salvageAndDeleteQuarantine()
		s.startControllers()
		time.Sleep(25 * time.Second)
		fourth.kill()
		fourth.onLog = func(message string) {
			if strings.HasPrefix(message, "the tables are damaged") {
				failf("%s salvages undamaged tables", fourth.name)
			}
		}
	})
}
