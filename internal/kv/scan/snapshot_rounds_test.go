package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundsThatReplaceABarrierHoldWritesOnlyIfTheyCanSucceed(t *testing.T) {
	const slowRound = maxHoldDuration / 2
	timestamped, pinned := &pinSet{usesTimestamp: true}, &pinSet{}
	require.Zero(t, timestamped.chooseHoldDuration(10_000, slowRound, minHoldDuration))
	require.Equal(t, minHoldDuration, timestamped.chooseHoldDuration(10_000, time.Millisecond, minHoldDuration))
	require.Equal(t, maxHoldDuration, timestamped.chooseHoldDuration(maxRoundPartitions, slowRound, minHoldDuration))
	require.Equal(t, maxHoldDuration, pinned.chooseHoldDuration(10_000, slowRound, minHoldDuration))
}
