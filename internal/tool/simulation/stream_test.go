package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func useSevenStores(o *clusterOptions) {
	o.storeCount, o.storeConfig.CatchUpRetentionBytes, o.storeConfig.LogSegmentBytes = 7, 16<<20, 1<<20
}

func (s *scenario) newUrgentMove(storeIDs ...uint64) *protocol.AdminRequest {
	request := s.newReconfiguration(storeIDs...)
	request.GetReconfigure().Urgent = true
	return request
}

func (s *scenario) moveUrgently(storeIDs ...uint64) {
	waitUntil("urgent move", recoveryTimeout, func() error {
		return s.tryAdminister(s.parentID, s.newUrgentMove(storeIDs...))
	})
}

func isRelayedChunk(frame simnet.Frame) bool {
	return isSnapshotChunk(frame) && decodePayload[protocol.SnapshotResponse](frame).File != nil
}

// congestSource slows the disks of stores 1 to 3 under more clients than they can serve promptly.
func (s *scenario) congestSource() (stop func() time.Duration) {
	s.setSourceSyncDelay(congestedSyncDelay)
	stop = s.requireInsertions(400)
	time.Sleep(time.Second)
	return stop
}

const congestedSyncDelay = 25 * time.Millisecond

func (s *scenario) setSourceSyncDelay(delay time.Duration) {
	for _, n := range s.stores[:3] {
		n.setDiskFaults(simdisk.Faults{SyncDelay: delay})
	}
}

func TestUrgentMoveReadsTheSourceOnce(t *testing.T) {
	runScenario(t, 2, useSevenStores, func(s *scenario) {
		s.insertOrders(200)
		rowReceivers, fileReceivers := map[string]bool{}, map[string]bool{}
		s.delayFrames(5*time.Millisecond, func(frame simnet.Frame) bool {
			if isRelayedChunk(frame) {
				fileReceivers[frame.To] = true
			} else if isSnapshotChunk(frame) {
				rowReceivers[frame.To] = true
			}
			return isSnapshotChunk(frame)
		})
		generation := s.waitForLeader(s.parentID).Partition.Generation
		s.moveUrgently(4, 5, 6)
		stepCount := s.waitForLeader(s.parentID).Partition.Generation - generation
		if len(rowReceivers) != 1 || len(fileReceivers) != 2 || stepCount != 4 {
			failf("rows went to %v and files to %v in %d steps, expected 1 and 2 stores and 4 steps",
				rowReceivers, fileReceivers, stepCount)
		}
		s.move(s.parentID, 6, 4, 5)
		s.readDirectly(100*time.Millisecond, 6)
	})
}

// The failed store is the leader, the source, the relay or one of its receivers.
func TestRelayedCopySurvivesTheLossOfAnyStore(t *testing.T) {
	runScenario(t, 6, useSevenStores, func(s *scenario) {
		s.insertOrders(200)
		held := s.holdFrames(isRelayedChunk)
		go func() { _ = s.tryAdminister(s.parentID, s.newUrgentMove(4, 5, 6)) }()
		hold := s.intercept
		s.delayFrames(5*time.Millisecond, isSnapshotChunk)
		delay := s.intercept
		s.intercept = func(frame simnet.Frame) bool { return hold(frame) || delay(frame) }
		held.waitForFrame()
		held.release()
		s.intercept = delay
		time.Sleep(rand.N(50 * time.Millisecond))
		time.AfterFunc(rand.N(2*time.Second), chooseOne(s.stores[:6]...).cutPower())
		s.moveUrgently(5, 4, 6)
		s.readDirectly(100*time.Millisecond, 5)
	})
}

func TestCongestedLeaderHoldsRequestsUntilTheCutover(t *testing.T) {
	runScenario(t, 1, useSevenStores, func(s *scenario) {
		stop := s.congestSource()
		waitUntilReleased, resume := s.getStore(1).holdAtLog("released the held requests")
		stopMoves := runInBackground(func() { s.moveUrgently(4, 5, 6) })
		waitUntilReleased()
		resume()
		stopMoves()
		s.counts["longest-write-ms"] = int(stop().Milliseconds())
	})
}

func TestHoldEndsIfTheMoveIsStuck(t *testing.T) {
	runScenario(t, 1, useSevenStores, func(s *scenario) {
		stop := s.congestSource()
		s.getStore(5).kill()
		waitUntilHolding, resume := s.getStore(1).holdAtLog("holding requests during a move")
		stopMoves := runInBackground(func() { _ = s.tryAdminister(s.parentID, s.newUrgentMove(4, 5, 6)) })
		waitUntilHolding()
		resume()
		s.setSourceSyncDelay(0) // A write stall of the slow disk would delay the read too, by several syncs.
		if start := time.Now(); !<-s.startDirectRead(1) || time.Since(start) > 100*time.Millisecond {
			failf("a read during the hold of the writes failed, or took %v; expected an answer within 100ms", time.Since(start))
		}
		s.setSourceSyncDelay(congestedSyncDelay)
		time.Sleep(2500 * time.Millisecond)
		s.counts["longest-write-ms"] = int(stop().Milliseconds())
		stopMoves()
		s.moveUrgently(4, 7, 6)
	})
}
