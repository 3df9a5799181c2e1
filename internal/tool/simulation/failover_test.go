package simulation

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The limits in this file are in simulated time, so they measure the protocol's
// timeouts, not speed.

const (
	// failoverLimit is the promised time from a store's death until writes resume.
	failoverLimit = 2 * time.Second
	// writeGate is the benchmark's limit on the p99 of writes.
	writeGate = 50 * time.Millisecond
)

// probeWrites starts a write of a new row from drawID every interval, whether or
// not the earlier ones have ended. It fails the run unless each is acknowledged
// within failoverLimit. stop returns the sorted latencies.
func (c *cluster) probeWrites(interval time.Duration, drawID func() rowID) (stop func() []time.Duration) {
	var latencies []time.Duration
	var probes sync.WaitGroup
	stopStarting := runInBackground(func() {
		probes.Go(func() {
			r, id, start := chooseOne(c.routers...).current.router, drawID(), time.Now()
			_, err := r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, id, 1))
			latency := time.Since(start)
			if latencies = append(latencies, latency); err != nil || latency > failoverLimit {
				failf("write of %v (key %x) through %s took %v, expected success within %v: %v", id, r.encodeKey(id), r.name, latency, failoverLimit, err)
			}
		})
		time.Sleep(interval - time.Millisecond)
	})
	return func() []time.Duration {
		stopStarting()
		probes.Wait()
		slices.Sort(latencies)
		return latencies
	}
}

// drawProbeID returns a row that no workload uses.
func drawProbeID() rowID {
	return rowID{table: "counters", seller: drawSeller(), id: -2 - rand.Int64N(64)}
}

// failStore stops n in a random way, and brings it back after up to 3 s with its
// own disk, oldDisk or an empty one.
func (c *cluster) failStore(n *node, oldDisk *simdisk.Disk) {
	downtime := rand.N(chooseOne(500*time.Millisecond, 1500*time.Millisecond, 3*time.Second))
	restore, kind := n.start, chooseOne("kill", "kill", "power-loss", "power-loss", "pause", "isolation", "inbound-cut", "outbound-cut", "disk-stall")
	logf("fail %s by %s for %v", n.name, kind, downtime)
	switch kind {
	case "kill":
		n.kill()
	case "power-loss":
		// A host without power does not retransmit, as one behind a cut would.
		restore = combineFunctions(func() { c.network.ResetConnections(n.name) }, n.cutPower())
	case "pause":
		restore = n.pause()
	case "isolation":
		restore = c.isolate(n)
	case "inbound-cut":
		restore = c.cutOneWay(c.listNodes(), []*node{n})
	case "outbound-cut":
		restore = c.cutOneWay([]*node{n}, c.listNodes())
	case "disk-stall":
		normal := n.diskFaults
		n.setDiskFaults(simdisk.Faults{SyncDelay: downtime})
		restore = func() {
			n.setDiskFaults(normal)
			time.Sleep(2 * downtime) // The last slow sync ends.
		}
	}
	if disk := chooseOne(nil, oldDisk, oldDisk, simdisk.New()); disk != nil && n.current == nil {
		logf("replace the disk of %s, empty = %t", n.name, disk != oldDisk)
		n.replaceDisk(disk)
	}
	time.Sleep(downtime)
	restore()
}

// waitForRandomStep returns shortly after a step of a split, merge or move was
// proposed, or after 3 s. Those steps are too short to be hit by chance.
func (c *cluster) waitForRandomStep() {
	isCommand := func(isSelected func(*protocol.ControlCommand) bool) func(simnet.Frame) bool {
		return func(frame simnet.Frame) bool { return hasCommand(frame, isSelected) }
	}
	isStep := chooseOne(
		isCommand(func(command *protocol.ControlCommand) bool { return command.GetSplit() != nil }),
		isCommand(func(command *protocol.ControlCommand) bool { return command.GetBeginMerge() != nil }),
		isCommand(func(command *protocol.ControlCommand) bool { return command.GetFreeze() != 0 }),
		isCommand(func(command *protocol.ControlCommand) bool { return command.GetCommitMerge() != 0 }),
		func(frame simnet.Frame) bool {
			return hasMessage(frame, func(m *protocol.RaftMessage) bool {
				return m.Type == int32(raftpb.MsgTimeoutNow) || slices.ContainsFunc(m.Entries, func(entry *protocol.RaftEntry) bool { return entry.Type != 0 })
			})
		},
	)
	reached := make(chan struct{}, 1)
	c.intercept = func(frame simnet.Frame) bool {
		if isStep(frame) {
			wait.Notify(reached)
		}
		return false
	}
	select {
	case <-reached:
	case <-time.After(3 * time.Second):
	}
	c.intercept = nil
	time.Sleep(rand.N(1 + 4*c.options.syncDelay))
}

// One store at a time fails while partitions split, merge and move. No write may fail.
func TestWritesResumeAfterAnyStoreFailure(t *testing.T) {
	t.Parallel()
	summaries := runSeeds(t, 4, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount = chooseOne(3, 3, 4, 5), 4
		options.syncDelay = chooseOne(200*time.Microsecond, 4*time.Millisecond, 15*time.Millisecond)
		c := startCluster(options)
		c.network.SetConditions(simnet.Conditions{Delay: chooseOne(50*time.Microsecond, 2*time.Millisecond)})
		for _, n := range c.routers {
			n.current.router.scanAll("counters") // Loads the routes.
		}
		stopProbes, stopReshaping := c.probeWrites(10*time.Millisecond, drawProbeID), runInBackground(c.reshapeRandomly)
		for range 4 {
			n := chooseOne(c.stores...)
			oldDisk := n.disk.CloneAfterPowerLoss(0)
			time.Sleep(rand.N(time.Second))
			c.waitForRandomStep()
			c.failStore(n, oldDisk)
			time.Sleep(3 * time.Second) // The controller's status must be newer than the fault.
			waitUntil("recover", recoveryTimeout, c.checkReplication)
		}
		stopReshaping()
		c.counts["longest-write-ms"] = int(slices.Max(stopProbes()).Milliseconds())
		c.verifyAndReport()
	})
	longest := listCounts(summaries)["longest-write-ms"]
	if slices.Sort(longest); len(longest) > 0 {
		t.Logf("longest write of a run: median %d ms, maximum %d ms", longest[len(longest)/2], longest[len(longest)-1])
	}
}

// Store 1 leads thousands of idle groups when it dies. Another partition, which it
// only follows, is written throughout and must stay inside the write gate.
func TestIdleGroupsFailOver(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.syncDelay = time.Millisecond }, func(s *scenario) {
		s.workloads.stop()
		busyID := s.splitAtWatchedRow()
		s.move(busyID, 2, 1, 3)
		// The idle groups are cut from the parent, below the watched row's seller.
		keys := slices.DeleteFunc(hashvector.DividePrefix(s.schema.Table.Layout, hashvector.AppendGroupPrefix(nil, s.schema.Table.GroupId), 0, 1<<16), func(key []byte) bool {
			return bytes.Compare(key, s.getWatchedBoundary()) >= 0
		})
		idleIDs := slices.Concat(s.split(keys[1024:2048]...), s.split(keys[:1024]...))
		var idleRowID rowID
		for idleRowID = drawProbeID(); bytes.Compare(s.router.encodeKey(idleRowID), s.getWatchedBoundary()) >= 0; {
			idleRowID.seller++
		}
		busyRowID := s.watchedID
		busyRowID.line++
		stopWarming := s.probeWrites(100*time.Millisecond, func() rowID { return busyRowID })
		time.Sleep(5 * time.Second)
		stopWarming()

		stopBusy, start := s.probeWrites(5*time.Millisecond, func() rowID { return busyRowID }), time.Now()
		restore := s.getStore(1).cutPower()
		_, err := s.router.client.Mutate(context.Background(), s.router.newMutation(kvclient.Replace, idleRowID, 1))
		requireSuccess("write a row of an idle group", err)
		for _, idleID := range idleIDs {
			s.waitForLeader(idleID, 1)
		}
		elapsed := time.Since(start)
		time.Sleep(failoverLimit - elapsed)
		latencies := stopBusy()
		p99 := latencies[len(latencies)*99/100]
		if s.counts["failover-ms"], s.counts["other-p99-ms"] = int(elapsed.Milliseconds()), int(p99.Milliseconds()); elapsed > failoverLimit || p99 > writeGate {
			failf("all groups had failed over after %v, and writes elsewhere had a p99 of %v; expected at most %v and %v", elapsed, p99, failoverLimit, writeGate)
		}
		restore()
	})
}

// The stalled leader keeps sending heartbeats, one of which arrives during every pre-vote.
func TestStalledLeaderInterruptsNoElection(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.delayFrames(110*time.Millisecond, func(frame simnet.Frame) bool {
			return hasMessage(frame, func(m *protocol.RaftMessage) bool { return m.Type == int32(raftpb.MsgPreVoteResp) })
		})
		s.getStore(1).setDiskFaults(simdisk.Faults{SyncDelay: 10 * time.Second})
		start := time.Now()
		go s.tryWriteWatchedRow() //nolint:errcheck // It only starts the stalled log write.
		s.waitForLeader(s.parentID, 1)
		if elapsed := time.Since(start); elapsed > failoverLimit {
			failf("the failover took %v, expected at most %v", elapsed, failoverLimit)
		}
		s.getStore(1).setDiskFaults(simdisk.Faults{})
	})
}

// A heartbeat of the dead leader's store arrives late, just after each follower's timeout.
func TestDelayedHeartbeatRestoresNoLeader(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		time.Sleep(time.Second)
		held := s.holdFrames(func(frame simnet.Frame) bool { return frame.From == "store1" && frame.Method == protocol.MethodRaft })
		time.Sleep(400 * time.Millisecond)
		heartbeats := held.frames
		defer runInBackground(func() {
			for _, n := range s.stores[1:3] {
				if route, _ := n.getLocalRoute(s.parentID); route.LeaderStoreId == 0 {
					heartbeats[slices.IndexFunc(heartbeats, isRaftTo(n.name))].Deliver()
				}
			}
		})()
		start := time.Now()
		if s.waitForLeader(s.parentID, 1); time.Since(start) > failoverLimit {
			failf("the failover took %v, expected at most %v", time.Since(start), failoverLimit)
		}
	})
}

// The pre-votes of the two followers always cross on the network.
func TestSimultaneousPreVotesElectALeader(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.network.SetConditions(simnet.Conditions{Delay: 2 * time.Millisecond})
		time.Sleep(time.Second)
		var previous simnet.Frame
		roundCount := 0
		s.intercept = func(frame simnet.Frame) bool {
			if !hasMessage(frame, func(m *protocol.RaftMessage) bool { return m.Type == int32(raftpb.MsgPreVote) }) {
				return false
			}
			if previous.From == frame.To {
				previous.Deliver()
				frame.Deliver()
				frame = simnet.Frame{}
				roundCount++
			}
			previous = frame
			return true
		}
		s.getStore(1).kill()
		if s.waitForLeader(s.parentID, 1); roundCount != 1 {
			failf("the election took %d rounds of pre-votes, expected 1", roundCount)
		}
	})
}

// Store 3 has missed a move, so its descriptor does not name the leader that dies.
func TestFollowerThatMissedAMoveForgetsItsDeadLeader(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		heal := s.isolate(s.getStore(3))
		s.move(s.parentID, 4, 1, 3)
		s.network.ResetConnections("store3")
		s.intercept = func(frame simnet.Frame) bool {
			return isSnapshotOpening(frame) || frame.To == "store3" && hasMessage(frame, func(m *protocol.RaftMessage) bool { return len(m.Entries) > 0 })
		}
		heal()
		waitFor("follow store 4", func() bool {
			route, _ := s.getStore(3).getLocalRoute(s.parentID)
			return route.GetLeaderStoreId() == 4 && route.Partition.FindReplicaOnStore(4) == nil
		})
		s.getStore(4).kill()
		s.intercept = nil
		s.waitForLeader(s.parentID, 4)
	})
}
