package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	segmentSuffix     = ".segment"
	temporaryFileName = "segment.tmp"
	// Segments double from initialSegmentBytes, which keeps a small store small.
	initialSegmentBytes = 256 << 10
	// maxSpareSegments covers the segments that one truncation of a busy store
	// releases, so that none has to be written with zeros again.
	maxSpareSegments = 16
	zeroChunkBytes   = 1 << 20

	writeCategory vfs.DiskWriteCategory = "raft-log"
)

// segmentDirectory creates, recycles and removes segment files.
type segmentDirectory struct {
	options   Options
	diskBytes atomic.Int64

	mu     sync.Mutex
	spares []spareFile // Released segments in ascending size. Guarded by mu.
}

type spareFile struct {
	path string
	size int64
}

func (d *segmentDirectory) getPath(sequence uint32) string {
	return d.options.FS.PathJoin(d.options.Directory, fmt.Sprintf("%010d%s", sequence, segmentSuffix))
}

func (d *segmentDirectory) getSummaryPath(sequence uint32) string {
	return d.options.FS.PathJoin(d.options.Directory, fmt.Sprintf("%010d%s", sequence, summarySuffix))
}

func (d *segmentDirectory) getTemporaryPath() string {
	return d.options.FS.PathJoin(d.options.Directory, temporaryFileName)
}

// listSequences creates the directory if needed and returns the sequence
// numbers of its segments in ascending order.
func (d *segmentDirectory) listSequences() ([]uint32, error) {
	if err := d.createDirectory(d.options.Directory); err != nil {
		return nil, err
	}
	if err := d.options.FS.Remove(d.getTemporaryPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// An earlier process may have died between a rename and its sync.
	if err := osutil.SyncDirectory(d.options.FS, d.options.Directory); err != nil {
		return nil, err
	}
	return d.listFiles(segmentSuffix)
}

// listFiles returns the sequence numbers of the files with suffix in ascending order.
func (d *segmentDirectory) listFiles(suffix string) ([]uint32, error) {
	names, err := d.options.FS.List(d.options.Directory)
	var sequences []uint32
	for _, name := range names {
		number, hasSuffix := strings.CutSuffix(name, suffix)
		if sequence, parseErr := strconv.ParseUint(number, 10, 32); hasSuffix && parseErr == nil {
			sequences = append(sequences, uint32(sequence))
		}
	}
	slices.Sort(sequences)
	return sequences, err
}

// createDirectory durably creates path and its missing ancestors.
func (d *segmentDirectory) createDirectory(path string) error {
	parent := d.options.FS.PathDir(path)
	if _, err := d.options.FS.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := d.createDirectory(parent); err != nil {
			return err
		}
	}
	if err := d.options.FS.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return osutil.SyncDirectory(d.options.FS, parent)
}

// prepareSegment durably creates an empty segment that is about twice
// previousSize, up to SegmentBytes. On a full disk it accepts any spare file.
func (d *segmentDirectory) prepareSegment(sequence uint32, previousSize int64) (*segment, error) {
	size := min(max(2*previousSize, initialSegmentBytes, roundUpToBlock(d.options.InitialSegmentBytes)), d.options.SegmentBytes)
	if spare, isFound := d.takeSpare(size); isFound {
		return d.installSegment(spare, sequence)
	}
	created := spareFile{path: d.getTemporaryPath(), size: size}
	if err := d.writeZeros(created.path, 0, size); err != nil {
		_ = d.options.FS.Remove(created.path) // The next attempt overwrites a file that remains.
		if spare, isFound := d.takeSpare(0); isFound {
			return d.installSegment(spare, sequence)
		}
		return nil, err
	}
	if err := d.removeSpares(func(spare spareFile, _ int) bool { return spare.size < size }); err != nil {
		return nil, err
	}
	return d.installSegment(created, sequence)
}

// writeZeros allocates and syncs the range [start, end) of a file. It returns
// ErrDiskFull if there is no space.
func (d *segmentDirectory) writeZeros(path string, start, end int64) error {
	err := d.updateFile(path, func(file vfs.File) error {
		zeros := allocateAligned(min(end-start, zeroChunkBytes))
		enableDirectIO(file)
		for offset := start; offset < end; offset += zeroChunkBytes {
			if _, err := file.WriteAt(zeros[:min(end-offset, zeroChunkBytes)], offset); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: allocate %d bytes for the raft log: %w; not applied, free disk space and retry", ErrDiskFull, end-start, err)
	}
	if err == nil {
		d.diskBytes.Add(end - start)
	}
	return err
}

func (d *segmentDirectory) updateFile(path string, update func(vfs.File) error) error {
	file, err := d.options.FS.OpenReadWrite(path, writeCategory)
	if err != nil {
		return err
	}
	if err = update(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// installSegment syncs the new header before the rename, so a file that has a
// live sequence number always has a valid header.
func (d *segmentDirectory) installSegment(spare spareFile, sequence uint32) (*segment, error) {
	s := newSegment(sequence, spare.size)
	err := d.updateFile(spare.path, func(file vfs.File) error {
		_, err := file.WriteAt(s.encodeHeader(), 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := d.options.FS.Rename(spare.path, d.getPath(sequence)); err != nil {
		return nil, err
	}
	if err := osutil.SyncDirectory(d.options.FS, d.options.Directory); err != nil {
		return nil, err
	}
	if s.file, err = d.options.FS.Open(d.getPath(sequence)); err != nil {
		return nil, err
	}
	return s, nil
}

// takeSpare returns the largest spare file if it has at least minSize bytes.
func (d *segmentDirectory) takeSpare(minSize int64) (spareFile, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := len(d.spares) - 1
	if last < 0 || d.spares[last].size < minSize {
		return spareFile{}, false
	}
	spare := d.spares[last]
	d.spares = d.spares[:last]
	return spare, true
}

// releaseSegment keeps an unused segment file for recycling, or removes it.
func (d *segmentDirectory) releaseSegment(sequence uint32, size int64) error {
	released := spareFile{path: d.getPath(sequence), size: size}
	if size < minSegmentBytes || size%blockBytes != 0 || size > 2*d.options.SegmentBytes {
		return d.removeFile(released)
	}
	d.mu.Lock()
	d.spares = append(d.spares, released)
	slices.SortStableFunc(d.spares, func(a, b spareFile) int { return cmp.Compare(a.size, b.size) })
	d.mu.Unlock()
	return d.removeSpares(func(_ spareFile, spareCount int) bool { return spareCount > maxSpareSegments })
}

// removeSpares removes the smallest spare file for as long as isExcess holds.
func (d *segmentDirectory) removeSpares(isExcess func(smallest spareFile, spareCount int) bool) error {
	for {
		d.mu.Lock()
		if len(d.spares) == 0 || !isExcess(d.spares[0], len(d.spares)) {
			d.mu.Unlock()
			return nil
		}
		smallest := d.spares[0]
		d.spares = d.spares[1:]
		d.mu.Unlock()
		if err := d.removeFile(smallest); err != nil {
			return err
		}
	}
}

func (d *segmentDirectory) removeFile(file spareFile) error {
	d.diskBytes.Add(-file.size)
	return d.options.FS.Remove(file.path)
}
