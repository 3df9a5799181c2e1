package placement

import "slices"

func countZoneVoters(voters []*store, zoneNumber int) (count int) {
	for _, s := range voters {
		if s.zoneNumber == zoneNumber {
			count++
		}
	}
	return count
}

// hasZoneMajority reports whether several voters of one zone are a quorum. The loss of that zone can lose acknowledged writes.
func hasZoneMajority(voters []*store) bool {
	return slices.ContainsFunc(voters, func(s *store) bool { return countZoneVoters(voters, s.zoneNumber) > max(1, len(voters)/2) })
}

// isAwaited reports whether the store is down and expected to return.
func (s *store) isAwaited() bool { return s.State != StoreUp && s.canKeepReplicas() }

// selectAcrossZones is selectRepairTarget without a zone majority. It gives up learners and surplus voters of
// kept for that, and leaves the partition short of voters while a zone that could supply one is down.
func (s selector) selectAcrossZones(kept, draining []*store) (target placement, isFound bool) {
	p := s.partition
	s.ignoresFullHold, s.maxZoneVoterCount = true, p.group.ReplicaCount/2
	var separated []*store
	for _, member := range kept {
		isRequired := len(p.voters) <= p.group.ReplicaCount && slices.Contains(p.voters, member)
		if isRequired || s.hasZoneCapacity(member, separated) {
			separated = append(separated, member)
		}
	}
	awaitedLearners := p.awaitedLearners
	p.awaitedLearners = awaitedLearners[:min(len(awaitedLearners), 1)] // Two zones can share four voters evenly, but not three.
	target = s.selectRepairTarget(separated, draining)
	upVoters := slices.DeleteFunc(slices.Clone(target.voters), func(voter *store) bool { return voter.State != StoreUp })
	finalVoters := slices.DeleteFunc(slices.Clone(target.voters), func(voter *store) bool { return voter.IsDraining })
	isSufficient := len(finalVoters) == p.getVoterCount() || s.shouldAwaitZone(finalVoters)
	if !isSufficient || hasZoneMajority(target.voters) || len(upVoters) <= p.group.ReplicaCount/2 {
		p.awaitedLearners = awaitedLearners
		return placement{}, false
	}
	return target, true
}

// shouldKeepVoters reports whether a repair that would create a zone majority waits for a store that is down instead.
// A sole voter, a lost one of up to three and a joint configuration need their repair at once.
func (s selector) shouldKeepVoters() bool {
	p := s.partition
	s.maxZoneVoterCount = p.group.ReplicaCount / 2
	isUrgent := len(p.voters) <= 3 && slices.ContainsFunc(p.voters, func(voter *store) bool { return voter.State == StoreLost })
	return len(p.voters) > 1 && !isUrgent && !p.descriptor.IsJoint() && !hasZoneMajority(p.voters) && s.shouldAwaitZone(p.voters)
}

func (s selector) hasZoneCapacity(candidate *store, voters []*store) bool {
	return s.maxZoneVoterCount == 0 || countZoneVoters(voters, candidate.zoneNumber) < s.maxZoneVoterCount
}

// shouldAwaitZone reports whether a store that is down could join voters on its return.
// The drain of a store that is down requests a rebuild without that wait.
func (s selector) shouldAwaitZone(voters []*store) bool {
	isRebuildRequested := slices.ContainsFunc(s.partition.history.replicas, func(replica cachedReplica) bool {
		member := s.getStore(replica.storeID)
		return member.IsDraining && member.State != StoreUp
	})
	return !isRebuildRequested && slices.ContainsFunc(s.stores, func(candidate *store) bool {
		return candidate.isAwaited() && !slices.Contains(voters, candidate) && s.hasZoneCapacity(candidate, voters)
	})
}
