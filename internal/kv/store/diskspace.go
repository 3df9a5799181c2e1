package store

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// flushSlackBytes covers a segment of the Raft log and the MANIFEST.
	flushSlackBytes = 16 << 20
	// startBallastBytes covers the MANIFEST, the OPTIONS file and the log records of a start.
	startBallastBytes = 4 << 20
	// Below the floor, rows that a quorum needs may take minAllowanceBytes, or 1/allowanceDivisor of the free space.
	minAllowanceBytes = 1 << 20
	allowanceDivisor  = 4
	// failedWriteTimeout is how long a disk counts as exhausted after it has refused a write. Free space does not show a quota.
	failedWriteTimeout = 5 * time.Second
)

// diskSpace keeps the space that the store needs to delete data: every deletion, and every
// truncation of the log, is preceded by a flush. It is safe for concurrent use.
//
// With a floor of one flush, the free space is used in this order:
//
//   - Below Config.DiskReserveBytes the store is full, and refuses writes as a leader.
//   - Below four floors, or two after the flush of its log, it is exhausted. It deletes its ballast of two floors,
//     which no other program could take, and leaders refuse the writes that they cannot commit without it.
//   - Below one floor, after the flush of its log, it drops the appends that add rows, so that those replicas fall behind.
//     It saves all other entries and votes.
type diskSpace struct {
	lifecycle  *lifecycle
	floorBytes uint64 // Zero without Config.KeepsBallast.

	spareFiles *spareFileFS // Nil without Config.KeepsSpareFiles.

	isExhausted atomic.Bool
	// surplusBytes is what the store could write, at the last update, before it is exhausted.
	surplusBytes atomic.Uint64
	// freeBytes is the free space at the last update, less the rows that were admitted since.
	freeBytes atomic.Int64
	// unflushedBytes estimates what flushes have yet to write: the log's entries at the last update, and the rows admitted since.
	unflushedBytes atomic.Int64
	// allowanceUsedBytes counts the rows that were admitted since the free space fell below the floor.
	allowanceUsedBytes atomic.Int64
	// failedUntil is the end of failedWriteTimeout, since lifecycle.start.
	failedUntil atomic.Int64

	mu                    sync.Mutex
	ballast, startBallast ballast // Guarded by mu.
}

// ballast is a file that only occupies space.
type ballast struct {
	fileSystem vfs.FS
	path       string
	// sizeBytes is zero unless this process has allocated the file. A copy of the directory loses the allocation.
	sizeBytes uint64
}

func (b *ballast) allocate(sizeBytes uint64) error {
	file, err := b.fileSystem.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Preallocate(0, int64(sizeBytes)), file.Close()); err != nil {
		return errors.Join(err, b.release())
	}
	b.sizeBytes = sizeBytes
	return nil
}

func (b *ballast) release() error {
	if err := b.fileSystem.Remove(b.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.sizeBytes = 0
	return nil
}

// checkSpaceForStart writes and deletes a file of startBallastBytes, since the free space does not show a quota.
func checkSpaceForStart(fileSystem vfs.FS, directory string) error {
	path := fileSystem.PathJoin(directory, startBallastFileName)
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data := make([]byte, startBallastBytes)
	_, _ = rand.Read(data) // Never fails. A file system could compress zeros.
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), fileSystem.Remove(path))
}

func (d *diskSpace) initialize(l *lifecycle) {
	d.lifecycle = l
	d.ballast = ballast{fileSystem: l.config.FS, path: l.getPath(ballastFileName)}
	d.startBallast = ballast{fileSystem: l.config.FS, path: l.getPath(startBallastFileName)}
	if l.config.KeepsBallast {
		d.floorBytes = uint64(l.config.getMemTableBytes()) + flushSlackBytes
	}
}

// useSpareFiles replaces the store's file system. Cluster version 4 cannot read padded files.
func (s *Store) useSpareFiles() {
	fileSystem, directory := s.config.FS, s.getPath(tablesDirectoryName)
	s.diskSpace.spareFiles = newSpareFileFS(fileSystem, directory, func() bool {
		usage, err := fileSystem.GetDiskUsage(directory)
		return s.GetClusterVersion() >= clusterversion.V5 && (err == nil && usage.AvailBytes < paddedFileBytes || s.diskSpace.hasFailedWrite())
	})
	s.config.FS = s.diskSpace.spareFiles
}

// releaseBallasts precedes the writes of a start.
func (d *diskSpace) releaseBallasts() error {
	if d.floorBytes == 0 {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return errors.Join(d.ballast.release(), d.startBallast.release())
}

// recordFailedWrite makes the next update release the ballast.
func (d *diskSpace) recordFailedWrite() {
	d.failedUntil.Store(int64(time.Since(d.lifecycle.start) + failedWriteTimeout))
}

func (d *diskSpace) hasFailedWrite() bool {
	return time.Since(d.lifecycle.start) < time.Duration(d.failedUntil.Load())
}

// update adapts the ballasts to the free space of the tables' disk, and reports whether that is exhausted.
func (d *diskSpace) update(availableBytes, unflushedBytes uint64) (isExhausted bool, err error) {
	if d.floorBytes == 0 {
		return false, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	// A part of the start ballast is better than none, since another program may fill the disk again.
	if sizeBytes := min(startBallastBytes, availableBytes/2); sizeBytes > d.startBallast.sizeBytes {
		err = d.startBallast.allocate(sizeBytes)
	}
	totalBytes := availableBytes + d.ballast.sizeBytes
	d.setFreeBytes(availableBytes)
	d.unflushedBytes.Store(int64(unflushedBytes))
	requiredBytes := 2*d.floorBytes + max(2*d.floorBytes, unflushedBytes)
	d.surplusBytes.Store(totalBytes - min(totalBytes, requiredBytes))
	isExhausted = totalBytes < requiredBytes || d.hasFailedWrite()
	if isExhausted && d.ballast.sizeBytes > 0 {
		err = errors.Join(err, d.ballast.release())
	} else if !isExhausted && d.ballast.sizeBytes == 0 && totalBytes >= requiredBytes+d.floorBytes {
		err = errors.Join(err, d.ballast.allocate(2*d.floorBytes))
	}
	if isDiskFullError(err) {
		d.recordFailedWrite()
		isExhausted = true
	}
	d.isExhausted.Store(isExhausted)
	return isExhausted, err
}

func (d *diskSpace) setFreeBytes(freeBytes uint64) {
	if d.freeBytes.Store(int64(freeBytes)); freeBytes >= d.floorBytes {
		d.allowanceUsedBytes.Store(0)
	}
}

// admitRows reports whether an exhausted follower may save rowBytes more. Leaders propose no rows that
// need such a follower, so isNeededForQuorum covers the ones that were proposed before they knew.
func (d *diskSpace) admitRows(rowBytes int64, isNeededForQuorum bool) bool {
	freeBytes := d.freeBytes.Load()
	if !isNeededForQuorum && freeBytes-d.unflushedBytes.Load()-rowBytes < int64(d.floorBytes) {
		return false
	}
	if freeBytes-rowBytes < int64(d.floorBytes) {
		if d.allowanceUsedBytes.Load()+rowBytes > max(minAllowanceBytes, freeBytes/allowanceDivisor) {
			return false
		}
		d.allowanceUsedBytes.Add(rowBytes)
	}
	d.freeBytes.Add(-rowBytes)
	d.unflushedBytes.Add(rowBytes)
	return true
}

// hasSpaceForSnapshot reports whether the store may copy remainingBytes more for notice. A full store
// does so only to restore a quorum, and only if it does not become exhausted.
func (s *Store) hasSpaceForSnapshot(notice *protocol.RaftNotice, remainingBytes uint64) bool {
	d := &s.diskSpace
	return !s.diskFull.Load() || notice.IsNeededForQuorum && !d.isExhausted.Load() && remainingBytes < d.surplusBytes.Load()
}

// admitFollowerWrites implements multiraft.Config.AdmitWrites.
func (s *Store) admitFollowerWrites(writes [][]byte, isNeededForQuorum bool) bool {
	rowBytes := int64(0)
	for _, payload := range writes {
		var request protocol.WriteRequest
		if request.UnmarshalVTUnsafe(payload) != nil || !isAllowedOnFullDisk(&request) {
			rowBytes += int64(len(payload))
		}
	}
	return rowBytes == 0 || s.config.WritesBelowReserve || s.diskSpace.admitRows(rowBytes, isNeededForQuorum)
}
