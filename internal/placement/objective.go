package placement

import "math"

// The dimensions in which stores are balanced.
const (
	currentLoadDimension = iota
	averageLoadDimension
	sizeDimension
	leaderCountDimension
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
	// minBalancedLoad is the least mean store load that differences are measured
	// against, so that load matters less and less on an idle cluster.
	minBalancedLoad = 100
	// Each replica counts as 1/replicaOverheadDivisor of the maximum size more
	// than it has, so that small partitions are balanced by count.
	replicaOverheadDivisor = 16
)

func (r *round) getReplicaUsage(p *partition) (follower, leader usage) {
	size := float64(p.SizeBytes) + float64(r.config.MaxPartitionBytes)/replicaOverheadDivisor
	average := p.history.averageLoad
	return usage{p.plannedLoad.write, average.write, size, 0},
		usage{p.plannedLoad.getLeaderCost(), average.getLeaderCost(), size, 1}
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
}

// newObjective takes weights and margins that are relative to the mean usage.
func (r *round) newObjective(weights, margins usage) *objective {
	minScales := usage{minBalancedLoad, minBalancedLoad, 1, 1}
	var o objective
	for dimension := range weights {
		scale := max(r.meanUsage[dimension], minScales[dimension])
		o.weights[dimension] = weights[dimension] / (scale * scale)
		o.margins[dimension] = margins[dimension] * scale
	}
	return &o
}

// newRoutineObjective balances average load first, then size, then leaders.
func (r *round) newRoutineObjective() *objective {
	o := r.newObjective(usage{0, 1, 0.25, 0.02}, usage{0, 0.06, 0.06, 0.1})
	o.margins[averageLoadDimension] += 3 * math.Sqrt(r.meanUsage[averageLoadDimension]/averagingTime.Seconds())
	return o
}

// newUrgentObjective balances the current load; size only breaks ties.
func (r *round) newUrgentObjective(margin float64) *objective {
	return r.newObjective(usage{1, 0, 0.001, 0}, usage{margin, 0, 1, 0})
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

// getTransferGain returns the gain, net of the margin, of moving the given
// usage from source to target.
func (o *objective) getTransferGain(source, target *store, moved *usage) float64 {
	gain := 0.0
	for dimension := range moved {
		gap := source.usage[dimension] - target.usage[dimension]
		gain += o.weights[dimension] * moved[dimension] * (gap - moved[dimension] - o.margins[dimension])
	}
	return gain
}

// getMoveGain returns the gain, net of the margin, of moving p to target.
func (r *round) getMoveGain(o *objective, p *partition, target placement) float64 {
	followerUsage, leaderUsage := r.getReplicaUsage(p)
	getPlacementCost := func(candidate placement) float64 {
		cost := 0.0
		for _, s := range candidate.voters {
			if s == candidate.leader {
				cost += o.getCost(&s.usage, &leaderUsage)
			} else {
				cost += o.getCost(&s.usage, &followerUsage)
			}
		}
		return cost
	}
	r.addUsage(p, -1)
	gain := getPlacementCost(p.placement) - getPlacementCost(target)
	r.addUsage(p, 1)

	var moved usage
	moved.add(followerUsage, math.Sqrt(float64(countNewVoters(p.placement, target))))
	if target.leader != p.leader {
		moved.add(getLeadershipUsage(followerUsage, leaderUsage), 1)
	}
	if moved == (usage{}) {
		return 0 // Rounding must not make an unchanged placement look better.
	}
	return gain - o.getMarginCost(&moved)
}

// getLeadershipUsage returns the usage that a transfer of leadership moves.
func getLeadershipUsage(follower, leader usage) usage {
	leader.add(follower, -1)
	return leader
}
