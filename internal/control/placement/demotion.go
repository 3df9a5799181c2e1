package placement

import "slices"

const (
	// The sets of remaining voters share maxOperatorCount demotions, but each may run minDemotionsPerSet.
	minDemotionsPerSet = 16
	// maxDemotionsPerRound bounds the update that saves the operators of a round.
	maxDemotionsPerRound = 8192
)

// voterSet identifies the voters that a demotion keeps, by their lowest and highest store id.
type voterSet [2]uint64

func newVoterSet(storeIDs []uint64) voterSet {
	return voterSet{slices.Min(storeIDs), slices.Max(storeIDs)}
}

// listDemotableVoters returns the absent, dead and lost voters, if the others are a bare majority.
// A reboot of any of those would then block the partition until the operator forgets a store.
// Five voters keep a single such store, because four tolerate no further failure either.
func (p *partition) listDemotableVoters() []*store {
	var demotable []*store
	for _, s := range p.voters {
		if s.isDemotable() {
			demotable = append(demotable, s)
		}
	}
	if len(p.voters)-len(demotable) != len(p.voters)/2+1 || p.descriptor.IsJoint() {
		return nil
	}
	remaining := slices.DeleteFunc(slices.Clone(p.voters), (*store).isDemotable)
	if hasZoneMajority(remaining) && !hasZoneMajority(p.voters) {
		// One stays, so that each quorum spans two zones. After one reboot, four voters need no report from it.
		for _, allowsLost := range []bool{false, true} {
			canStay := func(s *store) bool {
				return (allowsLost || s.State != StoreLost) && !hasZoneMajority(append(remaining, s))
			}
			if keptIndex := slices.IndexFunc(demotable, canStay); keptIndex >= 0 {
				return slices.Delete(demotable, keptIndex, keptIndex+1)
			}
		}
	}
	return slices.DeleteFunc(demotable, func(s *store) bool { return p.isNeededForMajority(s, remaining) })
}

// isNeededForMajority reports whether voter, which is down, must stay beside others. Three voters of five replicas
// would acknowledge a write on two disks, and both may be lost.
func (p *partition) isNeededForMajority(voter *store, others []*store) bool {
	return len(others) == 3 && p.group.ReplicaCount >= 5 && voter.State != StoreLost && !slices.Contains(others, voter)
}

// demoteAbsentVoters copies nothing, and precedes all other steps.
//
// Invariant: a partition whose operator cancelForDemotion has cancelled gets its demotion next.
// Otherwise the step that planned that operator would take the partition again, for ever.
//
// Each set of voters has its own limit. The demotions of a set that cannot commit wait until
// their timeout, and must delay neither those of other sets nor other operators.
func (r *round) demoteAbsentVoters() {
	runningCounts, waiting, waitingSets := map[voterSet]int{}, []*partition(nil), []voterSet(nil)
	for index := range r.partitions {
		switch p := &r.partitions[index]; {
		case p.operator != nil && isDemotion(p.operator):
			runningCounts[newVoterSet(p.operator.Voters)]++
			r.demotionCount++
		case !p.isStable && r.canStartOperator(p, repairClass) && len(p.listDemotableVoters()) > 0:
			set := newVoterSet(listStoreIDs(slices.DeleteFunc(slices.Clone(p.voters), (*store).isDemotable)))
			waiting, waitingSets = append(waiting, p), append(waitingSets, set)
			runningCounts[set] += 0
		}
	}
	for index, p := range waiting {
		set := waitingSets[index]
		p.awaitsDemotion = runningCounts[set] >= max(minDemotionsPerSet, maxOperatorCount/len(runningCounts)) ||
			len(r.plan.Operators) >= maxDemotionsPerRound
		if !p.awaitsDemotion {
			r.demoteVoters(p)
			runningCounts[set]++
			r.demotionCount++
		}
	}
}

func (s *store) isDemotable() bool { return s.State >= StoreAbsent }

// isDemotion reports whether operator removes voters and adds none.
func isDemotion(operator *Operator) bool {
	if len(operator.Voters) == 0 {
		return false
	}
	voterIDs := operator.Partition.ListVoterStoreIDs()
	return len(operator.Voters) < len(voterIDs) &&
		!slices.ContainsFunc(operator.Voters, func(storeID uint64) bool { return !slices.Contains(voterIDs, storeID) })
}

// demoteVoters makes the demotable voters learners.
func (r *round) demoteVoters(p *partition) {
	demotable := p.listDemotableVoters()
	var target placement
	var learnerIDs []uint64
	for _, replica := range p.descriptor.ListDataReplicas() {
		switch s := r.getStore(replica.StoreId); {
		case replica.IsNewVoter() && !slices.Contains(demotable, s):
			target.voters = append(target.voters, s)
		case replica.IsNewVoter() || s.State != StoreLost: // The copy of a cancelled move continues.
			learnerIDs = append(learnerIDs, s.ID)
		}
	}
	if slices.Contains(target.voters, p.leader) {
		target.leader = p.leader
	}
	r.addRepair(p, target, Operator{Learners: learnerIDs, Reason: r.describeDamage(p, false)})
}

// cancelForDemotion cancels the copy or the scan that a demotion would wait for. That counts as no failure.
func (r *round) cancelForDemotion(p *partition) {
	keepsVoting := func(s *store) bool { return !slices.Contains(p.operator.Learners, s.ID) }
	if p.operator.isSlow() && r.now >= p.history.retryTimes[repairClass] && slices.ContainsFunc(p.listDemotableVoters(), keepsVoting) {
		p.history.hasPendingResult, p.history.repairTargetIDs = false, nil
		r.cancelOperator(p)
	}
}

// setAwaitedLearners sets awaitedLearners and isStable for a partition that lacks a voter.
func (r *round) setAwaitedLearners(p *partition) {
	p.isStable = len(p.history.replicas) == p.group.ReplicaCount && !p.descriptor.IsJoint()
	for _, replica := range p.history.replicas {
		s := r.getStore(replica.storeID)
		if !replica.isNewVoter && s.isAwaited() && len(p.voters) < p.getVoterCount() {
			p.awaitedLearners = append(p.awaitedLearners, s)
		} else if !replica.isNewVoter || !s.isActive() {
			p.isStable = false
		}
	}
}

// getVoterCount returns the number of voters that the partition should have now.
func (p *partition) getVoterCount() int { return p.group.ReplicaCount - len(p.awaitedLearners) }

// canPromote reports whether s is a member of the partition that may become a voter beyond maxCopiesPerStore.
func (p *partition) canPromote(s *store) bool {
	return s.isActive() && !s.awaitsCatchUp && s.copyCount < maxPromotionsPerStore &&
		p.descriptor.FindDataReplicaOnStore(s.ID) != nil
}

func (r *round) canPromoteLearner(p *partition) bool {
	return slices.ContainsFunc(p.history.replicas, func(replica cachedReplica) bool {
		return !replica.isNewVoter && p.canPromote(r.getStore(replica.storeID))
	})
}

// canStartPromotions reports whether canPromote holds for each new voter of target.
func canStartPromotions(p *partition, target placement) bool {
	return !slices.ContainsFunc(target.voters, func(s *store) bool { return !slices.Contains(p.voters, s) && !p.canPromote(s) })
}
