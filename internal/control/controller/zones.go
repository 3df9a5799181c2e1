package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// minZoneOutageCount makes a zone of one store an ordinary dead store: its repair copies no more than any other.
const minZoneOutageCount = 2

// zoneOutage is a zone's current or last outage. It follows from the stores' downtimes, and is not saved.
type zoneOutage struct {
	isCurrent bool
	endTime   time.Time
	// isRecovering is set from an outage's end until no store of the zone is down.
	isRecovering bool
}

// mapZones returns, by zone, the stores that run or have replicas, without lost ones. The caller holds mu.
func (s *clusterState) mapZones() map[string][]*storeState {
	zones := map[string][]*storeState{}
	for _, state := range s.stores.listStores() {
		if record := state.record; !isLost(record) && (state.isRunning() || s.directory.replicaCounts[record.StoreId] > 0) {
			zones[record.Zone] = append(zones[record.Zone], state)
		}
	}
	return zones
}

func countStores(stores []*storeState, isCounted func(*storeState) bool) (count int) {
	for _, state := range stores {
		if isCounted(state) {
			count++
		}
	}
	return count
}

// updateZoneOutages marks the zones in which most stores are down. The caller holds mu.
func (s *clusterState) updateZoneOutages() {
	zones, outages := s.mapZones(), s.stores.zoneOutages
	maps.DeleteFunc(outages, func(name string, _ zoneOutage) bool { return zones[name] == nil })
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		isMajority := func(count int) bool {
			return len(zones) > 1 && count >= minZoneOutageCount && 2*count > len(zones[name])
		}
		downCount := countStores(zones[name], func(state *storeState) bool { return state.downtime.isDown })
		isDown := isMajority(downCount)
		if _, isKnown := outages[name]; !isKnown {
			outages[name] = zoneOutage{endTime: findOutageEnd(zones[name], downCount, isMajority)}
		}
		switch outage := outages[name]; {
		case isDown != outage.isCurrent:
			outages[name] = zoneOutage{isCurrent: isDown, endTime: time.Now(), isRecovering: !isDown && downCount > 0}
		case outage.isRecovering && downCount == 0:
			outages[name] = zoneOutage{endTime: outage.endTime}
		default:
			continue
		}
		description := fmt.Sprintf("zone %q has %d of %d stores down", name, downCount, len(zones[name]))
		if isDown {
			description += fmt.Sprintf("; their replicas are rebuilt only after %v", GetZoneDeadTimeout(s.cluster.Settings))
		}
		s.queueEventLocked(&protocol.ClusterEvent{Kind: "zone", Description: description})
	}
}

// findOutageEnd returns the time of the return that left no majority of stores down, or zero.
// A new leader needs it if the zone began to return under its predecessor.
func findOutageEnd(stores []*storeState, downCount int, isMajority func(int) bool) time.Time {
	var returnTimes []time.Time
	for _, state := range stores {
		if d := state.downtime; !d.isDown && d.failureCount > 0 {
			returnTimes = append(returnTimes, d.changeTime)
		}
	}
	slices.SortFunc(returnTimes, time.Time.Compare)
	for _, returnTime := range slices.Backward(returnTimes) {
		if downCount++; isMajority(downCount) {
			return returnTime
		}
	}
	return time.Time{}
}

// isAwaitedWithZone reports whether a store that is down keeps its replicas because its zone is down.
// When the zone returns, each of its stores has the dead timeout to follow.
func (t *storeTable) isAwaitedWithZone(state *storeState) bool {
	outage := t.zoneOutages[state.record.Zone]
	return (outage.isCurrent || time.Since(outage.endTime) < t.getDeadTimeout()) && t.getRebuildDelay(state) > 0
}

// getRebuildDelay returns for how much longer a store that is down may be awaited with its zone.
func (t *storeTable) getRebuildDelay(state *storeState) time.Duration {
	if state.record.Draining {
		return 0
	}
	return max(0, GetZoneDeadTimeout(t.getCluster().Settings)-t.measureSilence(state))
}

// listZones returns the zones by name, without their partition counts. The caller holds mu.
func (s *clusterState) listZones() (zones []*protocol.ZoneStatus) {
	storesByZone := s.mapZones()
	for _, state := range s.stores.listStores() { // A dead store remains in its zone after its replicas are replaced.
		if record := state.record; state.downtime.isDown && !isLost(record) && !record.Draining && !slices.Contains(storesByZone[record.Zone], state) {
			storesByZone[record.Zone] = append(storesByZone[record.Zone], state)
		}
	}
	for name, stores := range storesByZone {
		zone := &protocol.ZoneStatus{
			Name: name, StoreCount: uint32(len(stores)), RunningCount: uint32(countStores(stores, (*storeState).isRunning)),
			IsDown: s.stores.zoneOutages[name].isCurrent,
		}
		if zone.IsDown {
			first := slices.MinFunc(stores, func(a, b *storeState) int {
				return cmp.Compare(s.stores.getRebuildDelay(a), s.stores.getRebuildDelay(b))
			})
			zone.RebuildDelayNanoseconds = int64(s.stores.getRebuildDelay(first))
		} else if len(storesByZone) > 1 && len(stores) >= minZoneOutageCount {
			zone.IsDown = !slices.ContainsFunc(stores, func(state *storeState) bool { return !state.downtime.isDown })
		}
		zones = append(zones, zone)
	}
	slices.SortFunc(zones, func(a, b *protocol.ZoneStatus) int { return cmp.Compare(a.Name, b.Name) })
	return zones
}
