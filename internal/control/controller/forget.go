package controller

import (
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func (t *storeTable) isForgotten(storeID uint64) bool {
	_, isFound := slices.BinarySearch(t.forgottenIDs, storeID)
	return isFound
}

// listForgottenIDsFor returns the forgotten stores that recipient may learn of.
//
// Invariant: a store of an earlier release learns of none until it is upgraded. It would answer in place of
// a forgotten voter without checking its own log, also in partitions that the directory no longer gives it.
func (t *storeTable) listForgottenIDsFor(recipient *storeState) []uint64 {
	if recipient.version < clusterversion.V3 {
		return nil
	}
	return t.forgottenIDs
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

// isRequired reports whether replica votes, and partition would have no quorum if its store were forgotten.
// Forgetting it then gains nothing, and bars a disk that may be needed. The caller holds mu.
func (t *storeTable) isRequired(partition *protocol.Descriptor, replica *protocol.Replica) bool {
	isForgotten := func(storeID uint64) bool { return storeID == replica.StoreId || t.isForgotten(storeID) }
	return replica.Role != protocol.ReplicaRole_ROLE_LEARNER && !partition.HasQuorumWithProxies(t.isRunning, isForgotten)
}

// isRequiredByGrant reports whether replica is the voter or the learner of a substitution whose other side
// is not running. Those two may have committed writes that the directory does not show. The caller holds mu.
func (s *clusterState) isRequiredByGrant(partition *protocol.Descriptor, replica *protocol.Replica) bool {
	grant := s.substitutions[partition.PartitionId].GetSubstitution()
	voter, learner := partition.FindReplica(grant.GetVoterId()), partition.FindReplica(grant.GetLearnerId())
	return voter != nil && learner != nil &&
		(replica == voter && !s.stores.isRunning(learner.StoreId) || replica == learner && !s.stores.isRunning(voter.StoreId))
}

// checkProxiesFor refuses to forget a voter in whose place a store of an earlier release would have to answer.
// The caller holds mu.
func (s *clusterState) checkProxiesFor(storeID uint64) error {
	isForgotten := func(otherID uint64) bool { return otherID == storeID || s.stores.isForgotten(otherID) }
	oldStoreIDs := map[uint64]bool{}
	for _, entry := range s.directory.byID {
		partition := entry.route.Partition
		if replica := partition.FindReplicaOnStore(storeID); replica == nil || !partition.CanProxy(replica, isForgotten) {
			continue
		}
		for _, other := range partition.Replicas {
			if other.Role != protocol.ReplicaRole_ROLE_LEARNER && s.stores.isRunning(other.StoreId) &&
				s.stores.byID[other.StoreId].version < clusterversion.V3 {
				oldStoreIDs[other.StoreId] = true
			}
		}
	}
	if len(oldStoreIDs) == 0 {
		return nil
	}
	return sqlerror.New(sqlerror.WrongArguments,
		"forget store %d: stores %v run an earlier release, which cannot safely take over its votes; not forgotten. Upgrade them first",
		storeID, slices.Sorted(maps.Keys(oldStoreIDs)))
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
		return s.checkProxiesFor(storeID)
	}
	return sqlerror.New(sqlerror.WrongArguments,
		"forget store %d: %s would have no majority of running voters, such as partition %d on stores %v; not forgotten. "+
			"Start this store or the others, or give up those partitions with --force",
		storeID, english.Plural(requiredCount, "partition", ""), first.PartitionId, first.ListVoterStoreIDs())
}
