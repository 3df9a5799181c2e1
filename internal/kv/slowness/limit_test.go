package slowness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fleetModel joins the controller's judgment to one Detector for each store.
type fleetModel struct {
	now       time.Time
	random    *rand.Rand
	views     []RouterView
	detectors []Detector
	baseline  float64
	// handoverCount counts the changes from not slow to slow.
	handoverCount, maxSlowCount int
}

func newFleetModel(storeCount int) *fleetModel {
	return &fleetModel{
		now: time.Unix(1000, 0), random: rand.New(rand.NewPCG(1, 2)),
		views: make([]RouterView, storeCount), detectors: make([]Detector, storeCount),
	}
}

func (m *fleetModel) isSlow(index int) bool { return m.detectors[index].GetReason() != "" }

func (m *fleetModel) listSlowIndexes() (indexes []int) {
	for index := range m.views {
		if m.isSlow(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (m *fleetModel) runPeriods(duration time.Duration, getLateShare func(index int) float64) {
	for endTime := m.now.Add(duration); m.now.Before(endTime); m.now = m.now.Add(ProbePeriod) {
		var stores []Store
		for index := range m.views {
			probes, share := Responses{Count: ProbesPerPeriod}, getLateShare(index)
			for range ProbesPerPeriod {
				if m.random.Float64() < share {
					probes.LateCount++
				}
			}
			m.views[index].Record(m.now, Responses{}, probes, m.baseline)
			stores = append(stores, Store{View: &m.views[index], IsSlow: m.isSlow(index), HasOwnSymptom: m.detectors[index].HasOwnSymptom()})
		}
		m.baseline, _ = JudgeStores(m.now, stores)
		for index, store := range stores {
			m.detectors[index].Observe(Observation{Now: m.now, Verdict: store.Verdict})
			if !store.IsSlow && m.isSlow(index) {
				m.handoverCount++
			}
		}
		m.maxSlowCount = max(m.maxSlowCount, len(m.listSlowIndexes()))
	}
}

// The probes of a store are late only while it leads, and more often with each leadership that it takes over.
func TestLoadDependentDelaysMakeAtMostAThirdSlow(t *testing.T) {
	const storeCount = 51
	m := newFleetModel(storeCount)
	m.runPeriods(5*time.Minute, func(index int) float64 {
		if m.isSlow(index) {
			return 0
		}
		load, weakness := storeCount/float64(storeCount-len(m.listSlowIndexes())), float64(index)/storeCount
		return 0.02 * weakness * weakness * weakness * load
	})
	t.Logf("at most %d stores were slow, with %d handovers", m.maxSlowCount, m.handoverCount)
	require.LessOrEqual(t, m.maxSlowCount, storeCount/3)
	require.LessOrEqual(t, m.handoverCount, 2*storeCount)
}

func TestWorstStoresAreSlowWithoutOscillation(t *testing.T) {
	m, shares := newFleetModel(12), []float64{0.06, 0.06, 0.06, 0.06, 0, 0, 0, 0, 0, 0, 0, 0}
	getLateShare := func(index int) float64 { return shares[index] }
	m.runPeriods(5*time.Second, getLateShare)
	shares[4] = 0.08
	m.runPeriods(2*time.Minute, getLateShare)
	require.Equal(t, []int{0, 1, 2, 3}, m.listSlowIndexes())

	shares[5] = 0.9
	m.runPeriods(2*time.Second, getLateShare)
	require.Contains(t, m.listSlowIndexes(), 5)
	m.runPeriods(2*time.Minute, getLateShare)
	require.Equal(t, []int{4, 5}, []int{m.maxSlowCount, m.handoverCount})
}

func TestLongHoldTimeDelaysNoSevereCase(t *testing.T) {
	m := newFleetModel(3)
	m.detectors[0].holdTime, m.detectors[0].symptomTime = maxHoldTime/2, m.now
	for _, shares := range [][]float64{{1, 0, 0}, {0, 0, 0}} {
		m.runPeriods(15*time.Second, func(index int) float64 { return shares[index] })
		require.Equal(t, []int{0}, m.listSlowIndexes())
	}
	m.runPeriods(4*time.Second, func(index int) float64 { return []float64{0, 0.1, 0}[index] })
	require.Equal(t, []int{1}, m.listSlowIndexes())
}

func TestOwnSymptomKeepsAStoreSlowOverTheLimit(t *testing.T) {
	var detector Detector
	now, peers := time.Unix(1000, 0), []Peer{{Report: Report{LogWrite: time.Millisecond}}}
	observe := func(periodCount int, logWrite time.Duration) {
		for range periodCount {
			now = now.Add(Period)
			detector.Observe(Observation{Now: now, Peers: peers, LogWrite: logWrite, Verdict: Verdict{IsOverLimit: true}})
		}
	}
	detector.holdTime, detector.symptomTime = maxHoldTime/2, now
	observe(minBadPeriods, time.Second)
	observe(int(minHoldTime/Period), time.Millisecond)
	require.NotEmpty(t, detector.GetReason())
	observe(1, time.Millisecond)
	require.Empty(t, detector.GetReason())
}
