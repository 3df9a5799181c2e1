package placement

import "slices"

// listDemotableVoters returns the absent, dead and lost voters, if the others are a bare majority.
// A reboot of any of those would then block the partition until the operator forgets a store.
// Five voters keep one such store, because four tolerate no further failure either.
func (p *partition) listDemotableVoters() []*store {
	var demotable []*store
	for _, s := range p.voters {
		if s.State >= StoreAbsent {
			demotable = append(demotable, s)
		}
	}
	if len(p.voters)-len(demotable) != len(p.voters)/2+1 || p.descriptor.IsJoint() {
		return nil
	}
	return demotable
}

// demoteAbsentVoters copies nothing, and precedes all other steps.
//
// Invariant: a partition whose operator cancelForDemotion has cancelled gets its demotion next.
// Otherwise the step that planned that operator would take the partition again, for ever.
func (r *round) demoteAbsentVoters() {
	for index := range r.partitions {
		if p := &r.partitions[index]; !p.isStable && r.canStartOperator(p, repairClass) && !r.isAtOperatorLimit() {
			r.demoteVoters(p)
		}
	}
}

// demoteVoters makes the demotable voters learners, if there are any.
func (r *round) demoteVoters(p *partition) {
	demotable := p.listDemotableVoters()
	if len(demotable) == 0 {
		return
	}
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
	isSlow := p.operator.Kind == Move || p.operator.Kind == Split && len(p.operator.SplitKeys) == 0
	keepsVoting := func(s *store) bool { return !slices.Contains(p.operator.Learners, s.ID) }
	if isSlow && r.now >= p.history.retryTimes[repairClass] && slices.ContainsFunc(p.listDemotableVoters(), keepsVoting) {
		p.history.hasPendingResult, p.history.repairTargetIDs = false, nil
		r.cancelOperator(p)
	}
}

// setAwaitedLearners sets awaitedLearners and isStable for a partition that lacks a voter.
func (r *round) setAwaitedLearners(p *partition) {
	p.isStable = len(p.history.replicas) == p.group.ReplicaCount && !p.descriptor.IsJoint()
	for _, replica := range p.history.replicas {
		s := r.getStore(replica.storeID)
		if !replica.isNewVoter && s.State != StoreUp && s.canKeepReplicas() && len(p.voters) < p.getVoterCount() {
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
	return s.isActive() && !s.Statistics.GetIsCatchingUp() && s.copyCount < maxPromotionsPerStore &&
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
