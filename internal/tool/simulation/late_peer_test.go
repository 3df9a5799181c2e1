package simulation

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// markStoreSlow delays the Raft frames of n by delay, and waits until its peers know that it is slow.
func (s *scenario) markStoreSlow(n *node, delay time.Duration) {
	isMarked := false
	n.onLog = func(message string) { isMarked = isMarked || strings.HasPrefix(message, "store performance") }
	s.intercept = func(frame simnet.Frame) bool {
		if frame.From == n.name && frame.Method == protocol.MethodRaft {
			frame.StallConnection(delay)
		}
		return false
	}
	waitFor("mark "+n.name+" as slow", func() bool { return isMarked })
	time.Sleep(time.Second)
}

func TestSlowStoreWinsNoElection(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		partitionIDs := s.startSlowLinks(time.Millisecond)
		slow := chooseOne(s.stores[1:3]...)
		s.markStoreSlow(slow, 40*time.Millisecond)
		delayFrame := s.intercept
		s.intercept = func(frame simnet.Frame) bool {
			if frame.From == slow.name && hasMessage(frame, func(m *protocol.RaftMessage) bool { return raftpb.MessageType(m.Type) == raftpb.MsgVote }) {
				failf("%s is slow and has started an election", slow.name)
			}
			return delayFrame(frame)
		}
		var restore func()
		s.requireOneElection(partitionIDs, func() { restore = s.getStore(1).cutPower() })
		restore()
		if elapsed := s.counts["elections-ms"]; elapsed > 1200 {
			failf("the elections took %d ms, expected at most 1200", elapsed)
		}
	})
}

// The other survivor has missed the last entry.
func TestSlowStoreWithTheLongestLogWinsAtOnce(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.markStoreSlow(s.getStore(3), 40*time.Millisecond)
		heal := s.cutOneWay(s.stores[:1], s.stores[1:2])
		s.writeWatchedRow()
		defer s.getStore(1).cutPower()()
		requireWithin("the election", 1200*time.Millisecond, func() {
			waitFor("elect store 3", func() bool { return s.findLeader(s.parentID).GetLeaderStoreId() == 3 })
		})
		heal()
	})
}

// requireLeaderships fails the run if n stops leading one of the partitions before stop is called.
func requireLeaderships(n *node, partitionIDs []uint64) (stop func()) {
	return runInBackground(func() {
		if count := n.countLeaderships(partitionIDs); count < len(partitionIDs) {
			failf("%s leads %d partitions, expected %d", n.name, count, len(partitionIDs))
		}
		time.Sleep(10 * time.Millisecond)
	})
}

// Store 3 is down, and store 2 or its links keep stalling for longer than a peer's timeout.
func TestLeaderServesBesideADeadAndAStarvedVoter(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		partitionIDs := s.startSlowLinks(time.Millisecond)
		starved := s.getStore(2)
		s.markStoreSlow(starved, 100*time.Millisecond)
		defer s.getStore(3).cutPower()()
		time.Sleep(time.Second)
		stopChecks, stopWrites := requireLeaderships(s.getStore(1), partitionIDs), s.probeWrites(20*time.Millisecond, drawProbeID)
		for _, stall := range slices.Repeat([]func() func(){
			starved.pause,
			func() func() { return s.cutOneWay(s.stores[1:2], s.stores[:1]) },
			func() func() { return s.cutOneWay(s.stores[:1], s.stores[1:2]) },
		}, 2) {
			resume := stall()
			time.Sleep(1200 * time.Millisecond)
			resume()
			time.Sleep(time.Second)
		}
		s.counts["longest-write-ms"] = int(slices.Max(stopWrites()).Milliseconds())
		stopChecks()
	})
}

// The uplink of store 2 gets a queue of 2 s, and it has a leadership that it cannot hand over.
// Its peers then depose it where they can, but store 1 needs it as a follower.
func TestBackloggedStoreStillVotesBesideADeadStore(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeCount = 5 }, func(s *scenario) {
		partitionIDs := s.startSlowLinks(time.Millisecond)
		s.move(partitionIDs[0], 2)
		s.move(partitionIDs[1], 4, 5, 1)
		s.move(partitionIDs[2], 4, 5, 2)
		defer s.getStore(3).cutPower()()
		time.Sleep(time.Second)
		stopChecks, startTime := requireLeaderships(s.getStore(1), partitionIDs[3:]), time.Now()
		s.intercept = func(frame simnet.Frame) bool {
			if frame.From == "store2" && frame.Method == protocol.MethodRaft {
				frame.StallConnection(min(time.Since(startTime)/2, 2*time.Second))
			}
			return false
		}
		time.Sleep(12 * time.Second)
		stopChecks()
	})
}

// Both followers fall silent together, so they may be electing a successor.
func TestSlowLeaderThatIsCutOffRefusesRequests(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		for range 2 { // The first cut makes the followers count as slow.
			s.move(s.parentID, 1, 2, 3)
			heal := s.cut(s.stores[:1], s.stores[1:])
			requireWithin("the end of the leadership", time.Second+100*time.Millisecond, func() {
				waitFor("stop leading", func() bool { return s.getStore(1).countLeaderships([]uint64{s.parentID}) == 0 })
			})
			heal()
			time.Sleep(time.Second)
		}
	})
}

func (s *scenario) writeAndDeleteLargeRow(id rowID, byteCount int) {
	mutation, row := s.router.newMutation(kvclient.Replace, id, 1), id.buildRow(1)
	row[len(row)-1] = rowcodec.NewBytes(make([]byte, byteCount))
	var err error
	mutation.Row, err = mutation.Schema.AppendRow(nil, row)
	requireSuccess("encode the large row", err)
	for _, m := range []kvclient.Mutation{mutation, s.router.newMutation(kvclient.Delete, id, 0)} {
		_, err = s.router.client.Mutate(context.Background(), m)
		requireSuccess("write the large row", err)
	}
}

// Each Raft connection carries 1 MB/s, so the large entry takes 1 s. It must be sent only once to each follower.
func TestLargeEntryDelaysNoOtherPartition(t *testing.T) {
	const entryBytes, bytesPerSecond = 1_000_000, 1e6
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.MemoryBytes = 256 << 20 }, func(s *scenario) {
		s.workloads.stop()
		childID := s.splitAtWatchedRow()
		s.move(childID, 1, 2, 3)
		largeID := s.watchedID
		for bytes.Compare(s.router.encodeKey(largeID), s.getWatchedBoundary()) >= 0 {
			largeID.seller++
		}
		s.writeWatchedRow()
		sentBytes := 0
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRaft {
				sentBytes += len(frame.Payload)
				frame.StallConnection(time.Duration(len(frame.Payload)) * time.Second / bytesPerSecond)
			}
			return false
		}
		stopWrites := s.probeWrites(20*time.Millisecond, func() rowID { return rowID{s.watchedID.table, s.watchedID.seller, s.watchedID.id, 1} })
		stopFollowingWrites := s.probeWrites(100*time.Millisecond, func() rowID { return largeID })
		time.Sleep(200 * time.Millisecond)
		s.writeAndDeleteLargeRow(rowID{largeID.table, largeID.seller, largeID.id, 1}, entryBytes)
		time.Sleep(time.Second)
		stopFollowingWrites()
		if longest := slices.Max(stopWrites()); longest > writeGate || sentBytes > 3*entryBytes || sentBytes < 2*entryBytes {
			failf("a small write took %v, and the stores sent %d bytes; expected at most %v, and twice %d", longest, sentBytes, writeGate, entryBytes)
		}
	})
}

// writeLargeRowAtDeposedLeader makes store 1 take its second follower for late, so it keeps the write and answers the router's pings.
func (s *scenario) writeLargeRowAtDeposedLeader(hasSmallWrites bool) {
	s.workloads.stop()
	heal := s.cut(s.stores[:1], s.stores[1:])
	time.Sleep(1200 * time.Millisecond)
	heal()
	time.Sleep(time.Second)
	s.move(s.parentID, 1, 2, 3)
	if hasSmallWrites {
		defer s.probeWrites(20*time.Millisecond, func() rowID { return rowID{s.watchedID.table, s.watchedID.seller, s.watchedID.id, 1} })()
	}
	defer s.cut(s.stores[:1], s.stores[1:2])()
	time.Sleep(700 * time.Millisecond)
	defer s.cut(s.stores[:1], s.stores[2:])()
	s.writeAndDeleteLargeRow(rowID{s.watchedID.table, s.watchedID.seller, s.watchedID.id, 2}, 300_000)
}

func TestLargeWriteLeavesADeposedLeader(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.MemoryBytes = 256 << 20 }, func(s *scenario) { s.writeLargeRowAtDeposedLeader(true) })
}

func TestSoleLargeWriteLeavesADeposedLeader(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.MemoryBytes = 256 << 20 }, func(s *scenario) {
		for _, controller := range s.controllers {
			controller.start()
		}
		time.Sleep(3 * time.Second)
		s.writeLargeRowAtDeposedLeader(false)
	})
}
