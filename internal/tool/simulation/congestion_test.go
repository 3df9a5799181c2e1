package simulation

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// limitStoreLinks gives each store one queue for all frames that it sends or receives, as when packets saturate its machine.
func (c *cluster) limitStoreLinks(framesPerSecond int) {
	idleTimes := map[string]time.Time{}
	c.intercept = func(frame simnet.Frame) bool {
		delay, duration := time.Duration(0), time.Second/time.Duration(framesPerSecond)
		if frame.Method == protocol.MethodRaft {
			duration /= 8 // Frames of one busy connection share their packets.
		}
		for _, host := range []string{frame.From, frame.To} {
			if strings.HasPrefix(host, "store") {
				queueTime := max(0, time.Until(idleTimes[host])) + duration
				idleTimes[host], delay = time.Now().Add(queueTime), max(delay, queueTime)
			}
		}
		frame.StallConnection(delay)
		return false
	}
}

// offerHotRequests starts rate requests a second for duration, a fifth of them writes, and counts those that fail.
func (c *cluster) offerHotRequests(requests *sync.WaitGroup, rate int, duration time.Duration, failureCount *int) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(rate)) {
		r, id := chooseOne(c.routers...).current.router, rowID{"counters", saleSeller, -2 - rand.Int64N(4096), 0}
		requests.Go(func() {
			var err error
			if rand.IntN(5) == 0 {
				_, err = r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, id, 1))
			} else {
				_, err = r.readValue(r.client, id)
			}
			if err != nil {
				*failureCount++
			}
		})
	}
}

// With many routers, no router's window is full. Their retries must not keep the links saturated. See journal/retry-congestion.md.
func TestSaturatedLinksRecoverAfterABurst(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.routerCount = 3, 64
		c := startCluster(options)
		requireSuccess("split the seller", c.changePartitions(c.newHotSplitRequest(saleSeller, 4), stepTimeout))
		var requests sync.WaitGroup
		var burstFailureCount, lateFailureCount int
		c.offerHotRequests(&requests, 500, time.Second, new(int))
		c.limitStoreLinks(2000)
		c.offerHotRequests(&requests, 500, time.Second, new(int))
		c.offerHotRequests(&requests, 3000, time.Second, &burstFailureCount)
		c.offerHotRequests(&requests, 500, 7*time.Second, new(int))
		c.offerHotRequests(&requests, 500, 2*time.Second, &lateFailureCount)
		if requests.Wait(); burstFailureCount == 0 || lateFailureCount > 0 {
			failf("%d requests of the burst failed, and %d from 7 s later; expected some, and none", burstFailureCount, lateFailureCount)
		}
		c.intercept = nil
		c.verifyAndReport()
	})
}
