package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

// spoolFileBytes is the data after which a snapshot starts another table file.
const spoolFileBytes = 64 << 20

// spool writes the keys of a snapshot to table files.
type spool struct {
	store     *Store
	metadata  pebble.KeyRange
	rows      pebble.KeyRange
	paths     []string
	writer    *sstable.Writer
	fileBytes int
	hasRows   bool
	rowBytes  int64
}

func (s *Store) newSpool(partition *protocol.Descriptor) *spool {
	s.layouts.addPartition(partition)
	spans := getReplicatedSpans(partition)
	return &spool{store: s, metadata: spans[0], rows: spans[1]}
}

// startFile ends the current file and starts another. The first holds the
// metadata and deletes the old replica's.
func (s *spool) startFile() error {
	if err := s.endFile(); err != nil {
		return err
	}
	config := s.store.config
	path := config.FS.PathJoin(config.Directory, spoolDirectoryName, fmt.Sprintf("%016x.sst", rand.Uint64()))
	file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.paths, s.fileBytes = append(s.paths, path), 0
	file = vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.store.writerOptions)
	if len(s.paths) == 1 {
		return s.writer.DeleteRange(s.metadata.Start, s.metadata.End)
	}
	return nil
}

func (s *spool) endFile() error {
	if s.writer == nil {
		return nil
	}
	writer := s.writer
	s.writer = nil
	return writer.Close()
}

func (s *spool) addChunk(chunk *protocol.SnapshotResponse) error {
	if len(chunk.Keys) != len(chunk.Values) {
		return fmt.Errorf("snapshot chunk has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
	}
	if s.paths == nil {
		if err := s.startFile(); err != nil {
			return err
		}
	}
	defer s.store.acquireCopySlot()()
	burst := s.store.newBurst()
	for index, key := range chunk.Keys {
		burst.countKey()
		byteCount := len(key) + len(chunk.Values[index])
		if containsKey(s.rows, key) {
			if !s.hasRows || s.fileBytes >= spoolFileBytes {
				if err := s.startFile(); err != nil {
					return err
				}
			}
			s.hasRows, s.rowBytes = true, s.rowBytes+int64(byteCount)
		} else if !containsKey(s.metadata, key) {
			return fmt.Errorf("snapshot key %x is outside the partition", key)
		}
		s.fileBytes += byteCount
		if err := s.writer.Set(key, chunk.Values[index]); err != nil {
			return err
		}
	}
	return nil
}

func containsKey(span pebble.KeyRange, key []byte) bool {
	return bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0
}

// finish adds the file with the replica's records.
func (s *spool) finish(state *protocol.ReplicaState, applied *protocol.AppliedState) error {
	appliedValue, appliedErr := applied.MarshalVT()
	stateValue, stateErr := state.MarshalVT()
	if err := errors.Join(appliedErr, stateErr, s.startFile()); err != nil {
		return err
	}
	partitionID := state.Partition.PartitionId
	return errors.Join(
		s.writer.Set(getRecordKey(partitionID, kindApplied), appliedValue),
		s.writer.Set(getRecordKey(partitionID, kindState), stateValue),
		s.writer.Delete(getRecordKey(partitionID, kindTombstone)),
		s.endFile())
}

// discard removes the files that no ingest has taken. Open removes any that remain.
func (s *spool) discard() {
	_ = s.endFile()
	for _, path := range s.paths {
		_ = s.store.config.FS.Remove(path)
	}
}
