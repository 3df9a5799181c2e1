package simulation

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const substitutionMessage = "a learner substitutes for the absent voter"

// votingPair is a cluster of three stores, of which one is stopped and has been demoted.
type votingPair struct {
	*scenario
	leader, follower, learner *node
}

func runWithVotingPair(t *testing.T, quickSeedCount uint64, script func(*votingPair)) {
	runWithControllers(t, quickSeedCount, shortenDeadTimeout, func(s *scenario) {
		s.getStore(3).kill()
		s.waitForVoters(2)
		time.Sleep(time.Second) // The other partitions demote it too.
		leader := s.waitForVoters(2)
		script(&votingPair{s, leader, s.getStore(3 - s.getStoreID(leader)), s.getStore(3)})
	})
}

func (s *scenario) getStoreID(n *node) uint64 { return uint64(slices.Index(s.stores, n) + 1) }

func (s *scenario) tryChangeStore(n *node, action protocol.StoreAction) error {
	ctx, cancel := newCallContext()
	defer cancel()
	return s.control.ChangeStore(ctx, strconv.FormatUint(s.getStoreID(n), 10), action)
}

// changeStore repeats a "hotsplit store" command until the controller accepts it.
func (s *scenario) changeStore(n *node, action protocol.StoreAction) {
	logf("%v %s", action, n.name)
	waitUntil(action.String(), recoveryTimeout, func() error { return s.tryChangeStore(n, action) })
}

func (n *node) loseDisk() {
	n.kill()
	n.replaceDisk(simdisk.New())
}

func (p *votingPair) forgetLeader() {
	p.leader.loseDisk()
	p.changeStore(p.leader, protocol.StoreAction_STORE_ACTION_FORGET)
}

// cutFollower leaves the follower connected to the controllers.
func (p *votingPair) cutFollower() (heal func()) { return p.cut([]*node{p.follower}, p.stores) }

func (p *votingPair) readFromFollower() { p.readDirectly(4*time.Second, p.getStoreID(p.follower)) }

func TestVoterThatMissedASubstitutionDoesNotLeadAfterForget(t *testing.T) {
	runWithVotingPair(t, 1, func(p *votingPair) {
		defer p.cutFollower()()
		p.learner.start()
		p.writeWatchedRow()
		p.forgetLeader()
		p.readFromFollower()
	})
}

func TestVoterThatMissedASubstitutionDoesNotLeadAfterRemove(t *testing.T) {
	runWithVotingPair(t, 1, func(p *votingPair) {
		added := p.createNode("store4", runStore)
		p.stores = append(p.stores, added)
		defer p.cutFollower()()
		p.learner.start()
		p.writeWatchedRow()
		added.start()
		p.changeStore(p.leader, protocol.StoreAction_STORE_ACTION_DRAIN)
		p.changeStore(p.leader, protocol.StoreAction_STORE_ACTION_REMOVE)
		p.leader.loseDisk()
		p.readFromFollower()
	})
}

// The follower acknowledges the end of the joint configuration, but never learns that it is committed.
func TestVoterWithAStaleJointDescriptorDoesNotLeadAfterForget(t *testing.T) {
	runWithVotingPair(t, 1, func(p *votingPair) {
		changeIndexes := map[uint64]bool{}
		p.intercept = func(frame simnet.Frame) bool {
			if len(changeIndexes) == 2 {
				return isRaftTo(p.follower.name)(frame)
			}
			hasMessage(frame, func(m *protocol.RaftMessage) bool {
				for _, entry := range m.Entries {
					isChange := raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2
					if isChange && m.PartitionId == p.parentID && frame.To == p.follower.name {
						changeIndexes[entry.Index] = true
					}
				}
				return false
			})
			return false
		}
		p.learner.start()
		p.waitForVoters(3)
		p.writeWatchedRow()
		if route, _ := p.follower.getLocalRoute(p.parentID); !route.Partition.IsJoint() {
			failf("%s has %v, expected a joint configuration", p.follower.name, route.Partition)
		}
		p.forgetLeader()
		p.readFromFollower()
	})
}

// The operator needs to forget only the lost voter, not the dead learner.
func TestSurvivorOfTwoVotersLeadsWithoutItsLearner(t *testing.T) {
	runWithVotingPair(t, 1, func(p *votingPair) {
		p.forgetLeader()
		requireWithin("a write after forget", restartTimeout, p.writeWatchedRow)
	})
}

// The leader is lost at a random step of the learner's promotion, which is a substitution in most runs.
func TestRandomForgetsDuringPromotions(t *testing.T) {
	runWithVotingPair(t, 6, func(p *votingPair) {
		p.insertOrders(rand.IntN(100))
		heal, hasStarted := func() {}, false
		if rand.IntN(4) == 0 {
			p.intercept = func(frame simnet.Frame) bool {
				hasStarted = hasStarted || hasMessage(frame, func(m *protocol.RaftMessage) bool {
					return frame.To == p.follower.name && slices.ContainsFunc(m.Entries, func(entry *protocol.RaftEntry) bool {
						return raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2
					})
				})
				return false
			}
		} else {
			heal = p.cutFollower()
			p.leader.onLog = func(message string) { hasStarted = hasStarted || message == substitutionMessage }
		}
		p.learner.start()
		waitFor("start the promotion", func() bool { return hasStarted })
		time.Sleep(rand.N(chooseOne(10*time.Millisecond, 300*time.Millisecond, 2*time.Second)))
		p.forgetLeader()
		p.readDirectly(rand.N(3*time.Second), p.getStoreID(p.follower))
		heal()
	})
}

// The controllers learn of no descriptor after the grant, so they still list the substitute as a learner.
func TestForgetKeepsOneSideOfASubstitution(t *testing.T) {
	runWithVotingPair(t, 1, func(p *votingPair) {
		defer p.cutFollower()()
		var heal func()
		p.leader.onLog = func(message string) {
			if message == substitutionMessage && heal == nil {
				heal = p.cut([]*node{p.leader, p.learner}, p.controllers)
			}
		}
		p.learner.start()
		p.writeWatchedRow()
		p.leader.kill()
		p.learner.kill()
		heal()
		time.Sleep(3 * time.Second)
		for _, n := range []*node{p.learner, p.leader} {
			if err := p.tryChangeStore(n, protocol.StoreAction_STORE_ACTION_FORGET); err == nil || !strings.Contains(err.Error(), "no majority") {
				failf("forget %s: %v, expected a refusal", n.name, err)
			}
		}
	})
}

// Stores are away in turn until they are demoted, while other faults continue. At a random time one
// of them loses its disk, and the operator forgets it as soon as the controller accepts that.
func TestRandomFaultsAroundAForget(t *testing.T) {
	runWithControllers(t, 2, shortenDeadTimeout, func(s *scenario) {
		j := &injector{cluster: s.cluster, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		stop := runInBackground(func() {
			j.withNode(j.stores, func(n *node) {
				restore := chooseOne(n.cutPower, n.pause, func() func() { return j.cut([]*node{n}, j.stores) })()
				time.Sleep(5*time.Second + rand.N(2*time.Second))
				restore()
			})
		})
		var lost *node
		var operator sync.WaitGroup
		operator.Go(func() {
			for time.Sleep(5*time.Second + rand.N(faultPeriod)); lost == nil; time.Sleep(time.Millisecond) {
				j.withNode(j.stores, func(n *node) {
					lost = n
					logf("erase the disk of %s", n.name)
					n.loseDisk()
					holdFault(n.start)
				})
			}
		})
		hasForgotten := false
		stopOperator := runInBackground(func() {
			time.Sleep(200 * time.Millisecond)
			hasForgotten = hasForgotten || lost != nil && s.tryChangeStore(lost, protocol.StoreAction_STORE_ACTION_FORGET) == nil
		})
		j.injectFaults(drawFaults(), 2*faultPeriod)
		stop()
		operator.Wait()
		j.forgetLostDisksIfBlocked() // A controller may have lost its disk.
		stopOperator()
		s.workloads.requireProgress()
		s.router = s.routers[0].current.router
	})
}

// Store 5 is demoted, and store 4 misses the last write. Stores 1 and 2 then lose their disks.
func TestTwoOfFourVotersRecoverAfterBothOthersAreForgotten(t *testing.T) {
	useFiveReplicas := func(o *clusterOptions) { shortenDeadTimeout(o); o.storeCount, o.settings.ReplicationFactor = 5, 5 }
	runWithControllers(t, 1, useFiveReplicas, func(s *scenario) {
		s.workloads.stop()
		s.getStore(5).kill()
		s.waitForVoters(4)
		time.Sleep(time.Second) // The other partitions demote it too.
		heal := s.cut(s.stores[3:4], s.stores)
		s.writeWatchedRow()
		for _, n := range s.stores[:2] {
			n.loseDisk()
		}
		s.getStore(3).kill()
		heal()
		s.readDirectly(time.Second, 4)
		s.getStore(3).start()
		for _, n := range s.stores[:2] {
			s.changeStore(n, protocol.StoreAction_STORE_ACTION_FORGET)
		}
		s.writeWatchedRow()
		s.getStore(5).start()
	})
}
