package controller

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/placement"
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
		isFree := granted == nil && !s.stores.givesZoneAMajority(partition, requested) ||
			(granted != nil && granted.VoterId == requested.VoterId && granted.LearnerId == requested.LearnerId)
		if entry != nil && isFree && !proto.Equal(granted, requested) {
			record := proto.CloneOf(query)
			u.putRecord(newKey(routeTag, entry.start...), entry.route)
			u.putRecord(newIDKey(substitutionTag, partition.PartitionId), record)
			u.afterCommit(func() { s.substitutions[partition.PartitionId] = record })
		}
	}
	return nil
}

// givesZoneAMajority reports whether the voter and the learner of requested would be a quorum in one of at least three zones,
// whose loss could then lose acknowledged writes. The caller holds mu.
func (t *storeTable) givesZoneAMajority(partition *protocol.Descriptor, requested *protocol.Substitution) bool {
	getZone := func(storeID uint64) string { return t.byID[storeID].getRecord().GetZone() }
	zone := getZone(partition.FindReplica(requested.VoterId).GetStoreId())
	if zone != getZone(partition.FindReplica(requested.LearnerId).GetStoreId()) {
		return false
	}
	spansZones := slices.ContainsFunc(partition.Replicas, func(replica *protocol.Replica) bool {
		return replica.IsOldVoter() && getZone(replica.StoreId) != zone
	})
	zones := map[string]bool{}
	for _, state := range t.byID {
		if !state.record.Draining && t.getPlacementState(state) <= placement.StoreAbsent {
			zones[state.record.Zone] = true
		}
	}
	return spansZones && len(zones) > 2
}

// deleteEndedSubstitutions deletes the grants that the routes saved with u make unnecessary.
func (u *update) deleteEndedSubstitutions() {
	s := u.state
	for _, partitionID := range slices.Sorted(maps.Keys(s.substitutions)) {
		if s.hasSubstitutionEnded(s.substitutions[partitionID]) {
			u.deleteRecord(newIDKey(substitutionTag, partitionID))
			u.afterCommit(func() { delete(s.substitutions, partitionID) })
		}
	}
}

// hasSubstitutionEnded reports whether the partition of grant was dropped, or is saved as merged away, with other
// voters or without the learner. No substitution commits its learner's removal, so both voters have that
// entry and all earlier ones. The caller holds mu.
func (s *clusterState) hasSubstitutionEnded(grant *protocol.WitnessQuery) bool {
	granted := grant.Partition
	owner := s.directory.findOwner(granted.Start)
	if owner == nil {
		return !s.acceptDescriptor(granted, nil)
	}
	current := owner.route.Partition
	hasNewVoter := slices.ContainsFunc(current.Replicas, func(replica *protocol.Replica) bool {
		previous := granted.FindReplica(replica.ReplicaId)
		return replica.IsOldVoter() && (previous == nil || !previous.IsOldVoter())
	})
	isLearnerRemoved := current.Generation > granted.Generation && current.FindReplica(grant.Substitution.LearnerId) == nil
	return (hasNewVoter || isLearnerRemoved || current.PartitionId != granted.PartitionId) &&
		s.directory.unsaved[string(owner.start)] == nil
}

// retireUnusedGrants gives a new replica id to each granted learner that has failed before its promotion, once both
// voters run again. That ends the grant, which would keep the learner from substituting for the other voter.
func (s *scheduler) retireUnusedGrants() error {
	s.state.mu.Lock()
	isDue := len(s.state.listRetirements()) > 0
	s.state.mu.Unlock()
	if !isDue {
		return nil
	}
	return s.state.commitUpdate(s.state.ctx, func(u *update) error {
		for _, record := range s.state.listRetirements() {
			s.operators.addOperator(u, record, nil)
		}
		return nil
	})
}

// listRetirements returns the operators for retireUnusedGrants. The caller holds mu.
func (s *clusterState) listRetirements() (records []*protocol.OperatorRecord) {
	if len(s.substitutions) == 0 {
		return nil
	}
	busyPartitions := s.mapBusyPartitions()
	for _, partitionID := range slices.Sorted(maps.Keys(s.substitutions)) {
		entry := s.directory.byID[partitionID]
		if entry == nil || busyPartitions[partitionID] != nil {
			continue
		}
		partition := entry.route.Partition
		learner, voters := partition.FindReplica(s.substitutions[partitionID].Substitution.LearnerId), partition.ListVoterStoreIDs()
		if learner.GetRole() != protocol.ReplicaRole_ROLE_LEARNER || partition.IsJoint() || s.stores.isRunning(learner.StoreId) ||
			slices.ContainsFunc(voters, func(storeID uint64) bool { return !s.stores.isRunning(storeID) }) {
			continue
		}
		records = append(records, &protocol.OperatorRecord{
			Kind: uint32(placement.Move), Partition: partition, Voters: voters, Learners: listSubstitutes(partition, voters),
			RetiredLearnerId: learner.ReplicaId, Reason: fmt.Sprintf("store %d failed before it could substitute for a voter", learner.StoreId),
		})
	}
	return records
}
