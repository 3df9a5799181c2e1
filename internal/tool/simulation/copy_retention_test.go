package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The writes during each copy exceed CatchUpRetentionBytes.
func TestCopyOutlastsCatchUpRetention(t *testing.T) {
	const retentionBytes, maxSnapshotCount = 8 << 10, 10
	configure := func(o *clusterOptions) {
		o.storeConfig.CatchUpRetentionBytes, o.storeConfig.LogFlushBytes = retentionBytes, retentionBytes
	}
	runScenario(t, 1, configure, func(s *scenario) {
		s.insertOrders(500)
		s.delayFrames(20*time.Millisecond, isSnapshotChunk)
		var snapshotCount, writtenBytes uint64
		delayChunk := s.intercept
		s.intercept = func(frame simnet.Frame) bool {
			if writtenBytes += countEntryBytes(frame); isSnapshotHeader(frame) {
				// The first attempts may fail before they have copied enough to extend the retention.
				if snapshotCount++; snapshotCount > maxSnapshotCount {
					failf("the move began snapshot %d, expected at most %d", snapshotCount, maxSnapshotCount)
				}
				writtenBytes = 0
			}
			return delayChunk(frame)
		}
		stop := runInBackground(func() {
			s.insertOrders(1)
			time.Sleep(50 * time.Millisecond)
		})
		s.move(s.parentID, 1, 2, 4)
		stop()
		logf("%d snapshots, %d bytes of log", snapshotCount, writtenBytes)
		if writtenBytes < 2*retentionBytes {
			failf("the last copy overlapped %d bytes of log, expected at least %d", writtenBytes, 2*retentionBytes)
		}
	})
}

// The leader changes when the writes during a copy already exceed CatchUpRetentionBytes.
func TestCopyOutlastsChangeOfLeader(t *testing.T) {
	const retentionBytes = 8 << 10
	configure := func(o *clusterOptions) {
		o.storeConfig.CatchUpRetentionBytes, o.storeConfig.LogFlushBytes = retentionBytes, retentionBytes
	}
	runScenario(t, 1, configure, func(s *scenario) {
		s.insertOrders(1500)
		s.delayFrames(20*time.Millisecond, isSnapshotChunk)
		var snapshotCount, writtenBytes uint64
		delayChunk := s.intercept
		s.intercept = func(frame simnet.Frame) bool {
			if writtenBytes += countEntryBytes(frame); isSnapshotHeader(frame) {
				snapshotCount, writtenBytes = snapshotCount+1, 0
			}
			return delayChunk(frame)
		}
		defer runInBackground(func() {
			s.insertOrders(1)
			time.Sleep(50 * time.Millisecond)
		})()
		leadWithLearner := func(storeIDs ...uint64) {
			request := s.newReconfiguration(append(storeIDs, 4)...)
			request.GetReconfigure().Replicas[3].Role = protocol.ReplicaRole_ROLE_LEARNER
			waitUntil("add the learner", recoveryTimeout, func() error { return s.tryAdminister(s.parentID, request) })
		}
		leadWithLearner(1, 2, 3)
		waitUntil("write during the copy", recoveryTimeout, func() error {
			if snapshotCount == 0 || writtenBytes < 4*retentionBytes {
				return fmt.Errorf("snapshot %d has overlapped %d bytes of log", snapshotCount, writtenBytes)
			}
			return nil
		})
		expectedCount := snapshotCount
		leadWithLearner(2, 1, 3)
		s.move(s.parentID, 2, 1, 4)
		if snapshotCount != expectedCount {
			failf("the move took %d snapshots, expected the %d that began before the leader changed", snapshotCount, expectedCount)
		}
	})
}
