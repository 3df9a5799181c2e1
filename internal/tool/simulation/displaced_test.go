package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// displacement is a paused store, and a copy of its disk that runs at its address.
type displacement struct {
	*scenario
	original, clone *node
	resume          func()
}

func (s *scenario) displaceStore(storeID uint64) *displacement {
	d := &displacement{scenario: s, original: s.getStore(storeID)}
	d.resume = d.original.pause()
	d.clone = s.createNode("clone-of-"+d.original.name, d.original.main)
	d.clone.address = d.original.address
	d.clone.replaceDisk(d.original.disk.CloneAfterPowerLoss(0))
	s.network.RedirectAddress(d.original.address, getAddress(d.clone.name))
	s.network.ResetConnections(d.original.name)
	return d
}

func (d *displacement) resumeOriginal() {
	d.original.isSuperseded = true
	d.network.RedirectAddress(d.original.address, d.original.address)
	d.resume()
}

// runDisplacement displaces store 1 or 2, calls prepare with the other, and leaves the last write on only store 3 and the copy.
// It then reads from the original and that lagging store.
func (s *scenario) runDisplacement(prepare func(d *displacement, lagging *node)) {
	s.workloads.stop()
	s.move(s.parentID, 3, 1, 2)
	time.Sleep(time.Second)
	displacedID := chooseOne[uint64](1, 2)
	d, lagging := s.displaceStore(displacedID), s.getStore(3-displacedID)
	prepare(d, lagging)
	s.move(s.parentID, 3, 1, 2)
	heal := s.cut([]*node{lagging}, []*node{s.getStore(3), d.clone})
	s.writeWatchedRow()
	d.clone.kill()
	resumeLeader := s.getStore(3).pause()
	d.resumeOriginal()
	s.readDirectly(5*time.Second, 1, 2)
	heal()
	resumeLeader()
}

func TestOriginalRecoversBesideARebootedAndRestartedPeer(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.runDisplacement(func(d *displacement, lagging *node) {
			d.clone.start()
			time.Sleep(2 * time.Second)
			lagging.cutPower()()
			time.Sleep(4 * time.Second)
			lagging.kill()
			lagging.start()
			time.Sleep(2 * time.Second)
		})
	})
}

// The disk of the copy lacks the start of the original, whose clock was ahead.
func TestCopyWithEarlierClockSupersedesOriginal(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		oldDisks := map[*node]*simdisk.Disk{}
		for _, n := range s.stores[:2] {
			oldDisks[n], n.clockOffset = n.disk.CloneAfterPowerLoss(0), time.Hour
			n.kill()
			n.start()
			waitFor("start "+n.name, func() bool { return n.current.store != nil })
			n.clockOffset = 0
			s.writeWatchedRow()
			time.Sleep(time.Second)
		}
		s.runDisplacement(func(d *displacement, _ *node) {
			d.clone.replaceDisk(oldDisks[d.original])
			d.clone.isSuperseded = true
			d.clone.start()
			time.Sleep(4 * time.Second)
		})
	})
}

// The original and one peer stay in the old term, in which either of them leads. Only their confirmations of reads get through.
func TestOriginalConfirmsNoRead(t *testing.T) {
	for _, leaderID := range []uint64{1, 2} {
		t.Run(fmt.Sprintf("leader=%d", leaderID), func(t *testing.T) {
			runScenario(t, 1, nil, func(s *scenario) {
				s.workloads.stop()
				s.move(s.parentID, leaderID, 3-leaderID, 3)
				time.Sleep(time.Second)
				oldTerm := s.waitForLeader(s.parentID).LeaderTerm
				d, lagging := s.displaceStore(1), s.getStore(2)
				s.intercept = func(frame simnet.Frame) bool {
					var batch protocol.RaftBatch
					return frame.Method == protocol.MethodRaft && (frame.To == lagging.name || frame.From == lagging.name) &&
						batch.UnmarshalVT(frame.Payload) == nil && slices.ContainsFunc(batch.Messages, func(message *protocol.RaftMessage) bool {
						return message.PartitionId == s.parentID && message.Term > oldTerm
					})
				}
				d.clone.start()
				time.Sleep(2 * time.Second)
				resumeLagging := lagging.pause()
				s.writeWatchedRow()
				d.clone.kill()
				heal := s.isolate(s.getStore(3))
				s.intercept = func(frame simnet.Frame) bool { return frame.Method == protocol.MethodRaft }
				d.resumeOriginal()
				resumeLagging()
				s.readDirectly(time.Second, 1, 2)
				heal()
			})
		})
	}
}

// Store 3 never hears the copy, and store 2 loses its record of it.
func TestOriginalRecoversBesideAPeerWithAnOldDisk(t *testing.T) {
	runScenario(t, 1, func(options *clusterOptions) { options.storeCount = 5 }, func(s *scenario) {
		s.workloads.stop()
		s.move(s.parentID, 4, 1, 2, 3, 5)
		time.Sleep(time.Second)
		d, restored := s.displaceStore(1), s.getStore(2)
		oldDisk := restored.disk.CloneAfterPowerLoss(0)
		healUnaware := s.cut(s.stores[2:3], []*node{d.clone})
		d.clone.start()
		time.Sleep(3 * time.Second)
		healRestored := s.cut(s.stores[1:2], []*node{d.clone})
		restore := restored.cutPower()
		restored.replaceDisk(oldDisk)
		restore()
		time.Sleep(4 * time.Second)
		healLagging := s.cut(s.stores[1:3], s.stores[3:])
		s.writeWatchedRow()
		d.clone.kill()
		healCurrent := s.cut(s.stores[:1], s.stores[3:])
		d.resumeOriginal()
		s.readDirectly(5*time.Second, 1, 2, 3)
		for _, heal := range []func(){healUnaware, healRestored, healLagging, healCurrent} {
			heal()
		}
	})
}

// If the original served again, the copy could return later and lack its writes.
func TestOriginalExitsAfterAllPeersHaveRebooted(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		d := s.displaceStore(1)
		d.clone.start()
		time.Sleep(2 * time.Second)
		d.clone.kill()
		var restores []func()
		for _, n := range s.stores[1:] {
			restores = append(restores, n.cutPower())
		}
		for _, restore := range restores {
			restore()
		}
		paused := d.original.current
		d.resumeOriginal()
		waitFor("exit the original", func() bool { return d.original.current != paused })
	})
}

// Store 3 is a learner, and down for all of the copy's run.
func TestOriginalGetsNoSubstitute(t *testing.T) {
	runWithControllers(t, 1, shortenDeadTimeout, func(s *scenario) {
		s.workloads.stop()
		second, third := s.getStore(2), s.getStore(3)
		third.kill()
		s.waitForVoters(2)
		time.Sleep(time.Second)
		d := s.displaceStore(1)
		d.clone.start()
		s.writeWatchedRow()
		d.clone.kill()
		second.kill()
		for _, n := range s.controllers {
			n.cutPower()()
		}
		paused := d.original.current
		d.resumeOriginal()
		third.start()
		s.readDirectly(6*time.Second, 1, 3)
		waitFor("exit the original", func() bool { return d.original.current != paused })
		second.start()
	})
}

func TestDisplacedSoleVoterServesNothing(t *testing.T) {
	t.Parallel()
	expectSymptom(t, "displaced_sole_voter_resumes", "was acknowledged", func() {
		options := newDefaultOptions()
		options.settings.ReplicationFactor = 1
		newScenario(options).runScript(func(s *scenario) {
			s.workloads.stop()
			s.writeWatchedRow()
			storeID := uint64(slices.Index(s.stores, s.waitForVoters(1)) + 1)
			d := s.displaceStore(storeID)
			d.clone.start()
			s.writeWatchedRow()
			time.Sleep(2 * time.Second)
			d.clone.kill()
			d.resumeOriginal()
			s.readDirectly(2*time.Second, storeID)
		})
	})
}
