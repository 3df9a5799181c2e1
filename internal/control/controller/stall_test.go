package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// measureLongestStall samples a move once a second.
func measureLongestStall(secondCount uint64, getProgress func(second uint64) (copiedBytes, lagEntries uint64)) (longest time.Duration) {
	var detector stallDetector
	for second := range secondCount {
		progress := &protocol.CopyProgress{}
		progress.CopiedBytes, progress.LagEntries = getProgress(second)
		longest = max(longest, detector.measureStall(time.Unix(int64(second), 0), 1, []*protocol.CopyProgress{progress}))
	}
	return longest
}

func TestStallDetector(t *testing.T) {
	longCopyThenCatchUp := func(second uint64) (uint64, uint64) {
		if second < 3600 {
			return min(second, 3595), 0
		}
		return 3595, 4200 - second
	}
	require.Less(t, measureLongestStall(4200, longCopyThenCatchUp), stallTimeout)

	restartingCopy := func(second uint64) (uint64, uint64) { return second % 100, 0 }
	require.Less(t, measureLongestStall(300, restartingCopy), stallTimeout)
	require.Greater(t, measureLongestStall(400, restartingCopy), stallTimeout)

	noisyLag := func(second uint64) (uint64, uint64) { return 1, 1000 + second%2 }
	require.Greater(t, measureLongestStall(3600, noisyLag), stallTimeout)
}

func TestLargeMoveOutlastsLongCatchUpAndSilence(t *testing.T) {
	const catchUpSeconds, copiedBytes = 7200, 200 << 30
	shrinkingLag := func(second uint64) (uint64, uint64) { return copiedBytes, catchUpSeconds - second }
	require.Less(t, measureLongestStall(catchUpSeconds, shrinkingLag), stallTimeout)

	// A move requested by statement is urgent.
	move := &operator{record: &protocol.OperatorRecord{Urgent: true}, progress: []*protocol.CopyProgress{{CopiedBytes: 10 << 20}}}
	require.Equal(t, storeDownTimeout, move.getMaxSilence())
	move.progress[0].CopiedBytes = 4 << 30
	require.Greater(t, move.getMaxSilence(), 30*time.Second)
}

func TestMoveWaitsAsLongAsItsTargetWaitsForTheSource(t *testing.T) {
	for _, copiedBytes := range []uint64{0, 100 << 20, 300 << 20, 1 << 30, 200 << 30} {
		require.Greater(t, getStallTimeout(copiedBytes), protocol.GetCopyResumeTimeout(copiedBytes))
	}
}
