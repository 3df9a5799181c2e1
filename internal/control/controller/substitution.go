package controller

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// grantSubstitutions saves the requested grants; see protocol.Substitution.
//
// Invariant: a partition's grant keeps its voter and its learner until it is deleted. Two grants
// could form quorums that share no node, or only one with an old disk.
func (u *update) grantSubstitutions(queries []*protocol.WitnessQuery) error {
	s := u.state
	for _, query := range queries {
		partition, requested := query.Partition, query.Substitution
		if partition == nil {
			return sqlerror.New(sqlerror.WrongArguments, "a witness query has no partition")
		}
		if requested == nil || !s.acceptDescriptor(partition, nil) {
			continue
		}
		// The other voter may already answer for a forgotten one, having seen no grant.
		if s.stores.isForgotten(partition.FindReplica(requested.VoterId).GetStoreId()) {
			continue
		}
		entry := s.directory.mergeRoute(&protocol.Route{Partition: partition})
		granted := s.substitutions[partition.PartitionId].GetSubstitution()
		isFree := granted == nil || (granted.VoterId == requested.VoterId && granted.LearnerId == requested.LearnerId)
		if entry != nil && isFree && !proto.Equal(granted, requested) {
			record := proto.CloneOf(query)
			u.putRecord(newKey(routeTag, entry.start...), entry.route)
			u.putRecord(newIDKey(substitutionTag, partition.PartitionId), record)
			u.afterCommit(func() { s.substitutions[partition.PartitionId] = record })
		}
	}
	return nil
}

// deleteEndedSubstitutions deletes the grants that the routes saved with u make unnecessary.
func (u *update) deleteEndedSubstitutions() {
	s := u.state
	for _, partitionID := range slices.Sorted(maps.Keys(s.substitutions)) {
		if s.hasSubstitutionEnded(s.substitutions[partitionID].Partition) {
			u.deleteRecord(newIDKey(substitutionTag, partitionID))
			u.afterCommit(func() { delete(s.substitutions, partitionID) })
		}
	}
}

// hasSubstitutionEnded reports whether granted was dropped, or is saved as merged away or with other
// voters. The caller holds mu.
func (s *clusterState) hasSubstitutionEnded(granted *protocol.Descriptor) bool {
	owner := s.directory.findOwner(granted.Start)
	if owner == nil {
		return !s.acceptDescriptor(granted, nil)
	}
	current := owner.route.Partition
	hasNewVoter := slices.ContainsFunc(current.Replicas, func(replica *protocol.Replica) bool {
		previous := granted.FindReplica(replica.ReplicaId)
		return replica.IsOldVoter() && (previous == nil || !previous.IsOldVoter())
	})
	return (hasNewVoter || current.PartitionId != granted.PartitionId) && s.directory.unsaved[string(owner.start)] == nil
}
