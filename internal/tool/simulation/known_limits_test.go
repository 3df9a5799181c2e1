package simulation

import (
	"testing"
	"time"
)

func TestWritesResumeInTimeOnVerySlowLinks(t *testing.T) {
	t.Parallel()
	expectSymptom(t, "failover_is_late_on_slow_links", "expected success within", func() {
		startScenario(newDefaultOptions()).runScript(func(s *scenario) {
			s.startSlowLinks(500 * time.Millisecond)
			stopWrites := s.probeWrites(50*time.Millisecond, drawProbeID)
			restore := s.getStore(1).cutPower()
			time.Sleep(3 * time.Second)
			stopWrites()
			restore()
		})
	})
}

func TestSoleLargeWriteLeavesADeposedLeaderWithoutControllers(t *testing.T) {
	t.Parallel()
	expectSymptom(t, "large_write_misses_new_leader", "write the large row", func() {
		options := newDefaultOptions()
		options.storeConfig.MemoryBytes = 256 << 20
		startScenario(options).runScript(func(s *scenario) { s.writeLargeRowAtDeposedLeader(false) })
	})
}

func TestStoreThatStaysSlowLosesItsReplicas(t *testing.T) {
	const symptom = "is still a voter"
	t.Parallel()
	expectSymptom(t, "slow_store_keeps_replicas", symptom, func() {
		options := newDefaultOptions()
		shortenDeadTimeout(&options)
		options.storeCount = 4
		newScenario(options).runScript(func(s *scenario) {
			s.workloads.stop()
			s.move(s.parentID, 1, 2, 3)
			s.markStoreSlow(s.getStore(3), 150*time.Millisecond)
			time.Sleep(5 * time.Duration(options.settings.StoreDeadTimeoutNanoseconds))
			if s.waitForLeader(s.parentID).Partition.FindReplicaOnStore(3) != nil {
				failf("store 3 %s after five dead timeouts", symptom)
			}
		})
	})
}
