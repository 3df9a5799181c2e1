package slowness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runZonedPeriods puts the stores in three zones. getResponses describes a store's requests, and its probes if it gets any.
func (m *fleetModel) runZonedPeriods(duration time.Duration, getResponses func(index int) (requests, probes Responses)) {
	stores := make([]Store, len(m.views))
	for endTime := m.now.Add(duration); m.now.Before(endTime); m.now = m.now.Add(ProbePeriod) {
		for index := range stores {
			requests, probes := getResponses(index)
			if !stores[index].NeedsProbes {
				probes = Responses{}
			}
			m.views[index].Record(m.now, requests, probes, m.baseline)
			stores[index] = Store{View: &m.views[index], Zone: fmt.Sprint(index % 3), IsSlow: m.isSlow(index)}
		}
		m.baseline, _ = JudgeStores(m.now, stores)
		for index, store := range stores {
			m.detectors[index].Observe(Observation{Now: m.now, Verdict: store.Verdict})
		}
		m.maxSlowCount = max(m.maxSlowCount, len(m.listSlowIndexes()))
	}
}

func newResponses(isLate bool) Responses {
	if isLate {
		return Responses{Count: ProbesPerPeriod, LateCount: ProbesPerPeriod}
	}
	return Responses{Count: ProbesPerPeriod}
}

func TestOnlyLoadedStoreIsSlowOnlyIfIdleOnesAreFaster(t *testing.T) {
	for name, test := range map[string]struct {
		isDistant         func(index int) bool
		expectedSlowCount int
	}{
		"all stores": {func(int) bool { return true }, 0},
		"one store":  {func(index int) bool { return index == 0 }, 1},
		"one zone":   {func(index int) bool { return index%3 == 0 }, 1},
	} {
		m := newFleetModel(60)
		m.runZonedPeriods(time.Minute, func(index int) (requests, probes Responses) {
			if index == 0 {
				requests = newResponses(true)
			}
			return requests, newResponses(test.isDistant(index))
		})
		require.Equal(t, test.expectedSlowCount, m.maxSlowCount, name)
	}
}

func TestQueueOfASuccessorEndsTheHoldTimeInsteadOfAnotherHandover(t *testing.T) {
	m := newFleetModel(9)
	m.runZonedPeriods(3*time.Second, func(index int) (_, _ Responses) { return newResponses(index == 0), newResponses(index == 0) })
	require.Equal(t, []int{0}, m.listSlowIndexes())
	m.runZonedPeriods(4*time.Second, func(index int) (_, _ Responses) { return newResponses(index == 1), newResponses(index == 1) })
	require.Empty(t, m.listSlowIndexes())
}

func TestLateStoresOfSeveralZonesWaitForHeadroom(t *testing.T) {
	m := newFleetModel(9)
	getResponses := func(index int) (_, _ Responses) { return newResponses(index < 2), newResponses(index < 2) }
	m.runZonedPeriods(windowPeriods*ProbePeriod, func(index int) (_, _ Responses) { return newResponses(index < 2), Responses{} })
	m.runZonedPeriods(strainTimeout/2, getResponses)
	require.Zero(t, m.maxSlowCount)
	m.runZonedPeriods(strainTimeout, getResponses)
	require.Equal(t, []int{0, 1}, m.listSlowIndexes())
}

func TestSlowPeersShortenTheHoldTimeWithoutAController(t *testing.T) {
	for slowPeerCount, expectedIsSlow := range map[int]bool{1: true, 2: false} {
		var detector Detector
		now, peers := time.Unix(1000, 0), make([]Peer, 6)
		for index := range peers {
			peers[index] = Peer{Report: Report{LogWrite: time.Millisecond}, IsSlow: index < slowPeerCount}
		}
		observe := func(periodCount int, logWrite time.Duration) {
			for range periodCount {
				now = now.Add(Period)
				detector.Observe(Observation{Now: now, Peers: peers, LogWrite: logWrite})
			}
		}
		observe(2*minBadPeriods, time.Second)
		require.NotEmpty(t, detector.GetReason())
		observe(int(minHoldTime/2/Period), time.Millisecond)
		require.Equal(t, expectedIsSlow, detector.GetReason() != "", "%d slow peers", slowPeerCount)
	}
}

func TestFewBusyMachinesOfALargeClusterEndNoHoldTime(t *testing.T) {
	for saturatedCount, expected := range map[int]bool{9: false, 17: true} {
		stores := make([]Store, 51)
		for index := range stores {
			stores[index] = Store{View: &RouterView{}, IsSaturated: index < saturatedCount}
		}
		_, lacksCapacity := JudgeStores(time.Unix(1000, 0), stores)
		require.Equal(t, expected, lacksCapacity, "%d saturated stores", saturatedCount)
	}
}
