package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func (s *scenario) requireStillLeading(storeID, partitionID uint64) {
	if _, isLeader := s.getStore(storeID).getLocalRoute(partitionID); !isLeader {
		failf("store %d has noticed that it does not lead p%d, so the scenario tests nothing", storeID, partitionID)
	}
}

func holdConfirmations(s *scenario) *heldFrames {
	return s.holdFrames(func(frame simnet.Frame) bool {
		return isResponse(frame, protocol.MethodConfirm) && frame.To == "store1"
	})
}

func TestReadAdmittedBeforeSplitIsCheckedAgain(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		held := holdConfirmations(s)
		isServed := s.startDirectRead(1)
		held.waitForFrame()
		s.splitAtWatchedRow()
		s.writeWatchedRow()
		held.release()
		if <-isServed {
			failf("the parent answered a read of its child's row")
		}
	})
}

func TestLaggingParentServesNoChildRows(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		heal := s.isolateUnnoticed("store1", func(frame simnet.Frame) bool {
			return hasCommand(frame, func(command *protocol.ControlCommand) bool { return command.GetSplit() != nil })
		})
		request, childIDs := s.newSplit(s.getWatchedBoundary())
		go s.tryAdminister(s.parentID, request) //nolint:errcheck // Store 1 never learns the outcome.
		s.waitForLeader(childIDs[0], 1)
		s.writeWatchedRow()
		s.requireStillLeading(1, s.parentID)
		s.readDirectly(time.Second, 1)
		heal()
		s.readDirectly(time.Second, 1)
	})
}

func TestMergedPartitionServesNoReads(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		childID := s.splitAtWatchedRow()
		s.move(childID, 3, 1, 2)
		heal := s.isolateUnnoticed("store3", func(frame simnet.Frame) bool {
			return frame.To != "store3" && hasCommand(frame, func(command *protocol.ControlCommand) bool { return command.GetCommitMerge() != 0 })
		})
		s.merge(childID)
		s.writeWatchedRow()
		s.readDirectly(time.Second, 3)
		heal()
		s.readDirectly(time.Second, 3)
	})
}

func TestDeposedLeaderServesNoReads(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		heal := s.isolateUnnoticed("store1", func(simnet.Frame) bool { return true })
		s.waitForLeader(s.parentID, 1)
		s.writeWatchedRow()
		s.requireStillLeading(1, s.parentID)
		s.readDirectly(time.Second, 1)
		heal()
	})
}

func TestOldConfirmationsConfirmNoNewRead(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		held := holdConfirmations(s)
		s.startDirectRead(1)
		held.waitForFrame()
		resume := s.getStore(1).pause()
		s.waitForLeader(s.parentID, 1)
		s.writeWatchedRow()
		// The new term must not reach store 1 before the reads do.
		isRaft := isRaftTo("store1")
		s.intercept = isRaft
		s.readDirectly(50*time.Millisecond, 1)
		resume()
		for range 2 {
			held.release()
			s.intercept = isRaft
			s.readDirectly(50*time.Millisecond, 1)
		}
	})
}
