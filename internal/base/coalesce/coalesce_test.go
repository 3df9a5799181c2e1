package coalesce

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollsFollowTheRequests(t *testing.T) {
	const maxInterval = time.Millisecond
	for name, test := range map[string]struct {
		requestGap time.Duration
		// Each immediatePeriod-th request is not deferrable.
		immediatePeriod int
		workDuration    time.Duration
		refusesSleep    bool
		expectedSleep   time.Duration
	}{
		"few requests":            {requestGap: 800 * time.Microsecond},
		"longest interval":        {requestGap: 600 * time.Microsecond, expectedSleep: maxInterval},
		"two requests a poll":     {requestGap: 240 * time.Microsecond, expectedSleep: 480 * time.Microsecond},
		"shortest interval":       {requestGap: 50 * time.Microsecond, expectedSleep: maxInterval / 3},
		"work shortens the sleep": {requestGap: 240 * time.Microsecond, workDuration: 400 * time.Microsecond, expectedSleep: 80 * time.Microsecond},
		"saturated":               {requestGap: 240 * time.Microsecond, workDuration: maxInterval},
		"closed-loop client":      {requestGap: 240 * time.Microsecond, immediatePeriod: 20},
		"several processors":      {requestGap: 240 * time.Microsecond, refusesSleep: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pollCount, lastSleep atomic.Int64
				c := newCoalescer(Config{
					MaxInterval:  maxInterval,
					RunUntilIdle: func() { pollCount.Add(1); time.Sleep(test.workDuration) },
					SleepWithProcessor: func(duration time.Duration) bool {
						if !test.refusesSleep {
							time.Sleep(duration)
						}
						return !test.refusesSleep
					},
					RecordSleep: func(duration time.Duration) { lastSleep.Store(int64(duration)) },
				})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go c.run(ctx)
				for index := range 10 * sampleLength {
					time.Sleep(test.requestGap)
					c.recordRequest(test.immediatePeriod == 0 || index%test.immediatePeriod != 0)
				}
				require.Equal(t, test.expectedSleep, time.Duration(lastSleep.Load()))

				time.Sleep(maxInterval)
				c.recordRequest(false)
				time.Sleep(maxInterval + time.Nanosecond)
				lastSleep.Store(0)
				time.Sleep(pauseDuration - maxInterval - 2*time.Nanosecond)
				require.Zero(t, lastSleep.Load(), "sleep during the pause")

				time.Sleep(time.Second)
				pollCount.Store(0)
				time.Sleep(time.Second)
				require.Zero(t, pollCount.Load(), "polls without requests")
			})
		})
	}
}
