package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// limitRouterLinks queues what each store sends to the routers, and delivers framesPerSecond of it.
func (c *cluster) limitRouterLinks(framesPerSecond int) {
	// The load and the links are scaled down by this factor, but the rate of probes is fixed.
	const scaleFactor = 40
	idleTimes := map[string]time.Time{}
	c.intercept = func(frame simnet.Frame) bool {
		if !strings.HasPrefix(frame.From, "store") || !strings.HasPrefix(frame.To, "router") {
			return false
		}
		delay, duration := max(0, time.Until(idleTimes[frame.From])), time.Second/time.Duration(framesPerSecond)
		if isProbeResponse(frame) {
			duration /= scaleFactor
		}
		idleTimes[frame.From] = time.Now().Add(delay + duration)
		frame.DeliverAfter(delay)
		return true
	}
}

func isProbeResponse(frame simnet.Frame) bool {
	return isResponse(frame, protocol.MethodRead) && decodePayload[protocol.ReadResponse](frame).GetFailure().GetCode() == protocol.FailureCode_NOT_OWNER
}

// sendSaleRequests sends 3,000 requests a second, half of them writes, and returns their sorted latencies. All must succeed.
func (c *cluster) sendSaleRequests(duration time.Duration, hotShare float64) (latencies []time.Duration) {
	var requests sync.WaitGroup
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / 3000) {
		r, id := chooseOne(c.routers...).current.router, rowID{"counters", 1000 + rand.Int64N(10000), -2 - rand.Int64N(4096), 0}
		if rand.Float64() < hotShare {
			id.seller = saleSeller
		}
		requests.Go(func() {
			var err error
			startTime := time.Now()
			if rand.IntN(2) == 0 {
				_, err = r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, id, 1))
			} else {
				_, err = r.readValue(r.client, id)
			}
			requireSuccess("send a request of the sale", err)
			latencies = append(latencies, time.Since(startTime))
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return latencies
}

// The leaders of the seller's 8 pieces have spare CPU time and no queue of their own, but their links are too slow.
// If they handed over their leaderships, their successors' links would saturate. See journal/router-queues.md.
func TestSpreadSellerIsCutWhenItsLinksSaturate(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount, options.settings.AutoSplitDisabled = 24, 48, false
		options.reportsLatencies, options.usedCoreCount = true, 0.2
		options.storeConfig.GetCPUUtilization = func() float64 { return 0.2 }
		options.storeConfig.SnapshotChunkBytes, options.storeConfig.CatchUpRetentionBytes = 64<<10, 16<<20
		c := startCluster(options)
		requireSuccess("split the seller", c.changePartitions(c.newHotSplitRequest(saleSeller, 8), stepTimeout))
		time.Sleep(3 * time.Second)
		c.limitRouterLinks(270)
		c.sendSaleRequests(time.Second/2, 0)
		latencies := c.sendSaleRequests(7*time.Second, 0.8)
		logf("the longest request of the step took %v", slices.Max(latencies))
		if latencies = c.sendSaleRequests(time.Second, 0.8); latencies[len(latencies)*99/100] > 100*time.Millisecond {
			failf("the p99 is still %v after the step, expected at most 100ms", latencies[len(latencies)*99/100])
		}
		c.intercept = nil
		c.verifyAndReport()
	})
}

// The seller has a quarter of a store's mean load. Its partition reports that at once, and the light ones within 2 s.
func TestSmallSellerIsNotCutWhenAllLoadStarts(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount, options.settings.AutoSplitDisabled, options.usedCoreCount = 12, 600, false, 0.2
		options.storeConfig.GetCPUUtilization = func() float64 { return 0.2 }
		c := startCluster(options)
		c.sendSaleRequests(time.Second/2, 0) // Loads the routes.
		time.Sleep(10*time.Second + rand.N(time.Second))
		var clients sync.WaitGroup
		for range 4 {
			clients.Go(func() { c.sendSaleRequests(time.Second, 0.035) })
		}
		clients.Wait()
		if count := len(c.listPartitions()); count != int(options.partitionCount) {
			failf("the table group has %d partitions, expected %d", count, options.partitionCount)
		}
	})
}
