package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// retransmissionTimeout is the least that Linux uses.
const retransmissionTimeout = 200 * time.Millisecond

// dropPackets stalls the connection of each lost frame, as TCP does.
func (c *cluster) dropPackets(nodes []*node, rate float64) (restore func()) {
	names := listNames(nodes)
	logf("%v lose %v of their packets", names, rate)
	c.isLost = func(frame simnet.Frame) bool {
		return (slices.Contains(names, frame.From) || slices.Contains(names, frame.To)) && rand.Float64() < rate
	}
	return func() { c.isLost = nil }
}

func (j *injector) losePackets() {
	holdFault(j.dropPackets([]*node{chooseOne(j.stores...)}, chooseOne(0.01, 0.05)))
}

func (r *router) reportLatencies(control *controlclient.Client) {
	var response *protocol.RouterReportResponse
	for sequence := uint64(1); r.stopped.Err() == nil; sequence++ {
		report := &protocol.RouterReport{Address: r.address, Sequence: sequence, StoreLatencies: r.client.MeasureStores(r.stopped, response, time.Second)}
		ctx, cancel := newCallContext()
		response, _ = control.ReportRouter(ctx, report)
		cancel()
	}
}

// Only the routers' connections lose packets, so no store can measure that.
func TestStoresThatAreLossyForRoutersHandOver(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		options := newDefaultOptions()
		useThreeZones(&options)
		// The planner restores a store's leader count only from a share of 10.
		options.reportsLatencies, options.partitionCount = true, 72
		c, partitionIDs := startLoadedCluster(options)
		c.workloads.stop()
		// Routers notice only a store that gets requests, and the workloads' few sellers may miss one.
		stopWrites := c.probeWrites(4*time.Millisecond, func() rowID {
			id := drawProbeID()
			id.seller = 1000 + rand.Int64N(1000)
			return id
		})
		lossy := chooseOne(c.stores[:1], listZone(c.stores, "zone1"))
		restore := c.dropPackets(lossy, 0.05)
		isLost := c.isLost
		c.isLost = func(frame simnet.Frame) bool { return frame.Method != protocol.MethodRaft && isLost(frame) }
		isLeading := func(n *node) bool { return n.countLeaderships(partitionIDs) > 0 }
		requireWithin("the handover", 5*time.Second, func() {
			waitFor("hand over the leaderships", func() bool { return !slices.ContainsFunc(lossy, isLeading) })
		})
		stopWrites()
		for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
			if slices.ContainsFunc(lossy, isLeading) {
				failf("one of %v leads again while it loses packets", listNames(lossy))
			}
		}
		restore()
		waitFor("return the leaderships", func() bool { return slices.ContainsFunc(lossy, isLeading) })
		c.verifyAndReport()
	})
}
