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
		chosen := entry.ChooseFollower(leader, time.Now())
		chosen.EndReport()
		if chosen == slow {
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
	require.Nil(t, entry.ChooseFollower(leader, time.Now()))
	leader.SetBusy(true)
	require.NotNil(t, entry.ChooseFollower(leader, time.Now()))
	leader.SetBusy(false)
	require.Nil(t, entry.ChooseFollower(leader, time.Now()))
}

func TestStalledFollowerIsAvoidedBeforeItAnswers(t *testing.T) {
	leader, fast, slow := new(Store), new(Store), new(Store)
	entry, start := &Entry{Stores: []*Store{leader, fast, slow}}, time.Now()
	fast.RecordRoundTrip(300 * time.Microsecond)
	slow.RecordRoundTrip(600 * time.Microsecond)
	require.Same(t, fast, entry.ChooseFollower(leader, start))
	require.Same(t, fast, entry.ChooseFollower(leader, start.Add(500*time.Microsecond)))
	require.Same(t, slow, entry.ChooseFollower(leader, start.Add(700*time.Microsecond)))
	fast.EndReport()
	require.Same(t, fast, entry.ChooseFollower(leader, start.Add(800*time.Microsecond)))
}

func TestBusyStoreConfirmsOnlyForRoutersThatReadSeldom(t *testing.T) {
	store, now := new(Store), time.Now()
	readRepeatedly := func(gap time.Duration) (isShared bool) {
		for range 10 * readGapWeight {
			now = now.Add(gap)
			isShared = store.RecordRead(now)
		}
		return isShared
	}
	require.False(t, readRepeatedly(time.Second))
	store.SetSharesConfirmations(true)
	require.True(t, readRepeatedly(time.Millisecond))
	store.SetBusy(true)
	require.False(t, readRepeatedly(time.Millisecond))
	require.True(t, readRepeatedly(2*minSparseReadGap))
}

func TestOnlyVotersThatAnswerAreAsked(t *testing.T) {
	leader, near, far := new(Store), new(Store), new(Store)
	near.RecordRoundTrip(time.Millisecond)
	far.RecordRoundTrip(time.Second)
	chooseFollower := func(learners uint8, stores ...*Store) *Store {
		entry := &Entry{Stores: stores}
		entry.setLearners(learners)
		return entry.withSpan("a", "b").ChooseFollower(leader, time.Now())
	}
	require.Same(t, far, chooseFollower(0b010, leader, near, far))
	require.Same(t, far, chooseFollower(0, far, leader))
	require.Same(t, near, chooseFollower(0b1000, leader, near, far, new(Store)))
	require.Nil(t, chooseFollower(0, leader, near, far, new(Store)))
	require.Nil(t, chooseFollower(0, leader))
	near.SetSilent(true)
	require.Same(t, far, chooseFollower(0, leader, near, far))
}
