package protocol

import "slices"

var voterSets = [...]func(*Replica) bool{(*Replica).IsOldVoter, (*Replica).IsNewVoter}

// CanProxy reports whether the other voters may answer in place of member: it is on a forgotten store,
// and is one of exactly two old voters or of exactly two new ones, of which the other is not forgotten.
// Or it is the first of exactly two forgotten among four old voters, so that each quorum needs both others.
func (d *Descriptor) CanProxy(member *Replica, isForgotten func(storeID uint64) bool) bool {
	isForgottenVoter := func(replica *Replica) bool { return replica.IsOldVoter() && isForgotten(replica.StoreId) }
	if isForgottenVoter(member) && d.hasFourOldVoters() && d.countReplicas(isForgottenVoter) == 2 &&
		d.Replicas[slices.IndexFunc(d.Replicas, isForgottenVoter)].ReplicaId == member.ReplicaId {
		return true
	}
	return isForgotten(member.StoreId) && slices.ContainsFunc(voterSets[:], func(isVoter func(*Replica) bool) bool {
		isRemaining := func(replica *Replica) bool { return isVoter(replica) && !isForgotten(replica.StoreId) }
		return isVoter(member) && d.countReplicas(isVoter) == 2 && d.countReplicas(isRemaining) == 1
	})
}

// HasQuorumWithProxies reports whether the running stores that are not forgotten can elect a leader and,
// in a joint configuration, keep one after its end. They answer for a forgotten log-only voter.
func (d *Descriptor) HasQuorumWithProxies(isRunning, isForgotten func(storeID uint64) bool) bool {
	isWorking := func(replica *Replica) bool { return isRunning(replica.StoreId) && !isForgotten(replica.StoreId) }
	hasMajority := func(isVoter func(*Replica) bool, canCountProxies bool) bool {
		isCounted := func(replica *Replica) bool {
			return isWorking(replica) || replica.IsLogOnly() && isForgotten(replica.StoreId) || canCountProxies && d.CanProxy(replica, isForgotten)
		}
		return IsQuorumOfHalf(d.GetReplicas(), isVoter, isCounted)
	}
	return hasMajority((*Replica).IsOldVoter, true) &&
		hasMajority((*Replica).IsNewVoter, !d.IsJoint() || d.countReplicas((*Replica).IsNewVoter) == 2)
}

// HasTwoOfFourVoters reports whether exactly two of four old voters run. They have a quorum once both others are forgotten.
func (d *Descriptor) HasTwoOfFourVoters(isRunning func(storeID uint64) bool) bool {
	isStopped := func(storeID uint64) bool { return !isRunning(storeID) }
	isRunningVoter := func(replica *Replica) bool { return replica.IsOldVoter() && isRunning(replica.StoreId) }
	return d.hasFourOldVoters() && d.countReplicas(isRunningVoter) == 2 && d.HasQuorumWithProxies(isRunning, isStopped)
}

func (d *Descriptor) hasFourOldVoters() bool {
	return d.countReplicas((*Replica).IsOldVoter) == 4 && !d.HasLogOnlyReplica()
}

func (d *Descriptor) countReplicas(isCounted func(*Replica) bool) (count int) {
	for _, replica := range d.GetReplicas() {
		if isCounted(replica) {
			count++
		}
	}
	return count
}
