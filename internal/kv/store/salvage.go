package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const salvageBatchBytes = 1 << 20

// salvager copies what is readable from damaged tables to a new database.
//
// The store keeps its identity and its Raft log, so it forgets no vote and no acknowledgement. A
// replica is copied whole or not at all, and a missing one receives a snapshot like any other.
// See journal/bugs/two_damaged_files_discard_majority.md.
type salvager struct {
	*Store
	target *pebble.DB
	// isKnown holds the partitions whose records were readable.
	isKnown map[uint64]bool
}

// salvageTables copies the undamaged replicas of s.db, which may be nil, to salvagedDirectoryName.
// It changes nothing if a replica that it cannot read may be a partition's only copy.
func (s *Store) salvageTables(damage error) error {
	s.logger.Error("the tables are damaged; copying the readable replicas", "error", damage)
	fileSystem, temporaryPath := s.config.FS, s.getPath(salvagedDirectoryName+".tmp")
	if err := errors.Join(fileSystem.RemoveAll(temporaryPath), osutil.MakePrivateDirectory(fileSystem, temporaryPath)); err != nil {
		return err
	}
	options := s.buildPebbleOptions()
	options.FS, options.EventListener = fileSystem, &pebble.EventListener{BackgroundError: s.fail}
	target, err := openPebble(temporaryPath, options)
	if err == nil {
		v := salvager{Store: s, target: target, isKnown: map[uint64]bool{}}
		err = errors.Join(v.copyReplicas(), target.Close())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%w; copy the readable replicas: %w", damage, err), fileSystem.RemoveAll(temporaryPath))
	}
	if err := fileSystem.Rename(temporaryPath, s.getPath(salvagedDirectoryName)); err != nil {
		return err
	}
	return osutil.SyncDirectory(fileSystem, s.config.Directory)
}

// finishSalvage replaces the tables with their complete copy, if there is one. It can be repeated after a crash.
func (s *Store) finishSalvage() error {
	fileSystem, directory := s.config.FS, s.config.Directory
	if _, err := fileSystem.Stat(s.getPath(salvagedDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	marks, err := s.listUnreadableMarks()
	if err != nil {
		return err
	}
	if err := quarantine(fileSystem, directory, append([]string{tablesDirectoryName, corruptionFileName}, marks...)...); err != nil {
		return err
	}
	if err := fileSystem.Rename(s.getPath(salvagedDirectoryName), s.getPath(tablesDirectoryName)); err != nil {
		return err
	}
	return osutil.SyncDirectory(fileSystem, directory)
}

func (v *salvager) copyReplicas() error {
	damage := newDamage("no table is readable")
	var partitionIDs []uint64
	if v.db != nil {
		damage = v.visitRecords(func(partitionID uint64, _ byte) error {
			if !v.isKnown[partitionID] {
				v.isKnown[partitionID], partitionIDs = true, append(partitionIDs, partitionID)
			}
			return nil
		})
	}
	if damage != nil && !isDamage(damage) {
		return damage
	} else if err := v.confirmBadSector(damage); err != nil {
		return err
	}
	for _, partitionID := range v.log.ListGroups() {
		if damage == nil && !v.isKnown[partitionID] {
			damage = v.checkLogStart(partitionID, initialIndex)
		}
	}
	if damage != nil && v.hasFile(soleVoterFileName) {
		return fmt.Errorf("%w; a partition may have no other voter: %w", damage, ErrSoleCopyDamaged)
	}
	for _, partitionID := range partitionIDs {
		if err := v.copyPartition(partitionID); err != nil {
			return err
		}
	}
	flushed, err := v.target.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case err := <-v.failed:
		return err
	}
}

// copyPartition copies the records of partitionID, and its replica unless that is damaged.
func (v *salvager) copyPartition(partitionID uint64) error {
	state, applied := &protocol.ReplicaState{}, &protocol.AppliedState{}
	hasReplica, stateErr := getRecord(v.db, partitionID, kindState, state)
	_, appliedErr := getRecord(v.db, partitionID, kindApplied, applied)
	spans := []pebble.KeyRange{{Start: getRecordKey(partitionID, 0), End: getRecordKey(partitionID+1, 0)}}
	damage := errors.Join(stateErr, appliedErr)
	if damage == nil && hasReplica {
		v.layouts.addPartition(state.Partition)
		spans, damage = append(spans, getReplicatedSpans(state.Partition)...), v.checkLogStart(partitionID, applied.Index)
	}
	for index := 0; index < len(spans) && damage == nil; index++ {
		var err error
		if damage, err = v.copySpan(spans[index]); err != nil {
			return err
		}
	}
	if err := v.confirmBadSector(damage); err != nil {
		return err
	}
	switch {
	case !isDamage(damage):
		return damage
	case hasReplica && v.isSoleVoter(state.Partition), stateErr != nil && v.hasFile(soleVoterFileName):
		return fmt.Errorf("%w; partition %d has no other voter: %w", damage, partitionID, ErrSoleCopyDamaged)
	}
	v.logger.Warn("a replica is damaged and will be copied from a peer", "partition", partitionID, "error", damage)
	for _, span := range spans {
		if err := v.target.DeleteRange(span.Start, span.End, pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}

func (v *salvager) copySpan(span pebble.KeyRange) (readErr, writeErr error) {
	iterator, readErr := v.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if readErr != nil {
		return readErr, nil
	}
	batch := v.target.NewBatch()
	defer func() { readErr, writeErr = iterator.Close(), errors.Join(writeErr, batch.Close()) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if writeErr = batch.Set(iterator.Key(), iterator.Value(), nil); writeErr == nil && batch.Len() >= salvageBatchBytes {
			writeErr = v.commitBatch(batch)
			batch.Reset()
		}
		if writeErr != nil {
			return nil, writeErr
		}
	}
	return nil, v.commitBatch(batch)
}

// commitBatch fails after a failed flush, which would eventually block the commit.
func (v *salvager) commitBatch(batch *pebble.Batch) error {
	select {
	case err := <-v.failed:
		return err
	default:
		return batch.Commit(pebble.NoSync)
	}
}
