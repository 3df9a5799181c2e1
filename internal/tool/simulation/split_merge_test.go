package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// outrunLog writes until a store that is cut off needs snapshots.
func (s *scenario) outrunLog() {
	for range 4 {
		s.insertOrders(150)
		time.Sleep(time.Second)
	}
}

func (s *scenario) requireDisjointReplicas(storeID uint64) (replicaCount int) {
	routes := s.inspectStore(storeID).Routes
	for index, route := range routes {
		for _, other := range routes[:index] {
			if route.Partition.Overlaps(other.Partition) {
				failf("store %d holds both %s and %s", storeID, formatRoute(route), formatRoute(other))
			}
		}
	}
	return len(routes)
}

func runMissedSplit(t *testing.T, isParentFirst bool) {
	runScenario(t, 1, nil, func(s *scenario) {
		heal := s.isolate(s.getStore(3))
		s.outrunLog()
		s.splitEvenly(16)
		s.outrunLog()
		held := s.holdFrames(func(frame simnet.Frame) bool {
			opened := getOpenedPartition(frame)
			return opened != 0 && (opened == s.parentID) != isParentFirst
		})
		heal()
		held.waitForFrame()
		time.Sleep(1500 * time.Millisecond)
		if count := s.requireDisjointReplicas(3); count != 1 {
			failf("store 3 has %d replicas while snapshots are held, expected only the parent", count)
		}
		held.release()
		waitFor("install all snapshots", func() bool { return s.requireDisjointReplicas(3) == 16 })
	})
}

func TestChildSnapshotsWaitForTheParent(t *testing.T)    { runMissedSplit(t, false) }
func TestParentSnapshotPrecedesTheChildren(t *testing.T) { runMissedSplit(t, true) }

// The election monitor fails the run at a second vote.
func TestReplayedSplitKeepsTheChildsVote(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.LogFlushBytes = 1 << 30 }, func(s *scenario) {
		childID := s.nextChildID
		var vote, request *protocol.RaftMessage
		var template *protocol.RaftBatch
		s.intercept = func(frame simnet.Frame) bool {
			if frame.From == "store2" && isRaftTo("store3")(frame) {
				template = decodePayload[protocol.RaftBatch](frame)
			}
			hasMessage(frame, func(m *protocol.RaftMessage) bool {
				if m.PartitionId == childID && frame.From == "store3" && raftpb.MessageType(m.Type) == raftpb.MsgVoteResp && !m.Reject {
					vote = m
				}
				return false
			})
			// Without store 2, the child's leader needs the vote of store 3.
			return frame.To == "store2" && hasMessage(frame, func(m *protocol.RaftMessage) bool { return m.PartitionId == childID })
		}
		s.splitAtWatchedRow()
		waitFor("see the vote", func() bool { return vote != nil && template != nil })
		s.getStore(3).cutPower()()
		rival := s.waitForLeader(childID).Partition.FindReplicaOnStore(2)
		request = &protocol.RaftMessage{PartitionId: childID, Type: int32(raftpb.MsgVote), From: rival.ReplicaId, To: vote.From, Term: vote.Term, LogTerm: vote.Term, Index: 1 << 20}
		for range 500 {
			template.Messages, template.Notices = []*protocol.RaftMessage{request}, nil
			s.pool.Send(transport.Target{Address: s.getStore(3).address}, protocol.MethodRaft, template)
			time.Sleep(2 * time.Millisecond)
		}
		if route, _ := s.getStore(3).getLocalRoute(childID); route.GetLeaderTerm() < vote.Term {
			failf("the child on store 3 is in term %d after it voted in term %d", route.GetLeaderTerm(), vote.Term)
		}
	})
}

func TestSlowSplitMeetsRemovalOfItsChild(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		held := s.holdFrames(isRaftTo("store3"))
		childID := s.splitAtWatchedRow()
		s.move(childID, 1, 2, 4)
		// The move back cannot finish while store 3 hears nothing, but adds its learner.
		if s.tryAdminister(childID, s.newReconfiguration(1, 2, 3)) == nil {
			failf("the move to store 3 finished while its messages were held")
		}
		held.releaseInRandomOrder()
		s.move(childID, 3, 1, 2)
		s.readDirectly(100*time.Millisecond, 3)
	})
}

func TestReshapingWithOneReplicaAlwaysBehind(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.CatchUpRetentionBytes = 8 << 10 }, func(s *scenario) {
		for range 6 {
			s.delayFrames(rand.N(300*time.Millisecond), isRaftTo("store2"))
			childID := s.splitAtWatchedRow()
			s.insertOrders(50)
			target := []uint64{1, 2, chooseOne[uint64](3, 4)}
			s.move(childID, 1, 2, 7-target[2])
			s.move(childID, target...)
			s.move(s.parentID, target...)
			s.merge(childID)
			s.writeWatchedRow()
		}
	})
}

// The left partition's snapshot on store 3 ends where the frozen replica starts,
// although it is past the merge.
func TestMissedMergeAndSplitAtTheSameKey(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		rightID := s.splitAtWatchedRow()
		isCutOff := false
		s.intercept = func(frame simnet.Frame) bool {
			if hasCommand(frame, func(c *protocol.ControlCommand) bool { return c.GetCommitMerge() != 0 }) {
				isCutOff = true
			}
			return isCutOff && frame.To == "store3"
		}
		s.merge(rightID)
		childID := s.splitAtWatchedRow()
		s.outrunLog()
		s.intercept = nil
		waitFor("install the new child on store 3", func() bool {
			route, _ := s.getStore(3).getLocalRoute(childID)
			return route != nil
		})
	})
}

// The deletion of store 3's old replica is held after it has picked its range. The
// range is split, and both halves are moved back and written to, before it continues.
func TestDeletionSparesReturningReplica(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.insertOrders(50)
		waitUntilHeld, release := s.getStore(3).holdAtLog("excising the rows of a destroyed replica")
		s.move(s.parentID, 1, 2, 4)
		waitUntilHeld()
		childID := s.splitAtWatchedRow()
		var moves sync.WaitGroup
		for _, partitionID := range []uint64{s.parentID, childID} {
			moves.Go(func() { s.move(partitionID, 3, 1, 2) })
		}
		for range 10 {
			s.insertOrders(5)
			s.writeWatchedRow()
			s.readDirectly(500*time.Millisecond, 3)
		}
		release()
		moves.Wait()
		s.readDirectly(200*time.Millisecond, 3)
	})
}

// Slow syncs keep the deletion of the old replica in progress while the new one arrives.
func TestReplicaReturnsDuringSlowDeletion(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.getStore(3).setDiskFaults(simdisk.Faults{SyncDelay: 30 * time.Millisecond})
		for range 5 {
			s.move(s.parentID, 1, 2, 4)
			s.move(s.parentID, 3, 1, 2)
			s.writeWatchedRow()
			s.readDirectly(200*time.Millisecond, 3)
		}
		s.getStore(3).setDiskFaults(simdisk.Faults{})
	})
}

// Store 3 has a split only in its memtable when it ingests the child's snapshot, and
// then loses power. The child is durable, so the split that freed its span must be too.
func TestIngestIsNotDurableBeforeItsSplit(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		third, flushBytes := s.getStore(3), s.options.storeConfig.LogFlushBytes
		s.workloads.stop()
		third.kill()
		s.options.storeConfig.LogFlushBytes = 1 << 30
		third.start()
		waitUntil("start store 3", stepTimeout, third.checkReady)
		s.options.storeConfig.LogFlushBytes = flushBytes
		time.Sleep(time.Second)
		tableBytes, childID := third.getTableBytes(), s.splitAtWatchedRow()
		waitFor("split on store 3", func() bool { return s.requireDisjointReplicas(3) == 2 })
		heal := s.isolate(third)
		s.outrunLog()
		s.writeWatchedRow()
		s.intercept = func(frame simnet.Frame) bool { return getOpenedPartition(frame) == s.parentID }
		if third.getTableBytes() != tableBytes {
			failf("store 3 has flushed its split, so the scenario tests nothing")
		}
		waitUntilHeld, _ := third.holdAtLog("installed snapshot")
		heal()
		waitUntilHeld()
		s.intercept = isRaftTo("store3") // It must not replay the split yet.
		third.cutPowerKeeping(0)()
		waitFor("open store 3", func() bool { return third.current.isReady != nil })
		if s.requireDisjointReplicas(3) != 2 {
			failf("store 3 has lost the snapshot of p%d, which it had installed", childID)
		}
	})
}

// The controller's own steps are covered by the failover tests of its package.
func TestMergeEndsWhenItsCoordinatorDiesAtEachStep(t *testing.T) {
	isCommand := func(isSelected func(*protocol.ControlCommand) bool) func(simnet.Frame) bool {
		return func(frame simnet.Frame) bool { return hasCommand(frame, isSelected) }
	}
	steps := []func(simnet.Frame) bool{
		isCommand(func(c *protocol.ControlCommand) bool { return c.GetBeginMerge() != nil }),
		isCommand(func(c *protocol.ControlCommand) bool { return c.GetFreeze() != 0 }),
		func(frame simnet.Frame) bool {
			return frame.Method == protocol.MethodMergeStep && frame.Kind == transport.KindRequest &&
				decodePayload[protocol.MergeStepRequest](frame).Step == protocol.MergeStep_MERGE_STEP_AWAIT_FREEZE
		},
		isCommand(func(c *protocol.ControlCommand) bool { return c.GetCommitMerge() != 0 }),
	}
	runScenario(t, 1, nil, func(s *scenario) {
		for index, isStep := range steps {
			childID := s.splitAtWatchedRow()
			s.move(s.parentID, 1, 2, 3)
			s.move(childID, 2, 1, 3)
			right := s.waitForLeader(childID)
			var restore func()
			s.intercept = func(frame simnet.Frame) bool {
				if isStep(frame) {
					s.intercept = nil
					frame.Deliver()
					time.AfterFunc(0, func() { restore = s.getStore(1).cutPower() })
				}
				return false
			}
			go s.tryAdminister(s.parentID, s.newMerge(right)) //nolint:errcheck // Store 1 dies first.
			waitFor(fmt.Sprint("reach merge step ", index), func() bool { return restore != nil })
			time.Sleep(rand.N(3 * time.Second))
			restore()
			// The write succeeds only after the freeze has ended one way or the other.
			s.writeWatchedRow()
			time.Sleep(3 * time.Second)
			if !s.waitForLeader(s.parentID).Partition.ContainsKey(right.Partition.Start) {
				s.merge(childID)
			}
		}
	})
}

func TestRetryAcrossReshapingReturnsFirstResult(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		// The counter shares the watched row's hash vector, so it changes partitions too.
		c := &counter{id: s.watchedID}
		c.id.line++
		var childID uint64
		for _, reshape := range []func(){
			func() { childID = s.splitAtWatchedRow() },
			func() { s.merge(childID) },
			func() { s.move(s.parentID, 4, 2, 3) },
		} {
			held := s.holdFrames(func(frame simnet.Frame) bool { return isResponse(frame, protocol.MethodWrite) })
			outcomes := make(chan outcome, 2)
			go func() { outcomes <- c.increment(s.router) }()
			go func() { outcomes <- s.workloads.orders.insertOrder(s.router, hotSeller).insertion }()
			waitFor("drop both replies", func() bool { return len(held.frames) >= 2 })
			reshape()
			s.intercept = nil
			s.network.ResetConnections(s.router.name) // TCP loses a reply only with its connection.
			if first, second := <-outcomes, <-outcomes; first != acknowledged || second != acknowledged {
				failf("the retried writes are %s and %s, expected both acknowledged", first, second)
			}
			waitFor("read the counter", func() bool { return c.read(s.router) })
		}
	})
}

// Store 3 has the split in its log, and no later write wakes the parent.
func TestIdleLeaderRepeatsTheLostCommitOfASplit(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.dropMessages(func(frame simnet.Frame, m *protocol.RaftMessage) bool {
			return frame.To == "store3" && len(m.Entries) == 0
		})
		childID := s.splitAtWatchedRow()
		time.Sleep(time.Second)
		s.intercept = nil
		waitFor("start the child on store 3", func() bool {
			route, _ := s.getStore(3).getLocalRoute(childID)
			return route != nil
		})
	})
}
