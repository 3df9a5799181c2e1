package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxVerifyDuration is when a request stops opening further table files, so that it ends within the caller's timeout.
const maxVerifyDuration = time.Second

// verifyTableFiles verifies the block checksums of the live table files whose numbers are below endNumber,
// without the block cache. It goes in descending order, so that new files cannot prolong a check.
func (s *Store) verifyTableFiles(ctx context.Context, endNumber uint64, maxDuration time.Duration) (*protocol.InspectResponse, error) {
	numbers, err := s.listTableFileNumbers()
	if err != nil {
		return nil, err
	}
	fileCount, _ := slices.BinarySearch(numbers, endNumber)
	response := &protocol.InspectResponse{StoreId: s.config.Identity.StoreId}
	options, start := s.buildPebbleOptions().MakeReaderOptions(), time.Now()
	for _, number := range slices.Backward(numbers[:fileCount]) {
		path := s.config.FS.PathJoin(s.getPath(tablesDirectoryName), fmt.Sprintf("%06d.sst", number))
		err := s.verifyTableFile(ctx, path, options)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil {
			if liveNumbers, listErr := s.listTableFileNumbers(); listErr == nil && !slices.Contains(liveNumbers, number) {
				continue // A compaction has deleted the file, or reused it; see spareFileFS.
			}
		}
		if err != nil {
			err = fmt.Errorf("table file %s is unreadable: %w", path, err)
			// A sole voter keeps running: its cache may hold the last intact copy of the block, which a backup can still read.
			if (pebble.IsCorruptionError(err) || findUnreadableTable(err) != "") && !s.hasFile(soleVoterFileName) {
				s.fail(err)
			}
			response.FileError = err.Error()
			break
		}
		if time.Since(start) >= maxDuration {
			response.NextEndFileNumber = number
			break
		}
	}
	return response, nil
}

// listTableFileNumbers returns the numbers of the live table files in ascending order.
func (e *engine) listTableFileNumbers() (numbers []uint64, err error) {
	levels, err := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		numbers = append(numbers, uint64(table.BackingSSTNum))
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

func (e *engine) verifyTableFile(ctx context.Context, path string, options sstable.ReaderOptions) error {
	file, err := e.config.FS.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(&pacedReader{File: file, ctx: ctx, task: e.cpu.NewTask(cpushare.Interactive)})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options)
	if err != nil {
		_ = readable.Close() // The file was only read.
		return err
	}
	defer func() { _ = reader.Close() }()
	if err := reader.ValidateBlockChecksums(); err != nil {
		return err
	}
	return verifyValueBlocks(ctx, reader)
}

// verifyValueBlocks covers what ValidateBlockChecksums skips: the older versions of keys, which snapshots read.
// There are no blob files, which need a FormatMajorVersion of at least pebble.FormatValueSeparation.
func verifyValueBlocks(ctx context.Context, reader *sstable.Reader) error {
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	skipMetadata := func(*block.Metadata, []byte) error { return nil }
	for _, handle := range layout.ValueBlock {
		buffer, err := reader.BlockReader().Read(ctx, block.NoReadEnv, nil, handle, blockkind.SSTableValue, skipMetadata)
		if err != nil {
			return err
		}
		buffer.Release()
	}
	return nil
}

// pacedReader yields between its reads, and fails them once ctx ends.
type pacedReader struct {
	vfs.File
	ctx  context.Context
	task cpushare.Task
}

func (r *pacedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	r.task.Checkpoint()
	return r.File.ReadAt(buffer, offset)
}
