package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	period    = Period
	longDelay = 150 * time.Millisecond
)

type fixture struct {
	Detector
	elapsed time.Duration
}

// observeFor supplies the observations of a healthy store with four peers, as changed by edit.
func (f *fixture) observeFor(duration time.Duration, edit func(*Observation)) {
	for end := f.elapsed + duration; f.elapsed < end; f.elapsed += period {
		peer := Peer{Report: Report{time.Millisecond, time.Millisecond, 0.5}, RoundTrip: time.Millisecond}
		o := Observation{
			Now: time.Unix(0, 0).Add(f.elapsed), Peers: []Peer{peer, peer, peer, peer},
			LogWrite: time.Millisecond, CPUCores: 0.5, CPUUtilization: 0.5, RequestCount: 100,
		}
		edit(&o)
		f.Observe(o)
	}
}

func delayRoundTrips(o *Observation) {
	for index := range o.Peers {
		o.Peers[index].RoundTrip = longDelay
	}
}

func saturateWithLongRoundTrips(o *Observation, timerDelay time.Duration) {
	o.CPUUtilization, o.CPUCores, o.TimerDelay = 1, 1, timerDelay
	for index := range o.Peers {
		o.Peers[index].RoundTrip, o.Peers[index].MinRoundTrip = longDelay, longDelay
	}
}

func changeNothing(*Observation) {}

func TestVerdicts(t *testing.T) {
	for name, test := range map[string]struct {
		isSlow bool
		edit   func(*Observation)
	}{
		"healthy":      {false, changeNothing},
		"slow network": {true, delayRoundTrips},
		"slow disk":    {true, func(o *Observation) { o.LogWrite = longDelay }},
		"paused write": {false, func(o *Observation) {
			o.LogWrite, o.TimerDelay = longDelay, longDelay
			for index := range o.Peers {
				o.Peers[index].Report.RoundTrip = longDelay
			}
		}},
		"unreachable":               {true, func(o *Observation) { o.RequestCount, o.RedirectCount = 0, 5 }},
		"stale routers":             {false, func(o *Observation) { o.RedirectCount = o.RequestCount }},
		"starved":                   {true, func(o *Observation) { delayRoundTrips(o); o.CPUUtilization, o.CPUCores = 1, 0.1 }},
		"hot":                       {false, func(o *Observation) { delayRoundTrips(o); o.CPUUtilization, o.CPUCores = 1, 1 }},
		"hot behind a slow network": {true, func(o *Observation) { saturateWithLongRoundTrips(o, 15*time.Millisecond) }},
		"hot with a long run queue": {false, func(o *Observation) { saturateWithLongRoundTrips(o, longDelay/4) }},
		"one of two peers is slow":  {false, func(o *Observation) { o.Peers, o.Peers[0].RoundTrip = o.Peers[:2], longDelay }},
		"one slow write a second": {false, func(o *Observation) {
			if o.Now.Nanosecond() == 0 {
				o.LogWrite = longDelay
			}
		}},
		"all are slow": {false, func(o *Observation) {
			o.LogWrite = longDelay
			for index := range o.Peers {
				o.Peers[index] = Peer{Report{longDelay / 2, longDelay / 2, 1}, longDelay, longDelay, false}
			}
		}},
		"the peers that write are as slow": {false, func(o *Observation) {
			for index := range o.Peers {
				o.Peers[index].Report.LogWrite = 0
			}
			o.LogWrite, o.Peers[0].Report.LogWrite = longDelay, longDelay
		}},
	} {
		var f fixture
		f.observeFor(2*time.Second, test.edit)
		require.Equal(t, test.isSlow, f.GetReason() != "", name)
		f.observeFor(time.Minute, test.edit)
		require.Equal(t, test.isSlow, f.GetReason() != "", name)
	}
}

func TestSevereDelayIsDetectedSooner(t *testing.T) {
	for delay, periodCount := range map[time.Duration]time.Duration{longDelay: 4, longDelay / 2: 6} {
		var f fixture
		delayTimers := func(o *Observation) { o.TimerDelay = delay }
		f.observeFor((periodCount-1)*period, delayTimers)
		require.Empty(t, f.GetReason(), delay)
		f.observeFor(period, delayTimers)
		require.NotEmpty(t, f.GetReason(), delay)
	}
}

func TestTwoLateObservationsAreASymptomButOneIsNot(t *testing.T) {
	var f fixture
	f.observeFor(time.Second, changeNothing)
	for _, isSlow := range []bool{false, true} {
		f.elapsed += 5 * time.Second
		f.observeFor(2*period, delayRoundTrips)
		require.Equal(t, isSlow, f.GetReason() != "")
	}
}

func TestHoldTimeDoublesAfterRelapse(t *testing.T) {
	var f fixture
	for range 2 {
		for _, expected := range []time.Duration{minHoldTime, 2 * minHoldTime, 4 * minHoldTime} {
			f.observeFor(2*time.Second, delayRoundTrips)
			f.observeFor(expected-time.Second, changeNothing)
			require.NotEmpty(t, f.GetReason())
			require.Equal(t, expected > minHoldTime, f.HasRecovered())
			f.observeFor(2*time.Second, changeNothing)
			require.Empty(t, f.GetReason())
		}
		f.observeFor(relapseTimeout, changeNothing)
	}
}

func TestUnreachableStoreWaitsForARequest(t *testing.T) {
	var f fixture
	f.observeFor(2*time.Second, func(o *Observation) { o.RequestCount, o.RedirectCount = 0, 5 })
	f.observeFor(5*time.Minute, func(o *Observation) { o.RequestCount = 0 })
	require.NotEmpty(t, f.GetReason())
	require.False(t, f.HasRecovered())
	f.observeFor(period, changeNothing)
	require.Empty(t, f.GetReason())
}

// It would otherwise hand over to voters that are no better.
func TestStoreThatServesThroughTunnelsIsNotUnreachable(t *testing.T) {
	var f fixture
	f.observeFor(2*time.Second, func(o *Observation) { o.RequestCount, o.RedirectCount = 5, 5*RedirectsPerRelayedRequest })
	require.NotEmpty(t, f.GetReason())
	require.False(t, f.IsUnreachable())
}

func TestSparseRequestsOnStaleRoutesAreNoSymptom(t *testing.T) {
	var detector Detector
	for period := range 50 {
		isReported := uint64(period % 2)
		detector.Observe(Observation{Now: time.Unix(1000, 0).Add(time.Duration(period) * Period), RequestCount: 1 - isReported, RedirectCount: isReported})
		require.Empty(t, detector.GetReason())
	}
}

func TestLastStoreWithABacklogKeepsLeadingUntilReliefTimeout(t *testing.T) {
	setRoundTrips := func(own, peers time.Duration) func(*Observation) {
		return func(o *Observation) {
			for index := range o.Peers {
				o.Peers[index].RoundTrip, o.Peers[index].MinRoundTrip, o.Peers[index].Report.RoundTrip = own, own, peers
			}
		}
	}
	for laterRoundTrip, expectsWait := range map[time.Duration]bool{longDelay: true, 3 * longDelay: false} {
		var f fixture
		f.observeFor(3*time.Second, setRoundTrips(longDelay, longDelay))
		f.observeFor(reliefTimeout-2*time.Second, setRoundTrips(laterRoundTrip, time.Millisecond))
		require.Equal(t, expectsWait, f.GetReason() == "", laterRoundTrip)
		f.observeFor(3*time.Second, setRoundTrips(laterRoundTrip, time.Millisecond))
		require.NotEmpty(t, f.GetReason(), laterRoundTrip)
	}
}
