package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

func TestApplySliceGrowsWithWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries := make([]multiraft.Entry, 1000)
		for index := range entries {
			entries[index].Writes = make([][]byte, 10)
		}
		var slicer applySlicer
		require.Len(t, slicer.limitRun(entries), 3)
		require.Len(t, slicer.limitRun(entries[:2]), 2)

		slicer.endRun(minApplySlice/2, func() { t.Error("yielded before the end of the slice") })
		slicer.endRun(minApplySlice/2, func() { time.Sleep(freeWait + 100*writeApplyCost) })
		require.Len(t, slicer.limitRun(entries), 10)

		slicer.endRun(time.Second, func() { time.Sleep(time.Second) })
		require.Len(t, slicer.limitRun(entries), int(maxApplySlice/writeApplyCost/10))
		slicer.endRun(time.Second, func() {})
		require.Len(t, slicer.limitRun(entries), 3)
	})
}
