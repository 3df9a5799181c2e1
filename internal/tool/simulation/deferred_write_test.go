package simulation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// sqlConnection sends autocommit writes as a cached plan does, so those that follow a pause are deferrable.
type sqlConnection struct {
	router   *router
	call     txn.PendingCall
	notified chan struct{}
}

func (c *sqlConnection) bind(r *router) {
	if c.router != r {
		notified := make(chan struct{}, 1)
		*c = sqlConnection{router: r, notified: notified}
		c.call.Initialize(r.client, func() { notified <- struct{}{} })
	}
}

func (c *sqlConnection) mutate(r *router, mutation kvclient.Mutation) (kvclient.Result, error) {
	c.bind(r)
	if !c.call.StartMutate([]kvclient.Mutation{mutation}) {
		return r.client.Mutate(context.Background(), mutation)
	}
	<-c.notified
	return c.call.FinishMutate(context.Background())
}

// writeRepeatedly writes one row for duration, and returns the mean latency.
func (s *scenario) writeRepeatedly(index int, duration, meanPause time.Duration) time.Duration {
	var connection sqlConnection
	var totalLatency, count time.Duration
	id := s.watchedID
	id.id -= 1 + int64(index) // The workloads use no negative ids.
	for end := time.Now().Add(duration); time.Now().Before(end); count++ {
		time.Sleep(meanPause/2 + rand.N(meanPause+1))
		start := time.Now()
		if _, err := connection.mutate(s.router, s.router.newMutation(kvclient.Replace, id, 1)); err != nil {
			failf("write %v: %v", id, err)
		}
		totalLatency += time.Since(start)
	}
	return totalLatency / count
}

func TestInfrequentWritersShareSyncsAndDelayNoOtherWriter(t *testing.T) {
	const writerCount, meanPause, duration = 100, 60 * time.Millisecond, time.Second
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.MemoryBytes = 64 << 20; o.storeConfig.LogSegmentBytes = 1 << 20 }, func(s *scenario) {
		s.workloads.stop()
		aloneLatency := s.writeRepeatedly(0, duration/10, 0)
		var syncCount atomic.Int64
		s.getStore(1).setDiskFaults(simdisk.Faults{SyncDelay: s.options.syncDelay, ShouldFailSync: func() bool {
			syncCount.Add(1)
			return false
		}})
		var writers sync.WaitGroup
		defer writers.Wait()
		for index := range writerCount {
			writers.Go(func() { s.writeRepeatedly(1+index, 2*duration, meanPause) })
		}
		time.Sleep(2 * meanPause) // The first write of a connection is not deferrable.
		syncCount.Store(0)
		time.Sleep(duration)
		if count, limit := syncCount.Load(), int64(duration/s.options.storeConfig.MinLogWriteInterval)*5/4; count > limit {
			failf("store 1 synced %d times, expected at most %d", count, limit)
		}
		if latency := s.writeRepeatedly(0, duration/2, 0); latency > aloneLatency*5/4 {
			failf("a closed-loop write took %v, expected about the %v that it takes alone", latency, aloneLatency)
		}
	})
}

func TestOnlyTransactionsThatLockNewRowsAreDeferrable(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		isDeferrable := false
		s.delayFrames(0, func(frame simnet.Frame) bool {
			if request := new(protocol.WriteRequest); frame.Kind == transport.KindRequest && frame.Method == protocol.MethodWrite &&
				request.UnmarshalVT(frame.Payload) == nil && request.LockOwner != 0 {
				isDeferrable = request.IsDeferrable
			}
			return false
		})
		var connection sqlConnection
		id := s.watchedID
		for _, locksExistingRow := range []bool{false, true, false} {
			_, err := connection.mutate(s.router, s.router.newMutation(kvclient.Replace, rowID{table: id.table, seller: id.seller, id: -2}, 1))
			time.Sleep(100 * time.Millisecond)
			transaction := s.router.client.Begin()
			transaction.SetOptions(txn.TransactionOptions{LocksRows: true, ChecksInserts: true})
			if locksExistingRow && err == nil {
				_, err = s.router.readForUpdate(transaction, id)
			}
			if id.id -= 2; err == nil {
				_, err = transaction.Mutate(context.Background(), s.router.newMutation(kvclient.Insert, id, 1))
			}
			if err == nil && connection.call.StartCommit(transaction) {
				<-connection.notified
			}
			if err = cmp.Or(err, transaction.Commit(context.Background())); err != nil || isDeferrable == locksExistingRow {
				failf("with locksExistingRow=%v, the commit returned %v and had IsDeferrable=%v", locksExistingRow, err, isDeferrable)
			}
		}
	})
}

func TestDeferredIncrementsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		options := drawOptions()
		options.defersIncrements = true
		j := startInjector(options)
		j.injectFaults(drawFaults(), faultPeriod)
		j.forgetLostDisksIfBlocked()
		j.verifyAndReport()
	})
}
