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

func TestCaughtUpLearnerKeepsTheThrottleOfAnother(t *testing.T) {
	c, key := startTestCluster(t, 3, 1, nil), makeKey(0)
	c.put(key, "first")
	leader, partition := c.findLeader(key)
	target := &protocol.Reconfigure{Replicas: []*protocol.Replica{{StoreId: 8}, {StoreId: 9}}}
	step := reconfigureStep{replica: leader.replicas.get(partition.PartitionId), target: target, partition: partition}
	step.commitIndex = step.appliedIndex.Load()
	for index, member := range target.Replicas {
		learner := &protocol.Replica{ReplicaId: member.StoreId, StoreId: member.StoreId, Role: protocol.ReplicaRole_ROLE_LEARNER}
		step.members = append(step.members, multiraft.MemberProgress{Replica: learner, Live: true, AppliedIndex: step.commitIndex - uint64(index)})
	}
	require.False(t, step.hasCaughtUp(step.members[1]))
	step.adjustThrottle(time.Now(), false, false)
	require.True(t, step.hasCaughtUp(step.members[0]))
	require.NotZero(t, step.throttledUntil.Load())
	step.members[1].AppliedIndex, step.catchUp[9].settleDuration = step.commitIndex, -time.Hour
	require.True(t, step.hasCaughtUp(step.members[1]))
	require.Zero(t, step.throttledUntil.Load())
}

func TestLearnerMayReportOneRoundTripLate(t *testing.T) {
	c, key := startTestCluster(t, 3, 1, nil), makeKey(0)
	c.put(key, "first")
	leader, partition := c.findLeader(key)
	for roundTrip, expectsCaughtUp := range map[time.Duration]bool{0: false, maxUrgentLag: true} {
		step := reconfigureStep{replica: leader.replicas.get(partition.PartitionId), target: &protocol.Reconfigure{}, partition: partition}
		step.commitIndex, step.catchUp = step.appliedIndex.Load(), nil
		learner := multiraft.MemberProgress{Replica: &protocol.Replica{ReplicaId: 9}, Live: true, AppliedIndex: step.commitIndex - 1, RoundTrip: roundTrip}
		require.False(t, step.hasCaughtUp(learner))
		step.catchUp[9].targetTime = time.Now().Add(-2 * caughtUpLag)
		learner.AppliedIndex, step.commitIndex = step.commitIndex, step.commitIndex+1
		require.Equal(t, expectsCaughtUp, step.hasCaughtUp(learner), roundTrip)
	}
}
