package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinLogWriteIntervalDelaysOnlyDeferrableWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 3 * time.Millisecond
		node := startNodeScript(t, func(config *Config) { config.MinLogWriteInterval = interval }).node
		// measureWrite schedules work after each millisecond, and returns the time until the first is on disk.
		measureWrite := func(areDeferrable ...bool) time.Duration {
			start, done := time.Now(), make(chan struct{})
			for index, isDeferrable := range areDeferrable {
				if index > 0 {
					time.Sleep(time.Millisecond)
				}
				node.mu.Lock()
				if index == 0 {
					node.logQueue.waiters = append(node.logQueue.waiters, done)
				}
				node.scheduleLogWrite(isDeferrable)
				node.unlock()
			}
			<-done
			return time.Since(start)
		}
		require.Zero(t, measureWrite(false))
		require.Zero(t, measureWrite(false))
		require.Equal(t, interval, measureWrite(true))
		require.Equal(t, interval, measureWrite(true, true))
		require.Equal(t, time.Millisecond, measureWrite(true, false))
		require.Equal(t, interval, measureWrite(true))
		time.Sleep(interval)
		require.Zero(t, measureWrite(true))
	})
}
