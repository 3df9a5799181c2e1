package hotspot

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// surgeFixture reports a tracker like a store: periodically, and after each alarm. It needs a synctest bubble.
type surgeFixture struct {
	*Tracker
	random             *rand.Rand
	alarm              chan struct{}
	reportTime         time.Time
	report             *protocol.PartitionLoad
	maxWritesPerSecond float64 // Of all reports.
}

// newSurgeFixture returns a tracker that has seen writesPerSecond for over 3 s.
func newSurgeFixture(t *testing.T, seed uint64, writesPerSecond float64) *surgeFixture {
	f := &surgeFixture{
		Tracker: NewTracker(hashvector.NewLayout(2)), random: rand.New(rand.NewPCG(seed, 0)),
		alarm: make(chan struct{}, 1), reportTime: time.Now(),
	}
	f.Report(f.reportTime)
	f.NotifyOnSurge(f.alarm)
	require.False(t, f.runUntilSurge(3*time.Second+time.Duration(f.random.Int64N(int64(reportInterval))), writesPerSecond, 0))
	return f
}

// runUntilSurge records Poisson arrivals whose rate is writesPerSecond over all sellers, plus a rate on one
// seller that rises by slope in each second.
// It returns true at the first report of a surge, or false after duration.
func (f *surgeFixture) runUntilSurge(duration time.Duration, writesPerSecond, slope float64) bool {
	const tick = time.Millisecond
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		time.Sleep(tick)
		meanCount := (writesPerSecond + slope*elapsed.Seconds()) * tick.Seconds()
		for arrival := f.random.ExpFloat64(); arrival < meanCount; arrival += f.random.ExpFloat64() {
			seller := uint64(1)
			if arrival < writesPerSecond*tick.Seconds() {
				seller = 2 + f.random.Uint64N(400)
			}
			f.Record(makeKey(f.layout, seller, f.random.Uint64()), true, 0)
		}
		select {
		case <-f.alarm:
		default:
			if time.Since(f.reportTime) < reportInterval {
				continue
			}
		}
		f.reportTime = time.Now()
		f.report = f.Report(f.reportTime)
		if f.maxWritesPerSecond = max(f.maxWritesPerSecond, f.report.GetWritesPerSecond()); f.report.GetGrowthPerSecond() > 0 {
			return true
		}
	}
	return false
}

func TestSurgeIsReportedEarlyAtItsPresentRateAndSlope(t *testing.T) {
	const slope = 20_000
	for writesPerSecond, maxDelay := range map[float64]time.Duration{5: 130 * time.Millisecond, 2500: 180 * time.Millisecond} {
		for seed := range uint64(10) {
			synctest.Test(t, func(t *testing.T) {
				f := newSurgeFixture(t, seed, writesPerSecond)
				start := time.Now()
				require.True(t, f.runUntilSurge(maxDelay, writesPerSecond, slope), "%v writes/s, seed %d", writesPerSecond, seed)
				presentRate := writesPerSecond + slope*(time.Since(start)-MinInterval/2).Seconds()
				checkNear(t, "WritesPerSecond", f.report.WritesPerSecond, presentRate, 0.3)
				checkNear(t, "Load", f.report.HotPrefixes[0].Load, presentRate-writesPerSecond, 0.4)
				require.Greater(t, f.report.GrowthPerSecond*f.report.WritesPerSecond, slope/3.0)
				require.Less(t, f.report.GrowthPerSecond*f.report.WritesPerSecond, slope*3.0)

				for f.runUntilSurge(time.Second, presentRate, 0) {
					require.Less(t, time.Since(start), 2*time.Second, "a steady rate ends the surge")
				}
			})
		}
	}
}

// Without Poisson noise, the reported rate and slope are exact.
func TestSurgeIsReportedAtItsPresentRateAndSlope(t *testing.T) {
	const interval = 100 * time.Millisecond
	tracker, now := NewTracker(hashvector.NewLayout(2)), startTime
	runInterval := func(interval time.Duration, writesPerSecond float64) *protocol.PartitionLoad {
		for index := range uint64(writesPerSecond * interval.Seconds()) {
			tracker.Record(makeKey(tracker.layout, 1, index<<56), true, 0)
		}
		now = now.Add(interval)
		return tracker.Report(now)
	}
	for range 20 {
		runInterval(reportInterval, 1000)
	}
	require.Zero(t, runInterval(interval, 5000).GrowthPerSecond)
	report := runInterval(interval, 8000)
	checkNear(t, "WritesPerSecond", report.WritesPerSecond, 8000, 1e-9)
	checkNear(t, "Load", report.HotPrefixes[0].Load, 8000, 0.15)
	checkNear(t, "GrowthPerSecond", report.GrowthPerSecond, 35_000.0/8000, 1e-9)
	for range 10 {
		runInterval(interval, 8000)
	}
	require.Zero(t, runInterval(interval, 8000).GrowthPerSecond)
}

func TestBacklogAfterAStallIsNoSurge(t *testing.T) {
	const writesPerSecond = 2500
	for _, stall := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond} {
		for _, catchUpFactor := range []float64{2, 6} {
			t.Run(fmt.Sprint(stall, " ", catchUpFactor), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newSurgeFixture(t, 1, writesPerSecond)
					require.False(t, f.runUntilSurge(stall, 0, 0))
					require.False(t, f.runUntilSurge(time.Duration(float64(stall)/(catchUpFactor-1)), catchUpFactor*writesPerSecond, 0))
					require.False(t, f.runUntilSurge(time.Second, writesPerSecond, 0))
					checkNear(t, "WritesPerSecond", f.report.WritesPerSecond, writesPerSecond, 0.15)
					checkNear(t, "the highest WritesPerSecond", f.maxWritesPerSecond, writesPerSecond, 0.15)
				})
			})
		}
	}
}

func TestSteadyLoadIsNoSurge(t *testing.T) {
	for _, writesPerSecond := range []float64{20, 200, 2000} {
		synctest.Test(t, func(t *testing.T) {
			require.False(t, newSurgeFixture(t, 1, writesPerSecond).runUntilSurge(time.Minute, writesPerSecond, 0))
		})
	}
}
