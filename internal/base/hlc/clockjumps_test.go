package hlc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedClockJumpsRefuseTheTimesOfBothAndConverge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawJumps := func() ClockJumps {
		start := Timestamp(random.IntN(30))
		return ClockJumps{}.Merge(ClockJumps{Timestamp(random.IntN(10)), start, start + Timestamp(random.IntN(5))})
	}
	for range 2000 {
		left, right := drawJumps(), drawJumps()
		merged := left.Merge(right)
		require.Equal(t, merged, right.Merge(left))
		require.Equal(t, merged, merged.Merge(left))
		for timestamp := range Timestamp(40) {
			if left.CheckWallTime(timestamp) != nil || right.CheckWallTime(timestamp) != nil {
				require.Error(t, merged.CheckWallTime(timestamp), "%v and %v", left, right)
			}
		}
	}
	require.Equal(t, ClockJumps{12, 20, 22}, ClockJumps{0, 10, 12}.Merge(ClockJumps{0, 20, 22}))
}
