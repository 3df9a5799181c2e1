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

func TestSecondRoundTripIsPermittedOnNearOrCongestedNetworks(t *testing.T) {
	const interval, periodCount = 1500 * time.Microsecond, 50
	var near, distant peerDistance
	measure := func(distance *peerDistance, minRoundTrip, maxRoundTrip time.Duration) bool {
		for range periodCount {
			distance.endPeriod(minRoundTrip, maxRoundTrip, interval, time.Time{})
		}
		return distance.permitsSecondRoundTrip()
	}
	require.False(t, measure(&near, 0, 0))
	require.True(t, measure(&near, 200*time.Microsecond, 300*time.Microsecond))
	require.False(t, measure(&distant, 2*time.Millisecond, 4*time.Millisecond))
	require.True(t, measure(&distant, 2*time.Millisecond, 30*time.Millisecond))
	require.True(t, measure(&distant, 100*time.Millisecond, 110*time.Millisecond), "a standing queue")
	require.False(t, measure(&distant, 2*time.Millisecond, 4*time.Millisecond))
}
