package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/simulation/simdisk"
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

// Simulated requests cost no CPU time, so this checks the retry protocol and not
// the controller's capacity.
func TestRoutersRestartDuringControllerOutage(t *testing.T) {
	const routerCount = 100
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.splitEvenly(64)
		restarted := s.createNodes("restarted-router", routerCount, runRouter)
		for _, n := range restarted {
			n.start()
		}
		for range 60 {
			time.Sleep(time.Second)
			requireSuccess("write through a warm router", s.tryWriteWatchedRow())
		}
		for _, n := range s.controllers {
			n.start()
		}
		waitUntil("read through every restarted router", stepTimeout, func() error {
			for ; len(restarted) > 0; restarted = restarted[1:] {
				n := restarted[0]
				if err := n.checkReady(); err != nil {
					return err
				}
				if _, err := n.current.router.readValue(n.current.router.client, s.watchedID); err != nil {
					return err
				}
				n.kill()
			}
			return nil
		})
	})
}

func TestMoveFreesDiskSpace(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		getTableBytes := func() uint64 {
			return s.getStore(3).disk.GetUsedBytes(func(path string) bool { return strings.HasSuffix(path, ".sst") })
		}
		s.outrunLog()
		previousBytes := getTableBytes()
		s.move(s.parentID, 1, 2, 4)
		waitFor("free nine tenths of the table files", func() bool { return getTableBytes() < previousBytes/10 })
	})
}
