package simulation

import (
	"math/rand/v2"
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
