package controller

import (
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func (t *storeTable) isForgotten(storeID uint64) bool {
	_, isFound := slices.BinarySearch(t.forgottenIDs, storeID)
	return isFound
}

func (t *storeTable) isRunning(storeID uint64) bool {
	state := t.byID[storeID]
	return state != nil && state.isRunning() && !isLost(state.record)
}

// isPartitionLost reports whether the forgotten stores leave partition no quorum. The caller holds mu.
func (t *storeTable) isPartitionLost(partition *protocol.Descriptor) bool {
	isRemaining := func(storeID uint64) bool { return !t.isForgotten(storeID) }
	return !partition.HasQuorumWithProxies(isRemaining, t.isForgotten)
}

// hasQuorumBesideForgottenVoter reports whether a partition that began with two voters is created on the one that is not
// forgotten. The forget was accepted because that one can answer for both.
func (s *clusterState) hasQuorumBesideForgottenVoter(partition *protocol.Descriptor, missing []*protocol.Replica) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isCreated := func(storeID uint64) bool {
		return !s.stores.isForgotten(storeID) && !slices.Contains(missing, partition.FindReplicaOnStore(storeID))
	}
	return slices.ContainsFunc(partition.ListVoterStoreIDs(), s.stores.isForgotten) && partition.HasQuorumWithProxies(isCreated, s.stores.isForgotten)
}

// isRequired reports whether replica votes, and partition would have no quorum if its store were forgotten,
// or with four voters, also the other missing one.
// Forgetting it then gains nothing, and bars a disk that may be needed. The caller holds mu.
func (t *storeTable) isRequired(partition *protocol.Descriptor, replica *protocol.Replica) bool {
	isForgotten := func(storeID uint64) bool { return storeID == replica.StoreId || t.isForgotten(storeID) }
	isRemaining := func(storeID uint64) bool { return t.isRunning(storeID) && !isForgotten(storeID) }
	return replica.Role != protocol.ReplicaRole_ROLE_LEARNER && !partition.HasQuorumWithProxies(t.isRunning, isForgotten) &&
		!partition.HasTwoOfFourVoters(isRemaining)
}

// isRequiredByGrant reports whether replica is the voter or the learner of a substitution whose other side
// is not running. Those two may have committed writes that the directory does not show. The caller holds mu.
func (s *clusterState) isRequiredByGrant(partition *protocol.Descriptor, replica *protocol.Replica) bool {
	grant := s.substitutions[partition.PartitionId].GetSubstitution()
	voter, learner := partition.FindReplica(grant.GetVoterId()), partition.FindReplica(grant.GetLearnerId())
	return voter != nil && learner != nil &&
		(replica == voter && !s.stores.isRunning(learner.StoreId) || replica == learner && !s.stores.isRunning(voter.StoreId))
}

// checkQuorumsWithout refuses to forget a store that a partition requires. The caller holds mu.
func (s *clusterState) checkQuorumsWithout(storeID uint64) error {
	var first *protocol.Descriptor
	requiredCount := 0
	for _, entry := range s.directory.byID {
		partition := entry.route.Partition
		replica := partition.FindReplicaOnStore(storeID)
		if replica == nil || !s.stores.isRequired(partition, replica) && !s.isRequiredByGrant(partition, replica) {
			continue
		}
		if requiredCount++; first == nil || partition.PartitionId < first.PartitionId {
			first = partition
		}
	}
	if first == nil {
		return nil
	}
	return sqlerror.New(sqlerror.WrongArguments,
		"forget store %d: %s would have no majority of running voters, such as partition %d on stores %v; not forgotten. "+
			"Start this store or the others, or give up those partitions with --force",
		storeID, english.Plural(requiredCount, "partition", ""), first.PartitionId, first.ListVoterStoreIDs())
}
