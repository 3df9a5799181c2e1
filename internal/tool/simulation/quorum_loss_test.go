package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// A zone is lost, and a store of another zone can no longer reach its peers. Each router has a fixed
// pool of connections, and seldom two requests for one partition. See journal/quorum-loss.md.
func TestLostQuorumsCostFewAttemptsAndConnections(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		const requestRate, connectionCount, measuredDuration = 300, 24, 3 * time.Second
		options := newDefaultOptions()
		options.storeCount, options.zoneCount, options.partitionCount = 6, 3, 96
		options.storeConfig.CatchUpRetentionBytes = 16 << 20
		c := startCluster(options)
		var attemptCount, requestCount, failureCount, unsentCount int
		c.intercept = func(frame simnet.Frame) bool {
			if frame.Kind == transport.KindRequest && (frame.Method == protocol.MethodRead || frame.Method == protocol.MethodWrite) {
				attemptCount++
			}
			return false
		}
		var requests sync.WaitGroup
		usedCounts := map[*router]int{}
		sendRequest := func() {
			r, id := chooseOne(c.routers...).current.router, rowID{"counters", 1000 + rand.Int64N(100000), -2, 0}
			if requestCount++; usedCounts[r] == connectionCount {
				unsentCount++
				return
			}
			usedCounts[r]++
			var err error
			if rand.IntN(5) == 0 {
				_, err = r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, id, 1))
			} else {
				_, err = r.readValue(r.client, id)
			}
			if usedCounts[r]--; err != nil {
				failureCount++
			}
		}
		offerLoad := func(duration time.Duration) {
			attemptCount, requestCount, failureCount, unsentCount = 0, 0, 0, 0
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / requestRate) {
				requests.Go(sendRequest)
			}
			logf("%d requests, %d attempts, %d failures, %d without a connection", requestCount, attemptCount, failureCount, unsentCount)
		}

		offerLoad(time.Second)
		var heals []func()
		for _, n := range listZone(c.stores, "zone0") {
			heals = append(heals, c.isolate(n))
		}
		starved := listZone(c.stores, "zone1")[:1]
		heals = append(heals, c.cut(starved, listZone(c.stores, "zone2")))
		if rand.IntN(2) == 0 {
			heals = append(heals, c.cut(starved, c.routers))
		}
		offerLoad(5 * time.Second)
		offerLoad(measuredDuration)
		if failureCount == 0 || attemptCount > requestCount*3/2 || unsentCount > requestCount/100 {
			failf("%d requests had %d failures and %d attempts, and %d found no connection; expected failures, at most 1.5 attempts each, and at most 1%%",
				requestCount, failureCount, attemptCount, unsentCount)
		}
		combineFunctions(heals...)()
		offerLoad(4 * time.Second)
		offerLoad(time.Second)
		if requests.Wait(); failureCount+unsentCount > 0 {
			failf("%d requests failed from 4 s after the return of the quorums, expected none", failureCount+unsentCount)
		}
		c.verifyAndReport()
	})
}
