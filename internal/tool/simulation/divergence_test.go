package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func TestStatusShowsAReplicaThatAppliedLostWrites(t *testing.T) {
	t.Parallel()
	t.Run("shorter log", func(t *testing.T) { runDivergence(t, 1) })
	t.Run("longer log", func(t *testing.T) { runDivergence(t, 60) })
}

// runDivergence starts all stores from old disks. After writeCount writes, store 3 gets its newer disk back, which has 30 others.
func runDivergence(t *testing.T, writeCount int) {
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount = 3
		s := startScenario(options)
		s.workloads.stop()
		var oldDisks []*simdisk.Disk
		for _, n := range s.stores {
			oldDisks = append(oldDisks, n.disk.CloneAfterPowerLoss(0))
		}
		for range 30 {
			s.writeWatchedRow()
		}
		time.Sleep(time.Second)
		third := s.getStore(3)
		newDisk := third.disk.CloneAfterPowerLoss(0)
		for index, n := range s.stores {
			n.restoreDisk(oldDisks[index])
			n.memory = nil
		}
		s.commits, s.elections = nil, newElectionMonitor() // The cluster has lost that history.
		for _, n := range s.stores {
			n.start()
		}
		for range writeCount {
			s.writeWatchedRow()
		}
		third.restoreDisk(newDisk)
		third.start()
		s.startControllers()
		s.writeWatchedRow()
		s.waitForStableStatus("count the replica as halted", func(status *protocol.ClusterStatus) bool {
			return status.UnderReplicatedCount == 1 && status.UnavailableCount == 0 && status.Stores[2].Statistics.GetHaltedCount() == 1
		})
		term := s.waitForLeader(s.parentID).LeaderTerm
		s.writeWatchedRow()
		time.Sleep(3 * time.Second)
		if laterTerm := s.waitForLeader(s.parentID).LeaderTerm; laterTerm != term {
			failf("the term has risen from %d to %d, expected no election", term, laterTerm)
		}
	})
}
