package placement

import (
	"math"
	"slices"
)

// The dimensions in which stores are balanced.
const (
	currentLoadDimension = iota
	averageLoadDimension
	sizeDimension
	leaderCountDimension
	// saleLoadDimension is the part of the load that is on pieces of hot values.
	// If it is even too, stores stay balanced when a sale grows, pauses or ends.
	saleLoadDimension
	// requestLoadDimension is the part of the load that only leaders carry.
	requestLoadDimension
	dimensionCount
)

// usage is what a replica needs or a store provides, by dimension.
type usage [dimensionCount]float64

func (u *usage) add(other usage, factor float64) {
	for dimension := range u {
		u[dimension] += factor * other[dimension]
	}
}

const (
	// Differences are measured against at least these means, and sizes against at
	// least the maximum partition size, so that small amounts cause no moves.
	minBalancedLoad        = 100
	minBalancedLeaderCount = 10
)

// getReplicaOverhead returns the size that is added to every replica, so that an
// idle cluster of small partitions is balanced by count. It fades as load rises.
func (r *round) getReplicaOverhead() float64 {
	loadPerStore := r.averageTotalLoad / float64(max(1, len(r.activeStores)))
	return float64(r.config.MaxPartitionBytes) / 16 / max(1, 4*loadPerStore/minBalancedLoad)
}

func (r *round) getReplicaUsage(p *partition) (follower, leader usage) {
	size := float64(p.SizeBytes) + r.replicaOverheadBytes
	average := p.history.averageLoad
	sale, served := load{}, average
	if p.isSalePiece {
		sale = p.plannedLoad.blend(average, min(1, float64(r.now-p.history.creationTime)/float64(averagingTime)))
		served = sale
	}
	return usage{p.plannedLoad.write, average.write, size, saleLoadDimension: sale.write},
		usage{p.plannedLoad.getLeaderCost(), average.getLeaderCost(), size, 1, sale.getLeaderCost(), served.getLeaderCost() - served.write}
}

// objective is the function that moves minimize: the weighted sum, over stores
// and dimensions, of the squared deviation from the mean.
//
// Invariant: a balancing move lowers the objective by more than its margin.
// The objective is bounded below, so under steady load balancing stops, and no
// two moves undo each other.
type objective struct {
	// weights are divided by the squared mean, which makes dimensions comparable.
	weights usage
	// margins is the gap between two stores that is not worth a move.
	margins usage
	// tolerances is the distance from the mean at which a store is out of balance,
	// and goals the distance at which it is in balance again.
	tolerances, goals usage
	means             usage
	// sizePenalty multiplies the square of the size deviation beyond the goal,
	// so that small differences in load do not keep a store half empty.
	sizePenalty float64
}

// newObjective takes weights and margins that are relative to the mean usage.
func (r *round) newObjective(weights, margins usage) *objective {
	minScales := usage{minBalancedLoad, minBalancedLoad, float64(r.config.MaxPartitionBytes), minBalancedLeaderCount,
		max(minBalancedLoad, r.meanUsage[currentLoadDimension]), minBalancedLoad}
	o := objective{means: r.meanUsage}
	for dimension := range weights {
		scale := max(r.meanUsage[dimension], minScales[dimension])
		o.weights[dimension] = weights[dimension] / (scale * scale)
		o.margins[dimension] = margins[dimension] * scale
	}
	return &o
}

// newRoutineObjective balances average load first and then size. The leader count
// stands in for the load of an idle cluster.
func (r *round) newRoutineObjective() *objective {
	o := r.newObjective(usage{0, 1, 0.25, 0.02, 1, r.getRequestWeight()}, usage{0, 0.06, 0.08, 0.1, 0.06, 0.03})
	o.margins[averageLoadDimension] += 3 * math.Sqrt(r.meanUsage[averageLoadDimension]/averagingTime.Seconds())
	// Sizes have no noise, so a store that is out of balance may take small gains.
	o.tolerances, o.goals = o.margins, o.margins
	o.goals[sizeDimension] *= 0.7
	o.margins[sizeDimension] /= 8
	o.sizePenalty = 16
	if r.meanUsage[averageLoadDimension] > minBalancedLoad {
		o.weights[leaderCountDimension] = 0
	}
	return o
}

// newUrgentObjective balances the current load; size only breaks ties.
func (r *round) newUrgentObjective(margin float64) *objective {
	return r.newObjective(usage{1, 0, 0.001, 0, 1, r.getRequestWeight()}, usage{margin, 0, 0.25, 0, margin, margin})
}

// getCost returns half the growth of the objective if a store with storeUsage
// receives added, up to a constant that is equal for all stores.
func (o *objective) getCost(storeUsage, added *usage) float64 {
	cost := 0.0
	for dimension := range added {
		cost += o.weights[dimension] * added[dimension] * (storeUsage[dimension] + added[dimension]/2)
	}
	return cost
}

// getMarginCost returns the least gain that justifies moving the given usage.
func (o *objective) getMarginCost(moved *usage) float64 {
	cost := 0.0
	for dimension := range moved {
		cost += o.weights[dimension] * moved[dimension] * o.margins[dimension]
	}
	return cost
}

// getStoreGain returns half the unweighted fall of the objective if s receives
// amount in one dimension.
func (o *objective) getStoreGain(s *store, dimension int, amount float64) float64 {
	deviation := s.usage[dimension] - o.means[dimension]
	gain := -amount * (deviation + amount/2)
	if dimension == sizeDimension {
		before, after := max(0, math.Abs(deviation)-o.goals[dimension]), max(0, math.Abs(deviation+amount)-o.goals[dimension])
		gain += o.sizePenalty * (before*before - after*after) / 2
	}
	return gain
}

// getNetGain weighs the gain in one dimension and deducts the margin for the
// moved amount. A gain within the margin counts as none, and a loss in full.
func (o *objective) getNetGain(dimension int, gain, moved float64) float64 {
	if gain > 0 {
		gain = max(0, gain-moved*o.margins[dimension])
	}
	return o.weights[dimension] * gain
}

// getTransferGain returns the net gain of moving usage from source to target.
func (o *objective) getTransferGain(source, target *store, moved *usage) float64 {
	gain := 0.0
	for dimension, amount := range moved {
		if amount != 0 && o.weights[dimension] != 0 {
			gain += o.getNetGain(dimension, o.getStoreGain(source, dimension, -amount)+o.getStoreGain(target, dimension, amount), amount)
		}
	}
	return gain
}

// getMoveGain returns the net gain of moving p to target.
func (r *round) getMoveGain(o *objective, p *partition, target placement) float64 {
	followerUsage, leaderUsage := r.getReplicaUsage(p)
	getUsageOn := func(s *store, candidate placement) usage {
		if s == candidate.leader {
			return leaderUsage
		} else if slices.Contains(candidate.voters, s) {
			return followerUsage
		}
		return usage{}
	}
	var gains, moved usage
	for index, s := range slices.Concat(p.voters, target.voters) {
		if index >= len(p.voters) && slices.Contains(p.voters, s) {
			continue
		}
		change := getUsageOn(s, target)
		change.add(getUsageOn(s, p.placement), -1)
		for dimension, amount := range change {
			gains[dimension] += o.getStoreGain(s, dimension, amount)
			// The errors of different stores are independent and add in squares.
			moved[dimension] += amount * amount / 2
		}
	}
	gain := 0.0
	for dimension := range gains {
		gain += o.getNetGain(dimension, gains[dimension], math.Sqrt(moved[dimension]))
	}
	return gain
}

// getLeadershipUsage returns the usage that a transfer of leadership moves.
func getLeadershipUsage(follower, leader usage) usage {
	leader.add(follower, -1)
	return leader
}
