// Package raftlog stores the Raft logs and hard states of all groups of a store
// in one sequence of segment files, so that one sync covers every group.
//
// A Batch is atomic, and is durable before it becomes visible. Open discards a
// torn last write and reports damage to any earlier or sealed write as ErrCorrupt.
// In a long log, ReadEntries may be the first to report it; see summary.go.
//
// Segments are written with zeros before use and recycled afterwards, so a sync
// changes no file system metadata. A background goroutine releases the oldest
// segment after it copies the remaining live data forward. Callers only
// truncate and drop groups.
//
// All methods are safe for concurrent use. Readers never wait for a write's I/O.
package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
)

const (
	defaultSegmentBytes = 16 << 20
	minSegmentBytes     = 4 * blockBytes
	maxSegmentBytes     = 1 << 30
)

var (
	// ErrCorrupt reports damage that a crash cannot explain.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrDiskFull reports a Write that changed nothing and may be retried.
	ErrDiskFull = errors.New("disk is full")

	errClosed = errors.New("raft log is closed")
)

// HardState is the persistent state of a Raft replica besides its entries.
type HardState struct{ Term, Vote, Commit uint64 }

// GroupState describes a group whose entries are (BaseIndex, LastIndex].
type GroupState struct {
	ReplicaID           uint64
	HardState           HardState
	BaseIndex, BaseTerm uint64
	LastIndex, LastTerm uint64
}

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string // Created if it does not exist. Holds no other files.
	// SegmentBytes is the size to which segments grow; 0 selects 16 MiB.
	SegmentBytes int64
	// InitialSegmentBytes is the size from which segments double; 0 selects 256 KiB. On a full disk, a record must fit into half a segment.
	InitialSegmentBytes int64
	// PreparesEarly allocates the next segment with the first write to the current one. On a full disk, two segments can be recycled.
	PreparesEarly bool
	// OnSync, if set, receives the number of each record after its sync and before its Write returns.
	OnSync func(recordNumber uint64)
}

// Log is an open Raft log.
type Log struct {
	directory     *segmentDirectory
	wakeReclaimer chan struct{}
	closed        chan struct{}
	background    sync.WaitGroup

	recoveredRecordNumber uint64 // Immutable after Open.
	syncedRecordNumber    atomic.Uint64

	// writeLock is a semaphore of capacity 1 that guards writer. Unlike a
	// sync.Mutex, it may be held across I/O in a synctest bubble.
	writeLock chan struct{}
	writer    writer

	// Changes to the fields below need writeLock and mu. Reads need either.
	mu        sync.RWMutex
	groups    map[uint64]*group
	segments  []*segment // Consecutive sequence numbers; the last receives writes.
	liveBytes uint64     // Encoded size of all live entries.
	usedBytes uint64     // Size of all records in segments.
}

// Open recovers the log in options.Directory, or creates an empty one.
func Open(options Options) (*Log, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = defaultSegmentBytes
	}
	if options.SegmentBytes < 0 || options.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("open raft log: SegmentBytes is %d, expected at most %d", options.SegmentBytes, maxSegmentBytes)
	}
	options.SegmentBytes = max(roundUpToBlock(options.SegmentBytes), minSegmentBytes)
	l := &Log{
		directory:     &segmentDirectory{options: options},
		wakeReclaimer: make(chan struct{}, 1),
		closed:        make(chan struct{}),
		writeLock:     make(chan struct{}, 1),
		groups:        map[uint64]*group{},
	}
	err := l.recoverSegments()
	if err == nil {
		if err = l.openSeal(); errors.Is(err, ErrDiskFull) {
			err = nil // The log must open to free space.
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log %s: %w", options.Directory, err), l.closeFiles())
	}
	l.background.Go(l.runReclaimer)
	return l, nil
}

// Close stops background work and closes the files. No other call may be in
// progress or follow.
func (l *Log) Close() error {
	l.lockWriter()
	err := l.writeSeal()
	l.writer.failure = errClosed
	l.unlockWriter()
	close(l.closed)
	l.background.Wait()
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() error {
	l.collectNextSegment()
	errs := []error{l.writer.closeFiles()}
	for _, segment := range l.segments {
		errs = append(errs, segment.file.Close())
	}
	return errors.Join(errs...)
}

// GetState returns the state of a group, or false if the group does not exist.
func (l *Log) GetState(groupID uint64) (GroupState, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if g := l.groups[groupID]; g != nil {
		return g.GroupState, true
	}
	return GroupState{}, false
}

// ListGroups returns the ids of all groups in ascending order.
func (l *Log) ListGroups() []uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.groups)), func(id uint64) bool { return id >= firstReservedGroupID })
}

// GetTerm returns the term at an index in [BaseIndex, LastIndex]. It returns
// raft.ErrCompacted below that range, and raft.ErrUnavailable above it or for an
// unknown group.
func (l *Log) GetTerm(groupID, index uint64) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch g := l.groups[groupID]; {
	case g == nil || index > g.LastIndex:
		return 0, raft.ErrUnavailable
	case index < g.BaseIndex:
		return 0, raft.ErrCompacted
	default:
		return g.getTerm(index), nil
	}
}

// GetBytesAfter returns the total size of Data in the entries above index.
func (l *Log) GetBytesAfter(groupID, index uint64) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	g := l.groups[groupID]
	if g == nil || index >= g.LastIndex {
		return 0
	}
	return g.getCumulativeBytes(g.LastIndex) - g.getCumulativeBytes(max(index, g.BaseIndex))
}

// GetUsage returns the size of the live entries and the size of all files.
func (l *Log) GetUsage() (liveBytes, diskBytes uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.liveBytes, uint64(l.directory.diskBytes.Load())
}

// RemoveSpareFiles deletes all but one of the files that are kept for recycling.
func (l *Log) RemoveSpareFiles() error {
	return l.directory.removeSpares(func(_ spareFile, spareCount int) bool { return spareCount > 1 })
}
