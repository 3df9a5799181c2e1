package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/simulation/simdisk"
)

// requireInsertions fails the run if an insertion is not acknowledged within the
// router's timeout, which is below the promised 2 s.
func (s *scenario) requireInsertions(clientCount int) (stop func()) {
	var stops []func()
	for range clientCount {
		stops = append(stops, runInBackground(func() {
			if o := s.workloads.orders.insertOrder(s.router, drawSeller()); o.insertion != acknowledged {
				failf("insertion of order %v is %s: %v", o.id, o.insertion, s.workloads.lastError)
			}
		}))
	}
	return combineFunctions(stops...)
}

func TestSplitOnSlowDisksFailsNoWrite(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		for _, n := range s.stores {
			n.setDiskFaults(simdisk.Faults{SyncDelay: 40 * time.Millisecond})
		}
		stop := s.requireInsertions(32)
		time.Sleep(2 * time.Second)
		s.splitEvenly(16)
		time.Sleep(2 * time.Second)
		stop()
	})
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
