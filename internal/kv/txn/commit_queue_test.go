package txn

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// limitSteps makes all partitions share one queue, in which each step takes stepDuration.
func (p *delayedPartitions) limitSteps(stepDuration time.Duration) {
	var mu sync.Mutex
	var idleTime time.Time
	p.getDelay = func(protocol.TransactionStep_Action, []byte) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		idleTime = time.Now().Add(max(time.Until(idleTime), 0) + stepDuration)
		return time.Until(idleTime)
	}
}

func TestOverloadByWideCommitsIsRefusedAtOnce(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		const stepDuration, onsetDuration, loadDuration = 4 * time.Millisecond, 4 * time.Second, 12 * time.Second
		const commitDuration = 2 * delayedPartitionCount * stepDuration
		p.limitSteps(stepDuration)
		var mu sync.Mutex
		var commitCount int
		var refusalDelays []time.Duration
		var clients sync.WaitGroup
		loadStart := time.Now()
		for index := range 40 {
			clients.Go(func() {
				for ; time.Since(loadStart) < loadDuration; time.Sleep(time.Second + time.Duration(index)*10*time.Millisecond) {
					startTime := time.Now()
					err := p.writeRows(kvclient.Insert, 400, 0)
					mu.Lock()
					if err == nil && time.Since(loadStart) < loadDuration {
						commitCount++
					} else if sqlerror.HasCode(err, sqlerror.Retryable) && startTime.Sub(loadStart) > onsetDuration {
						refusalDelays = append(refusalDelays, time.Since(startTime))
					}
					mu.Unlock()
				}
			})
		}
		clients.Wait()
		require.GreaterOrEqual(t, commitCount, int(loadDuration/commitDuration)*9/10)
		require.Zero(t, slices.Max(refusalDelays))
	})
}

// The last waits for almost 4 s.
func TestBurstOfWideCommitsSucceeds(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		p.limitSteps(time.Millisecond)
		var clients sync.WaitGroup
		for range 30 {
			clients.Go(func() {
				if err := p.writeRows(kvclient.Insert, 400, 0); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
	})
}

// The partitions answer no prepare for longer than the commits may wait in the queue.
func TestStalledCommitsRefuseNoOther(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		startTime := time.Now()
		p.delayPrepares(func([]byte) time.Duration { return 1600*time.Millisecond - time.Since(startTime) })
		var mutations []kvclient.Mutation
		for seller := range int64(20 * 8) {
			mutations = append(mutations, plainTable.newMutation(kvclient.Put, order{seller % 20}))
		}
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				if _, err := p.client.Mutate(t.Context(), mutations...); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
		require.Less(t, time.Since(startTime), kvclient.DefaultTimeout)
	})
}
