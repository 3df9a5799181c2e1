package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

// copyStoreDisks returns copies that lack commits which the feed has archived.
func (f *feedRun) copyStoreDisks() (disks []*simdisk.Disk, record *protocol.FeedRecord) {
	f.waitForStart()
	f.workloads.start(30 * time.Millisecond)
	f.workloads.requireProgress()
	for _, n := range f.stores {
		disks = append(disks, n.disk.CloneAfterPowerLoss(0))
	}
	f.workloads.requireProgress()
	f.workloads.stop()
	return disks, f.waitForPresent().Record
}

func (f *feedRun) waitForPresent() *protocol.FeedStatus {
	now := time.Now()
	return f.waitForFeed("reach the present", func(status *protocol.FeedStatus) bool {
		return status.Record.Position.Sequence > 0 && status.Record.Position.Timestamp > uint64(now.UnixNano())
	})
}

// The stores start twice before a collector asks them, and meanwhile write past the marks.
func TestChangeFeedReportsGapWhenStoresStartFromOldDisks(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		c := startCluster(newDefaultOptions())
		f := c.startFeed(1)
		disks, record := f.copyStoreDisks()
		c.commits = nil // The cluster loses them.
		f.collectors[0].kill()
		for index, n := range c.stores {
			n.restoreDisk(disks[index])
			n.memory = nil
		}
		c.elections = newElectionMonitor()
		for _, n := range c.stores {
			n.start()
		}
		waitUntil("recover", recoveryTimeout, c.checkHealth)
		highestMark := slices.MaxFunc(record.DiskMarks, func(left, right *protocol.DiskMark) int { return cmp.Compare(left.RecordNumber, right.RecordNumber) })
		for value := range highestMark.RecordNumber {
			c.writeDatedRow(int64(value))
		}
		for _, n := range c.stores {
			n.kill()
			n.start()
		}
		f.collectors[0].start()
		if status := f.waitForPresent(); status.Record.Epoch == record.Epoch {
			failf("the feed continues with %v", status)
		}
	})
}

// The partition leaves the old disks before a collector asks them. In some runs the controllers do not hear store 2 until then.
func TestChangeFeedReportsGapWhenAPartitionHasLeftItsOldDisks(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func() {
		options := newDefaultOptions()
		options.storeCount = 6
		s := newScenario(options)
		s.move(s.parentID, 1, 2, 3)
		for _, n := range s.stores[:3] {
			n.stopGracefully() // Its disk then has the membership.
			n.start()
			waitUntil("recover", recoveryTimeout, s.checkHealth)
		}
		f := s.startFeed(1)
		disks, record := f.copyStoreDisks()
		s.commits = nil // The cluster loses them.
		f.collectors[0].kill()
		heal := func() {}
		if rand.IntN(2) == 0 {
			heal = s.cut(s.stores[1:2], s.controllers)
		}
		for index, n := range s.stores[:2] {
			n.restoreDisk(disks[index])
		}
		s.elections = newElectionMonitor()
		s.getStore(1).start()
		s.getStore(2).start()
		time.Sleep(2 * time.Second)
		s.move(s.parentID, 4, 5, 6)
		time.Sleep(2 * time.Second)
		heal()
		waitUntil("hear all stores", recoveryTimeout, s.checkHealth)
		f.collectors[0].start()
		if status := f.waitForPresent(); status.Record.Epoch == record.Epoch {
			failf("the feed continues with %v", status)
		}
	})
}

func TestChangeFeedContinuesAfterOldDisksInTurn(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		c := startCluster(newDefaultOptions())
		f := c.startFeed(1)
		disks, record := f.copyStoreDisks()
		for index, n := range c.stores {
			n.restoreDisk(disks[index])
			n.start()
			waitUntil("recover", recoveryTimeout, c.checkHealth)
			time.Sleep(5 * time.Second)
		}
		for _, n := range c.stores {
			n.kill()
		}
		for _, n := range c.stores {
			n.start()
		}
		if status := f.waitForPresent(); status.Record.Epoch != record.Epoch {
			failf("epoch %d has ended: %v", record.Epoch, status)
		}
		f.verifyFeed()
	})
}

func TestChangeFeedContinuesAfterPowerLosses(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.syncDelay = 3 * time.Millisecond
		c := startCluster(options)
		f := c.startFeed(1)
		epoch := f.waitForStart().Record.Epoch
		f.workloads.start(30 * time.Millisecond)
		for range 4 {
			f.workloads.requireProgress()
			time.Sleep(rand.N(time.Second))
			var restores []func()
			for _, n := range chooseOne(c.stores, slices.Concat(c.stores, c.controllers, f.collectors)) {
				restores = append(restores, n.cutPower())
			}
			combineFunctions(restores...)()
			waitUntil("recover", recoveryTimeout, c.checkHealth)
		}
		f.workloads.stop()
		if status := f.waitForPresent(); status.Record.Epoch != epoch {
			failf("epoch %d has ended: %v", epoch, status)
		}
		f.verifyFeed()
	})
}
