package controller

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// A store that is down stops voting after 1/demotionDivisor of the dead timeout, but not before
	// minDemotionTimeout, so that the restart of a process changes no membership.
	demotionDivisor    = 3
	minDemotionTimeout = 10 * time.Second
	// A store is in a crash loop once minCrashLoopCount outages add up to the dead timeout.
	minCrashLoopCount = 3
	// Outages are forgotten after stableFactor dead timeouts without one, and a crash loop after crashLoopFactor.
	stableFactor    = 2
	crashLoopFactor = 10
)

// downtime holds a store's recent outages. It is saved, so that neither a restart of the store
// nor a new leader resets it. See journal/fleet-liveness.md.
type downtime struct {
	isDown bool
	// changeTime is the last sign of life before the current outage, or the end of the last outage.
	changeTime             time.Time
	failureCount           uint32
	endedDuration          time.Duration
	isDead, isCrashLooping bool
}

func (d *downtime) beginOutage(startTime time.Time) {
	if !d.isDown {
		d.isDown, d.changeTime = true, startTime
		d.failureCount++
	}
}

// endOutage counts a restart between two heartbeats as the shortest outage that silence can show. So it counts
// an outage that the store shared with its zone, whose duration says nothing about the store.
func (d *downtime) endOutage(isZoneOutage bool) {
	if d.isDown {
		duration := max(time.Since(d.changeTime), storeDownTimeout)
		if isZoneOutage {
			duration = storeDownTimeout
		}
		d.endedDuration += duration
		d.isDown, d.isDead, d.changeTime = false, false, time.Now()
	}
}

// updateCrashLoop takes the duration of the current outage, or zero if there is none or the zone shares it.
func (d *downtime) updateCrashLoop(silence, deadTimeout time.Duration) {
	factor := time.Duration(stableFactor)
	if d.isCrashLooping {
		factor = crashLoopFactor
	}
	if !d.isDown && time.Since(d.changeTime)/factor > deadTimeout {
		*d = downtime{}
	} else if d.failureCount >= minCrashLoopCount && d.endedDuration+silence > deadTimeout {
		d.isCrashLooping = true
	}
}

func (t *storeTable) getDeadTimeout() time.Duration {
	return time.Duration(t.getCluster().Settings.StoreDeadTimeoutNanoseconds)
}

func (t *storeTable) getDemotionTimeout() time.Duration {
	return min(t.getDeadTimeout(), max(minDemotionTimeout, t.getDeadTimeout()/demotionDivisor))
}

// measureOwnSilence returns for how long a store could have sent this service a heartbeat but has not.
func (t *storeTable) measureOwnSilence(state *storeState) time.Duration {
	return min(time.Since(state.heartbeatTime), time.Since(state.registrationTime), time.Since(t.observingSince))
}

// measureSilence extends measureOwnSilence to the whole recorded outage, once a running store would have been heard:
// after a heartbeat interval, and the reports of all others.
func (t *storeTable) measureSilence(state *storeState) time.Duration {
	silence := t.measureOwnSilence(state)
	if state.downtime.isDown && (state.downtime.isDead || silence > storeDownTimeout/2 && !t.isAwaitingReports()) {
		return max(silence, time.Since(state.downtime.changeTime))
	}
	return silence
}

// recordHeartbeat ends the store's outage. It precedes the update of heartbeatTime.
func (t *storeTable) recordHeartbeat(state *storeState, isRestarted bool) {
	if time.Since(t.lastHeartbeatTime) >= storeDownTimeout {
		t.observingSince = time.Now()
	}
	if state.downtime.isDown {
		t.lastReturnTime = time.Now()
	}
	if t.lastHeartbeatTime = time.Now(); isRestarted {
		state.downtime.beginOutage(time.Now())
	}
	state.downtime.endOutage(t.isAwaitedWithZone(state))
}

// recordOutage begins an outage if other stores were heard throughout the store's silence.
// Otherwise the fault is likely this controller's.
func (t *storeTable) recordOutage(state *storeState) {
	silence, timeout := t.measureOwnSilence(state), storeDownTimeout
	if state.heartbeatTime.Before(t.observingSince) {
		timeout = firstHeartbeatTimeout
	}
	if silence-time.Since(t.lastHeartbeatTime) > timeout || silence > t.getDeadTimeout() {
		state.downtime.beginOutage(time.Now().Add(-silence))
	}
}

// updateLiveness records outages and marks stores dead. Silence does not count while
// this process was paused or heard from no store at all. The caller holds mu.
func (s *clusterState) updateLiveness(pauseDuration time.Duration) {
	t := &s.stores
	if max(pauseDuration, time.Since(t.lastHeartbeatTime)) >= storeDownTimeout {
		t.observingSince = time.Now()
	}
	stores := t.listStores()
	for _, state := range stores {
		t.recordOutage(state)
	}
	s.updateZoneOutages()
	for _, state := range stores {
		if isLost(state.record) {
			continue
		}
		d, previous := &state.downtime, state.downtime
		var silence time.Duration
		isAwaited := t.isAwaitedWithZone(state)
		if d.isDown && !isAwaited {
			silence = t.measureSilence(state)
		}
		d.updateCrashLoop(silence, t.getDeadTimeout())
		d.isDead = d.isDown && (silence > t.getDeadTimeout() || state.fault != "") && !isAwaited
		if d.isCrashLooping && !previous.isCrashLooping {
			s.queueEventLocked(newStoreEvent(state.record, crashLoopFault))
		}
		if d.isDead && !previous.isDead {
			s.queueEventLocked(newStoreEvent(state.record, "is dead; replacing its replicas"))
		}
	}
}

// saveDowntimes adds the changed downtimes to u.
func (u *update) saveDowntimes() {
	s := u.state
	for _, state := range s.stores.listStores() {
		d, storeID := state.downtime, state.record.StoreId
		if d == state.savedDowntime {
			continue
		}
		if d == (downtime{}) {
			u.deleteRecord(newIDKey(downtimeTag, storeID))
		} else {
			u.putRecord(newIDKey(downtimeTag, storeID), &protocol.StoreDowntime{
				StoreId: storeID, IsDown: d.isDown, ChangeTime: s.getUnixNanoseconds() - int64(time.Since(d.changeTime)),
				FailureCount: d.failureCount, EndedNanoseconds: int64(d.endedDuration), IsDead: d.isDead, IsCrashLooping: d.isCrashLooping,
			})
		}
		u.afterCommit(func() { state.savedDowntime = d })
	}
}

// installDowntime loads a record. A difference between two leaders' clocks can advance
// a repair, or delay it by at most the dead timeout.
func (s *clusterState) installDowntime(record *protocol.StoreDowntime) {
	if state := s.stores.byID[record.StoreId]; state != nil {
		state.downtime = downtime{
			isDown: record.IsDown, changeTime: time.Now().Add(time.Duration(min(0, record.ChangeTime-s.getUnixNanoseconds()))),
			failureCount: record.FailureCount, endedDuration: time.Duration(record.EndedNanoseconds),
			isDead: record.IsDead, isCrashLooping: record.IsCrashLooping,
		}
		state.savedDowntime = state.downtime
	}
}
