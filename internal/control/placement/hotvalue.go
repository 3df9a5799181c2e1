package placement

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// The thresholds compare a value's divisible cost with the mean load of a store.
// See journal/one-plan.md.
const (
	// hotFraction makes a value hot at 16% of the writes of 12 stores.
	hotFraction = 1.0
	// A smaller cluster is judged as if it had minStoreCount stores, so that a
	// hot value's leadership is spread even where its replicas cannot be.
	minStoreCount = 12
	// minHotCost is the least cost worth a split: 100 writes/s.
	minHotCost = 100 * leaderWriteCost
	// A value is hot from surgeFraction of the threshold if its slope takes it there within stepDuration.
	surgeFraction = 0.25
	// It is hot from earlyFraction if its stores are busy, since they would have no CPU time
	// for the copies later, or if it overloads a store with risingFactor times its average
	// share of the load. Its copies are then paced, unless a store has urgentOverloadFactor times the mean.
	earlyFraction        = 0.4
	risingFactor         = 3
	urgentOverloadFactor = 1.5
	// On a large cluster, a store's mean load is a tiny share of the whole, which a start of the load or the backlog
	// after a failover can give any value. So a value is minor unless its slope takes it to the load of one in
	// majorShareDivisor stores, or to saturatingLoadRatio times the threshold. See journal/false-hot-values.md.
	majorShareDivisor = 24
	// A value keeps its partitions from merging down to warmFraction of its threshold.
	warmFraction = 0.7
	// surgeReportDelay is about how long a lightly loaded partition takes to detect a surge.
	surgeReportDelay = 500 * time.Millisecond
	// pinReleaseDelay is how long a value is hot before its pins are released.
	pinReleaseDelay = 10 * time.Second
)

// valueHistory is what the planner remembers about one hash vector prefix.
type valueHistory struct {
	lastSeenTime time.Duration
	sampleKey    []byte
	// averageCost is the moving average of the divisible cost.
	averageCost float64
	// hotStartTime is valid while isHot is set.
	isHot        bool
	hotStartTime time.Duration
	// settledCost is the divisible cost at settledTime, which follows hotStartTime by at most surgeReportDelay.
	settledCost float64
	settledTime time.Duration
}

// getHotCost returns the divisible cost from which any value is hot.
func (r *round) getHotCost() float64 {
	// While the whole load rises, the partitions that have yet to report the surge lower the mean.
	return r.convertToHotCost(max(r.averageMeanLoad, r.meanCurrentLoad*(1+r.growthPerSecond*surgeReportDelay.Seconds())))
}

func (r *round) convertToHotCost(meanLoad float64) float64 {
	storeCount := float64(len(r.activeStores))
	return max(minHotCost, hotFraction*meanLoad*storeCount/max(storeCount, minStoreCount))
}

// getValueHotCost is getHotCost for v. Light partitions report only every 2 s, so after a rise of the whole load
// any heavier value would seem hot. Its leaders' reports show that rise as early as its own. See journal/false-hot-values.md.
func (r *round) getValueHotCost(v *value) float64 {
	return max(r.getHotCost(), r.convertToHotCost(r.meanCurrentLoad+v.getUnreportedLoad()))
}

// isLoadUnderreported reports whether the stores' loads and the value's share are too far off to predict anything.
func (r *round) isLoadUnderreported(v *value) bool {
	return v.getUnreportedLoad() > r.meanCurrentLoad/2
}

// getUnreportedLoad returns the mean of protocol.StoreStatistics.UnreportedLoad over the value's leaders.
func (v *value) getUnreportedLoad() (meanLoad float64) {
	for index := range v.partitions {
		if leader := v.partitions[index].leader; leader != nil {
			meanLoad += leader.Statistics.GetUnreportedLoad() / float64(len(v.partitions))
		}
	}
	return meanLoad
}

// getUsualCost returns the cost that the value would have at its average share of the load. A fall of the other load does not lower it.
func (r *round) getUsualCost(v *value) float64 {
	return v.history.averageCost * max(1, r.totalLoad/max(r.averageTotalLoad, 1e-9))
}

// classifyValues decides which values are hot, and forgets those that have lost their load.
func (r *round) classifyValues() {
	weight := min(1, float64(r.interval)/float64(averagingTime))
	r.averageTotalLoad += (r.totalLoad - r.averageTotalLoad) * weight
	r.averageMeanLoad += (r.meanCurrentLoad - r.averageMeanLoad) * weight
	for _, v := range r.values {
		if v.history = r.valueHistories[string(v.prefix)]; v.history == nil {
			v.history = &valueHistory{}
			r.valueHistories[string(v.prefix)] = v.history
		}
		v.history.lastSeenTime = r.now
		v.history.averageCost += (v.totalLoad.getDivisibleCost() - v.history.averageCost) * weight
		r.classifyValue(v)
	}
	maps.DeleteFunc(r.valueHistories, func(_ string, history *valueHistory) bool {
		if history.lastSeenTime != r.now {
			history.isHot, history.averageCost = false, history.averageCost*(1-weight)
		}
		return r.now-history.lastSeenTime > averagingTime
	})
}

func (r *round) isMinorValue(v *value, hotCost float64) bool {
	majorRatio, cost := min(float64(len(r.activeStores))/majorShareDivisor, saturatingLoadRatio), v.totalLoad.getCertainCost()
	if !r.isLoadUnderreported(v) {
		cost *= r.getStepFactor(v)
	}
	return majorRatio > 1 && cost < majorRatio*hotCost
}

func (r *round) classifyValue(v *value) {
	history, cost, hotCost := v.history, v.totalLoad.getCertainCost(), r.getValueHotCost(v)
	earlyCost := max(minHotCost, earlyFraction*hotCost)
	// On fewer stores, the pieces would stay on the stores that are busy.
	canRelocate := len(r.activeStores) >= 2*len(v.partitions[0].voters)
	exceedsLoad := func(factor float64) bool {
		return v.hasStore(func(s *store) bool { return s.currentLoad > factor*r.meanCurrentLoad })
	}
	v.isMinor = v.isMinor || r.isMinorValue(v, hotCost)
	overloadsStore, stepFactor := exceedsLoad(overloadFactor), r.getStepFactor(v)
	switch {
	case cost < hotCost && r.isLoadUnderreported(v):
		v.hotCost = hotCost
	case cost*stepFactor >= hotCost:
		v.hotCost, v.isUrgent = max(minHotCost, surgeFraction*hotCost), true
	case canRelocate && v.hasStore((*store).isBusy),
		overloadsStore && cost > risingFactor*r.getUsualCost(v):
		v.hotCost, v.isUrgent = earlyCost, exceedsLoad(urgentOverloadFactor)
	default:
		v.hotCost = hotCost
	}
	if !history.isHot {
		history.hotStartTime = r.now
	}
	if r.now-history.hotStartTime <= surgeReportDelay {
		history.settledCost, history.settledTime = v.totalLoad.getDivisibleCost(), r.now
	}
	// A bulk load soon moves on, and is spread by its size if it does not.
	history.isHot = cost >= v.hotCost && !v.isBulkLoad
	if history.isHot && r.now-history.hotStartTime >= pinReleaseDelay {
		r.releasePins(v.span)
	}
	if history.isHot && stepFactor > overloadFactor {
		r.postponeRoutineWork()
	}
	// A merge must not return the load to stores that it would make busy again.
	isNearlyBusy := func(s *store) bool { return s.history.utilization > warmFraction*busyUtilization }
	isWarm := history.isHot || cost >= warmFraction*hotCost ||
		(cost >= warmFraction*earlyCost && canRelocate && v.hasStore(isNearlyBusy))
	for index := range v.partitions {
		p := &v.partitions[index]
		if hot := findHotPrefix(p, v.prefix); hot != nil && len(hot.SampleKey) > len(history.sampleKey) {
			history.sampleKey = hot.SampleKey
		}
		if isWarm {
			p.history.lastWarmTime = r.now
		}
		// The stores' loads count running moves as complete, but those of a routine spread can take an hour.
		if history.isHot && p.set != nil && p.operator != nil && p.history.isRoutineSpread {
			p.set.isUrgent, p.history.urgentEndTime = true, r.now+urgentDuration
		}
		// The moves after its split may have failed, or another controller may have planned that split.
		if history.isHot && overloadsStore && p.set != nil {
			p.set.isHot, p.set.isUrgent = true, p.set.isUrgent || v.isUrgent
		}
	}
}

func (r *round) releasePins(hot span) {
	for _, pin := range r.cluster.Pins {
		isReleased := slices.ContainsFunc(r.plan.ReleasedPins, func(other Pin) bool {
			return bytes.Equal(pin.Start, other.Start) && bytes.Equal(pin.End, other.End)
		})
		if !isReleased && bytes.Compare(pin.Start, hot.end) <= 0 && bytes.Compare(hot.start, pin.End) <= 0 {
			r.plan.ReleasedPins = append(r.plan.ReleasedPins, pin)
		}
	}
}
