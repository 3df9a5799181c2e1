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

// runRouterPacketLoss returns the lossy stores once they have handed over, and have lost packets for another 30 s.
// Only the routers' connections lose packets, so no store can measure that.
func runRouterPacketLoss(configure func(*clusterOptions), drawID func() rowID) (c *cluster, lossy []*node, isLeading func(*node) bool) {
	options := newDefaultOptions()
	useThreeZones(&options)
	options.reportsLatencies = true
	configure(&options)
	c, partitionIDs := startLoadedCluster(options)
	c.workloads.stop()
	stopWrites := c.probeWrites(4*time.Millisecond, drawID)
	lossy = chooseOne(c.stores[:1], listZone(c.stores, "zone1"))
	defer c.dropPackets(lossy, 0.05)()
	isLost := c.isLost
	c.isLost = func(frame simnet.Frame) bool { return frame.Method != protocol.MethodRaft && isLost(frame) }
	isLeading = func(n *node) bool { return n.countLeaderships(partitionIDs) > 0 }
	requireWithin("the handover", 5*time.Second, func() {
		waitFor("hand over the leaderships", func() bool { return !slices.ContainsFunc(lossy, isLeading) })
	})
	stopWrites()
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
		if slices.ContainsFunc(lossy, isLeading) {
			failf("one of %v leads again while it loses packets", listNames(lossy))
		}
	}
	return c, lossy, isLeading
}

// With so few partitions a sound store may lead none, so only the end of the marks shows the recovery.
func TestStoresThatAreLossyForRoutersHandOver(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		c, _, _ := runRouterPacketLoss(func(*clusterOptions) {}, drawProbeID)
		waitFor("end the slow marks", func() bool {
			ctx, cancel := newCallContext()
			defer cancel()
			status, err := c.control.GetStatus(ctx)
			return err == nil && !slices.ContainsFunc(status.Stores, func(s *protocol.StoreStatus) bool { return s.Statistics == nil || s.Statistics.SlowReason != "" })
		})
		c.verifyAndReport()
	})
}

func TestLeadershipsReturnAfterPacketLossForRouters(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		// The planner restores a store's leader count only from a share of 10.
		c, lossy, isLeading := runRouterPacketLoss(func(o *clusterOptions) { o.partitionCount = 72 }, func() rowID {
			id := drawProbeID()
			id.seller = 1000 + rand.Int64N(1000)
			return id
		})
		waitFor("return the leaderships", func() bool { return slices.ContainsFunc(lossy, isLeading) })
		c.verifyAndReport()
	})
}
