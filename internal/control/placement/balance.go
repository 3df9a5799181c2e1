package placement

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"
)

const (
	// balanceSearchInterval separates the searches on a store that had no move.
	balanceSearchInterval = 3 * time.Second
	// These bound the time that one round spends on balancing.
	maxSourceCount        = 64
	maxOperatorsPerStore  = 16
	rotatingReceiverCount = 4
	// A store is overloaded from overloadFactor times the mean load.
	overloadFactor   = 1.15
	maxOverloadCount = 4
	// disruptionDuration lets leaderships return, and the average loads follow them.
	disruptionDuration = 3 * averagingTime
)

// balanceStores evens out average load, size and leaders. On each store it
// prefers a transfer of leadership, which copies nothing, to a move.
func (r *round) balanceStores() {
	// After a sharp fall in load, the averages describe traffic that has ended.
	hasLoadFallen := r.totalLoad < r.averageTotalLoad/2 && r.meanUsage[loadDimension] > minBalancedLoad/4
	if len(r.activeStores) < 2 || hasLoadFallen || r.now < r.loadChangeTime+routineDelay {
		return
	}
	r.restoreLeaderCounts()
	r.recordImbalances()
	for _, source := range r.listSources() {
		r.indexReplicas()
		operatorCount := 0
		for operatorCount < maxOperatorsPerStore && !r.isAtOperatorLimit() &&
			(r.addBestMove(source, r.listTransfers(source)) || r.addBestMove(source, r.listReplicaMoves(source))) {
			operatorCount++
		}
		if operatorCount > 0 {
			source.history.overloadCount = 0
		} else if source.copyCount == 0 && !r.isAtOperatorLimit() {
			r.recordFailedSearch(source)
		}
	}
}

// recordLoadChange notes when the cluster's load last changed sharply. Partitions report
// such a change at different times, which looks like an imbalance.
func (r *round) recordLoadChange() {
	if max(r.totalLoad, r.referenceLoad) > urgentOverloadFactor*min(r.totalLoad, r.referenceLoad)+minHotCost {
		r.referenceLoad, r.loadChangeTime = r.totalLoad, r.now
	}
}

// recordDisruption keeps balancing from copying to or from stores whose usage an outage has distorted.
func (r *round) recordDisruption(stores ...*store) {
	for _, s := range stores {
		s.history.disruptionEndTime = r.now + disruptionDuration
	}
}

func (r *round) isDisrupted(s *store) bool { return r.now < s.history.disruptionEndTime }

// canBalance excludes a partition whose load is rising: its move would delay the split that it may need.
// It also excludes a piece of a heavy set whose leader has CPU time to spare.
func (r *round) canBalance(p *partition) bool {
	if p.currentLoad.getTotal() > overloadFactor*p.history.averageLoad.getTotal()+minHotCost {
		return false
	}
	if p.leader != nil && !p.leader.mayBeBusy() && r.isHeavy(p.set) {
		return false
	}
	return r.now >= p.history.cooldownEndTime && r.isSettled(p) && p.isStable && p.leader != nil &&
		r.canStartOperator(p, routineClass) && !r.isManuallyPlaced(p) && !slices.ContainsFunc(p.voters, p.leader.isCutFrom)
}

// addBestMove adds the candidate with the largest gain for each copy, if any has a gain.
func (r *round) addBestMove(source *store, candidates iter.Seq2[*partition, placement]) bool {
	var best *partition
	var bestTarget placement
	var bestGains usage
	bestGain := 0.0
	for p, target := range candidates {
		gains := r.getMoveGains(p, target)
		gain := gains.getSum() / float64(max(1, countNewVoters(p.placement, target)))
		if gain > bestGain && r.isJustified(source, p, target) && r.keepsPiecesSpread(p, target) {
			best, bestTarget, bestGains, bestGain = p, target, gains, gain
		}
	}
	if best == nil {
		return false
	}
	receiver := bestTarget.leader
	for _, s := range bestTarget.voters {
		if !slices.Contains(best.voters, s) {
			receiver = s
		}
	}
	dimension := slices.Index(bestGains[:], slices.Max(bestGains[:]))
	mean := max(r.meanUsage[dimension], 1e-9)
	reason := fmt.Sprintf("store %d has %.2f times the mean %s and store %d has %.2f", source.ID,
		source.usage[dimension]/mean, dimensionSettings[dimension].name, receiver.ID, receiver.usage[dimension]/mean)
	best.history.startCooldown(r.now)
	r.addMove(best, bestTarget, Operator{Reason: reason})
	return true
}

// listTransfers yields the transfers of leadership away from source.
func (r *round) listTransfers(source *store) iter.Seq2[*partition, placement] {
	return func(yield func(*partition, placement) bool) {
		for _, p := range source.partitions {
			if p.leader != source || !r.canBalance(p) {
				continue
			}
			for _, target := range p.voters {
				if target != source && target.acceptsRoutineLeader() && !yield(p, placement{p.voters, target}) {
					return
				}
			}
		}
	}
}

// listReplicaMoves yields the safe moves of the most promising replicas away from source.
func (r *round) listReplicaMoves(source *store) iter.Seq2[*partition, placement] {
	return func(yield func(*partition, placement) bool) {
		if r.isDisrupted(source) {
			return
		}
		for _, candidate := range r.listMoveCandidates(source) {
			p := candidate.partition
			s := r.newSelector(p)
			s.excluded, s.peerLimit = source, balancingPeerLimit
			if r.hasLastingImbalance(source) || r.hasLastingImbalance(candidate.receiver) {
				s.peerLimit = relaxedPeerLimit
			}
			for _, target := range s.listPlacementsOn(candidate.receiver) {
				if isSafeMove(p, target) && canStartCopies(p, target) && !s.exceedsPeerLimit(target) && !yield(p, target) {
					return
				}
			}
		}
	}
}

// listPlacementsOn returns the best replacement of the excluded store, and the placements that include
// receiver. If that cannot become a peer of the other replicas, they move too, to its present peers.
func (s selector) listPlacementsOn(receiver *store) []placement {
	targets := []placement{s.selectPlacement(removeStore(s.partition.voters, s.excluded))}
	if s.isEligible(receiver) {
		targets = append(targets, s.selectPlacement([]*store{receiver}))
	}
	isUnusable := func(voter *store) bool { return !s.isEligible(voter) || !voter.isActive() }
	for _, voters := range receiver.listCopysets() {
		if len(voters) == len(s.partition.voters) && !slices.ContainsFunc(voters, isUnusable) {
			targets = append(targets, s.selectPlacement(voters))
		}
	}
	return targets
}

type moveCandidate struct {
	partition *partition
	receiver  *store
	gain      float64
}

// listMoveCandidates returns the few partitions of source that are worth a full
// search: those that gain most from a move to one of the least used stores.
func (r *round) listMoveCandidates(source *store) []moveCandidate {
	receivers := r.listReceivers(source)
	candidates := make([]moveCandidate, len(receivers))
	for _, p := range source.partitions {
		if !r.canBalance(p) || !canSendCopy(p) || p.isDegraded() {
			continue
		}
		moved, leaderUsage := r.getReplicaUsage(p)
		if p.leader == source {
			moved = leaderUsage
		}
		for index, receiver := range receivers {
			gain := r.objective.getTransferGain(source, receiver, &moved)
			if gain > candidates[index].gain && !slices.Contains(p.voters, receiver) && r.hasRoomForPiece(p, receiver) {
				candidates[index] = moveCandidate{p, receiver, gain}
			}
		}
	}
	return slices.DeleteFunc(candidates, func(candidate moveCandidate) bool { return candidate.partition == nil })
}

// listReceivers returns the least used stores in each dimension, and a few others.
func (r *round) listReceivers(source *store) (receivers []*store) {
	available := slices.DeleteFunc(slices.Clone(r.activeStores), func(s *store) bool {
		return s.copyCount >= maxCopiesPerStore || !s.canReceive(0) || s.isSlow() || r.isDisrupted(s)
	})
	// With as many zones as replicas, a replica can move only within its zone.
	inZone := slices.DeleteFunc(slices.Clone(available), func(s *store) bool { return s.zoneNumber != source.zoneNumber })
	addReceiver := func(s *store) {
		if !slices.Contains(receivers, s) {
			receivers = append(receivers, s)
		}
	}
	for _, stores := range [][]*store{available, inZone} {
		for dimension := 0; dimension < dimensionCount && len(stores) > 0; dimension++ {
			addReceiver(findLeastUsed(stores, dimension))
		}
	}
	// The peer limit can rule those out for good, so others are tried in rotation.
	for index := range min(rotatingReceiverCount, len(available)) {
		offset := int(r.roundNumber)*7919 + source.index + index*len(available)/rotatingReceiverCount
		addReceiver(available[offset%len(available)])
	}
	return receivers
}

func (r *round) isOverloaded(s *store) bool {
	return s.usage[loadDimension] > overloadFactor*r.meanUsage[loadDimension]
}

// recordFailedSearch delays the next search on source. If source stays
// overloaded, its hottest partition is too large to place and is split.
func (r *round) recordFailedSearch(source *store) {
	history := source.history
	history.nextSearchTime = r.now + balanceSearchInterval
	history.overloadCount++
	if !r.isOverloaded(source) || r.isDisrupted(source) {
		history.overloadCount = 0
	}
	if history.overloadCount < maxOverloadCount || len(source.partitions) == 0 {
		return
	}
	hottest := slices.MaxFunc(source.partitions, func(a, b *partition) int {
		return cmp.Compare(a.history.averageLoad.getDivisibleCost(), b.history.averageLoad.getDivisibleCost())
	})
	if r.canBalance(hottest) {
		r.splitByLoad(hottest, blockingFraction)
	}
}
