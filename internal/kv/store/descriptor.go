package store

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// validateDescriptor returns an error unless the store can run a replica of
// partition, which may be nil. A descriptor is saved before its replica starts,
// so an invalid one would crash every later start too.
func (s *Store) validateDescriptor(partition *protocol.Descriptor) error {
	layout := partition.GetLayout()
	isValid := partition.GetPartitionId() != 0 && partition.Generation != 0 && hasValidSpan(partition) &&
		layout.GetColumnCount() >= 1 && layout.ColumnCount <= hashvector.MaxColumnCount && layout.LastHashBits >= 1 && layout.LastHashBits <= 64 &&
		hasValidMembers(partition) && partition.FindReplicaOnStore(s.config.Identity.StoreId) != nil
	if !isValid {
		return fmt.Errorf("descriptor %v is not a partition with a replica on store %d", partition, s.config.Identity.StoreId)
	}
	return nil
}

func hasValidSpan(partition *protocol.Descriptor) bool {
	return len(partition.Start) >= hashvector.GroupPrefixLength && hashvector.GetGroupID(partition.Start) != hashvector.LocalGroupID &&
		bytes.Compare(partition.Start, partition.End) < 0
}

func hasValidMembers(partition *protocol.Descriptor) bool {
	for _, member := range partition.Replicas {
		isUnique := partition.FindReplica(member.ReplicaId) == member && partition.FindReplicaOnStore(member.StoreId) == member
		_, isKnownRole := protocol.ReplicaRole_name[int32(member.Role)]
		if !isUnique || !isKnownRole || member.ReplicaId == 0 || member.ReplicaId > math.MaxInt64 {
			return false
		}
	}
	return slices.ContainsFunc(partition.Replicas, (*protocol.Replica).IsOldVoter) && slices.ContainsFunc(partition.Replicas, (*protocol.Replica).IsNewVoter)
}
