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

// isRequired reports whether replica votes, and partition would have no quorum if its store were forgotten.
// Forgetting it then gains nothing, and bars a disk that may be needed. The caller holds mu.
func (t *storeTable) isRequired(partition *protocol.Descriptor, replica *protocol.Replica) bool {
	isRunning := func(storeID uint64) bool {
		state := t.byID[storeID]
		return state != nil && state.isRunning() && !isLost(state.record)
	}
	isForgotten := func(storeID uint64) bool { return storeID == replica.StoreId || t.isForgotten(storeID) }
	return replica.Role != protocol.ReplicaRole_ROLE_LEARNER && !partition.HasQuorumWithProxies(isRunning, isForgotten)
}

// checkQuorumsWithout refuses to forget a store that a partition requires. The caller holds mu.
func (s *clusterState) checkQuorumsWithout(storeID uint64) error {
	var first *protocol.Descriptor
	requiredCount := 0
	for _, entry := range s.directory.byID {
		partition := entry.route.Partition
		if replica := partition.FindReplicaOnStore(storeID); replica == nil || !s.stores.isRequired(partition, replica) {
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
