package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinLogWriteIntervalDelaysOnlyConcurrentRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 3 * time.Millisecond
		node := startNodeScript(t, func(config *Config) { config.MinLogWriteInterval = interval }).node
		measureWrite := func(requestCount int) time.Duration {
			start := time.Now()
			node.mu.Lock()
			node.logQueue.requestCount = requestCount
			node.mu.Unlock()
			require.NoError(t, node.SyncLog())
			return time.Since(start)
		}
		require.Zero(t, measureWrite(1))
		require.Zero(t, measureWrite(2))
		require.Equal(t, interval, measureWrite(1))
		require.Zero(t, measureWrite(1))
	})
}
