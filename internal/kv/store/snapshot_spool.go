package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// spoolFileBytes is the data after which a snapshot starts another table file.
	spoolFileBytes = 64 << 20
	// maxChunkRowBytes bounds what a compressed chunk can make the receiver allocate.
	maxChunkRowBytes = transport.MaxPayloadBytes
)

// spool writes the keys of a snapshot to table files.
type spool struct {
	store       *Store
	spans       []storage.Span // From getReplicatedSpans, without those that are complete.
	paths       []string
	writer      *sstable.Writer
	fileBytes   int
	rowBytes    int64
	copiedBytes int64 // Shows progress, also through the undo records.
	decoded     []byte
	// partialValue holds the parts of a large value that have arrived.
	partialValue []byte
	// relay is nil unless other learners may copy the files.
	relay *relay
	// relayedFile replaces writer if the chunks come from a relay.
	relayedFile     vfs.File
	relayedChecksum uint32
}

func (s *Store) newSpool(partition *protocol.Descriptor) *spool {
	s.layouts.addPartition(partition)
	return &spool{store: s, spans: getReplicatedSpans(partition)}
}

// startFile ends the current file and starts another. The first holds the
// metadata and deletes the old replica's.
func (s *spool) startFile() error {
	if err := s.endFile(); err != nil {
		return err
	}
	file, err := s.createFile()
	if err != nil {
		return err
	}
	s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.store.writerOptions)
	if len(s.paths) == 1 {
		return s.writer.DeleteRange(s.spans[0].Start, s.spans[0].End)
	}
	return nil
}

func (c *Config) newSpoolPath() string {
	return c.FS.PathJoin(c.Directory, spoolDirectoryName, fmt.Sprintf("%016x.sst", rand.Uint64()))
}

func (s *spool) createFile() (vfs.File, error) {
	config := s.store.config
	path := config.newSpoolPath()
	file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.paths, s.fileBytes = append(s.paths, path), 0
	if s.relay != nil {
		reader, err := config.FS.Open(path)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		file = s.relay.addFile(file, reader)
	}
	return vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: 1 << 20}), nil
}

func (s *spool) endFile() (err error) {
	if s.writer != nil {
		err = s.writer.Close()
	}
	if s.relayedFile != nil {
		err = errors.Join(err, s.relayedFile.Sync(), s.relayedFile.Close())
	}
	s.writer, s.relayedFile, s.relayedChecksum = nil, nil, 0
	return err
}

func (s *spool) addChunk(chunk *protocol.SnapshotResponse) error {
	if s.paths != nil && (chunk.File == nil) != (s.writer != nil) {
		return errors.New("the snapshot has chunks of rows and of files")
	}
	if chunk.File != nil {
		return s.addFileChunk(chunk.File)
	}
	defer s.store.acquireCopySlot()()
	err := s.decodeRows(chunk)
	if err == nil && s.paths == nil {
		err = s.startFile()
	}
	if err != nil {
		return err
	}
	if part := chunk.ValuePart; part != nil {
		if s.partialValue = append(s.partialValue, part.Data...); part.IsLast {
			err, s.partialValue = s.addRow(chunk.ResumeKey, s.partialValue), nil
		}
		return err
	}
	task := s.store.cpu.NewTask(cpushare.Interactive)
	return visitPackedRows(s.decoded, func(key, value []byte) error {
		task.CountSteps(1)
		return s.addRow(key, value)
	})
}

// decodeRows sets s.decoded to the packed rows of chunk.
func (s *spool) decodeRows(chunk *protocol.SnapshotResponse) (err error) {
	if len(chunk.CompressedRows) > 0 {
		if byteCount, _ := s2.DecodedLen(chunk.CompressedRows); byteCount > maxChunkRowBytes {
			return fmt.Errorf("snapshot chunk has %d bytes, above the limit of %d", byteCount, maxChunkRowBytes)
		}
		s.decoded, err = s2.Decode(s.decoded, chunk.CompressedRows)
		return err
	}
	if len(chunk.Keys) != len(chunk.Values) {
		return fmt.Errorf("snapshot chunk has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
	}
	s.decoded = s.decoded[:0]
	for index, key := range chunk.Keys {
		s.decoded = protocol.AppendPackedRow(s.decoded, protocol.PackedRow{Key: key, Value: chunk.Values[index]})
	}
	return nil
}

func (s *spool) addRow(key, value []byte) error {
	byteCount := len(key) + len(value)
	spanIndex := slices.IndexFunc(s.spans, func(span storage.Span) bool { return containsKey(span, key) })
	if spanIndex < 0 {
		return fmt.Errorf("snapshot key %x is outside the partition, or out of order", key)
	}
	// A file that covered two spans would overlap the keys of other partitions.
	if s.spans = s.spans[spanIndex:]; spanIndex > 0 || s.fileBytes >= spoolFileBytes && len(s.paths) > 1 {
		if err := s.startFile(); err != nil {
			return err
		}
	}
	if s.copiedBytes += int64(byteCount); len(s.spans) == 1 {
		s.rowBytes += int64(byteCount)
	}
	s.fileBytes += byteCount
	return s.writer.Set(key, value)
}

func (s *spool) addFileChunk(chunk *protocol.FileChunk) (err error) {
	if s.relayedFile == nil {
		if s.relayedFile, err = s.createFile(); err != nil {
			return err
		}
	}
	s.relayedChecksum = crc32.Update(s.relayedChecksum, crc32.IEEETable, chunk.Data)
	s.copiedBytes += int64(len(chunk.Data))
	if _, err = s.relayedFile.Write(chunk.Data); err != nil || chunk.End == nil {
		return err
	}
	if s.relayedChecksum != chunk.End.Checksum {
		return fmt.Errorf("snapshot file has checksum %08x, expected %08x", s.relayedChecksum, chunk.End.Checksum)
	}
	if chunk.End.IsLastFile {
		s.rowBytes = chunk.End.RowBytes
	}
	return s.endFile()
}

func containsKey(span pebble.KeyRange, key []byte) bool {
	return bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0
}

// finish adds the file with the replica's records.
func (s *spool) finish(state *protocol.ReplicaState, applied *protocol.AppliedState) error {
	if err := s.endFile(); err != nil {
		return err
	}
	if s.relay != nil { // Each learner writes its own records.
		s.relay.complete(s.rowBytes)
		s.relay = nil
	}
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

func (s *spool) discard() {
	_ = s.endFile()
	s.store.removeFiles(s.paths)
}

// removeFiles removes the spool files that no ingest has taken. Open removes any that remain.
func (s *Store) removeFiles(paths []string) {
	for _, path := range paths {
		_ = s.config.FS.Remove(path)
	}
}
