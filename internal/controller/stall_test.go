package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/protocol"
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
