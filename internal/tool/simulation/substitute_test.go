package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func shortenDeadTimeout(o *clusterOptions) {
	o.settings.StoreDeadTimeoutNanoseconds = int64(4 * time.Second)
}

func TestDemotedStoreReturnsAsAnotherFails(t *testing.T) {
	runWithControllers(t, 2, shortenDeadTimeout, func(s *scenario) {
		restore := s.getStore(3).cutPower()
		for _, storeID := range []uint64{2, 1, 3} {
			s.waitForVoters(2)
			s.insertOrders(rand.IntN(200))
			restoreNext := s.getStore(storeID).cutPower()
			time.Sleep(chooseOne(0, 2*time.Second))
			restore()
			requireWithin("a write after the return", restartTimeout, s.writeWatchedRow)
			restore = restoreNext
		}
		restore()
	})
}

func TestManualChangesKeepTheDemotedStore(t *testing.T) {
	runWithControllers(t, 2, shortenDeadTimeout, func(s *scenario) {
		requireSuccess("split", s.changePartitions(newSplitRequest(s.parentID), stepTimeout))
		restore := s.getStore(3).cutPower()
		s.waitForVoters(2)
		time.Sleep(time.Second) // The other partitions demote it too.
		var partitionIDs []uint64
		for _, status := range s.listPartitions() {
			partitionID := status.Route.Partition.PartitionId
			for _, target := range s.stores[:2] {
				requireSuccess("move", s.changePartitions(newMoveRequest(partitionID, target), stepTimeout))
			}
			partitionIDs = append(partitionIDs, partitionID)
		}
		err := s.changePartitions(newMergeRequest(partitionIDs[0], partitionIDs[1]), stepTimeout)
		if err == nil || !strings.Contains(err.Error(), "store 3 is dead") {
			failf("merge: %v, expected a refusal that names store 3", err)
		}
		defer s.getStore(2).cutPower()()
		restore()
		requireWithin("a write after the return", restartTimeout, s.writeWatchedRow)
	})
}

// A substitute that committed its own removal would delete its log, and leave that entry on one disk.
func TestSubstituteNeverCommitsItsRemoval(t *testing.T) {
	runWithControllers(t, 4, shortenDeadTimeout, func(s *scenario) {
		s.getStore(3).kill()
		leader := s.waitForVoters(2)
		time.Sleep(time.Second)
		leaderID := uint64(slices.Index(s.stores, leader) + 1)
		s.getStore(3 - leaderID).kill()
		// At first the leader still appends the removal to its log. Later it does so only with a substitute.
		time.Sleep(chooseOne(0, 2*time.Second))
		stop := runInBackground(func() { _ = s.tryAdminister(s.parentID, s.newReconfiguration(leaderID, 3-leaderID)) })
		defer stop()
		time.Sleep(time.Second)
		s.getStore(3).start()
		time.Sleep(3 * time.Second)
		if route, _ := leader.getLocalRoute(s.parentID); route.Partition.FindReplicaOnStore(3) == nil {
			failf("%s has applied %v without the other voter", leader.name, route.Partition)
		}
	})
}

// Stores 1 and 2 are the only voters on both their disks, and the controllers know no better.
func TestDiskFromBeforeASubstitutionServesNothing(t *testing.T) {
	runWithControllers(t, 1, shortenDeadTimeout, func(s *scenario) {
		first, second, third := s.getStore(1), s.getStore(2), s.getStore(3)
		third.kill()
		s.waitForVoters(2)
		s.writeWatchedRow()
		second.kill()
		oldDisk := first.disk.CloneAfterPowerLoss(0)
		var heal func()
		first.onLog = func(message string) {
			if message == "a learner substitutes for the absent voter" {
				first.onLog, heal = nil, s.cut(s.stores, s.controllers)
			}
		}
		third.start()
		s.writeWatchedRow()
		third.kill()
		first.restoreDisk(oldDisk)
		for _, n := range s.controllers {
			n.cutPower()()
		}
		heal()
		first.start()
		second.start()
		s.readDirectly(8*time.Second, 1, 2)
	})
}

// Store 1 gets a grant, but loses its learner before the promotion, and continues with store 2.
func TestSubstitutionFollowsAnUnusedGrant(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		shortenDeadTimeout(&options)
		s := newScenario(options)
		s.workloads.stop()
		first, second, third := s.getStore(1), s.getStore(2), s.getStore(3)
		third.kill()
		s.waitForVoters(2)
		s.writeWatchedRow()
		resume := second.pause()
		time.Sleep(2 * time.Second)
		var heal func()
		first.onLog = func(message string) {
			if message == "a learner substitutes for the absent voter" {
				first.onLog, heal = nil, s.isolate(third)
			}
		}
		third.start()
		waitFor("grant the substitution", func() bool { return heal != nil })
		time.Sleep(time.Second)
		resume()
		time.Sleep(stepTimeout)
		s.writeWatchedRow()
		first.kill()
		heal()
		if time.Sleep(stepTimeout); s.tryWriteWatchedRow() != nil {
			failf("store 2 gets no grant")
		}
	})
}

// Each store in turn is away until it is demoted, while other faults continue.
func TestRandomFaultsDuringSubstitutions(t *testing.T) {
	runWithControllers(t, 2, shortenDeadTimeout, func(s *scenario) {
		j := &injector{cluster: s.cluster, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		stop := runInBackground(func() {
			j.withNode(j.stores, func(n *node) {
				restore := chooseOne(n.cutPower, n.pause, func() func() { return j.isolate(n) })()
				time.Sleep(5*time.Second + rand.N(2*time.Second))
				restore()
			})
		})
		j.injectFaults(drawFaults(), 2*faultPeriod)
		stop()
		j.forgetLostDisksIfBlocked() // A controller may have lost its disk.
		s.workloads.requireProgress()
		s.router = s.routers[0].current.router
	})
}

// Stores 1 and 4 are in zone0, and stores 3 and 6 in zone2.
func TestLearnerInTheVotersZoneDoesNotSubstitute(t *testing.T) {
	runWithControllers(t, 1, useThreeZones, func(s *scenario) {
		s.workloads.stop()
		for _, status := range s.listPartitions() {
			if partition := status.Route.Partition; partition.ContainsKey(s.router.encodeKey(s.watchedID)) {
				s.parentID = partition.PartitionId
			}
		}
		s.move(s.parentID, 1, 2, 3)
		s.writeWatchedRow()
		restoreZone := combineFunctions(s.getStore(3).cutPower(), s.getStore(6).cutPower())
		s.waitForVoters(2)
		heal := s.cut(s.stores, s.controllers) // The planner would remove the learner.
		waitUntil("add a learner", stepTimeout, func() error {
			request := s.newReconfiguration(1, 2, 4, 3)
			for _, replica := range request.GetReconfigure().Replicas[2:] {
				replica.Role = protocol.ReplicaRole_ROLE_LEARNER
			}
			return s.tryAdminister(s.parentID, request)
		})
		time.Sleep(time.Second)
		restoreVoter := s.getStore(2).cutPower()
		time.Sleep(time.Second)
		heal()
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if s.tryWriteWatchedRow() == nil {
				failf("zone0 alone has acknowledged a write: %v", s.findLeader(s.parentID).GetPartition())
			}
		}
		restoreZone()
		s.writeWatchedRow()
		restoreVoter()
	})
}
