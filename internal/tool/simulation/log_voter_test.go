package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	lazyMode  = protocol.LogVoterMode_LOG_VOTER_LAZY
	eagerMode = protocol.LogVoterMode_LOG_VOTER_EAGER
)

func (o *clusterOptions) drawLogVoters() {
	o.storeCount, o.zoneCount = chooseOne(5, 6, 7), 0
	if o.storeCount > 5 {
		o.zoneCount = chooseOne(0, 3)
	}
	o.settings.ReplicationFactor, o.settings.LogVoterMode = 3, chooseOne(lazyMode, lazyMode, eagerMode)
}

// checkLogVoters requires every partition to have two working log-only voters, and no operator to run.
func (c *cluster) checkLogVoters() error {
	ctx, cancel := newCallContext()
	defer cancel()
	status, err := c.control.GetStatus(ctx)
	// The controller drains a store that crashed too often, which may leave too few.
	hasFault := slices.ContainsFunc(status.GetStores(), func(s *protocol.StoreStatus) bool { return s.Fault != "" })
	if err == nil && (status.LogVoterShortageCount > 0 && !hasFault || len(status.Operators) > 0) {
		return fmt.Errorf("%d partitions lack log-only voters; operators %v", status.LogVoterShortageCount, status.Operators)
	}
	return err
}

func (c *cluster) setLogVoterMode(mode protocol.LogVoterMode) error {
	ctx, cancel := newCallContext()
	defer cancel()
	settings := proto.CloneOf(c.options.settings)
	settings.LogVoterMode = mode
	return c.control.SetSettings(ctx, settings)
}

// cutSitePower stops all nodes, and restores all but missing, which the result restores.
func (c *cluster) cutSitePower(nodes []*node, missing *node) (restoreMissing func()) {
	var restores []func()
	survivalRate := drawSurvivalRate()
	for _, n := range nodes {
		if restore := n.cutPowerKeeping(survivalRate); n == missing {
			restoreMissing = restore
		} else {
			restores = append(restores, restore)
		}
	}
	for _, index := range rand.Perm(len(restores)) {
		time.Sleep(rand.N(50 * time.Millisecond))
		restores[index]()
	}
	return restoreMissing
}

// cutPowerWithMissingStore keeps one store away after a power loss of all idle ones.
func (j *injector) cutPowerWithMissingStore() {
	j.withNode(j.stores, func(missing *node) {
		others := slices.DeleteFunc(slices.Clone(j.stores), func(n *node) bool { return j.isBusy[n.name] })
		for _, n := range others {
			j.isBusy[n.name] = true
		}
		restore := j.cutSitePower(append(others, missing), missing)
		for _, n := range others {
			j.isBusy[n.name] = false
		}
		holdFault(restore)
	})
}

func TestRandomFaultsWithLogVoters(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		options := drawOptions()
		options.drawLogVoters()
		j := startInjector(options)
		waitUntil("add log-only voters", recoveryTimeout, j.checkLogVoters)
		faults := append(drawFaults(), fault{"missing-store", (*injector).cutPowerWithMissingStore})
		if rand.IntN(2) == 0 {
			faults = append(faults, fault{"old-disk", (*injector).rollBackDisk})
		}
		if rand.IntN(4) == 0 {
			faults = append(faults, fault{"mode-change", func(j *injector) {
				_ = j.setLogVoterMode(chooseOne(protocol.LogVoterMode_LOG_VOTER_NONE, lazyMode, eagerMode)) // The controllers may be down.
			}})
		}
		j.injectFaults(faults, faultPeriod)
		j.forgetLostDisksIfBlocked()
		waitUntil("restore log-only voters", recoveryTimeout, j.checkLogVoters)
		j.verifyAndReport()
	})
}

// Each round cuts the power of the whole site under load. No operator acts, and no voter has been demoted yet.
func TestPowerLossWithMissingStoreNeedsNoOperator(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		const resumeLimit = 5 * time.Second
		options := newDefaultOptions()
		options.drawLogVoters()
		options.partitionCount, options.syncDelay = 4, chooseOne(200*time.Microsecond, 4*time.Millisecond)
		c := startCluster(options)
		c.workloads.start(30 * time.Millisecond)
		for range 2 {
			for range 4 {
				c.reshapeRandomly()
			}
			waitUntil("recover", recoveryTimeout, c.checkHealth)
			waitUntil("add log-only voters", recoveryTimeout, c.checkLogVoters)
			partitions := c.listPartitions()
			restore := c.cutSitePower(c.listServers(), chooseOne(c.stores...))
			waitUntil("elect all leaders", resumeLimit, func() error {
				for _, partition := range partitions {
					if id := partition.Route.Partition.PartitionId; (&scenario{cluster: c}).findLeader(id) == nil {
						return fmt.Errorf("p%d has no leader", id)
					}
				}
				return nil
			})
			c.workloads.requireProgress()
			restore()
		}
		c.verifyAndReport()
	})
}

// runWithLogVoters runs script in each mode. Stores 1 to 3 have rows, and stores 4 and 5 are log-only.
func runWithLogVoters(t *testing.T, script func(*scenario)) {
	t.Parallel()
	for _, mode := range []protocol.LogVoterMode{lazyMode, eagerMode} {
		t.Run(mode.String(), func(t *testing.T) {
			runScenario(t, 1, func(options *clusterOptions) { options.storeCount, options.settings.LogVoterMode = 5, mode }, func(s *scenario) {
				s.moveWithLogVoters(s.parentID, 1, 2, 3, 4, 5)
				script(s)
			})
		})
	}
}

// moveWithLogVoters is move with log-only voters on the last two stores.
func (s *scenario) moveWithLogVoters(partitionID uint64, storeIDs ...uint64) {
	waitUntil(fmt.Sprintf("move p%d to %v", partitionID, storeIDs), recoveryTimeout, func() error {
		request := s.newReconfiguration(storeIDs...)
		for _, replica := range request.GetReconfigure().Replicas[protocol.LogVoterDataCount:] {
			replica.LogVoterMode = s.options.settings.LogVoterMode
		}
		return s.tryAdminister(partitionID, request)
	})
}

// Only stores 1, 3 and 4 have the last write. One of them returns with an old disk, and another stays away.
func TestOldDiskBesideMissingStoreLosesNoWrite(t *testing.T) {
	runWithLogVoters(t, func(s *scenario) {
		for _, roles := range [][2]uint64{{1, 3}, {4, 1}, {3, 4}} {
			old, missing := s.getStore(roles[0]), s.getStore(roles[1])
			s.moveWithLogVoters(s.parentID, 1, 2, 3, 4, 5)
			time.Sleep(time.Second)
			heal := combineFunctions(s.isolate(s.getStore(2)), s.isolate(s.getStore(5)))
			oldDisk := old.disk.CloneAfterPowerLoss(0)
			s.writeWatchedRow()
			var restores []func()
			for _, n := range s.stores {
				restores = append(restores, n.cutPower())
			}
			old.replaceDisk(oldDisk)
			heal()
			for index, n := range s.stores {
				if n != missing {
					restores[index]()
				}
			}
			s.readDirectly(3*time.Second, 1, 2, 3, 4, 5)
			if roles[0] != 1 { // A replica with rows has the write.
				s.waitForDirectRead(1, 2, 3)
			}
			restores[roles[1]-1]()
			s.waitForDirectRead(1, 2, 3)
		}
	})
}

// Such a write would have one copy of its rows, and a read that stores 2 and 3 confirm would miss it.
func TestLogVotersAndOneDataReplicaAreNoQuorum(t *testing.T) {
	runWithLogVoters(t, func(s *scenario) {
		s.intercept = func(frame simnet.Frame) bool {
			return hasMessage(frame, func(*protocol.RaftMessage) bool { return frame.To == "store2" || frame.To == "store3" })
		}
		if err := s.tryWriteWatchedRow(); !sqlerror.HasCode(err, sqlerror.Retryable) && !sqlerror.HasCode(err, sqlerror.OutcomeUnknown) {
			failf("the write returned %v, expected error 1213 or 1180", err)
		}
		s.getStore(1).kill()
		s.getStore(1).start()
		if time.Sleep(3 * time.Second); s.findLeader(s.parentID) != nil {
			failf("a replica leads without the vote of another one with rows")
		}
	})
}

// Stores 4 and 5 exchange their roles with stores 1 and 2, between a split and a merge.
func TestLogVotersFollowSplitsMovesAndMerges(t *testing.T) {
	runWithLogVoters(t, func(s *scenario) {
		childID := s.splitAtWatchedRow()
		for _, partitionID := range []uint64{childID, s.parentID} {
			s.moveWithLogVoters(partitionID, 4, 5, 3, 1, 2)
		}
		s.merge(childID)
		s.writeWatchedRow()
		if count := s.inspectStore(1).UnownedKeyCount; count > 0 {
			failf("the log-only store 1 has %d rows", count)
		}
		defer s.cutSitePower(s.stores, s.getStore(4))()
		s.waitForDirectRead(3, 5)
	})
}

// Two missing log-only voters need no operator. One of them and a voter with rows could have had a write alone with an old disk.
func TestTwoMissingStoresWithLogVoters(t *testing.T) {
	runWithLogVoters(t, func(s *scenario) {
		restoreFifth := s.getStore(5).cutPower()
		restoreFourth := s.cutSitePower(s.stores[:4], s.getStore(4))
		s.waitForDirectRead(1, 2, 3)
		restoreFourth()
		s.writeWatchedRow()
		defer combineFunctions(s.cutSitePower(s.stores[:4], s.getStore(3)), restoreFifth)()
		s.startControllers()
		if time.Sleep(15 * time.Second); s.findLeader(s.parentID) != nil {
			failf("the partition has a leader without the operator")
		}
		for _, storeID := range []uint64{3, 5} {
			s.changeStore(s.getStore(storeID), protocol.StoreAction_STORE_ACTION_PARTIAL_FORGET)
		}
		s.waitForDirectRead(1, 2)
	})
}

// Two replicas with rows remain, but only two of five voters.
func TestForgettingLogVotersRecoversADataQuorum(t *testing.T) {
	runWithLogVoters(t, func(s *scenario) {
		s.writeWatchedRow()
		s.workloads.stop()
		lost := s.stores[2:]
		for _, n := range lost {
			n.kill()
		}
		s.startControllers()
		if time.Sleep(15 * time.Second); s.tryWriteWatchedRow() == nil {
			failf("two of five voters acknowledged a write")
		}
		s.changeStore(lost[2], protocol.StoreAction_STORE_ACTION_FORGET)
		lost[2].replaceDisk(simdisk.New())
		s.waitForDirectRead(1, 2)
		s.writeWatchedRow()
	})
}

// Stores 3 and 4 miss their demotion. Store 4 then fences an old disk of store 1, while store 2 has the only complete log.
func TestTwoVotersElectALeaderAfterOneWasFenced(t *testing.T) {
	runWithLogVoters(t, func(s *scenario) {
		s.workloads.stop()
		time.Sleep(time.Second)
		old := s.getStore(1)
		oldDisk := old.disk.CloneAfterPowerLoss(0)
		restoreDemoted := combineFunctions(s.getStore(3).cutPower(), s.getStore(4).cutPower())
		waitUntil("demote store 3", recoveryTimeout, func() error {
			request := s.newReconfiguration(1, 2, 3)
			request.GetReconfigure().Replicas[2].Role = protocol.ReplicaRole_ROLE_LEARNER
			return s.tryAdminister(s.parentID, request)
		})
		s.writeWatchedRow()
		heal := combineFunctions(s.isolate(s.getStore(2)), s.isolate(s.getStore(5)))
		restoreOld := old.cutPower()
		old.replaceDisk(oldDisk)
		restoreOld()
		restoreDemoted()
		time.Sleep(3 * time.Second)
		s.getStore(4).kill() // Its probes would tell store 2 the term.
		time.Sleep(20 * time.Second)
		heal()
		s.startControllers()
		s.waitForDirectRead(1, 2, 3)
		s.getStore(4).start()
	})
}
