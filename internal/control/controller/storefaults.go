package controller

import (
	"slices"
	"time"
)

// The values of storeState.fault.
const (
	isolationFault = "cannot reach most of its peers"
	crashLoopFault = "keeps failing"
)

// minUnreachableCount keeps one broken link from isolating either of its ends.
const minUnreachableCount = 2

// zoneLink is the direction from one zone to another.
type zoneLink struct{ source, target string }

// mapCutLinks returns the pairs of zones in which most stores of each miss a running peer in the other.
// No repair helps against that, since a replacement in the same zone would be cut off too.
func (t *storeTable) mapCutLinks(zones map[string][]*storeState) map[zoneLink]bool {
	reportCounts := map[zoneLink]int{}
	for source, stores := range zones {
		for _, state := range stores {
			var targets []string
			for _, peer := range t.listUnreachablePeers(state) {
				if target := peer.record.Zone; target != source && !slices.Contains(targets, target) {
					targets = append(targets, target)
					reportCounts[zoneLink{source, target}]++
				}
			}
		}
	}
	isReported := func(link zoneLink) bool {
		return reportCounts[link] >= minZoneOutageCount && 2*reportCounts[link] > countStores(zones[link.source], (*storeState).isRunning)
	}
	isCut := map[zoneLink]bool{}
	for link := range reportCounts {
		isCut[link] = isReported(link) && isReported(zoneLink{link.target, link.source})
	}
	return isCut
}

// listUnreachablePeers returns the running stores that a running store's last heartbeat names as unreachable.
func (t *storeTable) listUnreachablePeers(state *storeState) (peers []*storeState) {
	for _, storeID := range state.statistics.GetUnreachableStoreIds() {
		if t.isRunning(storeID) && t.isRunning(state.record.StoreId) {
			peers = append(peers, t.byID[storeID])
		}
	}
	return peers
}

// isCutOff reports whether a store cannot reach most of its running peers, apart from those behind cutLinks.
func (t *storeTable) isCutOff(state *storeState, cutLinks map[zoneLink]bool) bool {
	unreachableCount := countStores(t.listUnreachablePeers(state), func(peer *storeState) bool {
		return !cutLinks[zoneLink{state.record.Zone, peer.record.Zone}]
	})
	return unreachableCount >= minUnreachableCount && unreachableCount > int(state.statistics.LivePeerCount)
}

// updateFaults marks the stores that are in a crash loop, or have been cut off for the dead timeout, provided
// that the other running stores are a majority and can hold all replicas. The caller holds mu.
func (s *clusterState) updateFaults() {
	t, zones := &s.stores, s.mapZones()
	stores, cutLinks := t.listStores(), t.mapCutLinks(zones)
	for _, state := range stores {
		if !t.isCutOff(state, cutLinks) {
			state.cutOffTime = time.Time{}
		} else if state.cutOffTime.IsZero() {
			state.cutOffTime = time.Now()
		}
	}
	isFaulty := func(state *storeState) bool {
		isLooping := state.downtime.isCrashLooping && t.measureSilence(state) <= t.getDeadTimeout() // Otherwise it is dead.
		return (isLooping || !state.cutOffTime.IsZero()) && !isLost(state.record)
	}
	isHealthy := func(state *storeState) bool { return t.isRunning(state.record.StoreId) && !isFaulty(state) }
	isUsable := func(state *storeState) bool { return isHealthy(state) && !state.record.Draining }
	canReplace := countStores(stores, isHealthy) > countStores(stores, isFaulty) &&
		countStores(stores, isUsable) >= int(s.cluster.Settings.ReplicationFactor)
	for _, state := range stores {
		previous, zone := state.fault, zones[state.record.Zone]
		switch state.fault = ""; {
		case !isFaulty(state) || !canReplace:
		case len(zone) >= minZoneOutageCount && 2*countStores(zone, isFaulty) > len(zone): // That would copy a zone.
		case state.downtime.isCrashLooping:
			state.fault = crashLoopFault
		case time.Since(state.cutOffTime) > t.getDeadTimeout():
			if state.fault = isolationFault; previous != isolationFault {
				s.queueEventLocked(newStoreEvent(state.record, isolationFault+"; replacing its replicas"))
			}
		}
	}
}
