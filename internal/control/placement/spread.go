package placement

import (
	"fmt"
	"slices"
)

// maxPendingSetCount bounds the copies, and the time of a round, while many large values are spread.
const maxPendingSetCount = 64

// spreadPieceSets spreads the urgent sets, without the limit on copies, or the others.
// A set whose pieces are due to merge is left alone.
func (r *round) spreadPieceSets(class operatorClass) {
	pendingCount := 0
	for _, set := range r.pieceSets {
		history := set.partitions[0].history
		isDue := set.isHot ||
			(pendingCount < maxPendingSetCount && r.now >= max(r.routineStartTime, history.nextSpreadTime))
		if len(set.partitions) < 2 || set.isSplitting || set.isUrgent != (class == urgentClass) ||
			(!set.isUrgent && (!isDue || r.isAtOperatorLimit())) {
			continue
		}
		if r.isMerging(set) || !r.spreadPieces(set, class) {
			history.nextSpreadTime = r.now + repairSearchInterval
		} else {
			pendingCount++
		}
	}
}

func (r *round) isMerging(set *pieceSet) bool {
	for index := 1; index < len(set.partitions); index++ {
		if r.canMerge(&set.partitions[index-1], &set.partitions[index]) {
			return true
		}
	}
	return false
}

// spreadPieces gives each piece its final voters and leader in one operator, so that no store
// exceeds the limits of the set. It reports whether any piece moves or waits for a copy slot.
func (r *round) spreadPieces(set *pieceSet, class operatorClass) (isPending bool) {
	r.countPieces(set)
	var pieces []*partition
	var origins []placement
	for index := range set.partitions {
		p := &set.partitions[index]
		if class == urgentClass && p.operator != nil && p.history.isRoutineSpread { // A later round moves it without --copy-rate.
			r.cancelMove(p)
			r.plan.NeedsNextRound = true
		}
		if !r.canStartOperator(p, class) || r.isManuallyPlaced(p) || len(p.voters) != p.getVoterCount() ||
			(class != urgentClass && (!p.isStable || len(p.awaitedLearners) > 0 && !set.isHot)) {
			isPending = isPending || p.operator != nil
			continue
		}
		origin, target := p.placement, r.selectSpreadTarget(p, class)
		if class != urgentClass && !canStartCopies(p, target) {
			isPending = true
			for _, s := range p.voters {
				s.history.nextSearchTime = r.now + balanceSearchInterval // Balancing would count the piece.
			}
			continue
		}
		r.applyPlacement(p, target)
		pieces, origins = append(pieces, p), append(origins, origin)
	}
	for _, p := range pieces {
		if p.leader != nil && set.getCounts(p.leader).leaderCount > set.limits.leaderCount {
			r.reassignLeader(p, pieces, map[*store]bool{p.leader: true})
		}
	}
	reason := fmt.Sprintf("one of %d pieces of a value, which are spread evenly", len(set.partitions))
	for index, p := range pieces {
		if p.leader != origins[index].leader || countNewVoters(origins[index], p.placement) > 0 {
			r.addMove(p, p.placement, Operator{IsUrgent: class == urgentClass, Reason: reason})
			p.history.isRoutineSpread, isPending = class != urgentClass, true
		}
	}
	return isPending
}

// selectSpreadTarget replaces the voters that hold too many pieces of the set. It returns
// the current placement if no other is more even.
func (r *round) selectSpreadTarget(p *partition, class operatorClass) placement {
	isAboveLimit := func(s *store) bool { return p.set.getCounts(s).replicaCount > p.set.limits.replicaCount }
	if !slices.ContainsFunc(p.voters, isAboveLimit) {
		return p.placement
	}
	s := r.newSelector(p)
	s.isUrgent = class == urgentClass
	target := s.selectPlacement(slices.DeleteFunc(slices.Clone(p.voters), func(s *store) bool {
		return isAboveLimit(s) || !s.isActive()
	}))
	countSiblings := func(voters []*store) (count int32) {
		for _, s := range voters {
			if count += p.set.getCounts(s).replicaCount; slices.Contains(p.voters, s) {
				count--
			}
		}
		return count
	}
	if isSafeMove(p, target) && countSiblings(target.voters) < countSiblings(p.voters) {
		return target
	}
	return p.placement
}

// reassignLeader gives p to a voter that is below the leader limit, or that can pass one of
// its own pieces on in the same way: an augmenting path of a bipartite matching.
func (r *round) reassignLeader(p *partition, pieces []*partition, isVisited map[*store]bool) bool {
	hasRoom := func(s *store) bool { return p.set.getCounts(s).leaderCount < p.set.limits.leaderCount }
	makeRoom := func(s *store) bool {
		isVisited[s] = true
		return slices.ContainsFunc(pieces, func(other *partition) bool {
			return other.leader == s && r.reassignLeader(other, pieces, isVisited)
		})
	}
	for _, accepts := range []func(*store) bool{hasRoom, makeRoom} {
		for _, s := range p.voters {
			if s.canLead() && !r.avoidsStore(p.set, s) && !isVisited[s] && accepts(s) {
				r.applyPlacement(p, placement{p.voters, s})
				return true
			}
		}
	}
	return false
}
