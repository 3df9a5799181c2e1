package placement

import (
	"cmp"
	"math"
	"slices"
)

// recordImbalances notes since when each store is beyond the tolerance from the mean.
func (r *round) recordImbalances(o *objective) {
	for _, s := range r.activeStores {
		for _, dimension := range routineDimensions {
			deviation, sign := s.usage[dimension]-r.meanUsage[dimension], 0.0
			if math.Abs(deviation) > o.tolerances[dimension] || deviation*s.history.imbalanceSigns[dimension] > o.goals[dimension] {
				sign = math.Copysign(1, deviation)
			}
			if sign != s.history.imbalanceSigns[dimension] {
				s.history.imbalanceSigns[dimension], s.history.imbalanceStartTimes[dimension] = sign, r.now
			}
		}
	}
}

// needsBalancing reports whether s is out of balance above (sign 1) or below
// (sign -1) the mean, either by twice the tolerance or for imbalanceDuration.
func (r *round) needsBalancing(o *objective, s *store, dimension int, sign float64) bool {
	return s.history.imbalanceSigns[dimension] == sign && (r.now-s.history.imbalanceStartTimes[dimension] >= imbalanceDuration ||
		sign*(s.usage[dimension]-r.meanUsage[dimension]) > 2*o.tolerances[dimension])
}

func (r *round) hasLastingImbalance(s *store) bool {
	return slices.ContainsFunc([]int{averageLoadDimension, sizeDimension}, func(dimension int) bool {
		return s.history.imbalanceSigns[dimension] != 0 && r.now-s.history.imbalanceStartTimes[dimension] >= relaxationDelay
	})
}

// listSources returns the stores to move from, the most overloaded first: those
// that need relief, and all above the mean if another store is too far below it.
func (r *round) listSources(o *objective) []*store {
	excesses := make([]float64, len(r.stores))
	for _, dimension := range routineDimensions {
		hasReceiver := slices.ContainsFunc(r.activeStores, func(s *store) bool {
			return r.needsBalancing(o, s, dimension, -1) && r.now >= s.history.refillTime
		})
		for _, s := range r.activeStores {
			if excess := s.usage[dimension] - r.meanUsage[dimension]; excess > 0 && (hasReceiver || r.needsBalancing(o, s, dimension, 1)) {
				excesses[s.index] += o.weights[dimension] * excess * excess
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
// out of balance and, unless source is badly overloaded, refills no store early.
func (r *round) isJustified(o *objective, source *store, p *partition, target placement) bool {
	if !r.keepsPiecesSpread(p, target) {
		return false
	}
	if source.usage[averageLoadDimension] > r.meanUsage[averageLoadDimension]+3*o.tolerances[averageLoadDimension] {
		return true
	}
	isOutOfBalance := func(s *store, sign float64) bool {
		return slices.ContainsFunc(routineDimensions, func(dimension int) bool {
			return o.weights[dimension] > 0 && r.needsBalancing(o, s, dimension, sign)
		})
	}
	isNeeded := isOutOfBalance(source, 1)
	for _, s := range target.voters {
		if !slices.Contains(p.voters, s) || (s == target.leader && s != p.leader) {
			if r.now < s.history.refillTime {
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
