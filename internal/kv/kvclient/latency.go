package kvclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

// MeasureStores waits for the next report to the controller, and returns what it should say of the stores.
// That takes interval, or slowness.ProbePeriod if the previous response, which may be nil, asks for probes.
func (c *Client) MeasureStores(ctx context.Context, previous *protocol.RouterReportResponse, interval time.Duration) (latencies []*protocol.StoreLatency) {
	if len(previous.GetProbedStores()) > 0 {
		interval = slowness.ProbePeriod
	}
	ctx, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	var probes sync.WaitGroup
	probed := map[uint64]bool{}
	for _, node := range previous.GetProbedStores() {
		latency := &protocol.StoreLatency{StoreId: node.StoreId}
		latencies, probed[node.StoreId] = append(latencies, latency), true
		probes.Go(func() {
			target := transport.Target{NodeID: node.StoreId, Address: node.Address}
			latency.ProbeCount, latency.LateProbeCount = c.countLateProbes(ctx, target, interval/time.Duration(max(1, previous.ProbeCount)))
			latency.SegmentCount, latency.LostSegmentCount = c.Config.Pool.TakeSegmentCounts(target)
		})
	}
	<-ctx.Done()
	probes.Wait()
	for _, store := range c.Routes.ListStores() {
		latency := &protocol.StoreLatency{StoreId: store.ID}
		if latency.RequestCount, latency.LateCount = store.TakeResponseCounts(); !probed[store.ID] {
			latency.SegmentCount, latency.LostSegmentCount = c.Config.Pool.TakeSegmentCounts(store.GetTarget())
		}
		if latency.RequestCount+latency.SegmentCount > 0 {
			latencies = append(latencies, latency)
		}
	}
	return latencies
}

// countLateProbes sends one probe at a time until ctx ends. Later packets would make TCP repeat a lost one early.
func (c *Client) countLateProbes(ctx context.Context, store transport.Target, interval time.Duration) (count, lateCount uint32) {
	for delay := rand.N(interval + 1); wait.Sleep(ctx, delay) == nil && ctx.Err() == nil; count++ {
		startTime := time.Now()
		c.sendProbe(ctx, store)
		if delay = interval - time.Since(startTime); time.Since(startTime) >= slowness.LateResponseDelay {
			lateCount++
		}
	}
	return count, lateCount
}
