package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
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
		var requestCount, snapshotCount, writtenBytes uint64
		s.intercept = func(frame simnet.Frame) bool {
			if writtenBytes += countEntryBytes(frame); isSnapshotHeader(frame) {
				snapshotCount++
			} else if getOpenedPartition(frame) != 0 {
				requestCount++
			}
			return false
		}
		stop := runInBackground(func() { s.insertOrders(1) })
		s.move(s.parentID, 1, 2, 4)
		stop()
		retainedBytes := s.options.storeConfig.LogFlushBytes + s.options.storeConfig.LogRetentionBytes
		if requestCount > 2 || snapshotCount != 1 || writtenBytes < 10*retainedBytes {
			failf("the move took %d requests, %d snapshots and %d bytes of log, expected at most 2, 1 and at least %d",
				requestCount, snapshotCount, writtenBytes, 10*retainedBytes)
		}
	})
}

// runInterruptedCopy calls interrupt at interruptedChunk of a slow copy, while writes
// make the leader truncate its log. The move must end with the snapshot that it began.
func runInterruptedCopy(t *testing.T, interruptedChunk int, interrupt func(*scenario)) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.CatchUpRetentionBytes = 16 << 20 }, func(s *scenario) {
		s.insertOrders(250)
		s.delayFrames(100*time.Millisecond, isSnapshotChunk)
		delayChunk, chunkCount, sessionCount := s.intercept, 0, 0
		s.intercept = func(frame simnet.Frame) bool {
			if isSnapshotChunk(frame) {
				if chunkCount++; chunkCount == interruptedChunk {
					go interrupt(s)
				}
			} else if isSnapshotHeader(frame) {
				sessionCount++
			}
			return delayChunk(frame)
		}
		stop := runInBackground(func() { s.insertOrders(1) })
		s.move(s.parentID, 1, 2, 4)
		stop()
		if sessionCount != 1 || chunkCount < 10 {
			failf("the move took %d snapshots and %d chunks, expected 1 and at least 10", sessionCount, chunkCount)
		}
	})
}

func TestCopyResumesAfterBrokenConnections(t *testing.T) {
	runInterruptedCopy(t, 3, func(s *scenario) {
		for range 3 {
			s.network.ResetConnections("store4")
			time.Sleep(600 * time.Millisecond)
		}
	})
}

// The cut outlasts the peers' liveness timeout, but not the connection timeout.
func TestCopyResumesAfterItsTargetWasCutOff(t *testing.T) {
	runInterruptedCopy(t, 3, cutOffTarget)
}

func TestCopyResumesAfterACutBeforeItsFirstProgressReport(t *testing.T) {
	runInterruptedCopy(t, 1, cutOffTarget)
}

func cutOffTarget(s *scenario) {
	time.AfterFunc(2800*time.Millisecond, s.cut(s.stores[3:4], s.stores[:3]))
}

// limitApplyRate makes store 4 report to the leader that it applies the entries from
// now on at bytesPerSecond. Applying costs no simulated time, so it cannot lag by itself.
func (s *scenario) limitApplyRate(bytesPerSecond uint64) {
	var appliedIndex uint64
	idleTime := time.Now().Add(time.Second)
	s.intercept = func(frame simnet.Frame) bool {
		if byteCount := countEntryBytes(frame); byteCount > 0 {
			idleTime = time.Now().Add(max(time.Until(idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
			for _, m := range decodePayload[protocol.RaftBatch](frame).Messages {
				time.AfterFunc(time.Until(idleTime), func() { appliedIndex = max(appliedIndex, m.Index+uint64(len(m.Entries))) })
			}
		}
		if frame.From != "store4" || !isRaftTo("store1")(frame) {
			return false
		}
		batch := decodePayload[protocol.RaftBatch](frame)
		for _, m := range batch.Messages {
			m.Applied = min(m.Applied, appliedIndex)
		}
		go s.pool.Send(transport.Target{Address: s.getStore(1).address}, protocol.MethodRaft, batch)
		return true
	}
}

// Store 4 applies two thirds of what the clients write, so it catches up only if the leader throttles them.
func TestSlowLearnerThrottlesWritesUntilItCatchesUp(t *testing.T) {
	configure := func(o *clusterOptions) {
		o.syncDelay, o.storeConfig.CatchUpRetentionBytes = 100*time.Millisecond, 1<<30
		o.storeConfig.LogFlushBytes, o.storeConfig.LogSegmentBytes = 4<<20, 4<<20
		// The default memtables fill faster than these disks flush them, and each stall would count as throttling.
		o.storeConfig.MemoryBytes = 64 << 20
	}
	runScenario(t, 1, configure, func(s *scenario) {
		s.workloads.stop()
		var stops []func()
		writeCount := 0
		for range 256 {
			stops = append(stops, runInBackground(func() {
				if s.router.overwriteRows(1) == acknowledged {
					writeCount++
				}
			}))
		}
		countWrites := func() int {
			previousCount := writeCount
			time.Sleep(2 * time.Second)
			logf("%d writes in 2 s", writeCount-previousCount)
			return writeCount - previousCount
		}
		time.Sleep(time.Second) // The clients reach their full rate.
		var writtenBytes uint64
		s.intercept = func(frame simnet.Frame) bool {
			writtenBytes += countEntryBytes(frame)
			return false
		}
		fullCount := countWrites()
		s.limitApplyRate(writtenBytes / 3)
		lowestCount := fullCount
		stopCounting := runInBackground(func() { lowestCount = min(lowestCount, countWrites()) })
		s.move(s.parentID, 1, 2, 4)
		stopCounting()
		if finalCount := countWrites(); lowestCount == 0 || lowestCount > fullCount*2/3 || finalCount < fullCount*3/4 {
			failf("2 s had %d writes before the move, at least %d during it and %d after it; expected a dip, above 0, that ends", fullCount, lowestCount, finalCount)
		}
		combineFunctions(stops...)()
	})
}

// overwriteRows replaces count of a few hundred rows that no workload uses, in one
// partition. It thus adds log, but neither table data nor history.
func (r *router) overwriteRows(count int) outcome {
	const largestPadding = 127
	var mutations []kvclient.Mutation
	for id := drawProbeID(); len(mutations) < count; id.line++ {
		mutations = append(mutations, r.newMutation(kvclient.Replace, id, largestPadding))
	}
	_, err := r.client.Mutate(context.Background(), mutations...)
	return r.classify(err)
}

// getLiveHeapBytes returns the heap of all nodes at the last collection. It leaves
// out the simulated disks, which keep a current and a durable copy of each file.
func (c *cluster) getLiveHeapBytes() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	heapBytes := int64(sample[0].Value.Uint64())
	for _, n := range c.listServers() {
		heapBytes -= 2 * int64(n.getDiskBytes())
	}
	return heapBytes
}

func (n *node) getDiskBytes() uint64 { return n.disk.GetUsedBytes(func(string) bool { return true }) }

// A real controller asks for a copy that crawls. It must give up, and until then the
// log that is written must stay neither on disk nor in memory.
func TestCrawlingMoveIsDroppedWithinBoundedResources(t *testing.T) {
	const maxDiskBytes, maxHeapGrowthBytes = 4 << 20, 4 << 20
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		// A controller's caches, which are far larger than these stores', fill during the run.
		options.controllerCount, options.storeCount = 1, 4
		c := startCluster(options)
		c.commits = nil
		r := c.routers[1].current.router
		stop := runInBackground(func() {
			r.overwriteRows(20)
			time.Sleep(20 * time.Millisecond)
		})
		time.Sleep(30 * time.Second) // Fills the caches and the deduplication state.
		partition := c.listPartitions()[0].Route.Partition
		target := c.stores[slices.IndexFunc(c.stores, func(n *node) bool { return partition.FindReplicaOnStore(n.current.identity.StoreId) == nil })]
		c.delayFrames(time.Second, isSnapshotChunk)
		initialHeapBytes, initialWriteCount := c.getLiveHeapBytes(), c.counts[string(acknowledged)]
		stopMeasuring := runInBackground(func() {
			time.Sleep(500 * time.Millisecond)
			c.counts["heap-growth-bytes"] = max(c.counts["heap-growth-bytes"], int(c.getLiveHeapBytes()-initialHeapBytes))
			for _, n := range c.stores {
				c.counts["disk-bytes"] = max(c.counts["disk-bytes"], int(n.getDiskBytes()))
			}
		})
		if err := c.changePartitions(newMoveRequest(partition.PartitionId, target), 10*time.Minute); err == nil || !strings.Contains(err.Error(), "no progress") {
			failf("the move ended with %v, expected it to be dropped for lack of progress", err)
		}
		waitUntil("remove the learner", recoveryTimeout, func() error {
			if route := c.listPartitions()[0].Route; len(route.Partition.Replicas) != 3 {
				return errors.New(formatRoute(route))
			}
			return nil
		})
		stopMeasuring()
		stop()
		writtenBytes := (c.counts[string(acknowledged)] - initialWriteCount) * 20 * 127
		if c.counts["disk-bytes"] > maxDiskBytes || c.counts["heap-growth-bytes"] > maxHeapGrowthBytes || writtenBytes < 4*maxHeapGrowthBytes {
			failf("%d bytes were written, a store had %d on disk and the heap of all nodes grew by %d; expected at least %d, at most %d and at most %d",
				writtenBytes, c.counts["disk-bytes"], c.counts["heap-growth-bytes"], 4*maxHeapGrowthBytes, maxDiskBytes, maxHeapGrowthBytes)
		}
		c.verifyAndReport()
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

// A saturated leader receives every member's progress late, although none of them lags.
func TestMoveEndsAlthoughTheLeaderReceivesReportsLate(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.CatchUpRetentionBytes = 1 << 30 }, func(s *scenario) {
		s.getStore(1).saturatedSince = time.Now() // Otherwise it is slow, and hands over.
		s.delayFrames(250*time.Millisecond, isRaftTo("store1"))
		var stops []func()
		for range 25 {
			stops = append(stops, runInBackground(func() { s.router.overwriteRows(1) }))
			time.Sleep(10 * time.Millisecond)
		}
		// A leader that takes late reports for lag also ends a move, by chance, after about a minute.
		requireWithin("both moves", 15*time.Second, func() {
			s.move(s.parentID, 1, 2, 4)
			s.move(s.parentID, 4, 1, 2)
		})
		combineFunctions(stops...)()
	})
}
