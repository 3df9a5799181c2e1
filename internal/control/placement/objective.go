package placement

import (
	"math"
	"slices"
)

// The dimensions in which stores are balanced.
const (
	loadDimension = iota
	sizeDimension
	// The leader count stands in for the load of an idle cluster.
	leaderCountDimension
	dimensionCount
)

// dimensionSettings holds the policy of each dimension. Distances are fractions of the mean.
var dimensionSettings = [dimensionCount]struct {
	name   string
	weight float64
	// A store is out of balance beyond tolerance from the mean, and until it is within goal.
	tolerance, goal float64
	// margin is the gap between two stores that is not worth a move.
	margin float64
	// penalty multiplies the square of the deviation beyond goal.
	penalty float64
}{
	loadDimension: {name: "load", weight: 1, tolerance: 0.06, goal: 0.06, margin: 0.06},
	// Sizes have no noise, so small gains count. Without the penalty, small differences in
	// load would keep a new store half empty.
	sizeDimension:        {name: "data", weight: 0.25, tolerance: 0.08, goal: 0.056, margin: 0.01, penalty: 16},
	leaderCountDimension: {name: "leader count", weight: 0.02, tolerance: 0.1, goal: 0.1, margin: 0.1},
}

// usage is what a replica needs or a store provides, by dimension.
type usage [dimensionCount]float64

func (u *usage) add(other usage, factor float64) {
	for dimension := range u {
		u[dimension] += factor * other[dimension]
	}
}

func (u *usage) getSum() float64 {
	return u[loadDimension] + u[sizeDimension] + u[leaderCountDimension]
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
	return usage{loadDimension: average.write, sizeDimension: size},
		usage{loadDimension: average.getLeaderCost(), sizeDimension: size, leaderCountDimension: 1}
}

// objective is the function that moves minimize: the weighted sum, over stores
// and dimensions, of the squared deviation from the mean.
//
// Invariant: a balancing move lowers the objective by more than its margin.
// The objective is bounded below, so under steady load balancing stops, and no
// two moves undo each other.
type objective struct {
	// These are dimensionSettings in absolute units. weights are divided by the squared
	// mean, which makes the dimensions comparable.
	weights, tolerances, goals, margins usage
	means                               usage
}

func (r *round) newObjective() *objective {
	minScales := usage{
		loadDimension: minBalancedLoad, sizeDimension: float64(r.config.MaxPartitionBytes),
		leaderCountDimension: minBalancedLeaderCount,
	}
	// Three standard deviations of the average load of a store.
	noise := usage{loadDimension: 3 * math.Sqrt(r.meanUsage[loadDimension]/averagingTime.Seconds())}
	isLoaded := r.meanUsage[loadDimension] > minBalancedLoad
	if isLoaded {
		// A difference of part of one partition is not worth the latency of a copy.
		noise[sizeDimension] = float64(r.config.MaxPartitionBytes) / 4
	}
	o := &objective{means: r.meanUsage}
	for dimension, settings := range dimensionSettings {
		scale := max(r.meanUsage[dimension], minScales[dimension])
		o.weights[dimension] = settings.weight / (scale * scale)
		o.tolerances[dimension] = settings.tolerance*scale + noise[dimension]
		o.goals[dimension] = settings.goal*scale + noise[dimension]
		o.margins[dimension] = settings.margin*scale + noise[dimension]
	}
	if isLoaded {
		o.weights[leaderCountDimension] = 0
	}
	return o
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
	if penalty := dimensionSettings[dimension].penalty; penalty > 0 {
		before, after := max(0, math.Abs(deviation)-o.goals[dimension]), max(0, math.Abs(deviation+amount)-o.goals[dimension])
		gain += penalty * (before*before - after*after) / 2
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
			storeGain := o.getStoreGain(source, dimension, -amount) + o.getStoreGain(target, dimension, amount)
			gain += o.getNetGain(dimension, storeGain, amount)
		}
	}
	return gain
}

// getMoveGains returns the net gain of moving p to target, by dimension.
func (r *round) getMoveGains(p *partition, target placement) (gains usage) {
	followerUsage, leaderUsage := r.getReplicaUsage(p)
	getUsageOn := func(s *store, candidate placement) usage {
		if s == candidate.leader {
			return leaderUsage
		} else if slices.Contains(candidate.voters, s) {
			return followerUsage
		}
		return usage{}
	}
	var moved usage
	addStore := func(s *store) {
		change := getUsageOn(s, target)
		change.add(getUsageOn(s, p.placement), -1)
		for dimension, amount := range change {
			gains[dimension] += r.objective.getStoreGain(s, dimension, amount)
			// The errors of different stores are independent and add in squares.
			moved[dimension] += amount * amount / 2
		}
	}
	for _, s := range p.voters {
		addStore(s)
	}
	for _, s := range target.voters {
		if !slices.Contains(p.voters, s) {
			addStore(s)
		}
	}
	for dimension, gain := range gains {
		gains[dimension] = r.objective.getNetGain(dimension, gain, math.Sqrt(moved[dimension]))
	}
	return gains
}

// getLeadershipUsage returns the usage that a transfer of leadership moves.
func getLeadershipUsage(follower, leader usage) usage {
	leader.add(follower, -1)
	return leader
}
