package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// judgeViews gives each of six stores the responses that getResponses returns in each of periodCount periods.
func judgeViews(periodCount int, getResponses func(storeIndex, period int) (requests, probes Responses)) (slowIndexes []int) {
	views, now, baseline := make([]*RouterView, 6), time.Unix(1000, 0), 0.0
	for index := range views {
		views[index] = &RouterView{}
	}
	for period := range periodCount {
		now = now.Add(ProbePeriod)
		for index, view := range views {
			requests, probes := getResponses(index, period)
			view.Record(now, requests, probes, baseline)
		}
		baseline = getBaseline(now, views)
	}
	for index, view := range views {
		if view.findSymptom(now, baseline) != "" {
			slowIndexes = append(slowIndexes, index)
		}
	}
	return slowIndexes
}

func TestLateProbesOfAMinorityAreSlowDespiteTimeoutsElsewhere(t *testing.T) {
	require.Equal(t, []int{0, 1}, judgeViews(minLatePeriods, func(storeIndex, period int) (requests, probes Responses) {
		if storeIndex < 2 {
			probes = Responses{Count: ProbesPerPeriod, LateCount: 5}
		} else if period == 0 {
			requests = Responses{Count: 1, LateCount: 1}
		}
		return requests, probes
	}))
}

func TestNoStoreIsSlowIfAllProbesAreEquallyLate(t *testing.T) {
	require.Empty(t, judgeViews(windowPeriods, func(int, int) (requests, probes Responses) {
		return Responses{}, Responses{Count: ProbesPerPeriod, LateCount: 10}
	}))
}

func TestNeitherOnePauseNorLateRequestsMakeAStoreSlow(t *testing.T) {
	require.Empty(t, judgeViews(windowPeriods, func(storeIndex, period int) (requests, probes Responses) {
		probes.Count = ProbesPerPeriod
		if storeIndex == 0 && period >= windowPeriods-2 {
			probes.LateCount = ProbesPerPeriod
		} else if storeIndex == 1 {
			requests = Responses{Count: 1000, LateCount: 500}
		}
		return requests, probes
	}))
}

func TestOnlyLastingLateRequestsAreAQueue(t *testing.T) {
	for _, test := range []struct {
		latePeriodCount int
		lateCount       uint64
		baseline        float64
		hasQueue        bool
	}{{minQueuedPeriods, 200, 0, true}, {minQueuedPeriods - 1, 1000, 0, false}, {windowPeriods, 20, 0, false}, {windowPeriods, 200, 0.2, false}} {
		view, now := &RouterView{}, time.Unix(1000, 0)
		for period := range windowPeriods {
			requests := Responses{Count: 1000}
			if period >= windowPeriods-test.latePeriodCount {
				requests.LateCount = test.lateCount
			}
			now = now.Add(ProbePeriod)
			view.Record(now, requests, Responses{}, test.baseline)
		}
		require.Equal(t, test.hasQueue, view.HasQueue(now, test.baseline), "%+v", test)
		require.False(t, view.HasQueue(now.Add(windowPeriods*ProbePeriod), test.baseline))
	}
}

func TestProbeRateDoesNotGrowWithTheRouters(t *testing.T) {
	for _, routerCount := range []int{1, 7, 99, 100, 250, 400, 1200, 4000} {
		probeCount, share := DivideProbes(routerCount, 1, 300)
		reportInterval := share*ProbePeriod.Seconds() + (1 - share)
		probesPerPeriod := float64(routerCount) * share * float64(probeCount) * ProbePeriod.Seconds() / reportInterval
		require.GreaterOrEqual(t, probesPerPeriod, 0.99*ProbesPerPeriod, "%d routers", routerCount)
		require.LessOrEqual(t, probesPerPeriod, 2.51*ProbesPerPeriod, "%d routers", routerCount)
	}
}

func TestOverloadedStoreIsSlowOnlyIfThePlannerCannotRelieveIt(t *testing.T) {
	var view RouterView
	startTime := time.Unix(1000, 0)
	now := startTime
	for ; view.findSymptom(now, 0) == ""; now = now.Add(ProbePeriod) {
		require.Less(t, now.Sub(startTime), reliefTimeout+windowPeriods*ProbePeriod)
		require.Equal(t, now.Sub(startTime) >= minLatePeriods*ProbePeriod, view.HasQueue(now, 0))
		view.RecordOverload(now)
		view.Record(now, Responses{}, Responses{Count: 100, LateCount: 2}, 0)
	}
	require.Greater(t, now.Sub(startTime), reliefTimeout)
}

func TestOnlyALastingLossAboveTheMedianMakesAStoreSlow(t *testing.T) {
	for name, test := range map[string]struct {
		lossyStoreCount, lossyPeriodCount int
		hasProbes, isSuspect, isSlow      bool
	}{
		"lasting":        {2, minLatePeriods, true, true, true},
		"one outage":     {1, minLatePeriods - 1, true, true, false},
		"without probes": {1, windowPeriods, false, true, false},
		"all stores":     {6, windowPeriods, true, true, false},
		"no loss":        {0, windowPeriods, true, false, false},
	} {
		views, now := []*RouterView{{}, {}, {}, {}, {}, {}}, time.Unix(1000, 0)
		for range test.lossyPeriodCount {
			now = now.Add(ProbePeriod)
			for index, view := range views {
				segments := Responses{Count: 200}
				if index < test.lossyStoreCount {
					segments.LateCount = 2
				}
				view.RecordSegments(now, segments, test.hasProbes)
			}
			baseline := getLossBaseline(now, views)
			for _, view := range views {
				view.loss.baseline = baseline
			}
		}
		require.Equal(t, test.isSuspect, views[0].NeedsProbes(now), name)
		require.Equal(t, test.isSlow, views[0].findSymptom(now, 0) != "", name)
		require.Empty(t, views[5].findSymptom(now, 0), name)
	}
}

func TestProbesOfManySuspectsAreBounded(t *testing.T) {
	for _, routerCount := range []int{4, 204, 1200} {
		probeCount, share := DivideProbes(routerCount, 300, 300)
		probesPerSecond := float64(routerCount) * share * float64(probeCount) / (share*ProbePeriod.Seconds() + 1 - share)
		require.InDelta(t, 30, probesPerSecond, 5, "%d routers", routerCount)
	}
}

// A new controller counts few routers until their watches have found it.
func TestProbeBudgetBoundsUncountedRouters(t *testing.T) {
	var budget ProbeBudget
	probeCount, _ := DivideProbes(4, 1, 300)
	startTime, totalCount := time.Unix(1000, 0), uint32(0)
	for index := range 1200 {
		if budget.Allows(startTime.Add(time.Duration(index)*ProbePeriod/1200), probeCount) {
			totalCount += probeCount
		}
	}
	require.InDelta(t, 3*ProbesPerPeriod, totalCount, ProbesPerPeriod)
}

// Requests wait for followers too, so on noisy hosts more of them are late than of the probes.
func TestUsualShareOfLateRequestsMakesNoSuspect(t *testing.T) {
	stores, now := make([]Store, 12), time.Unix(1000, 0)
	for index := range stores {
		stores[index].View = &RouterView{}
	}
	baseline := 0.0
	for range 3 * suspicionDuration / ProbePeriod {
		now = now.Add(ProbePeriod)
		for _, store := range stores {
			var probes Responses
			if store.NeedsProbes {
				probes.Count = ProbesPerPeriod
			}
			store.View.Record(now, Responses{Count: 1000, LateCount: 20}, probes, baseline)
		}
		baseline, _ = JudgeStores(now, stores)
	}
	for _, store := range stores {
		require.False(t, store.NeedsProbes)
	}
}
