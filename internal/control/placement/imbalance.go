package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A store that is less than twice the tolerance from the mean is balanced only after
	// imbalanceDuration, so that a load that comes and goes is not followed.
	imbalanceDuration = 30 * time.Second
	// For a store with spare CPU time, a copy costs more latency than an even load gains. Its load
	// must be off by relaxedTolerance for relaxedImbalanceDuration, which outlasts the start of a sale.
	relaxedTolerance         = 0.25
	relaxedImbalanceDuration = 5 * time.Minute
)

// isRelaxed reports whether the relaxed limits apply. They do not for a new store, or for one
// with far too many leaders, as after a restart of the cluster, since transfers alone correct that.
func (r *round) isRelaxed(s *store, dimension int) bool {
	meanCount := r.meanUsage[leaderCountDimension]
	if s.hasSlowPeer {
		meanCount = max(meanCount, s.leaderShare)
	}
	return dimension == loadDimension && !s.mayBeBusy() && !s.history.isFilling &&
		s.usage[leaderCountDimension] <= meanCount+relaxedTolerance*max(meanCount, minBalancedLeaderCount)
}

// getLimits returns the distances from the mean at which s is out of balance, and in balance again.
func (r *round) getLimits(s *store, dimension int) (tolerance, goal float64) {
	tolerance, goal = r.objective.tolerances[dimension], r.objective.goals[dimension]
	if r.isRelaxed(s, dimension) {
		tolerance = max(tolerance, relaxedTolerance*r.meanUsage[dimension])
		goal = tolerance
	}
	return tolerance, goal
}

// recordImbalances notes since when each store is beyond the tolerance from the mean.
func (r *round) recordImbalances() {
	for _, s := range r.activeStores {
		for dimension, previousSign := range s.history.imbalanceSigns {
			deviation, sign := s.usage[dimension]-r.meanUsage[dimension], 0.0
			tolerance, goal := r.getLimits(s, dimension)
			// A slow store has given up its leaderships on purpose, and its peers will return them.
			isExempt := s.leaderWeight < 1 || s.hasSlowPeer && dimension == leaderCountDimension
			if !isExempt && (math.Abs(deviation) > tolerance || deviation*previousSign > goal) {
				sign = math.Copysign(1, deviation)
			}
			if sign != previousSign {
				s.history.imbalanceSigns[dimension], s.history.imbalanceStartTimes[dimension] = sign, r.now
			}
			if dimension == loadDimension {
				isEmpty := s.usage[sizeDimension] == 0
				s.history.isFilling = sign < 0 && (isEmpty || s.history.isFilling)
			}
		}
	}
}

// needsBalancing reports whether s is out of balance above (sign 1) or below
// (sign -1) the mean, either by twice the tolerance or for long enough.
func (r *round) needsBalancing(s *store, dimension int, sign float64) bool {
	if s.history.imbalanceSigns[dimension] != sign || r.objective.weights[dimension] == 0 {
		return false
	}
	duration := r.now - s.history.imbalanceStartTimes[dimension]
	if r.isRelaxed(s, dimension) {
		return duration >= relaxedImbalanceDuration
	}
	return duration >= imbalanceDuration ||
		sign*(s.usage[dimension]-r.meanUsage[dimension]) > 2*r.objective.tolerances[dimension]
}

func (r *round) hasLastingImbalance(s *store) bool {
	return slices.ContainsFunc([]int{loadDimension, sizeDimension}, func(dimension int) bool {
		return s.history.imbalanceSigns[dimension] != 0 && r.now-s.history.imbalanceStartTimes[dimension] >= relaxationDelay
	})
}

// listSources returns the stores to move from, the most overloaded first: those
// that need relief, and all above the mean if another store is too far below it.
func (r *round) listSources() []*store {
	excesses := make([]float64, len(r.stores))
	for dimension := range dimensionCount {
		hasReceiver := slices.ContainsFunc(r.activeStores, func(s *store) bool { return r.needsBalancing(s, dimension, -1) })
		for _, s := range r.activeStores {
			excess := s.usage[dimension] - r.meanUsage[dimension]
			if excess > 0 && (hasReceiver || r.needsBalancing(s, dimension, 1)) {
				excesses[s.index] += r.objective.weights[dimension] * excess * excess
			}
		}
	}
	sources := slices.DeleteFunc(slices.Clone(r.activeStores), func(s *store) bool {
		return excesses[s.index] == 0 || r.now < s.history.nextSearchTime
	})
	slices.SortStableFunc(sources, func(a, b *store) int { return cmp.Compare(excesses[b.index], excesses[a.index]) })
	return sources[:min(len(sources), maxSourceCount)]
}

// isJustified reports whether a move from source to target serves a store that is
// out of balance, adds nothing to a slow one, and copies nothing to a disrupted one.
func (r *round) isJustified(source *store, p *partition, target placement) bool {
	isOutOfBalance := func(s *store, sign float64) bool {
		return r.needsBalancing(s, loadDimension, sign) || r.needsBalancing(s, sizeDimension, sign) ||
			r.needsBalancing(s, leaderCountDimension, sign)
	}
	isNeeded := isOutOfBalance(source, 1)
	for _, s := range target.voters {
		if !slices.Contains(p.voters, s) || (s == target.leader && s != p.leader) {
			if s.isSlow() || r.isDisrupted(s) && !slices.Contains(p.voters, s) {
				return false
			}
			isNeeded = isNeeded || isOutOfBalance(s, -1)
		}
	}
	return isNeeded
}

func findLeastUsed(stores []*store, dimension int) *store {
	return slices.MinFunc(stores, func(a, b *store) int { return cmp.Compare(a.usage[dimension], b.usage[dimension]) })
}
