package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxRepairSearchCount bounds the time that one round spends on repair.
	maxRepairSearchCount = 2048
	// repairSearchInterval separates searches for a partition that no available
	// store can improve.
	repairSearchInterval = 2 * time.Second
	// A full store waits for reliefInterval after each replica has left, to
	// report the freed space, and receives none for fullHoldDuration.
	reliefInterval   = 5 * time.Second
	fullHoldDuration = 10 * time.Minute
	// A repair that ends after stalledRepairDuration without its new voter has stalled. That store may
	// be cut off from its peers, so for stallHoldDuration repairs use it only if there is no other.
	stalledRepairDuration = 10 * time.Second
	stallHoldDuration     = 2 * time.Minute
)

// repairPartitions restores each partition's replication factor, and then its
// separation across zones and machines.
func (r *round) repairPartitions() {
	minConflictCounts := map[int]int{}
	var damaged, conflicting []*partition
	for index := range r.partitions {
		p := &r.partitions[index]
		if !r.canStartOperator(p, repairClass) || r.now < p.history.nextRepairTime {
			continue
		}
		if !p.isStable {
			damaged = append(damaged, p)
			continue
		}
		minConflictCount, isKnown := minConflictCounts[len(p.voters)]
		if !isKnown {
			minConflictCount = r.getMinConflictCount(len(p.voters))
			minConflictCounts[len(p.voters)] = minConflictCount
		}
		if countConflicts(p.voters) > minConflictCount && !r.isManuallyPlaced(p) {
			conflicting = append(conflicting, p)
		}
	}
	searchCount := 0
	for _, p := range slices.Concat(damaged, conflicting) {
		if searchCount >= maxRepairSearchCount || r.isAtOperatorLimit() {
			return
		}
		if !canSendCopy(p) && !r.canPromoteLearner(p) {
			continue
		}
		searchCount++
		if p.isStable {
			r.separateReplicas(p)
		} else {
			r.repairMembership(p)
		}
	}
}

func (r *round) addRepair(p *partition, target placement, operator Operator) {
	p.history.repairStartTime, p.history.repairTargetIDs = r.now, nil
	for _, s := range target.voters {
		if !slices.Contains(p.voters, s) {
			p.history.repairTargetIDs = append(p.history.repairTargetIDs, s.ID)
		}
	}
	r.addMove(p, target, operator)
	p.history.pendingClass = repairClass
}

// recordRepairEnd holds the targets of a repair that has stalled.
func (r *round) recordRepairEnd(p *partition) {
	for _, storeID := range p.history.repairTargetIDs {
		if s := r.getStore(storeID); r.now-p.history.repairStartTime >= stalledRepairDuration && !slices.Contains(p.voters, s) {
			s.history.stallHoldEndTime = r.now + stallHoldDuration
		}
	}
	p.history.repairTargetIDs = nil
}

func (r *round) hasStalledRepair(s *store) bool { return r.now < s.history.stallHoldEndTime }

// getMinConflictCount returns the conflicts of the best possible placement.
func (r *round) getMinConflictCount(replicaCount int) int {
	var voters []*store
	for range min(replicaCount, len(r.activeStores)) {
		var best *store
		for _, candidate := range r.activeStores {
			if !slices.Contains(voters, candidate) &&
				(best == nil || countConflictsWith(candidate, voters) < countConflictsWith(best, voters)) {
				best = candidate
			}
		}
		voters = append(voters, best)
	}
	return countConflicts(voters)
}

// repairMembership replaces voters on dead, lost and draining stores, completes
// or undoes an abandoned move, and corrects the number of replicas.
func (r *round) repairMembership(p *partition) {
	var kept, draining, absent, learners []*store
	for _, replica := range p.descriptor.ListDataReplicas() {
		switch s := r.getStore(replica.StoreId); {
		case s.State == StoreLost:
		case s.State == StoreDead || (s.State != StoreUp && !replica.IsNewVoter()):
			absent = append(absent, s)
		case !replica.IsNewVoter():
			learners = append(learners, s)
		case s.IsDraining:
			draining = append(draining, s)
		default:
			kept = append(kept, s)
		}
	}
	// A learner may already hold the data, so it is promoted before any other
	// store is considered, unless an awaited one or a draining voter is in a better zone.
	for _, s := range learners {
		isBetter := func(other *store) bool { return countConflictsWith(other, kept) < countConflictsWith(s, kept) }
		if s.isActive() && !r.hasStalledRepair(s) && len(kept) < p.group.ReplicaCount && !slices.ContainsFunc(slices.Concat(p.awaitedLearners, draining), isBetter) {
			kept = append(kept, s)
		}
	}
	for len(kept) > p.group.ReplicaCount {
		kept = removeStore(kept, findWorstVoter(kept))
	}
	p.awaitedLearners = p.awaitedLearners[:min(len(p.awaitedLearners), p.group.ReplicaCount-len(kept))]
	selector := r.newSelector(p)
	selector.avoidsStalledTargets = true
	target := selector.selectRepairTarget(kept, draining)
	if len(r.zoneNumbers) > 2 && hasZoneMajority(target.voters) {
		if separated, isFound := selector.selectAcrossZones(kept, draining); isFound {
			target = separated
		} else if selector.shouldKeepVoters() {
			p.history.nextRepairTime = r.now + repairSearchInterval
			return
		}
	}

	selected := target.voters
	absent = slices.DeleteFunc(absent, func(s *store) bool {
		mustStay := slices.Contains(p.voters, s) && !s.IsDraining && len(target.voters) < p.group.ReplicaCount && p.isNeededForMajority(s, selected)
		if mustStay {
			target.voters = append(target.voters, s)
		}
		return mustStay
	})
	// Without a spare store, a dead voter becomes a learner: a restarted replica waits for reports from voters only.
	slices.SortStableFunc(absent, func(a, b *store) int {
		return slices.Index(p.awaitedLearners, b) - slices.Index(p.awaitedLearners, a)
	})
	absent = absent[:min(p.group.ReplicaCount-len(target.voters), len(absent))]
	if hasMembership(p.descriptor, target.voters, absent) || len(target.voters) == 0 {
		p.history.nextRepairTime = r.now + repairSearchInterval
	} else if canStartCopies(p, target) || canStartPromotions(p, target) {
		if canStartPromotions(p, target) {
			r.recordDisruption(target.voters...)
		}
		reason := r.describeDamage(p, len(target.voters) < p.getVoterCount())
		r.addRepair(p, target, Operator{Learners: listStoreIDs(absent), Reason: reason})
	}
}

// selectRepairTarget extends kept, and keeps a leader that is neither slow nor draining.
func (s selector) selectRepairTarget(kept, draining []*store) placement {
	p := s.partition
	target := s.selectPlacement(kept)
	if len(target.voters) < p.getVoterCount() && !s.ignoresFullHold {
		s.ignoresFullHold = true // A missing replica is worse than another move for space.
		target = s.selectPlacement(kept)
	}
	if slices.Contains(target.voters, p.leader) && !p.leader.isSlow() {
		target.leader = p.leader
	}
	for _, voter := range draining { // It stays if there is no spare store.
		if len(target.voters) < p.getVoterCount() && s.hasZoneCapacity(voter, target.voters) {
			target.voters = append(target.voters, voter)
		}
	}
	return target
}

// findWorstVoter returns the voter whose removal loses least: an inactive one,
// else the one with the most conflicts, else the fullest.
func findWorstVoter(voters []*store) *store {
	return slices.MaxFunc(voters, func(a, b *store) int {
		return cmp.Or(cmp.Compare(a.State, b.State),
			countConflictsWith(a, voters)-countConflictsWith(b, voters),
			cmp.Compare(a.usage[sizeDimension], b.usage[sizeDimension]))
	})
}

func hasMembership(descriptor *protocol.Descriptor, voters, learners []*store) bool {
	hasRole := func(stores []*store, role protocol.ReplicaRole) bool {
		return !slices.ContainsFunc(stores, func(s *store) bool {
			replica := descriptor.FindDataReplicaOnStore(s.ID)
			return replica == nil || replica.Role != role
		})
	}
	return len(descriptor.ListDataReplicas()) == len(voters)+len(learners) &&
		hasRole(voters, protocol.ReplicaRole_ROLE_VOTER) && hasRole(learners, protocol.ReplicaRole_ROLE_LEARNER)
}

func (r *round) describeDamage(p *partition, lacksStore bool) string {
	reason := fmt.Sprintf("partition has %d voters among %d replicas; the replication factor is %d",
		len(p.voters), len(p.descriptor.ListDataReplicas()), p.group.ReplicaCount)
	for _, replica := range p.descriptor.ListDataReplicas() {
		switch s := r.getStore(replica.StoreId); {
		case s.State == StoreLost:
			reason = fmt.Sprintf("store %d is lost", s.ID)
		case s.State == StoreDead:
			reason = fmt.Sprintf("store %d is dead", s.ID)
		case s.State == StoreAbsent:
			reason = fmt.Sprintf("store %d is down", s.ID)
		case s.Fault != "":
			reason = fmt.Sprintf("store %d %s", s.ID, s.Fault)
		case s.IsDraining:
			reason = fmt.Sprintf("store %d is draining", s.ID)
		}
	}
	if lacksStore {
		return reason + ", and there is no spare store"
	}
	return reason
}

// separateReplicas moves one of the replicas that share a zone or a machine.
func (r *round) separateReplicas(p *partition) {
	worst := findWorstVoter(p.voters)
	target := r.newSelector(p).selectPlacement(removeStore(p.voters, worst))
	if countConflicts(target.voters) >= countConflicts(p.voters) || !isSafeMove(p, target) {
		p.history.nextRepairTime = r.now + repairSearchInterval
	} else if canStartCopies(p, target) {
		r.addRepair(p, target,
			Operator{Reason: fmt.Sprintf("the replica on store %d shares a zone or machine with another", worst.ID)})
	}
}

// refusesWrites reports whether the store fails the writes of the partitions that it leads.
func (s *store) refusesWrites() bool { return s.Statistics.GetDiskFull() }

// transferAllLeaders gives each leadership of source to the voter with the fewest that accepts writes.
func (r *round) transferAllLeaders(source *store) {
	r.indexReplicas()
	for _, p := range source.partitions {
		if p.leader != source || !p.isStable || !r.canStartOperator(p, repairClass) || r.isAtOperatorLimit() {
			continue
		}
		targets := slices.DeleteFunc(slices.Clone(p.voters), func(s *store) bool { return !s.canLead() })
		if len(targets) > 0 {
			r.addRepair(p, placement{voters: p.voters, leader: findLeastUsed(targets, leaderCountDimension)},
				Operator{Reason: fmt.Sprintf("the disk of store %d is full", source.ID)})
		}
	}
}

// freeDiskSpace moves the largest replica that fits elsewhere off each store
// whose disk is nearly full.
func (r *round) freeDiskSpace() {
	const maxCandidateCount = 16
	for _, source := range r.activeStores {
		if source.refusesWrites() {
			r.transferAllLeaders(source)
		}
		if source.isReleasing {
			source.history.nextReliefTime = r.now + reliefInterval
		}
		if !source.isFull() || r.isAtOperatorLimit() || r.now < source.history.nextReliefTime {
			continue
		}
		r.indexReplicas()
		candidates := slices.DeleteFunc(slices.Clone(source.partitions), func(p *partition) bool {
			return !p.isStable || p.SizeBytes == 0 || !r.canStartOperator(p, routineClass)
		})
		slices.SortStableFunc(candidates, func(a, b *partition) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
		for _, p := range candidates[:min(maxCandidateCount, len(candidates))] {
			s := r.newSelector(p)
			s.excluded = source
			if target := s.selectPlacement(removeStore(p.voters, source)); isSafeMove(p, target) {
				r.addMove(p, target, Operator{Reason: fmt.Sprintf("store %d has only %s of disk space left",
					source.ID, humanize.IBytes(source.Statistics.DiskAvailableBytes))})
				source.history.nextReliefTime, source.history.fullHoldEndTime = r.now+reliefInterval, r.now+fullHoldDuration
				break
			}
		}
	}
}
