package txn

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The upserts could read 1 GB, so they time out late. They read nothing, and their answers take 1 s.
func TestFirstTimeoutLimitsWideUpserts(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		var delayCount atomic.Int64
		p.delayPrepares(func([]byte) time.Duration {
			if delayCount.Add(1) == 1 {
				return time.Minute
			}
			return time.Second
		})
		expectCode(t, p.writeRows(kvclient.Upsert, 1000, 0), sqlerror.Retryable)
		for round := range 2 { // Each takes just over DefaultTimeout.
			var clients sync.WaitGroup
			var commitCount atomic.Int64
			for range 3 {
				clients.Go(func() {
					if p.writeRows(kvclient.Upsert, 1000, 0) == nil {
						commitCount.Add(1)
					}
				})
			}
			clients.Wait()
			require.EqualValues(t, 1+round, commitCount.Load())
		}
	})
}

func TestCommitWindowAdaptsAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = kvclient.DefaultTimeout / targetLatencyDivisor
		var window commitWindow
		errTimeout := errors.New("no answer")
		record := func(partCount int, latency time.Duration, err error) {
			window.recordPrepares(partCount, time.Now().Add(-kvclient.DefaultTimeout), []time.Duration{latency, 0}, err, kvclient.DefaultTimeout)
		}
		countAdmitted := func() (count int) {
			for count < 10 && window.tryEnter(time.Now(), kvclient.DefaultTimeout, func(time.Time) bool { return true }) {
				count++
			}
			for range count {
				window.leave()
			}
			return count
		}
		record(100, 2*target, nil)
		record(100, target/2, errTimeout) // Some partitions are unavailable.
		record(100, 0, errTimeout)        // All are.
		require.Equal(t, 10, countAdmitted())

		record(400, target/2, errTimeout) // That latency is too long for 13 rounds.
		require.Equal(t, 1, countAdmitted())
		record(100, 2*target, nil)
		require.Equal(t, 1, countAdmitted())
		record(100, target/2, nil)
		record(100, target/2, errTimeout)
		require.Equal(t, 3, countAdmitted())
		record(100, 2*target, nil)
		for _, expected := range []int{2, 2, 2, 3, 3} {
			time.Sleep(kvclient.DefaultTimeout / 2)
			require.Equal(t, expected, countAdmitted())
		}
		time.Sleep(kvclient.DefaultTimeout)
		require.Equal(t, 10, countAdmitted())
	})
}

// Every prepare takes over the target latency, however few commits run, and one gets no answer.
func TestCommitWindowReopensUnderSteadyLoad(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		var delayCount, earlyErrorCount, lateErrorCount atomic.Int64
		p.delayPrepares(func([]byte) time.Duration {
			if delayCount.Add(1) == 1 {
				return time.Minute
			}
			return kvclient.DefaultTimeout / 3
		})
		expectCode(t, p.writeRows(kvclient.Insert, 1000, 0), sqlerror.Retryable)
		const clientCount = 6
		var clients sync.WaitGroup
		start := time.Now()
		for range clientCount {
			clients.Go(func() {
				for time.Since(start) < 2*clientCount*kvclient.DefaultTimeout {
					if err := p.writeRows(kvclient.Insert, 1000, 0); err != nil && time.Since(start) < clientCount*kvclient.DefaultTimeout {
						earlyErrorCount.Add(1)
					} else if err != nil {
						lateErrorCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
		require.NotZero(t, earlyErrorCount.Load())
		require.Zero(t, lateErrorCount.Load())
	})
}

func TestCommitWindowHoldsOnlyBulkCommits(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		p.client.wideCommits.bulkCommits = commitWindow{runningCount: 1, limit: 1, timeoutTime: time.Now(), expiry: time.Now().Add(time.Hour)}
		require.NoError(t, p.writeRows(kvclient.Upsert, maxPooledWriteCount, 0))
		err := p.writeRows(kvclient.Upsert, maxPooledWriteCount+1, 0)
		expectCode(t, err, sqlerror.Retryable)
		require.ErrorContains(t, err, "too busy")
	})
}

func TestAbortOfWideCommitReachesAllSlowPartitions(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		var prepareCount atomic.Int64
		p.getDelay = func(action protocol.TransactionStep_Action, _ []byte) time.Duration {
			if action != protocol.TransactionStep_PREPARE || prepareCount.Add(1) == delayedPartitionCount-1 {
				return 2 * kvclient.DefaultTimeout
			}
			return 0
		}
		expectCode(t, p.writeRows(kvclient.Insert, 1000, 0), sqlerror.Retryable)
		time.Sleep(time.Minute)
		require.EqualValues(t, delayedPartitionCount-1, p.resolutionCount.Load())
	})
}
