package store

import (
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
)

// ErrSoleCopyDamaged reports lost writes that no peer can restore. The store does not
// start and leaves its files as they are, so every later start fails in the same way.
var ErrSoleCopyDamaged = errors.New("the only copy has lost acknowledged writes and is not served; " +
	"put back the undamaged files, or empty the directory and restore a backup unless other nodes have the data")

func (f *raftFiles) isSoleVoter(partition *protocol.Descriptor) bool {
	return partition.FindSoleVoter(nil).GetStoreId() == f.engine.config.Identity.StoreId
}

// openLog opens the Raft log, and replaces a corrupt one if peers can restore its entries.
func (f *raftFiles) openLog() (err error) {
	fileSystem, directory := f.engine.config.FS, f.engine.config.Directory
	options := raftlog.Options{
		FS: fileSystem, Directory: fileSystem.PathJoin(directory, logDirectoryName), SegmentBytes: f.engine.config.LogSegmentBytes,
		OnSync: f.marker.SetRecordNumber, PreparesEarly: f.engine.config.KeepsSpareFiles, InitialSegmentBytes: f.engine.config.InitialLogSegmentBytes,
	}
	if names, _ := fileSystem.List(options.Directory); len(names) == 0 {
		if err := f.checkNoSoleVoter(errors.New("the Raft log is missing")); err != nil {
			return err
		}
	}
	if f.log, err = raftlog.Open(options); !errors.Is(err, raftlog.ErrCorrupt) && !f.engine.isBadSector(err) {
		return err
	}
	if err := f.checkNoSoleVoter(err); err != nil {
		return err
	}
	// Without its log the store is equivalent to a rolled-back disk.
	f.engine.logger.Error("the Raft log is corrupt; replicas catch up from their peers", "error", err)
	if err = quarantine(fileSystem, directory, logDirectoryName); err == nil {
		f.log, err = raftlog.Open(options)
	}
	return err
}

// checkNoSoleVoter fails if damage to the whole log affects a partition that has no other voter.
func (f *raftFiles) checkNoSoleVoter(damage error) error {
	var err error
	if f.engine.db != nil {
		err = f.visitSoleVoters(func(partition *protocol.Descriptor) error {
			return fmt.Errorf("%w; partition %d has no other voter: %w", damage, partition.PartitionId, ErrSoleCopyDamaged)
		})
	}
	switch {
	case errors.Is(err, ErrSoleCopyDamaged), err != nil && !isDamage(err):
		return err
	case f.engine.soleVoter.isSaved: // The tables do not show which voters are forgotten.
		return fmt.Errorf("%w; a partition has no other voter: %w", damage, ErrSoleCopyDamaged)
	case err != nil && f.engine.hasFile(soleVoterFileName), f.engine.mayHaveLostSoleVoter():
		return fmt.Errorf("%w, and the tables are unreadable; a partition may have no other voter: %w", damage, ErrSoleCopyDamaged)
	}
	return nil
}

// mayHaveLostSoleVoter reports whether soleVoterFileName exists although the tables show no replica.
func (e *engine) mayHaveLostSoleVoter() bool {
	if !e.hasFile(soleVoterFileName) {
		return false
	}
	hasReplica := false
	return e.db == nil || e.visitRecords(func(_ uint64, kind byte) error {
		hasReplica = hasReplica || kind == kindState
		return nil
	}) != nil || !hasReplica
}

// visitSoleVoters calls visit for each replica in the tables that has no other voter, until it fails.
func (f *raftFiles) visitSoleVoters(visit func(*protocol.Descriptor) error) error {
	return f.engine.visitRecords(func(partitionID uint64, kind byte) error {
		if kind != kindState {
			return nil
		}
		var state protocol.ReplicaState
		if _, err := getRecord(f.engine.db, partitionID, kind, &state); err != nil || !f.isSoleVoter(state.Partition) {
			return err
		}
		return visit(state.Partition)
	})
}

// checkSoleCopy fails if the log of a sole voter does not continue its tables. A sole voter
// receives no snapshot and applies only synced entries, so no crash can cause that.
func (f *raftFiles) checkSoleCopy(partition *protocol.Descriptor, applied *protocol.AppliedState) error {
	stored, exists := f.log.GetState(partition.PartitionId)
	isNew := !exists && applied.Index == initialIndex
	if !f.isSoleVoter(partition) || isNew || (stored.BaseIndex <= applied.Index && applied.Index <= stored.LastIndex) {
		return nil
	}
	return fmt.Errorf(
		"partition %d has no other voter, its tables end at entry %d and its log holds entries (%d, %d]: %w",
		partition.PartitionId, applied.Index, stored.BaseIndex, stored.LastIndex, ErrSoleCopyDamaged)
}
