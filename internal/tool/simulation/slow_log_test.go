package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// slowSyncDelay makes a sync take 350 to 700 ms, which is below the time after which a store reports a stall.
const slowSyncDelay = 350 * time.Millisecond

// slowDownSyncs delays the node's syncs until restore is called.
func (n *node) slowDownSyncs() (restore func()) {
	normal := n.diskFaults
	logf("slow down the syncs of %s", n.name)
	n.setDiskFaults(simdisk.Faults{SyncDelay: slowSyncDelay})
	return func() { n.setDiskFaults(normal) }
}

// killBeforeWritesArrive is SIGKILL at a time when the writes in progress have not reached the kernel.
// Unlike a power loss it keeps the restart marker, so the next start needs no term floor.
func (n *node) killBeforeWritesArrive() {
	n.kill()
	n.replaceDisk(n.disk.CloneAfterPowerLoss(0))
}

// Store 2 takes over the leadership while its log is slow, and all stores crash soon after its first
// entries. Store 1 has voted for it but has received none of them, and store 3 returns last.
func TestCandidateWithASlowLogWinsATermOnce(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		first, second, third := s.getStore(1), s.getStore(2), s.getStore(3)
		s.workloads.stop()
		time.Sleep(time.Second)
		term, restore := s.waitForLeader(s.parentID).LeaderTerm, second.slowDownSyncs()
		s.dropMessages(func(frame simnet.Frame, m *protocol.RaftMessage) bool {
			return m.Term > term && isAppendTo("store1")(frame, m)
		})
		waitFor("elect store 2", func() bool {
			go func() { _ = s.tryAdminister(s.parentID, s.newReconfiguration(2, 1, 3)) }()
			time.Sleep(20 * time.Millisecond)
			_, isLeader := second.getLocalRoute(s.parentID)
			return isLeader
		})
		go func() { _ = s.tryAdminister(s.parentID, newChecksumRequest()) }()
		time.Sleep(20 * time.Millisecond)
		for _, n := range []*node{first, second, third} {
			n.killBeforeWritesArrive()
		}
		restore()
		s.dropMessages(func(frame simnet.Frame, m *protocol.RaftMessage) bool {
			return frame.From == "store1" && raftpb.MessageType(m.Type) == raftpb.MsgPreVote
		})
		first.start()
		second.start()
		s.writeWatchedRow()
	})
}

// A replica that restarts while one of five voters is down fences that voter by raising the term of the
// others. A report of that term must still hold after its sender has crashed.
func TestFenceTermIsDurableWhenItIsReported(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeCount, o.settings.ReplicationFactor = 5, 5 }, func(s *scenario) {
		s.move(s.parentID, 1, 2, 3, 4, 5)
		s.workloads.stop()
		time.Sleep(time.Second)
		term, reporter := s.waitForLeader(s.parentID).LeaderTerm, s.getStore(3)
		s.getStore(5).kill()
		restore := reporter.slowDownSyncs()
		var reportedTerm uint64
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRaft && frame.From == reporter.name {
				for _, notice := range decodePayload[protocol.RaftBatch](frame).Notices {
					if notice.Kind == protocol.NoticeKind_NOTICE_REPORT {
						reportedTerm = max(reportedTerm, notice.Term)
					}
				}
			}
			return false
		}
		s.getStore(2).cutPower()()
		waitFor("report the fence term", func() bool { return reportedTerm > term })
		reporter.killBeforeWritesArrive()
		restore()
		defer s.isolate(reporter)()
		reporter.start()
		var route *protocol.Route
		waitFor("open the replica", func() bool {
			route, _ = reporter.getLocalRoute(s.parentID)
			return route != nil
		})
		if route.LeaderTerm < reportedTerm {
			failf("%s reported term %d, and restarted in term %d", reporter.name, reportedTerm, route.LeaderTerm)
		}
	})
}

// crashDuringSlowLogWrites makes a store with a slow log take over the leaderships of a stopping one,
// while a third may be paused. It kills all stores meanwhile, and starts them one by one.
func (j *injector) crashDuringSlowLogWrites() {
	if slices.ContainsFunc(j.stores, func(n *node) bool { return j.isBusy[n.name] || n.current == nil }) {
		return
	}
	stores := slices.Clone(j.stores)
	rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	for _, n := range stores {
		j.isBusy[n.name] = true
	}
	restore := stores[0].slowDownSyncs()
	stores[1].current.stop()
	resume := stores[2].pause()
	time.Sleep(rand.N(200 * time.Millisecond))
	resume()
	time.Sleep(rand.N(3 * slowSyncDelay))
	for _, n := range stores {
		n.killBeforeWritesArrive()
	}
	restore()
	for _, n := range stores {
		n.start()
		j.isBusy[n.name] = false
		time.Sleep(rand.N(chooseOne(10*time.Millisecond, time.Second)))
	}
}

func TestRandomCrashesDuringSlowLogWrites(t *testing.T) {
	runWithControllers(t, 2, func(o *clusterOptions) { o.partitionCount = 8 }, func(s *scenario) {
		j := &injector{cluster: s.cluster, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		j.injectFaults([]fault{{"slow-log-crash", (*injector).crashDuringSlowLogWrites}}, faultPeriod)
	})
}

// An election takes the candidate's log write and then a voter's, which together outlast a first campaign.
func TestStoresWithSlowLogsElectALeader(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		time.Sleep(time.Second)
		for _, n := range s.stores {
			defer n.slowDownSyncs()()
		}
		s.getStore(1).kill()
		requireWithin("an election", 15*time.Second, func() { s.waitForLeader(s.parentID, 1) })
	})
}

// Store 3 cannot save the term of an election. The rebooted store 1 needs its report all the same.
func TestStoreWithAStalledLogStillReports(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		third := s.getStore(3)
		normal, gate := third.diskFaults, make(chan struct{})
		third.setDiskFaults(simdisk.Faults{SyncGate: gate})
		defer third.setDiskFaults(normal)
		time.AfterFunc(recoveryTimeout-10*time.Second, func() { close(gate) }) // The cluster then has about 10 s to recover.
		s.move(s.parentID, 2, 1, 3)
		s.getStore(1).cutPower()()
		requireWithin("a write after the reboot", restartTimeout, s.writeWatchedRow)
	})
}
