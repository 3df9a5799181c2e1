package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// Every list starts at a view. Late answers make its rounds overlap, and a small budget makes its rows move ahead of a late piece.
func TestViewsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func() {
		options, memoryBytes := drawOptions(), chooseOne[int64](1, 1<<20)
		options.settings.MaxPartitionBytes = 1 << 30
		options.configureClient = func(client *txn.Client) {
			client.ViewPolicy, client.Config.ListMemory = scan.ViewsAlways, memorybudget.New(memoryBytes)
		}
		c, w := startCluster(options), &listWorkload{}
		c.startListClients(w, 4, 10*time.Millisecond)
		c.intercept = func(frame simnet.Frame) bool {
			var response protocol.ReadResponse
			if !isResponse(frame, protocol.MethodRead) || response.UnmarshalVT(frame.Payload) != nil || response.List.GetView() == nil {
				return false
			}
			c.counts["view-changes"] += len(response.List.View.Changes)
			c.counts["view-loads"] += len(response.List.Scans)
			if rand.IntN(50) > 0 {
				return false
			}
			frame.DeliverAfter(rand.N(80 * time.Millisecond))
			return true
		}
		j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		j.conditions = simnet.Conditions{Delay: chooseOne(50*time.Microsecond, 500*time.Microsecond, 3*time.Millisecond)}
		c.network.SetConditions(j.conditions)
		repeatFor(5*time.Second, map[time.Duration]func(){
			400 * time.Millisecond: c.reshapeRandomly,
			3 * time.Second:        func() { chooseOne(allFaults...).inject(j) },
			100 * time.Millisecond: func() { j.withNode(c.stores, pauseBriefly) },
		})
		j.forgetLostDisksIfBlocked()
		if c.counts["view-loads"] == 0 {
			failf("no piece has loaded a view")
		}
		c.verifyAndReport()
	})
}

// The former leaders report the writes that their successors have not logged.
func TestViewsDuringTransfers(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		options := newDefaultOptions()
		options.configureClient = func(client *txn.Client) { client.ViewPolicy = scan.ViewsAlways }
		s, w := &scenario{cluster: startCluster(options)}, &listWorkload{}
		s.startListClients(w, 8, time.Millisecond)
		s.network.SetConditions(simnet.Conditions{Delay: chooseOne(200*time.Microsecond, time.Millisecond)})
		s.intercept = func(frame simnet.Frame) bool {
			var request protocol.ReadRequest
			if frame.Method != protocol.MethodRead || isResponse(frame, protocol.MethodRead) || request.UnmarshalVT(frame.Payload) != nil {
				return false
			}
			if request.List.GetPartitionId() != 0 {
				s.counts["gap-reads"]++
			} else if request.List != nil && rand.IntN(4) == 0 {
				frame.DeliverAfter(rand.N(20 * time.Millisecond))
				return true
			}
			return false
		}
		const duration = 2 * time.Second
		s.scheduleTransfers(s.listPartitions(), 60, duration)
		repeatFor(duration, map[time.Duration]func(){200 * time.Millisecond: func() { pauseBriefly(chooseOne(s.stores...)) }})
		if s.counts["gap-reads"] == 0 {
			failf("no view has asked a former leader")
		}
		s.verifyAndReport()
	})
}

// runListsThroughZoneLoss silences the zone of the first relay, and compares the lists with point reads of all pieces.
func runListsThroughZoneLoss(pieceCount int) {
	const maxExtraLatency = 400 * time.Millisecond
	options := newDefaultOptions()
	options.storeCount, options.zoneCount, options.routerCount = 6, 3, 24
	c := startCluster(options)
	requireSuccess("split the seller", c.changePartitions(c.newHotSplitRequest(saleSeller, uint32(pieceCount)), stepTimeout))
	time.Sleep(3 * time.Second)
	c.network.SetConditions(simnet.Conditions{Delay: 3 * time.Millisecond})
	var relayName string
	c.intercept = func(frame simnet.Frame) bool {
		if isResponse(frame, protocol.MethodRelayList) {
			relayName = frame.From
		}
		return false
	}
	c.runListsBesideInserts(1, func() { time.Sleep(time.Second) })
	relayIndex := slices.IndexFunc(c.stores, func(n *node) bool { return n.name == relayName })
	if relayIndex < 0 {
		failf("no list was relayed")
	}
	var reads sync.WaitGroup
	var longestRead time.Duration
	latencies := c.runListsBesideInserts(5, func() {
		defer runInBackground(func() {
			reads.Go(func() {
				r, startTime := chooseOne(c.routers...).current.router, time.Now()
				_, _ = r.readValue(r.client, rowID{table: "counters", seller: saleSeller, id: rand.Int64N(1000)})
				longestRead = max(longestRead, time.Since(startTime))
			})
		})()
		time.Sleep(time.Second / 4)
		for _, n := range c.stores {
			if n.zone == c.stores[relayIndex].zone {
				c.isolate(n)
			}
		}
		time.Sleep(2 * time.Second)
	})
	reads.Wait()
	if logf("longest-list-ms=%d/%d", slices.Max(latencies).Milliseconds(), longestRead.Milliseconds()); slices.Max(latencies) > longestRead+maxExtraLatency {
		failf("the longest list took %v, expected at most %v more than the longest read's %v", slices.Max(latencies), maxExtraLatency, longestRead)
	}
}

func TestListsFollowTheFailoverOfAZone(t *testing.T) {
	t.Parallel()
	for _, pieceCount := range []int{8, 40} {
		t.Run(fmt.Sprint(pieceCount), func(t *testing.T) { runSeeds(t, 1, func() { runListsThroughZoneLoss(pieceCount) }) })
	}
}
