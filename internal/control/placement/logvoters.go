package placement

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The rest of the planner sees only the replicas with rows. Log-only voters follow them: a partition
// has two while it has three voters with rows, and otherwise none. See journal/log-only-voters.md.

// maxLogVoterAdditions limits the log-only replicas that one store is installing.
const maxLogVoterAdditions = 32

// repairLogVoters adds, replaces and removes the log-only voters of partitions that need no other change.
func (r *round) repairLogVoters() {
	searchCount := 0
	for index := range r.partitions {
		p := &r.partitions[index]
		if len(p.history.logOnlyReplicas) == 0 && !r.needsLogVoters(p, p.voters) || r.hasSettledLogVoters(p) ||
			r.now < max(p.history.nextLogVoterTime, p.history.measurementStartTime) ||
			!r.canStartOperator(p, routineClass) || p.descriptor.IsJoint() {
			continue
		}
		// The other half of the limit remains for repairs of rows.
		if searchCount++; searchCount > maxRepairSearchCount || len(r.cluster.Operators)+len(r.plan.Operators) >= maxOperatorCount/2 {
			return
		}
		selected := r.selectLogVoters(p, p.voters, false)
		if len(selected) == 0 && len(p.history.logOnlyReplicas) == 0 {
			p.history.nextLogVoterTime = r.now + repairSearchInterval
		} else if !slices.ContainsFunc(selected, func(s *store) bool { return s.logVoterAdditionCount >= maxLogVoterAdditions }) {
			operator := Operator{Learners: []uint64{}, Reason: r.describeLogVoters(p)}
			for _, replica := range p.history.replicas {
				if !replica.isNewVoter {
					operator.Learners = append(operator.Learners, replica.storeID)
				}
			}
			current := p.placement
			r.addMove(p, placement{voters: p.voters}, operator) // It names no leader, which may change meanwhile.
			r.applyPlacement(p, current)
		}
	}
}

func (r *round) describeLogVoters(p *partition) string {
	switch {
	case r.config.LogVoterMode == protocol.LogVoterMode_LOG_VOTER_NONE:
		return "log-only voters are turned off"
	case len(p.history.logOnlyReplicas) == 0:
		return "the partition has no log-only voters"
	default:
		return "a log-only voter cannot stay on its store"
	}
}

func (r *round) needsLogVoters(p *partition, voters []*store) bool {
	return r.config.LogVoterMode != protocol.LogVoterMode_LOG_VOTER_NONE && p.group.ReplicaCount == protocol.LogVoterDataCount &&
		len(voters) == protocol.LogVoterDataCount && r.memberStoreCount >= protocol.LogVoterDataCount+protocol.LogVoterCount
}

// listKeptLogVoters appends the stores whose log-only voters may stay beside voters.
func (r *round) listKeptLogVoters(kept []*store, p *partition, voters []*store) []*store {
	for _, replica := range p.history.logOnlyReplicas {
		s := r.storesByID[replica.StoreId]
		if s != nil && s.State < StoreAbsent && !s.IsDraining && replica.IsNewVoter() && replica.LogVoterMode == r.config.LogVoterMode &&
			len(kept) < protocol.LogVoterCount && canAddLogVoter(s, voters, kept) {
			kept = append(kept, s)
		}
	}
	return kept
}

// hasSettledLogVoters reports whether the partition has exactly the two log-only members that it should.
func (r *round) hasSettledLogVoters(p *partition) bool {
	return len(p.history.logOnlyReplicas) == protocol.LogVoterCount && r.needsLogVoters(p, p.voters) &&
		len(r.listKeptLogVoters(make([]*store, 0, protocol.LogVoterCount), p, p.voters)) == protocol.LogVoterCount
}

// canAddLogVoter refuses to give a zone or machine three of the five voters, unless it has a majority of the rows anyway.
func canAddLogVoter(candidate *store, voters, logVoters []*store) bool {
	if slices.Contains(voters, candidate) || slices.Contains(logVoters, candidate) {
		return false
	}
	for _, getDomain := range [...]func(*store) int{func(s *store) int { return s.zoneNumber }, func(s *store) int { return s.machineNumber }} {
		countInDomain := func(stores []*store) (count int) {
			for _, s := range stores {
				if getDomain(s) == getDomain(candidate) {
					count++
				}
			}
			return count
		}
		if countInDomain(logVoters) > 0 && countInDomain(voters) == 1 {
			return false
		}
	}
	return true
}

// selectLogVoters returns two stores for the log-only voters beside voters, or none. An urgent move waits for no new one.
func (r *round) selectLogVoters(p *partition, voters []*store, isUrgent bool) []*store {
	if !r.needsLogVoters(p, voters) {
		return nil
	}
	selected := r.listKeptLogVoters(nil, p, voters)
	for len(selected) < protocol.LogVoterCount {
		if isUrgent {
			return nil
		}
		best := r.selectLogVoter(p, voters, selected)
		if best == nil {
			return nil
		}
		selected = append(selected, best)
	}
	return selected
}

// selectLogVoter prefers peers of the voters, and breaks ties by a hash of their ids. So partitions
// on the same stores get the same log-only voters, which lets them share frames and merge.
func (r *round) selectLogVoter(p *partition, voters, selected []*store) (best *store) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	mix := func(value uint64) uint64 { return (value ^ value>>29) * fibonacciMultiplier }
	r.indexReplicas()
	var seed uint64
	for _, s := range voters {
		seed += mix(mix(s.ID))
	}
	var bestRank [5]int
	for _, candidate := range r.activeStores {
		member := p.descriptor.FindReplicaOnStore(candidate.ID)
		if candidate.refusesWrites() || !canAddLogVoter(candidate, voters, selected) {
			continue
		}
		var slowCount, memberCount, newPeerCount int
		if candidate.isSlow() || slices.ContainsFunc(voters, candidate.isCutFrom) {
			slowCount = 1
		}
		if member != nil && member.HasRows() { // It could join only after its rows have left.
			memberCount = 1
		}
		if !slices.ContainsFunc(voters, func(voter *store) bool { return r.getSharedCount(voter, candidate) > 0 }) {
			newPeerCount = 1
		}
		conflictCount := countConflictsWith(candidate, voters) + countConflictsWith(candidate, selected)
		candidateRank := [...]int{slowCount, conflictCount, memberCount, newPeerCount, int(mix(mix(seed+candidate.ID)) >> 33)}
		if best == nil || slices.Compare(candidateRank[:], bestRank[:]) < 0 {
			best, bestRank = candidate, candidateRank
		}
	}
	return best
}

// completeLogVoters sets the log-only voters of a move to voters, unless the caller has, and reports whether they change.
func (r *round) completeLogVoters(p *partition, voters []*store, operator *Operator) (isChanged bool) {
	if operator.LogVoters == nil {
		operator.LogVoters = listStoreIDs(r.selectLogVoters(p, voters, operator.IsUrgent))
	}
	if len(operator.LogVoters) > 0 {
		operator.LogVoterMode = r.config.LogVoterMode
	}
	return r.countLogVoterAdditions(p, operator) || len(operator.LogVoters) != len(p.history.logOnlyReplicas)
}

// countLogVoterAdditions counts the new log-only voters of operator in their stores, and reports whether there are any.
func (r *round) countLogVoterAdditions(p *partition, operator *Operator) (hasAny bool) {
	for _, storeID := range operator.LogVoters {
		member := p.descriptor.FindReplicaOnStore(storeID)
		if s := r.storesByID[storeID]; s != nil && (member.GetLogVoterMode() != operator.LogVoterMode || !member.IsNewVoter()) {
			s.logVoterAdditionCount++
			hasAny = true
		}
	}
	return hasAny
}

// canMergeLogVoters reports whether the partition's log-only members, if any, are settled and up.
func (r *round) canMergeLogVoters(p *partition) bool {
	return len(p.history.logOnlyReplicas) == 0 || r.hasSettledLogVoters(p) &&
		!slices.ContainsFunc(p.history.logOnlyReplicas, func(replica *protocol.Replica) bool { return !r.storesByID[replica.StoreId].isActive() })
}

// isColocated reports whether two partitions have the same voters.
func isColocated(left, right *partition) bool {
	return countNewVoters(left.placement, right.placement) == 0 &&
		slices.EqualFunc(left.history.logOnlyReplicas, right.history.logOnlyReplicas, func(a, b *protocol.Replica) bool { return a.StoreId == b.StoreId })
}

// listLogOnlyReplicas returns the log-only members in the order of their stores.
func listLogOnlyReplicas(descriptor *protocol.Descriptor) []*protocol.Replica {
	if !descriptor.HasLogOnlyReplica() {
		return nil
	}
	replicas := slices.DeleteFunc(slices.Clone(descriptor.Replicas), (*protocol.Replica).HasRows)
	slices.SortFunc(replicas, func(a, b *protocol.Replica) int { return cmp.Compare(a.StoreId, b.StoreId) })
	return replicas
}
