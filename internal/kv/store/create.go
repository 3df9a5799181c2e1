package store

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// createReplica creates an empty replica, unless the store has one.
//
// Invariant: the replica starts only after its records are flushed, so no crash separates a vote or a
// write from them. The request does not prove that the replica is new: it may be repeated or delayed, and
// the disk may be old. So the replica recovers like one that a snapshot creates; see mustRecover.
func (s *Store) createReplica(create *protocol.CreateReplica) *protocol.Failure {
	partition := create.Partition
	if err := s.validateDescriptor(partition); err != nil {
		return newInvalidFailure(err)
	}
	for _, member := range partition.Replicas {
		partition.NextReplicaId = max(partition.NextReplicaId, member.ReplicaId+1)
	}
	var isReserved bool
	err := s.node.RunOnApplier(func() (err error) {
		isReserved, err = s.reserveNewReplica(partition, slices.Contains(create.EarlierBootIds, s.node.GetBootID()))
		return err
	})
	if err == nil {
		err = s.flushWithCheckpoint(s.ctx, partition) // The reservation outlasts the request.
	}
	if err == nil && isReserved {
		err = s.startReservedReplica(partition.PartitionId, create.LeaderStoreId == s.config.Identity.StoreId)
	}
	if err == nil {
		return nil
	}
	err = fmt.Errorf("create partition %d: %w", partition.PartitionId, err)
	if isReserved {
		s.fail(err)
	}
	return newUnavailableFailure(err)
}

// reserveNewReplica writes the records of an empty replica and reserves its span. It
// returns false if the replica has been created before. It runs on the applier.
func (s *Store) reserveNewReplica(partition *protocol.Descriptor, isNewerThanProcess bool) (bool, error) {
	replicaID := partition.FindReplicaOnStore(s.config.Identity.StoreId).ReplicaId
	stored, hasLog := s.log.GetState(partition.PartitionId)
	// An empty replica would discard such a log. A snapshot continues it.
	isLogAhead := hasLog && (stored.BaseIndex > initialIndex || stored.ReplicaID != replicaID)
	if s.replicas.get(partition.PartitionId) != nil {
		return false, nil
	}
	if err := s.installer.checkSpan(partition, initialIndex); err != nil || isLogAhead {
		return false, err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	_, err := s.putNewReplica(batch, partition, &protocol.AppliedState{IsUnconfirmed: true})
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	s.installer.isProvenNew[partition.PartitionId] = isNewerThanProcess
	s.installer.claimIfUnused(partition)
	s.replicas.setReserved(partition.PartitionId, partition)
	return true, err
}

// startReservedReplica starts a replica whose records are durable, and ends the reservation of its span.
func (s *Store) startReservedReplica(partitionID uint64, shouldCampaign bool) error {
	return s.node.RunOnApplier(func() error {
		defer s.replicas.setReserved(partitionID, nil)
		defer delete(s.installer.isProvenNew, partitionID)
		return s.loadReplica(partitionID, shouldCampaign)
	})
}
