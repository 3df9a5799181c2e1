package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// In these scenarios the voter with the longest log has no running replica, so it cannot
// campaign, and its report keeps a restarted voter from accepting any other candidate.

// restoreTables gives a stopped node the tables of oldDisk, and leaves its Raft log current.
func (n *node) restoreTables(oldDisk *simdisk.Disk) {
	const directory = dataDirectory + "/tables"
	requireSuccess("delete the tables", n.disk.RemoveAll(directory))
	_, err := vfs.Clone(oldDisk, n.disk, directory, directory, vfs.CloneSync)
	requireSuccess("copy the tables", err)
}

// writeToOrphanLog commits a write on stores 4 and 1, and restarts all stores. Store 1 loses
// the write and store 4 its replica. Only the orphan log has the write, so its report must count.
func (s *scenario) writeToOrphanLog(oldTables *simdisk.Disk) {
	first := s.getStore(1)
	oldDisk, heal := first.disk.CloneAfterPowerLoss(0), s.isolate(s.getStore(2))
	s.writeWatchedRow()
	for _, n := range s.stores {
		n.kill()
	}
	heal()
	first.replaceDisk(oldDisk)
	s.getStore(4).restoreTables(oldTables)
	for _, n := range s.stores {
		n.start()
	}
}

func TestOrphanLogSuppliesTheOnlyCopyOfAWrite(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		oldTables := s.getStore(4).disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 4, 1, 2)
		time.Sleep(time.Second)
		s.writeToOrphanLog(oldTables)
		s.waitForDirectRead(1, 2, 4)
	})
}

// The orphan log starts at the last entry of the other two, which have not saved that it
// is committed. A snapshot of what they apply by themselves would not continue that log.
func TestOrphanLogStartsAboveTheAppliedIndexOfItsPeers(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.LogFlushBytes = 1 << 30 }, func(s *scenario) {
		s.workloads.stop()
		fourth := s.getStore(4)
		fourth.kill()
		oldTables := fourth.disk.CloneAfterPowerLoss(0)
		s.options.storeConfig.LogFlushBytes = 1
		fourth.start()
		s.move(s.parentID, 4, 1, 2)
		s.writeWatchedRow()
		time.Sleep(12 * time.Second) // Store 4 flushes, and truncates its whole log.
		s.options.storeConfig.LogFlushBytes = 1 << 30
		s.writeToOrphanLog(oldTables)
		s.waitForDirectRead(1, 2, 4)
	})
}

// Store 3 has lost the freeze, so its left replica stops at the merge and needs a snapshot
// that includes it. After the leader's crash, only store 3 knows that the merge is committed.
func TestOrphanLogOfAReplicaThatStoppedAtAMerge(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		first, third, rightID := s.getStore(1), s.getStore(3), s.splitAtWatchedRow()
		s.outrunLog()
		diskBeforeFreeze := third.disk.CloneAfterPowerLoss(0)
		held := s.holdFrames(func(frame simnet.Frame) bool {
			return hasCommand(frame, func(c *protocol.ControlCommand) bool { return c.GetCommitMerge() != 0 })
		})
		go s.tryAdminister(s.parentID, s.newMerge(s.waitForLeader(rightID))) //nolint:errcheck // Its outcome is unknown.
		held.waitForFrame()
		third.kill()
		third.replaceDisk(diskBeforeFreeze)

		// Store 3 has the left log up to lastIndex, and may acknowledge it up to commitIndex.
		var lastIndex, commitIndex uint64
		s.dropMessages(func(frame simnet.Frame, m *protocol.RaftMessage) bool {
			messageType := raftpb.MessageType(m.Type)
			if m.PartitionId == s.parentID && messageType == raftpb.MsgAppResp && !m.Reject {
				lastIndex, m.Index = max(lastIndex, m.Index), min(m.Index, commitIndex)
			} else if m.PartitionId == s.parentID {
				commitIndex = max(commitIndex, m.Commit)
			}
			return messageType == raftpb.MsgApp && (m.PartitionId == rightID || frame.To == "store2")
		})
		third.start()
		waitFor("replicate the merge to store 3", func() bool { return lastIndex > commitIndex })
		time.Sleep(time.Second)
		diskBeforeTail, syncedIndex := first.disk.CloneAfterPowerLoss(0), lastIndex
		go s.tryAdminister(s.parentID, newChecksumRequest()) //nolint:errcheck // It is never committed here.
		waitFor("replicate another entry to store 3", func() bool { return lastIndex > syncedIndex })

		waitUntilStopped, release := third.holdAtLog("replica stopped")
		commitIndex = syncedIndex
		waitUntilStopped()
		first.kill()
		release()
		s.intercept = nil
		first.replaceDisk(diskBeforeTail)
		first.start()
		s.waitForLeader(s.parentID)
	})
}
