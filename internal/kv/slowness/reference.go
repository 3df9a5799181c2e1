package slowness

import "time"

// selectProbedStores sets NeedsProbes for the suspects, and for two other stores as a reference. Without requests of their own,
// the others would seem timely beside a suspect that is only as slow as they are. One reference may share the suspect's fault.
func selectProbedStores(now time.Time, stores []Store) {
	var first, second *Store
	hasSuspect := false
	for index := range stores {
		store := &stores[index]
		store.NeedsProbes = store.View.NeedsProbes(now)
		switch {
		case store.NeedsProbes:
			hasSuspect = true
		case store.IsSlow || store.IsSaturated || store.IsSilent:
		case first == nil:
			first = store
		case second == nil || second.Zone == first.Zone && store.Zone != first.Zone:
			second = store
		}
	}
	for _, reference := range []*Store{first, second} {
		if reference != nil && hasSuspect {
			reference.NeedsProbes, reference.View.referenceTime = true, now
		}
	}
}

// getReferenceShare returns the lowest late share of the probed stores, or zero unless one of them is a reference.
func getReferenceShare(now time.Time, views []*RouterView, getWindows windowSelector) float64 {
	lowestShare, hasReference := 1.0, false
	for _, view := range views {
		_, window := getWindows(view)
		if probes, _ := window.sum(now); probes.Count > 0 {
			lowestShare = min(lowestShare, probes.getLateShare())
			hasReference = hasReference || now.Sub(view.referenceTime) < windowPeriods*ProbePeriod
		}
	}
	if !hasReference {
		return 0
	}
	return lowestShare
}
