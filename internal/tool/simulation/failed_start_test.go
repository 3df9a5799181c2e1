package simulation

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

// failEachSyncOfStart restarts n once for each sync before it compares its disk with its restart marker,
// and fails that sync. The last of them saves the new incarnation in the log. check follows each restart.
func (n *node) failEachSyncOfStart(check func()) {
	for failingNumber, hasFailed := 1, true; hasFailed; failingNumber++ {
		n.kill()
		syncCount, hasCompared := 0, false
		n.onLog = func(message string) {
			hasCompared = hasCompared || message == "compared the disk with the restart marker"
		}
		n.setDiskFaults(simdisk.Faults{ShouldFailSync: func() bool {
			if !hasCompared {
				syncCount++
			}
			return !hasCompared && syncCount == failingNumber
		}})
		n.start()
		waitFor("compare the disk with the marker", func() bool { return hasCompared })
		if hasFailed = syncCount >= failingNumber; !hasFailed && failingNumber == 1 {
			failf("%s started without a sync", n.name)
		}
		check()
	}
	n.onLog = nil
	n.setDiskFaults(simdisk.Faults{})
}

func TestControllerSurvivesFailedStartsWhileAPeerIsDown(t *testing.T) {
	runWithControllers(t, 1, nil, func(s *scenario) {
		s.controllers[2].kill()
		s.controllers[0].failEachSyncOfStart(func() { s.createDatabase() })
	})
}

func TestStoreSurvivesFailedStartsWhileAPeerIsDown(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		restore := s.getStore(3).cutPower()
		s.getStore(1).failEachSyncOfStart(s.writeWatchedRow)
		restore()
	})
}
