package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// balanceStartDelay lets a new planner's averages settle.
	balanceStartDelay = 3 * time.Second
	// A store that is less than twice the tolerance from the mean is balanced only after
	// imbalanceDuration, so that a load that comes and goes is not followed.
	imbalanceDuration = 30 * time.Second
	// balanceSearchInterval separates the searches on a store that had no move.
	balanceSearchInterval = 3 * time.Second
	// These bound the time that one round spends on balancing.
	maxSourceCount        = 64
	maxOperatorsPerStore  = 4
	rotatingReceiverCount = 4
	// A store is overloaded from overloadFactor times the mean average load.
	overloadFactor   = 1.15
	maxOverloadCount = 4
)

var routineDimensions = []int{averageLoadDimension, sizeDimension, leaderCountDimension}

// balanceStores evens out average load, size and leaders. On each store it
// prefers a transfer of leadership, which copies nothing, to a move.
func (r *round) balanceStores() {
	// After a sharp fall in load, the averages describe traffic that has ended.
	hasLoadFallen := r.totalLoad < r.averageTotalLoad/2 && r.meanUsage[averageLoadDimension] > minBalancedLoad/4
	if r.now < balanceStartDelay || len(r.activeStores) < 2 || hasLoadFallen {
		return
	}
	o := r.newRoutineObjective()
	r.recordImbalances(o)
	for _, source := range r.listSources(o) {
		r.indexReplicas()
		isOverloaded := r.needsBalancing(o, source, averageLoadDimension, 1)
		operatorCount := 0
		for operatorCount < maxOperatorsPerStore && !r.isAtOperatorLimit() && (r.transferLeadership(o, source) || r.moveReplica(o, source)) {
			operatorCount++
		}
		if operatorCount == 0 && source.copyCount == 0 && !r.isAtOperatorLimit() {
			r.recordFailedSearch(source)
		} else if operatorCount > 0 && isOverloaded {
			source.history.overloadCount = 0
			if r.now < r.saleEndTime {
				source.history.delayRefill(r.now)
			}
		}
	}
}

func (r *round) canBalance(p *partition) bool {
	isHeld := p.isSurging || r.now < p.history.cooldownEndTime || (r.now < p.history.holdEndTime && !p.isHot)
	return !isHeld && p.isStable && p.leader != nil && r.canStartOperator(p, routineClass) && !r.isManuallyPlaced(p)
}

// transferLeadership adds the best transfer away from source, if any has a gain.
func (r *round) transferLeadership(o *objective, source *store) bool {
	var best *partition
	var bestTarget *store
	bestGain := 0.0
	for _, p := range source.partitions {
		if p.leader != source || !r.canBalance(p) {
			continue
		}
		leadership := getLeadershipUsage(r.getReplicaUsage(p))
		for _, target := range p.voters {
			if gain := o.getTransferGain(source, target, &leadership); gain > bestGain && !target.refusesLeadership() && r.isJustified(o, source, p, placement{p.voters, target}) {
				best, bestTarget, bestGain = p, target, gain
			}
		}
	}
	if best != nil {
		r.addBalancingMove(o, source, best, placement{voters: best.voters, leader: bestTarget})
	}
	return best != nil
}

// moveReplica adds the best move away from source, if any has a gain.
func (r *round) moveReplica(o *objective, source *store) bool {
	var best *partition
	var bestTarget placement
	bestGain := 0.0
	for _, candidate := range r.listMoveCandidates(o, source) {
		p := candidate.partition
		s := r.newSelector(o, p)
		s.excluded, s.peerLimit = source, balancingPeerLimit
		if r.hasLastingImbalance(source) || r.hasLastingImbalance(candidate.receiver) {
			s.peerLimit = relaxedPeerLimit
		}
		// If the receiver cannot become a peer of the other replicas, they move too,
		// to stores that already share a partition with it.
		targets := []placement{s.selectPlacement(removeStore(p.voters, source))}
		if s.isEligible(candidate.receiver) {
			targets = append(targets, s.selectPlacement([]*store{candidate.receiver}))
		}
		for _, voters := range candidate.receiver.listCopysets() {
			if len(voters) == len(p.voters) && !slices.ContainsFunc(voters, func(voter *store) bool { return !s.isEligible(voter) || !voter.isActive() }) {
				targets = append(targets, s.selectPlacement(voters))
			}
		}
		for _, target := range targets {
			if !isSafeMove(p, target) || !canStartCopies(p, target) || s.exceedsPeerLimit(target) || !r.isJustified(o, source, p, target) {
				continue
			}
			if gain := r.getMoveGain(o, p, target) / float64(countNewVoters(p.placement, target)); gain > bestGain {
				best, bestTarget, bestGain = p, target, gain
			}
		}
	}
	if best != nil {
		r.addBalancingMove(o, source, best, bestTarget)
	}
	return best != nil
}

type moveCandidate struct {
	partition *partition
	receiver  *store
	gain      float64
}

// listMoveCandidates returns the few partitions of source that are worth a full
// search: those that gain most from a move to one of the least used stores.
func (r *round) listMoveCandidates(o *objective, source *store) []moveCandidate {
	receivers := slices.DeleteFunc(slices.Clone(r.activeStores), func(s *store) bool {
		return s.copyCount >= maxCopiesPerStore || !s.canReceive(0)
	})
	// With as many zones as replicas, a replica can move only within its zone.
	zoneReceivers := slices.DeleteFunc(slices.Clone(receivers), func(s *store) bool { return s.zoneNumber != source.zoneNumber })
	var targets []*store
	for _, stores := range [][]*store{receivers, zoneReceivers} {
		for _, dimension := range routineDimensions {
			if len(stores) > 0 && !slices.Contains(targets, findLeastUsed(stores, dimension)) {
				targets = append(targets, findLeastUsed(stores, dimension))
			}
		}
	}
	// The peer limit can rule those out for good, so others are tried in rotation.
	for index := range min(rotatingReceiverCount, len(receivers)) {
		offset := int(r.roundNumber)*7919 + source.index + index*len(receivers)/rotatingReceiverCount
		if receiver := receivers[offset%len(receivers)]; !slices.Contains(targets, receiver) {
			targets = append(targets, receiver)
		}
	}
	candidates := make([]moveCandidate, len(targets))
	for _, p := range source.partitions {
		if !r.canBalance(p) || !canSendCopy(p) {
			continue
		}
		moved, leaderUsage := r.getReplicaUsage(p)
		if p.leader == source {
			moved = leaderUsage
		}
		for index, target := range targets {
			if gain := o.getTransferGain(source, target, &moved); gain > candidates[index].gain && !slices.Contains(p.voters, target) {
				candidates[index] = moveCandidate{p, target, gain}
			}
		}
	}
	return slices.DeleteFunc(candidates, func(candidate moveCandidate) bool { return candidate.partition == nil })
}

func (r *round) addBalancingMove(o *objective, source *store, p *partition, target placement) {
	// The reason names the dimension in which the move gains most.
	moved, leaderUsage := r.getReplicaUsage(p)
	receiver := target.leader
	if index := slices.IndexFunc(target.voters, func(s *store) bool { return !slices.Contains(p.voters, s) }); index < 0 {
		moved = getLeadershipUsage(moved, leaderUsage)
	} else if receiver = target.voters[index]; p.leader == source {
		moved = leaderUsage
	}
	getGain := func(dimension int) float64 {
		return o.weights[dimension] * moved[dimension] * (source.usage[dimension] - receiver.usage[dimension])
	}
	dimensions := slices.DeleteFunc(slices.Clone(routineDimensions), func(dimension int) bool { return o.weights[dimension] == 0 })
	dimension := slices.MaxFunc(dimensions, func(a, b int) int { return cmp.Compare(getGain(a), getGain(b)) })
	name := map[int]string{averageLoadDimension: "load", sizeDimension: "data", leaderCountDimension: "leader count"}[dimension]
	mean := max(r.meanUsage[dimension], 1e-9)
	p.history.startCooldown(r.now)
	r.addMove(p, target, Operator{Reason: fmt.Sprintf("store %d has %.2f times the mean %s and store %d has %.2f",
		source.ID, source.usage[dimension]/mean, name, receiver.ID, receiver.usage[dimension]/mean)})
}

// recordFailedSearch delays the next search on source. If source stays
// overloaded, its hottest partition is too large to place and is split.
func (r *round) recordFailedSearch(source *store) {
	history := source.history
	history.nextSearchTime = r.now + balanceSearchInterval
	history.overloadCount++
	if source.usage[averageLoadDimension] <= overloadFactor*r.meanUsage[averageLoadDimension] {
		history.overloadCount = 0
	}
	if history.overloadCount < maxOverloadCount || len(source.partitions) == 0 {
		return
	}
	hottest := slices.MaxFunc(source.partitions, func(a, b *partition) int {
		return cmp.Compare(a.history.averageLoad.getLeaderCost(), b.history.averageLoad.getLeaderCost())
	})
	if r.canBalance(hottest) {
		r.splitByLoad(hottest, blockingFraction)
	}
}
