package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// Store 1 dials the connections that it shares with its peers, and so does its copy. A copy that got their messages would vote and acknowledge beside it.
func TestCloneReceivesNoRaftMessages(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		original := s.getStore(1)
		clone := s.createNode("clone-of-"+original.name, original.main)
		clone.address = original.address
		clone.replaceDisk(original.disk.CloneAfterPowerLoss(0))
		sentCount := 0
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRaft && frame.To == clone.name {
				failf("%s sent Raft messages to %s", frame.From, frame.To)
			} else if frame.Method == protocol.MethodRaft && frame.From == clone.name {
				sentCount++
			}
			return false
		}
		clone.start()
		time.Sleep(2 * time.Second)
		if clone.kill(); sentCount == 0 {
			failf("%s sent no Raft messages, expected some", clone.name)
		}
	})
}

// The original has been dialed before, and can still dial.
func TestOriginalReceivesNoRaftMessagesAfterItsAddressMoves(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		original := s.getStore(1)
		clone := s.createNode("clone-of-"+original.name, original.main)
		clone.address = original.address
		clone.replaceDisk(original.disk.CloneAfterPowerLoss(0))
		s.network.RedirectAddress(original.address, getAddress(clone.name))
		s.network.ResetConnections(original.name)
		clone.start()
		time.Sleep(2 * time.Second)
		sentCount := 0
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRaft && frame.To == original.name {
				failf("%s sent Raft messages to %s", frame.From, frame.To)
			} else if frame.Method == protocol.MethodRaft && frame.From == original.name {
				sentCount++
			}
			return false
		}
		time.Sleep(time.Second)
		clone.kill()
		time.Sleep(time.Second)
		if sentCount == 0 {
			failf("%s sent no Raft messages, expected some", original.name)
		}
		s.intercept, original.isSuperseded = nil, true
		s.network.RedirectAddress(original.address, original.address)
	})
}

// moveAddressBack leaves the last write on only store 3 and a copy of another store. The original
// has not restarted, and would form a quorum with the lagging store.
func (s *scenario) moveAddressBack(rebootsLaggingStore, restartsLaggingStore bool) {
	s.workloads.stop()
	s.move(s.parentID, 3, 1, 2)
	displacedID := chooseOne[uint64](1, 2)
	original, lagging := s.getStore(displacedID), s.getStore(3-displacedID)
	time.Sleep(time.Second)
	resume := original.pause()
	clone := s.createNode("clone-of-"+original.name, original.main)
	clone.address = original.address
	clone.replaceDisk(original.disk.CloneAfterPowerLoss(0))
	s.network.RedirectAddress(original.address, getAddress(clone.name))
	s.network.ResetConnections(original.name)
	clone.start()
	time.Sleep(2 * time.Second)
	if rebootsLaggingStore { // It then knows only the copy.
		lagging.cutPower()()
		time.Sleep(4 * time.Second)
	}
	s.move(s.parentID, 3, 1, 2)
	heal := s.cut([]*node{lagging}, []*node{s.getStore(3), clone})
	s.writeWatchedRow()
	clone.kill()
	resumeLeader := s.getStore(3).pause()
	if restartsLaggingStore {
		lagging.kill()
		lagging.start()
	}
	original.isSuperseded = true
	s.network.RedirectAddress(original.address, original.address)
	resume()
	s.readDirectly(5*time.Second, 1, 2)
	heal()
	resumeLeader()
}

func TestOriginalRecoversWhenItsAddressMovesBack(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) { s.moveAddressBack(false, false) })
}

func TestOriginalRecoversBesideARestartedPeer(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) { s.moveAddressBack(false, true) })
}

func TestOriginalRecoversBesideARebootedPeer(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) { s.moveAddressBack(true, false) })
}
