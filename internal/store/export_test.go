package store

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

func TestFollowerPinsRowsBetweenHoldAndRelease(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	key := makeKey(0)
	c.put(key, "value")
	for backupID := uint64(1); backupID <= 5; backupID++ {
		leader, partition := c.findLeader(key)
		for _, holdDuration := range []time.Duration{time.Second, 0} {
			step := &protocol.BarrierStep{BackupId: backupID, HoldNanoseconds: int64(holdDuration)}
			if response := leader.Write(t.Context(), &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_Barrier{Barrier: step}}); response.Failure != nil {
				t.Fatal(response.Failure)
			}
		}
		for _, s := range c.stores {
			c.waitUntil("every replica has a pin", func() bool {
				found := s.exports.acquirePin(backupID, pinID{partition.PartitionId, partition.Generation})
				if found != nil {
					found.release()
				}
				return found != nil
			})
		}
	}
}
