package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

func TestGrowingLagEndsThePacingBeforeItThrottles(t *testing.T) {
	c, key := startTestCluster(t, 3, 3, nil), makeKey(0)
	c.put(key, "first")
	target := &protocol.Reconfigure{Replicas: []*protocol.Replica{c.getMember(0), c.getMember(1), c.getMember(2)}, LeaderStoreId: 1}
	target.Replicas[2].Role = protocol.ReplicaRole_ROLE_LEARNER
	c.administer(key, func(*protocol.Descriptor) *protocol.AdminRequest {
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: target}}
	})
	leader, partition := c.findLeader(key)
	step := reconfigureStep{replica: leader.replicas.get(partition.PartitionId), target: target, partition: partition}
	learner := multiraft.MemberProgress{Replica: partition.FindReplicaOnStore(3), Live: true, AppliedIndex: step.appliedIndex.Load()}
	for period, expectsThrottle := range []bool{false, false, true} {
		c.put(key, "later")
		step.commitIndex = step.appliedIndex.Load()
		if state := step.catchUp[learner.ReplicaId]; state != nil {
			state.lagTime = time.Now().Add(-throttlePeriod)
		}
		require.False(t, step.hasCaughtUp(learner))
		require.Equal(t, expectsThrottle, step.throttledUntil.Load() != 0, "period %d", period)
	}
}
