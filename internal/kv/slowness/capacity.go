package slowness

import "time"

// A handover helps only if the successors have headroom. The replicas of a partition are in different
// zones, so a store's successors are in the other zones. See journal/remedy-budgets.md.
const (
	// Stores lack capacity if one in strainedStoreDivisor of them has a queue or is saturated.
	strainedStoreDivisor = 10
	// A large cluster always has some busy machines. So hold times end early only if the strained
	// stores are also one in widespreadStrainDivisor of those beyond the first smallStoreCount.
	widespreadStrainDivisor = 3
	smallStoreCount         = 12
	// strainTimeout replaces reliefTimeout while the successors lack capacity. Faulty stores in two zones thus excuse each other only that long.
	strainTimeout = time.Minute
	// From maxFaultyLateShare, lost packets are taken for the result of a queue.
	maxFaultyLateShare = 0.5
)

func (s Store) isSuccessorOf(other Store) bool {
	return s.View != other.View && (s.Zone != other.Zone || s.Zone == "")
}

// reviewCapacity notes which stores have just received the load of another, and which have no successors
// with headroom. It reports whether the stores that lead lack capacity, and so need the help of the slow ones.
func reviewCapacity(now time.Time, stores []Store) (lacksCapacity bool) {
	var strained []Store
	leaderCount := 0
	for _, store := range stores {
		if !store.IsSlow {
			if leaderCount++; store.IsSaturated || store.View.hasLateRequests(now, 0) {
				strained = append(strained, store)
			}
		}
		if store.IsSilent || store.IsSlow && !store.View.wasSlow {
			for _, other := range stores {
				if other.isSuccessorOf(store) {
					other.View.takeoverTime = now
				}
			}
		}
		store.View.wasSlow = store.IsSlow
	}
	for _, store := range stores {
		strainedCount := 0
		for _, other := range strained {
			if other.isSuccessorOf(store) {
				strainedCount++
			}
		}
		// A third of the leaders are in the store's own zone.
		if strainedCount > 0 && strainedCount*strainedStoreDivisor >= leaderCount*2/3 {
			store.View.strainTime = now
		}
	}
	return len(strained)*strainedStoreDivisor >= leaderCount && len(strained)*widespreadStrainDivisor >= leaderCount-smallStoreCount
}

// awaitsCapacity reports whether a handover would only move the queue of a store that has late probes and is not yet slow.
func (v *RouterView) awaitsCapacity(now time.Time) bool {
	lateDuration := now.Sub(v.lateStartTime)
	followsTakeover := v.lateStartTime.Sub(v.takeoverTime) < reliefTimeout && lateDuration < reliefTimeout
	lacksSuccessors := now.Sub(v.strainTime) < overloadDuration && lateDuration < strainTimeout
	return !v.wasSlow && now.Sub(v.slowTime) > 2*ProbePeriod && (followsTakeover || lacksSuccessors)
}

// discardPastSymptom empties the windows of probes if the last minLatePeriods had probes, and none was late or lost.
func (v *RouterView) discardPastSymptom(now time.Time) {
	var recent Responses
	for _, window := range []*responseWindow{&v.probes, &v.loss.probed} {
		window.advance(now)
		for _, period := range window.periods[:minLatePeriods] {
			recent.add(period)
		}
	}
	if recent.Count > 0 && recent.LateCount == 0 {
		v.probes, v.loss.probed = responseWindow{}, responseWindow{}
	}
}
