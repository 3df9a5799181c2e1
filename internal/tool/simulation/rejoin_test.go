package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestRestartedStoreIsReadyOnlyAfterItHasCaughtUp(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		third := s.getStore(3)
		s.workloads.stop()
		third.stopGracefully()
		s.insertOrders(chooseOne(5, 2000)) // The log, or a snapshot.
		s.intercept = func(frame simnet.Frame) bool {
			return frame.To == third.name && (isSnapshotChunk(frame) || hasMessage(frame, func(m *protocol.RaftMessage) bool {
				return len(m.Entries) > 0
			}))
		}
		third.start()
		for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if third.checkReady() == nil {
				failf("%s is ready without the entries that it missed", third.name)
			}
		}
		s.intercept = nil
		waitUntil("catch up", recoveryTimeout, third.checkReady)
	})
}
