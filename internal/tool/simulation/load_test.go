package simulation

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// requireInsertions runs clients without think time. It fails the run unless each
// insertion is acknowledged within failoverLimit. stop returns the longest latency.
func (s *scenario) requireInsertions(clientCount int) (stop func() time.Duration) {
	var stops []func()
	var longest time.Duration
	for range clientCount {
		stops = append(stops, runInBackground(func() {
			start := time.Now()
			o := s.workloads.orders.insertOrder(s.router, drawSeller())
			if longest = max(longest, time.Since(start)); o.insertion != acknowledged || longest > failoverLimit {
				failf("insertion of order %v is %s after %v: %v", o.id, o.insertion, time.Since(start), s.workloads.lastError)
			}
		}))
	}
	return func() time.Duration {
		combineFunctions(stops...)()
		return longest
	}
}

func runSplitUnderFullLoad(t *testing.T, faults simdisk.Faults, clientCount int) {
	runScenario(t, 1, nil, func(s *scenario) {
		for _, n := range s.stores {
			n.setDiskFaults(faults)
		}
		stop := s.requireInsertions(clientCount)
		time.Sleep(2 * time.Second)
		s.splitEvenly(16)
		time.Sleep(2 * time.Second)
		s.counts["longest-write-ms"] = int(stop().Milliseconds())
	})
}

func TestSplitOnSlowDisksFailsNoWrite(t *testing.T) {
	runSplitUnderFullLoad(t, simdisk.Faults{SyncDelay: 40 * time.Millisecond}, 32)
}

// The clients are limited only by the disks, which the log shares with flushes and compactions.
func TestSplitOnSaturatedDisksFailsNoWrite(t *testing.T) {
	runSplitUnderFullLoad(t, simdisk.Faults{SyncDelay: time.Millisecond, BytesPerSecond: 1 << 20}, 128)
}

// All nodes lose the controllers for a minute, in which 1,200 routers restart. Simulated
// requests cost no CPU time, so the load on the controllers is measured in requests.
func TestRoutersRestartDuringControllerOutage(t *testing.T) {
	const routerCount, maxRequestsPerRouter, drainLimit = 1200, 8, 10 * time.Second
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.partitionCount = 256
		c := startCluster(options)
		c.routers[0].current.router.scanAll("counters") // Loads the routes.
		restarted := c.createNodes("restarted-router", routerCount, runRouter)
		heal := c.cut(c.controllers, slices.Concat(c.stores, c.routers, restarted))
		stopProbes := c.probeWrites(50*time.Millisecond, drawProbeID)
		for _, n := range restarted {
			n.start()
		}
		time.Sleep(time.Minute)

		requestCount, start := 0, time.Now()
		c.intercept = func(frame simnet.Frame) bool {
			if frame.Kind == transport.KindRequest && strings.HasPrefix(frame.From, "restarted") && strings.HasPrefix(frame.To, "controller") {
				requestCount++
			}
			return false
		}
		heal()
		for _, n := range restarted {
			waitFor("start "+n.name, func() bool { return n.checkReady() == nil })
		}
		elapsed := time.Since(start)
		var reads sync.WaitGroup
		for _, n := range restarted {
			reads.Go(func() {
				_, err := n.current.router.readValue(n.current.router.client, drawProbeID())
				requireSuccess("read through "+n.name, err)
			})
		}
		reads.Wait()
		c.counts["drain-ms"], c.counts["controller-requests"] = int(elapsed.Milliseconds()), requestCount
		if longest := slices.Max(stopProbes()); longest > writeGate || elapsed > drainLimit || requestCount > maxRequestsPerRouter*routerCount {
			failf("a warm write took %v, and the routers served after %v and %d requests to controllers; expected at most %v, %v and %d",
				longest, elapsed, requestCount, writeGate, drainLimit, maxRequestsPerRouter*routerCount)
		}
		for _, n := range restarted {
			n.kill()
		}
		c.verifyAndReport()
	})
}

func (n *node) getTableBytes() uint64 {
	return n.disk.GetUsedBytes(func(path string) bool { return strings.HasSuffix(path, ".sst") })
}

func TestMoveFreesDiskSpace(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		getTableBytes := s.getStore(3).getTableBytes
		s.outrunLog()
		previousBytes := getTableBytes()
		s.move(s.parentID, 1, 2, 4)
		waitFor("free nine tenths of the table files", func() bool { return getTableBytes() < previousBytes/10 })
	})
}
