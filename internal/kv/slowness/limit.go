package slowness

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// At most one of slowStoreDivisor stores is slow, rounded up, so a whole zone of three can be.
	slowStoreDivisor = 3
	// A store replaces a slow one only if its late share is displacementFactor times as high.
	displacementFactor = 3
	// The baseline of late probes rises by handoverCostFactor times the fraction of slow stores. At the limit, 1.6% more must be late.
	handoverCostFactor = 0.016
	// maxRecoveredShare is what the past symptom of a store counts after minHoldTime, so that its hold time delays no severe case.
	maxRecoveredShare = 0.01
)

// Verdict is the result of JudgeStores for one store.
type Verdict struct {
	// Reason is nonempty if the store should hand over its leaderships.
	Reason string
	// IsOverLimit ends the store's hold time, unless it has a symptom that it measures itself. Too many
	// stores are slow, or more than the others have the capacity for.
	IsOverLimit bool
}

// Store is the input and the output of JudgeStores for one running store.
type Store struct {
	View *RouterView
	Zone string
	// IsSilent is set if its heartbeat is overdue.
	IsSilent bool
	// IsSlow and HasOwnSymptom are the last reported results of its Detector.
	IsSlow, HasOwnSymptom bool
	// IsSaturated is set while requests queue for its CPU time. Its load would saturate the next leader too.
	IsSaturated bool
	Verdict     Verdict
	NeedsProbes bool
}

// JudgeStores sets each store's Verdict and NeedsProbes, and returns the baseline of late responses and the result of reviewCapacity. It admits
// the worst stores first, up to the limit, because each handover adds load to the others. See journal/slow-store-limit.md.
func JudgeStores(now time.Time, stores []Store) (baseline float64, isStrained bool) {
	// A store that leads nothing answers at once, and a saturated one has no measurements.
	var leaders []*RouterView
	var handoverCost float64
	for _, store := range stores {
		if store.IsSlow {
			handoverCost += handoverCostFactor / float64(len(stores))
		} else if !store.IsSaturated {
			leaders = append(leaders, store.View)
		}
	}
	baseline, lossBaseline, requestBaseline := getBaseline(now, leaders), getLossBaseline(now, leaders), getRequestBaseline(now, leaders)
	isStrained = reviewCapacity(now, stores)
	for index, store := range stores {
		if store.IsSaturated {
			*store.View = RouterView{wasSlow: store.IsSlow}
		} else if isStrained && store.IsSlow {
			store.View.discardPastSymptom(now)
		}
		store.View.loss.baseline, store.View.requestBaseline = lossBaseline, requestBaseline
		stores[index].Verdict = Verdict{Reason: store.View.findSymptom(now, baseline+handoverCost)}
	}
	admitStores(now, stores, isStrained)
	selectProbedStores(now, stores)
	return baseline, isStrained
}

func admitStores(now time.Time, stores []Store, isStrained bool) {
	type candidate struct {
		*Store
		priority float64
	}
	var candidates []candidate
	for index := range stores {
		store := &stores[index]
		view := store.View
		isAdmitted := store.IsSlow || now.Sub(view.admissionTime) < minHoldTime
		if !isAdmitted {
			view.admittedShare = 0
		}
		switch {
		case store.HasOwnSymptom:
			candidates = append(candidates, candidate{store, math.Inf(1)})
		case isAdmitted:
			candidates = append(candidates, candidate{store, displacementFactor * view.getAdmittedShare(now)})
		case store.Verdict.Reason != "":
			candidates = append(candidates, candidate{store, view.lateShare})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.priority, left.priority) })
	for rank, c := range candidates {
		if view := c.View; rank*slowStoreDivisor >= len(stores) || isStrained && c.IsSlow && c.Verdict.Reason == "" {
			c.Verdict, view.admissionTime = Verdict{IsOverLimit: true}, time.Time{}
		} else if c.Verdict.Reason != "" {
			view.admissionTime, view.admittedShare = now, max(view.admittedShare, view.lateShare)
		}
	}
}

// getAdmittedShare returns the highest late share of a slow store. Its current one may have fallen only with its load.
func (v *RouterView) getAdmittedShare(now time.Time) float64 {
	if now.Sub(v.slowTime) > minHoldTime {
		return min(v.admittedShare, maxRecoveredShare)
	}
	return max(v.admittedShare, v.lateShare)
}
