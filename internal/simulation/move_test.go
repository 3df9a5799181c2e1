package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/simulation/simnet"
)

func TestConstantMovesFailNoWrite(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		stop := runInBackground(func() {
			order := rand.Perm(4)
			s.move(s.parentID, uint64(order[0]+1), uint64(order[1]+1), uint64(order[2]+1))
		})
		for range 500 {
			if o := s.workloads.orders.insertOrder(s.router, drawSeller()); o.insertion != acknowledged || !o.read(s.router) {
				failf("insertion or read-back of order %v failed without a fault: %v", o.id, s.workloads.lastError)
			}
			time.Sleep(5 * time.Millisecond)
		}
		stop()
	})
}

func TestChangesDuringCopyReachTheNewReplica(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.insertOrders(100)
		held := s.holdFrames(isSnapshotChunk)
		stop := runInBackground(func() { s.move(s.parentID, 4, 2, 3) })
		held.waitForFrame()
		s.writeWatchedRow()
		for _, o := range s.workloads.orders.orders {
			o.deleteIfPresent(s.router)
		}
		held.release()
		stop()
		s.readDirectly(100*time.Millisecond, 4)
	})
}

func TestCopyFromLaggingSourceMissesNoWrite(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.CatchUpRetentionBytes = 1 << 30 }, func(s *scenario) {
		for delay := 100 * time.Millisecond; delay <= 5*time.Second; delay += 100 * time.Millisecond {
			s.delayFrames(delay, isRaftTo("store2")) // A gradual increase keeps store 2 live.
			time.Sleep(200 * time.Millisecond)
		}
		delayRaft, sources := s.intercept, map[string]bool{}
		s.intercept = func(frame simnet.Frame) bool {
			if isSnapshotChunk(frame) {
				sources[frame.From] = true
			}
			return delayRaft(frame) || getOpenedPartition(frame) != 0 && frame.To != "store2"
		}
		stop := runInBackground(s.writeWatchedRow)
		s.move(s.parentID, 4, 1, 3)
		s.readDirectly(200*time.Millisecond, 4)
		stop()
		if len(sources) != 1 || !sources["store2"] {
			failf("the snapshot came from %v, expected only the lagging store 2", sources)
		}
	})
}

func (n *node) getLogBytes() uint64 {
	return n.disk.GetUsedBytes(func(path string) bool { return strings.HasSuffix(path, ".segment") })
}

func countEntryBytes(frame simnet.Frame) (byteCount uint64) {
	if frame.From == "store1" && isRaftTo("store2")(frame) {
		for _, m := range decodePayload[protocol.RaftBatch](frame).Messages {
			for _, entry := range m.Entries {
				byteCount += uint64(len(entry.Data))
			}
		}
	}
	return byteCount
}

func TestLongCopyNeedsOneSnapshot(t *testing.T) {
	configure := func(o *clusterOptions) {
		o.storeConfig.CatchUpRetentionBytes, o.storeConfig.SnapshotBytesPerSecond = 16<<20, 5<<10
	}
	runScenario(t, 1, configure, func(s *scenario) {
		s.insertOrders(300)
		var snapshotCount, writtenBytes uint64
		s.intercept = func(frame simnet.Frame) bool {
			if writtenBytes += countEntryBytes(frame); getOpenedPartition(frame) != 0 {
				snapshotCount++
			}
			return false
		}
		stop := runInBackground(func() { s.insertOrders(1) })
		s.move(s.parentID, 1, 2, 4)
		stop()
		retainedBytes := s.options.storeConfig.LogFlushBytes + s.options.storeConfig.LogRetentionBytes
		if snapshotCount > 2 || writtenBytes < 10*retainedBytes {
			failf("the move took %d snapshots and %d bytes of log, expected at most 2 and at least %d", snapshotCount, writtenBytes, 10*retainedBytes)
		}
	})
}

func TestCrawlingCopyPinsBoundedLog(t *testing.T) {
	const maxLogBytes = 1 << 20
	runScenario(t, 1, nil, func(s *scenario) {
		s.insertOrders(100)
		s.delayFrames(time.Second, isSnapshotChunk)
		delayChunk := s.intercept
		var writtenBytes uint64
		s.intercept = func(frame simnet.Frame) bool {
			writtenBytes += countEntryBytes(frame)
			return delayChunk(frame)
		}
		stop := runInBackground(func() {
			if s.tryAdminister(s.parentID, s.newReconfiguration(1, 2, 4)) == nil {
				failf("the crawling copy finished, so the scenario tests nothing")
			}
		})
		for writtenBytes < 3*maxLogBytes {
			s.insertOrders(20)
			time.Sleep(100 * time.Millisecond)
			for _, n := range s.stores {
				if logBytes := n.getLogBytes(); logBytes > maxLogBytes {
					failf("%s has %d bytes of log files, expected at most %d", n.name, logBytes, maxLogBytes)
				}
			}
		}
		stop()
	})
}

func TestOldSnapshotRequestDiscardsNoEntries(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		heal := s.isolate(s.getStore(3))
		s.outrunLog()
		old := &heldFrames{cluster: s.cluster}
		s.intercept = func(frame simnet.Frame) bool {
			if frame.To == "store3" && (frame.Method == protocol.MethodRaft || frame.Method == protocol.MethodSnapshot) {
				old.frames = append(old.frames, frame)
			}
			return false
		}
		previousChunkCount := s.counts["snapshot-chunks"]
		heal()
		s.move(s.parentID, 3, 1, 2) // Proves that store 3 has caught up.
		s.move(s.parentID, 1, 2, 3)
		if s.counts["snapshot-chunks"] == previousChunkCount {
			failf("store 3 caught up without a snapshot, so the scenario tests nothing")
		}
		// Only stores 1 and 3 have the next writes.
		s.intercept = isRaftTo("store2")
		s.insertOrders(20)
		s.writeWatchedRow()
		old.release()
		s.intercept = isRaftTo("store2")
		time.Sleep(100 * time.Millisecond)
		s.getStore(1).kill()
		s.intercept = nil
		s.waitForLeader(s.parentID, 1)
		s.readDirectly(time.Second, 2, 3)
	})
}

// Store 1 misses the move and still leads the old members, whose stores are live
// but have destroyed their replicas. Only a pre-vote can tell it of a higher term.
func TestLeaderThatMissedAMoveGrantsItsVote(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeCount = 5 }, func(s *scenario) {
		heal := s.isolate(s.getStore(1))
		s.waitForLeader(s.parentID, 1)
		s.move(s.parentID, 4, 5, 1)
		time.Sleep(3 * time.Second)
		restore := s.getStore(4).cutPower()
		s.network.ResetConnections("store1") // The messages of store 4 must not arrive later.
		heal()
		s.waitForLeader(s.parentID, 1, 4)
		restore()
	})
}
