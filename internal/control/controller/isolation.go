package controller

import (
	"time"
)

// minUnreachableCount keeps one broken link from isolating either of its ends.
const minUnreachableCount = 2

// isCutOff reports whether a running store's last heartbeat shows that it cannot reach most of its running peers.
func (t *storeTable) isCutOff(state *storeState) bool {
	unreachableCount := 0
	for _, storeID := range state.statistics.GetUnreachableStoreIds() {
		if t.isRunning(storeID) {
			unreachableCount++
		}
	}
	return t.isRunning(state.record.StoreId) && unreachableCount >= minUnreachableCount &&
		unreachableCount > int(state.statistics.LivePeerCount)
}

// updateIsolation marks the stores that have been cut off for the dead timeout, provided that the others
// are a majority and can hold all replicas. The caller holds mu.
func (s *clusterState) updateIsolation() {
	stores, now := s.stores.listStores(), time.Now()
	var cutOffCount, connectedCount, usableCount int
	for _, state := range stores {
		if s.stores.isCutOff(state) {
			if cutOffCount++; state.cutOffTime.IsZero() {
				state.cutOffTime = now
			}
			continue
		}
		state.cutOffTime = time.Time{}
		if s.stores.isRunning(state.record.StoreId) {
			if connectedCount++; !state.record.Draining {
				usableCount++
			}
		}
	}
	settings := s.cluster.Settings
	canReplace := connectedCount > cutOffCount && usableCount >= int(settings.ReplicationFactor)
	for _, state := range stores {
		wasIsolated := state.isIsolated
		state.isIsolated = canReplace && !state.cutOffTime.IsZero() && now.Sub(state.cutOffTime) > time.Duration(settings.StoreDeadTimeoutNanoseconds)
		if state.isIsolated && !wasIsolated {
			s.queueEventLocked(newStoreEvent(state.record, "cannot reach most of its peers; replacing its replicas"))
		}
	}
}
