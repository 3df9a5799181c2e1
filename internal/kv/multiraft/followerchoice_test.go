package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestChooseFollower(t *testing.T) {
	const leaderID = 2
	node, lateTime := &Node{config: Config{Identity: &protocol.StoreIdentity{StoreId: leaderID}}}, time.Unix(1, 0)
	for name, current := range map[string]struct {
		change          func(first, third *member)
		expectedStoreID uint64 // Zero for none.
	}{
		"next higher id": {func(_, _ *member) {}, 3},
		"more groups":    {func(first, _ *member) { first.peer.groupCount = 2 }, 1},
		"dirty":          {func(first, third *member) { first.peer.dirty, third.peer.groupCount = true, 2 }, 1},
		"nearer": {func(_, third *member) {
			third.peer.dirty, third.peer.distance.recentRoundTrip = true, 2*roundTripTolerance
		}, 1},
		"late": {func(_, third *member) { third.peer.distance.lateTime = lateTime }, 1},
		"late earlier": {func(first, third *member) {
			first.peer.distance.lateTime, third.peer.distance.lateTime = lateTime, lateTime.Add(1)
		}, 1},
		"dead and lagging": {func(first, third *member) { first.peer.live, third.lag.isLagging = false, true }, 0},
		"learner":          {func(_, third *member) { third.Role = protocol.ReplicaRole_ROLE_LEARNER }, 1},
		"no quorum of both": {func(first, third *member) {
			first.Role, third.Role = protocol.ReplicaRole_ROLE_DEMOTING, protocol.ReplicaRole_ROLE_INCOMING
		}, 0},
	} {
		var members []*member
		for storeID := uint64(1); storeID <= 3; storeID++ {
			members = append(members, &member{Replica: &protocol.Replica{ReplicaId: storeID, StoreId: storeID}, peer: &peer{storeID: storeID, live: true}})
		}
		members[leaderID-1].peer = nil
		current.change(members[0], members[2])
		require.EqualValues(t, current.expectedStoreID, node.chooseFollower(members, 0, true)+1, name)
	}
}

func TestPeerIsNearWhileItsRoundTripsAreUsuallyShort(t *testing.T) {
	const limit, periodCount = 500 * time.Microsecond, 2 * nearShareWeight
	var distance peerDistance
	measure := func(count int, minRoundTrip, latestRoundTrip time.Duration) bool {
		for range count {
			distance.endPeriod(minRoundTrip, latestRoundTrip, limit, time.Time{})
		}
		return distance.isNear()
	}
	require.False(t, measure(1, 0, 0))
	require.True(t, measure(1, limit/2, 2*limit))
	require.True(t, measure(2, 100*limit, 100*limit), "a short stall")
	require.False(t, measure(periodCount, 2*limit, 2*limit), "a distant peer")
	require.True(t, measure(periodCount, limit/2, 2*limit))
	require.False(t, measure(periodCount, limit/2, 7*limit), "a noisy network")
}
