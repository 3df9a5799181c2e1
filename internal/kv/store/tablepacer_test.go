package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestTableWriteShareFollowsDebt(t *testing.T) {
	const memTableBytes, sliceCount, cost = 1000, 4000, 250 * time.Microsecond
	var pacer tableWritePacer
	var requestCount uint64
	options := &pebble.Options{MemTableSize: memTableBytes}
	pacer.install(options)
	now := time.Unix(1, 0)
	measureShare := func(requestsPerSlice uint64) float64 {
		start := now
		for range sliceCount {
			now, requestCount = now.Add(cost), requestCount+requestsPerSlice
			delay := pacer.endSlice(now, cost, requestCount)
			now = now.Add((delay + time.Millisecond - 1).Truncate(time.Millisecond)) // Timers are late.
		}
		return float64(sliceCount*cost) / float64(now.Sub(start))
	}
	require.InDelta(t, minTableWriteShare, measureShare(1), 0.01)
	require.InDelta(t, 1, measureShare(0), 0.01, "no request arrives")
	removeWaiter := pacer.addWaiter()
	require.InDelta(t, 1, measureShare(1), 0.01)
	removeWaiter()

	pacer.recordCommit(5 * memTableBytes)
	options.EventListener.FlushBegin(pebble.FlushInfo{})
	require.InDelta(t, minTableWriteShare, measureShare(1), 0.01)
	pacer.recordCommit(fullSpeedFill * memTableBytes * 0.8)
	require.InDelta(t, 0.5, measureShare(1), 0.01)
	pacer.recordCommit(memTableBytes)
	require.InDelta(t, 1, measureShare(1), 0.01)
	options.EventListener.FlushEnd(pebble.FlushInfo{})
	require.InDelta(t, minTableWriteShare, measureShare(1), 0.01)

	pacer.setSublevelCount(fullSpeedSublevels - 2)
	require.InDelta(t, 0.44, measureShare(1), 0.01)
	pacer.setSublevelCount(fullSpeedSublevels)
	require.InDelta(t, 1, measureShare(1), 0.01)
}
