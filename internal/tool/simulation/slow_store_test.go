package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const handOverLimit = 3 * time.Second

// slowFaults make nodes slow or unreachable, and return the function that ends that.
var slowFaults = map[string]func(*cluster, []*node) (restore func()){
	"network": func(c *cluster, nodes []*node) func() {
		names := listNames(nodes)
		c.intercept = func(frame simnet.Frame) bool {
			isDelayed := slices.Contains(names, frame.From)
			if isDelayed {
				frame.DeliverAfter(150 * time.Millisecond)
			}
			return isDelayed
		}
		return func() { c.intercept = nil }
	},
	"disk": func(c *cluster, nodes []*node) func() {
		setSyncDelay := func(delay time.Duration) {
			for _, n := range nodes {
				n.setDiskFaults(simdisk.Faults{SyncDelay: delay})
			}
		}
		setSyncDelay(40 * time.Millisecond)
		return func() { setSyncDelay(c.options.syncDelay) }
	},
	// A CPU quota of 10%.
	"cpu": func(_ *cluster, nodes []*node) func() {
		return runInBackground(func() {
			for _, n := range nodes {
				n.current.process.Pause()
			}
			time.Sleep(90 * time.Millisecond)
			for _, n := range nodes {
				n.current.process.Resume()
			}
			time.Sleep(9 * time.Millisecond)
		})
	},
	"routers": func(c *cluster, nodes []*node) func() { return c.cut(nodes, c.routers) },
	"replies": func(c *cluster, nodes []*node) func() { return c.cutOneWay(nodes, c.routers) },
}

// startLoadedCluster returns a cluster whose controllers run, and its partitions.
func startLoadedCluster(options clusterOptions) (c *cluster, partitionIDs []uint64) {
	c = startCluster(options)
	c.workloads.requireProgress()
	for _, partition := range c.listPartitions() {
		partitionIDs = append(partitionIDs, partition.Route.Partition.PartitionId)
	}
	return c, partitionIDs
}

func (n *node) countLeaderships(partitionIDs []uint64) (count int) {
	for _, partitionID := range partitionIDs {
		if _, isLeader := n.current.store.GetLeadership(partitionID); isLeader {
			count++
		}
	}
	return count
}

func runSlowStore(t *testing.T, faultName string) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount = chooseOne(3, 4, 6), 24
		c, partitionIDs := startLoadedCluster(options)
		slow := chooseOne(c.stores...)
		restore, start := slowFaults[faultName](c, []*node{slow}), time.Now()
		waitFor("hand over the leaderships", func() bool { return slow.countLeaderships(partitionIDs) == 0 })
		elapsed := time.Since(start)
		if c.counts["hand-over-ms"] = int(elapsed.Milliseconds()); elapsed > handOverLimit {
			failf("%s led for %v, expected at most %v", slow.name, elapsed, handOverLimit)
		}

		time.Sleep(handOverLimit - elapsed)
		c.workloads.stop()
		stopProbes := c.probeWrites(20*time.Millisecond, drawProbeID)
		for ; time.Since(start) < 15*time.Second; time.Sleep(10 * time.Millisecond) {
			if slow.countLeaderships(partitionIDs) > 0 {
				failf("%s leads again while it is slow", slow.name)
			}
		}
		if latencies := stopProbes(); latencies[len(latencies)*99/100] > writeGate {
			failf("the p99 of writes is %v, expected at most %v", latencies[len(latencies)*99/100], writeGate)
		}
		restore()
		waitUntil("return leaderships", recoveryTimeout, func() error {
			if slow.countLeaderships(partitionIDs) == 0 {
				return fmt.Errorf("%s leads nothing", slow.name)
			}
			return nil
		})
		c.verifyAndReport()
	})
}

func TestStoreWithSlowNetworkHandsOver(t *testing.T) { runSlowStore(t, "network") }
func TestStoreWithSlowDiskHandsOver(t *testing.T)    { runSlowStore(t, "disk") }
func TestStoreWithStarvedCPUHandsOver(t *testing.T)  { runSlowStore(t, "cpu") }
func TestStoreCutFromRoutersHandsOver(t *testing.T)  { runSlowStore(t, "routers") }
func TestStoreWithLostRepliesHandsOver(t *testing.T) { runSlowStore(t, "replies") }

func TestUnreachableStoreHandsOverToVotersInTheirHoldTime(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount = 3, 6
		c, partitionIDs := startLoadedCluster(options)
		for index, faultName := range []string{"disk", "disk", "routers"} {
			slow := c.stores[index]
			restore := slowFaults[faultName](c, []*node{slow})
			requireWithin("the handover of "+slow.name, handOverLimit, func() {
				waitFor("hand over the leaderships", func() bool { return slow.countLeaderships(partitionIDs) == 0 })
			})
			restore()
		}
		c.verifyAndReport()
	})
}

func TestStoreThatRoutersCannotReachServesBesideVotersInTheirHoldTime(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount = 3, 6
		c, partitionIDs := startLoadedCluster(options)
		for _, slow := range c.stores[:2] {
			restore := slowFaults["disk"](c, []*node{slow})
			waitFor("hand over the leaderships", func() bool { return slow.countLeaderships(partitionIDs) == 0 })
			restore()
		}
		restore := slowFaults["routers"](c, c.stores[2:])
		time.Sleep(handOverLimit)
		stopProbes := c.probeWrites(20*time.Millisecond, drawProbeID)
		time.Sleep(handOverLimit)
		stopProbes()
		restore()
		c.verifyAndReport()
	})
}

// Relapses lengthen the hold times until they overlap, although only one store is slow at a time.
func TestSlowStoreHandsOverToRecoveredVoters(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount = 3, 6
		c, partitionIDs := startLoadedCluster(options)
		c.workloads.stop()
		for index := range 9 {
			slow := c.stores[index%len(c.stores)]
			restore := slowFaults["network"](c, []*node{slow})
			time.Sleep(handOverLimit)
			if count := slow.countLeaderships(partitionIDs); count > 0 {
				failf("%s leads %d partitions %v into fault %d", slow.name, count, handOverLimit, index)
			}
			time.Sleep(3 * handOverLimit)
			restore()
			time.Sleep(time.Second)
		}
		c.verifyAndReport()
	})
}

// countSlowStores adds each later change of a store's slowness to c.counts["slow-stores"].
func (c *cluster) countSlowStores() {
	for _, n := range c.stores {
		n.onLog = func(message string) {
			if strings.HasPrefix(message, "store performance") {
				c.counts["slow-stores"]++
			}
		}
	}
}

func TestEquallySlowStoresKeepTheirLeaderships(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount = chooseOne(3, 4, 6), 24
		c, _ := startLoadedCluster(options)
		c.countSlowStores()
		for _, faultName := range []string{"network", "disk", "cpu"} {
			restore := slowFaults[faultName](c, c.stores)
			time.Sleep(4 * time.Second)
			restore()
			if time.Sleep(time.Second); c.counts["slow-stores"] > 0 {
				failf("fault %q of all stores made one of them slow", faultName)
			}
		}
		c.verifyAndReport()
	})
}

// Each write takes longer than a router waits before it also asks the followers. The clients
// get their answers together, so the leader has periods with redirects but no new request.
func TestLeaderWithSlowAnswersCountsAsReachable(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.countSlowStores()
		s.delayFrames(400*time.Millisecond, func(frame simnet.Frame) bool { return frame.Method == protocol.MethodRaft })
		for range 20 {
			var writes sync.WaitGroup
			for range 16 {
				writes.Go(func() { s.router.overwriteRows(1) })
			}
			writes.Wait()
		}
		if count := s.counts["slow-stores"]; count > 0 {
			failf("the stores' slowness changed %d times although all are reachable and equally slow", count)
		}
	})
}
