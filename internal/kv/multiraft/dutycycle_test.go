package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDutyCycleIsBoundedButOutrunsTheLog(t *testing.T) {
	const pageCount, pageBytes, readDuration = 10_000, 1000, time.Millisecond
	// The log grows by growthBytes in each readDuration.
	for growthBytes, expectedShare := range map[int]float64{0: 1.0 / dutyDivisor, 400: 1, 2000: 1} {
		var cycle dutyCycle
		start := time.Unix(1, 0)
		now := start
		for range pageCount {
			require.True(t, cycle.canRead(now))
			cycle.startRead(now)
			require.False(t, cycle.canRead(now.Add(time.Hour)))
			elapsed := readDuration + cycle.finishRead(now.Add(readDuration), pageBytes)
			cycle.recordLogGrowth(growthBytes * int(elapsed) / int(readDuration))
			now = now.Add(elapsed)
		}
		share := float64(pageCount*readDuration) / float64(now.Sub(start))
		require.InEpsilon(t, expectedShare, share, 0.2, "growthBytes %d", growthBytes)
	}
}
