package partitionmap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleReadsMeasureASlowFollowerAgain(t *testing.T) {
	const readCount = 10_000
	leader, fast, slow := new(Store), new(Store), new(Store)
	entry, probeCount := &Entry{Stores: []*Store{slow, leader, fast}}, 0
	fast.RecordRoundTrip(2 * time.Millisecond)
	slow.RecordRoundTrip(200 * time.Millisecond)
	for range readCount {
		if entry.ChooseFollower(leader) == slow {
			probeCount++
		}
	}
	require.Greater(t, probeCount, 1)
	require.Less(t, probeCount, readCount/400)
}

func TestNearFollowerIsAskedOnlyWhileTheLeaderIsBusy(t *testing.T) {
	entry := &Entry{Stores: []*Store{{}, {}, {}}}
	leader := entry.Stores[0]
	for _, store := range entry.Stores {
		store.RecordRoundTrip(nearRoundTrip / 2)
	}
	require.Nil(t, entry.ChooseFollower(leader))
	leader.SetBusy(true)
	require.NotNil(t, entry.ChooseFollower(leader))
	leader.SetBusy(false)
	require.Nil(t, entry.ChooseFollower(leader))
}
