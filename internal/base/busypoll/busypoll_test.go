package busypoll

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type scenario struct {
	handoffInterval    time.Duration
	cpuLimit, idleCPUs float64
	processorCount     int
	// pollingCPUs are no longer idle after a period with polling.
	pollingCPUs float64
}

// measurePolling returns the time polled during 3 s of handoffs, and afterwards.
func measurePolling(t *testing.T, s scenario) (during, after time.Duration) {
	const yieldDuration = 500 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		var yieldCount atomic.Int64
		sampledYieldCount := int64(0)
		p := newPoller(Config{
			GetCPULimit: func() float64 { return s.cpuLimit },
			CountIdleCPUs: func() float64 {
				if count := yieldCount.Load(); count > sampledYieldCount {
					sampledYieldCount = count
					return s.idleCPUs - s.pollingCPUs
				}
				return s.idleCPUs
			},
			Yield: func() {
				yieldCount.Add(1)
				time.Sleep(yieldDuration)
			},
			RecordPollTime: func(duration time.Duration) { t.Errorf("a yield of %v was not counted as load", duration) },
		}, func() int { return s.processorCount })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go p.run(ctx)
		for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(s.handoffInterval) {
			p.recordHandoff()
		}
		during = time.Duration(yieldCount.Load()) * yieldDuration
		time.Sleep(time.Minute)
		after = time.Duration(yieldCount.Load())*yieldDuration - during
	})
	return during, after
}

func TestPollingEndsWithTheHandoffs(t *testing.T) {
	during, after := measurePolling(t, scenario{handoffInterval: time.Millisecond, cpuLimit: 4, idleCPUs: 2.5, processorCount: 1, pollingCPUs: 1})
	require.Greater(t, during, 3*time.Second-2*period)
	require.LessOrEqual(t, after, 2*period)
}

func TestNoPollingWithoutFrequentHandoffsAndSpareCPUs(t *testing.T) {
	for name, s := range map[string]scenario{
		"RareHandoffs":      {handoffInterval: 5 * time.Millisecond, cpuLimit: 8, idleCPUs: 7, processorCount: 1},
		"SmallQuota":        {handoffInterval: time.Millisecond, cpuLimit: 2, idleCPUs: 7, processorCount: 1},
		"BusyCPUs":          {handoffInterval: time.Millisecond, cpuLimit: 8, idleCPUs: 1.5, processorCount: 1},
		"SeveralProcessors": {handoffInterval: time.Millisecond, cpuLimit: 8, idleCPUs: 5, processorCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			during, after := measurePolling(t, s)
			require.Zero(t, during+after)
		})
	}
}

func TestProcessesThatExhaustSharedCPUsBackOff(t *testing.T) {
	during, _ := measurePolling(t, scenario{handoffInterval: time.Millisecond, cpuLimit: 4, idleCPUs: 3, processorCount: 1, pollingCPUs: 3})
	require.Positive(t, during)
	require.LessOrEqual(t, during, 3*period)
}
