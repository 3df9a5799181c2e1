package store

import (
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	orphanCheckInterval = 10 * time.Second
	// orphanLogTimeout is how long the directory must have had to learn of a new partition. It also ends an unused claim.
	orphanLogTimeout = 10 * time.Minute
)

// runOrphanLogCollector drops the logs that have neither a replica nor a tombstone, once their replicas have ended.
//
// Invariant: no log is dropped for its age alone. It may hold acknowledged writes that only an absent peer
// has too, until a snapshot, a repeated creation or the replay of a split continues it.
func (s *Store) runOrphanLogCollector() {
	var orphanSince map[uint64]time.Time
	for wait.Sleep(s.ctx, orphanCheckInterval) == nil {
		orphanSince = s.findOrphanLogs(orphanSince)
		for _, partitionID := range s.listEndedOrphans(orphanSince) {
			if s.dropLog(partitionID) != nil {
				return // The store has stopped.
			}
		}
	}
}

// findOrphanLogs returns since when each log or claim has had no replica. It returns none
// while a split may yet be replayed: the parent can lack a quorum for any time.
func (s *Store) findOrphanLogs(previous map[uint64]time.Time) map[uint64]time.Time {
	if slices.ContainsFunc(s.replicas.list(), (*replica).isReplaying) {
		return nil
	}
	orphanSince := map[uint64]time.Time{}
	for _, partitionID := range slices.Concat(s.log.ListGroups(), s.node.ListUnusedClaims()) {
		if s.replicas.get(partitionID) == nil && s.getTombstone(partitionID) == nil {
			if orphanSince[partitionID] = previous[partitionID]; previous[partitionID].IsZero() {
				orphanSince[partitionID] = time.Now()
			}
		}
	}
	return orphanSince
}

// listEndedOrphans asks the controller which of orphanSince's replicas were removed, merged away or dropped.
// It deletes the claims that no snapshot is likely to use, which is always safe.
func (s *Store) listEndedOrphans(orphanSince map[uint64]time.Time) []uint64 {
	if len(orphanSince) == 0 {
		return nil
	}
	partitionIDs := slices.Sorted(maps.Keys(orphanSince))
	response, err := s.callWitness(&protocol.WitnessRequest{OrphanPartitionIds: partitionIDs})
	if err != nil {
		s.logger.Debug("cannot look up the partitions of logs without a replica", "error", err)
		return nil
	}
	partitions := map[uint64]*protocol.Descriptor{}
	for _, partition := range response.OrphanPartitions {
		partitions[partition.PartitionId] = partition
	}
	for _, partitionID := range partitionIDs {
		partition := partitions[partitionID]
		isMember := partition != nil && partition.FindReplicaOnStore(s.config.Identity.StoreId) != nil
		if !isMember && time.Since(orphanSince[partitionID]) >= orphanCheckInterval {
			s.node.DeleteOrphanClaim(partitionID)
		}
	}
	return slices.DeleteFunc(partitionIDs, func(partitionID uint64) bool {
		stored, hasLog := s.log.GetState(partitionID)
		if partition := partitions[partitionID]; hasLog && partition != nil {
			return stored.ReplicaID >= partition.NextReplicaId || partition.FindReplica(stored.ReplicaID) != nil
		}
		return time.Since(orphanSince[partitionID]) < orphanLogTimeout || hasLog && !response.IsDirectoryComplete
	})
}
