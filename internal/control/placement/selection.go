package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Stores that share a partition are peers. Raft traffic is batched for each pair
// of peers, and fewer pairs also mean fewer combinations of failures that lose a
// quorum. See journal/scatter-width.md.
const (
	// initialCopysetCount is the number of sets of voters that a new group gives a
	// store. With two, a failed store's leaderships and copies go to four peers.
	initialCopysetCount = 2
	// balancingPeerLimit applies to routine moves, and peerLimit to all others.
	balancingPeerLimit = 10
	peerLimit          = 20
	// relaxedPeerLimit applies to a move that serves a store which has been out of
	// balance for relaxationDelay. New stores can otherwise use up their peers on
	// each other.
	relaxedPeerLimit = 28
	relaxationDelay  = 45 * time.Second
)

// indexReplicas builds the per-store partition lists and peer counts, which a
// round without moves does not need.
func (r *round) indexReplicas() {
	if r.sharedCounts != nil {
		return
	}
	r.sharedCounts = make([]int32, len(r.stores)*len(r.stores))
	for index := range r.partitions {
		p := &r.partitions[index]
		r.addPeers(p.voters, 1)
		for _, s := range p.voters {
			s.partitions = append(s.partitions, p)
		}
	}
}

// addPeers adds delta, 1 or -1, to the shared count of each pair of voters.
func (r *round) addPeers(voters []*store, delta int32) {
	if r.sharedCounts == nil {
		return
	}
	for _, first := range voters {
		for _, second := range voters {
			if first == second {
				continue
			}
			count := &r.sharedCounts[first.index*len(r.stores)+second.index]
			if *count == 0 || *count+delta == 0 {
				first.peerCount += int(delta)
			}
			*count += delta
		}
	}
}

func (r *round) getSharedCount(first, second *store) int32 {
	return r.sharedCounts[first.index*len(r.stores)+second.index]
}

// listCopysets returns the distinct sets of voters that include the store.
func (s *store) listCopysets() [][]*store {
	if s.copysets != nil {
		return s.copysets
	}
	for _, p := range s.partitions {
		isListed := slices.ContainsFunc(s.copysets, func(voters []*store) bool {
			return len(voters) == len(p.voters) && countNewVoters(placement{voters: voters}, p.placement) == 0
		})
		if !isListed && slices.Contains(p.voters, s) {
			s.copysets = append(s.copysets, p.voters)
		}
	}
	return s.copysets
}

// selector chooses the stores of one partition.
type selector struct {
	*round
	partition *partition
	peerLimit int
	// isUrgent ignores the limit on copies.
	isUrgent bool
	// sharingCost is charged for each partition that a candidate already shares
	// with the other voters.
	sharingCost float64
	// excluded is never chosen. It may be nil.
	excluded *store
	// ignoresFullHold admits stores that were recently full but have space again.
	ignoresFullHold bool
	// avoidsStalledTargets ranks the stores to which a repair has stalled below the slow ones.
	avoidsStalledTargets bool
	// maxZoneVoterCount, unless zero, limits the voters of each zone.
	maxZoneVoterCount int
}

func (r *round) newSelector(p *partition) selector {
	r.indexReplicas()
	if p.set != nil {
		r.countPieces(p.set)
	}
	return selector{round: r, partition: p, peerLimit: peerLimit}
}

// rank orders the candidates for one replica; lower is better, and each field
// outweighs the later ones.
type rank struct {
	conflictCount int
	slowCount     int
	// siblingCount counts the other pieces of the same value on the store.
	siblingCount    int
	excessPeerCount int
	busyCount       int
	// newPeerCount is set only for a piece: equal counts leave a choice of stores, and
	// one that needs no new connection costs less than a slightly lower load gains.
	newPeerCount int
	cost         float64
}

func (a rank) isBetter(b rank) bool {
	return cmp.Or(a.conflictCount-b.conflictCount, a.slowCount-b.slowCount, a.siblingCount-b.siblingCount,
		a.excessPeerCount-b.excessPeerCount, a.busyCount-b.busyCount, a.newPeerCount-b.newPeerCount,
		cmp.Compare(a.cost, b.cost)) < 0
}

// selectPlacement extends kept to partition.getVoterCount, or as far as there
// are stores, and chooses the leader. Current members are preferred by the
// objective's margin.
func (s selector) selectPlacement(kept []*store) placement {
	p := s.partition
	followerUsage, leaderUsage := s.getReplicaUsage(p)
	s.addUsage(p, -1)
	defer s.addUsage(p, 1)

	target := placement{voters: slices.Clone(kept)}
	for len(target.voters) < p.getVoterCount() {
		// The first store, or the one that replaces the leader, may have to lead.
		added := &followerUsage
		if len(target.voters) == len(kept) && !slices.Contains(kept, p.leader) {
			added = &leaderUsage
		}
		chosen := s.selectStore(target.voters, added)
		if chosen == nil {
			break
		}
		target.voters = append(target.voters, chosen)
	}
	target.leader = s.selectLeader(target.voters, getLeadershipUsage(followerUsage, leaderUsage))
	return target
}

// selectLeader returns the best active voter, or nil.
func (s selector) selectLeader(voters []*store, leadership usage) (best *store) {
	var bestRank rank
	for _, candidate := range voters {
		candidateRank := rank{
			siblingCount: int(s.partition.set.getCounts(candidate).leaderCount),
			cost:         s.objective.getCost(&candidate.usage, &leadership),
		}
		if candidate != s.partition.leader {
			candidateRank.cost += s.objective.getMarginCost(&leadership) + minMoveCost
		}
		if !candidate.canLead() {
			candidateRank.slowCount = 2
		} else if candidate != s.partition.leader && s.avoidsStore(s.partition.set, candidate) {
			candidateRank.slowCount = 1
		}
		if candidate.isActive() && (best == nil || candidateRank.isBetter(bestRank)) {
			best, bestRank = candidate, candidateRank
		}
	}
	return best
}

// minMoveCost decides ties in favour of the current placement.
const minMoveCost = 1e-12

// selectStore returns the best store to join voters, or nil.
func (s selector) selectStore(voters []*store, added *usage) *store {
	p := s.partition
	copyCost := s.objective.getMarginCost(added) + minMoveCost
	var best *store
	var bestRank rank
	for _, candidate := range s.stores {
		candidateRank := rank{conflictCount: countConflictsWith(candidate, voters) + countConflictsWith(candidate, p.awaitedLearners)}
		if best != nil && candidateRank.conflictCount > bestRank.conflictCount {
			continue
		}
		candidateRank.excessPeerCount = s.countExcessPeers(candidate, voters)
		candidateRank.siblingCount, candidateRank.cost = int(p.set.getCounts(candidate).replicaCount), math.Inf(-1)
		if (best != nil && bestRank.isBetter(candidateRank)) ||
			!s.isEligible(candidate) || slices.Contains(voters, candidate) || !s.hasZoneCapacity(candidate, voters) {
			continue
		}
		isMember := slices.Contains(p.voters, candidate)
		candidateRank.cost = s.objective.getCost(&candidate.usage, added)
		for _, voter := range voters {
			sharedCount := s.getSharedCount(voter, candidate)
			if candidateRank.cost += s.sharingCost * float64(sharedCount); sharedCount == 0 && p.set != nil {
				candidateRank.newPeerCount++
			}
		}
		if !isMember {
			candidateRank.cost += copyCost
			if candidate.isSlow() || s.avoidsStore(p.set, candidate) {
				candidateRank.slowCount = 1
			}
			if s.avoidsStalledTargets && s.hasStalledRepair(candidate) {
				candidateRank.slowCount = 2
			}
		}
		if candidate.State != StoreUp || (!isMember && !s.isUrgent && candidate.copyCount >= maxCopiesPerStore) {
			candidateRank.busyCount = 1
		}
		if best == nil || candidateRank.isBetter(bestRank) {
			best, bestRank = candidate, candidateRank
		}
	}
	return best
}

func (s selector) isEligible(candidate *store) bool {
	return candidate != s.excluded &&
		(candidate.canReceive(s.partition.SizeBytes) || (s.ignoresFullHold && candidate.hasSpaceFor(s.partition.SizeBytes)) ||
			(candidate.canKeepReplicas() && slices.Contains(s.partition.voters, candidate)))
}

// countExcessPeers returns the number of voters with which candidate would form
// a new pair of peers although one of the two has no room for it.
func (s selector) countExcessPeers(candidate *store, voters []*store) int {
	excessCount, newPeerCount := 0, 0
	for _, voter := range voters {
		if s.getSharedCount(voter, candidate) == 0 {
			newPeerCount++
			if candidate.peerCount+newPeerCount > s.peerLimit || voter.peerCount >= s.peerLimit {
				excessCount++
			}
		}
	}
	return excessCount
}

// exceedsPeerLimit reports whether target adds a pair of peers beyond the limit.
func (s selector) exceedsPeerLimit(target placement) bool {
	for index, voter := range target.voters {
		if s.countExcessPeers(voter, target.voters[:index]) > 0 {
			return true
		}
	}
	return false
}

// zoneConflictWeight makes one shared zone worse than any number of shared
// machines among five replicas.
const zoneConflictWeight = 16

// countConflictsWith counts the voters in candidate's zone and on its machine.
func countConflictsWith(candidate *store, voters []*store) int {
	count := 0
	for _, voter := range voters {
		if voter.zoneNumber == candidate.zoneNumber {
			count += zoneConflictWeight
		}
		if voter.machineNumber == candidate.machineNumber {
			count++
		}
	}
	return count
}

// countConflicts counts the pairs of voters that share a zone or a machine.
func countConflicts(voters []*store) int {
	count := 0
	for index, voter := range voters {
		count += countConflictsWith(voter, voters[:index])
	}
	return count
}

// isSafeMove reports whether target has as many voters as the partition has now
// and tolerates the loss of a zone or machine equally well.
func isSafeMove(p *partition, target placement) bool {
	return target.leader != nil && len(target.voters) >= len(p.voters) &&
		p.countMemberConflicts(target.voters) <= p.countMemberConflicts(p.voters)
}

// countMemberConflicts is countConflicts for voters and the awaited learners.
func (p *partition) countMemberConflicts(voters []*store) int {
	return countConflicts(append(slices.Clip(voters), p.awaitedLearners...))
}

func removeStore(stores []*store, removed *store) []*store {
	return slices.DeleteFunc(slices.Clone(stores), func(s *store) bool { return s == removed })
}
