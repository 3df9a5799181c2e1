package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSegmentsAreCountedOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux's counts are read")
	}
	const callCount = 10
	_, address := startServer(t, TCP{})
	pool, target := newTestPool(t, TCP{}), Target{Address: address}
	require.NoError(t, callEcho(t.Context(), pool, address, []byte("connect")))
	pool.TakeSegmentCounts(target)
	for range callCount {
		require.NoError(t, callEcho(t.Context(), pool, address, []byte("payload")))
	}
	sentCount, lostCount := pool.TakeSegmentCounts(target)
	require.GreaterOrEqual(t, sentCount, uint32(callCount))
	require.Zero(t, lostCount)
	sentCount, _ = pool.TakeSegmentCounts(target)
	require.Less(t, sentCount, uint32(callCount))
}
