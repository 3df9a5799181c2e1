package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Store 2 is live, but waits for the report of store 3.
func TestLeaderWithOnlyARecoveringFollowerRefusesWrites(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.getStore(3).kill() // A store that is only silent might have received the write.
		s.getStore(2).cutPower()()
		time.Sleep(2 * time.Second)
		if err := s.tryWriteWatchedRow(); !sqlerror.HasCode(err, sqlerror.Retryable) {
			failf("the write returned %v, expected error 1213", err)
		}
	})
}

// Stores 3 and 4 stay away after a power loss. The parent has a majority without them, and the child has none.
func TestPartialForgetRecoversEachMajority(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		childID := s.splitAtWatchedRow()
		s.move(childID, 3, 4, 1)
		s.writeWatchedRow()
		replicaID := s.waitForLeader(s.parentID).Partition.FindReplicaOnStore(3).ReplicaId
		var restores []func()
		for _, n := range s.stores {
			restores = append(restores, n.cutPower())
		}
		combineFunctions(restores[:2]...)()
		for _, n := range s.controllers {
			n.start()
		}
		if time.Sleep(15 * time.Second); s.findLeader(s.parentID) != nil {
			failf("the parent has a leader without the operator")
		}
		for _, n := range s.stores[2:] {
			s.changeStore(n, protocol.StoreAction_STORE_ACTION_PARTIAL_FORGET)
		}
		s.waitForLeader(s.parentID)
		if time.Sleep(5 * time.Second); s.findLeader(childID) != nil || s.waitForLeader(s.parentID).Partition.FindReplica(replicaID) != nil {
			failf("the child has a leader, or the parent keeps its replica on store 3")
		}
		restores[2]()
		s.waitForDirectRead(1, 2, 3)
		restores[3]()
	})
}
