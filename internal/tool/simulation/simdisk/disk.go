// Package simdisk is an in-memory vfs.FS with injected faults, for use inside a
// testing/synctest bubble. It draws from the global math/rand source.
//
// It promises only what POSIX does: a file's data is durable after a sync of the
// file, and its name after a sync of its directory.
package simdisk

import (
	"math/rand/v2"
	"sync"
	"time"
)

// capacityBytes is the reported size of a disk that is not full.
const capacityBytes = 1 << 40

// Faults describes how a disk misbehaves.
type Faults struct {
	// A sync takes between one and two times SyncDelay.
	SyncDelay time.Duration
	// SyncGate, if not nil, also blocks each sync until it is closed.
	SyncGate <-chan struct{}
	// BytesPerSecond, if not zero, limits the writes of all files together.
	BytesPerSecond int
	// SyncErrorRate is the fraction of syncs that fail with EIO. As on Linux, the
	// data stays readable, and a later sync succeeds without writing it.
	SyncErrorRate float64
	// ShouldFailSync, if not nil, selects further syncs that fail in that way.
	ShouldFailSync func() bool
	// IsFull makes every write that extends a file beyond its preallocation fail with ENOSPC.
	IsFull bool
}

// Disk implements vfs.FS. It is safe for concurrent use.
type Disk struct {
	mu     sync.Mutex // Guards the fields below and all inodes.
	root   *inode
	faults Faults
	// idleTime is when the throttled writes so far will have ended.
	idleTime     time.Time
	writtenBytes int
}

// New returns an empty disk.
func New() *Disk { return &Disk{root: newDirectory()} }

// SetFaults applies to operations that start from now on.
func (d *Disk) SetFaults(faults Faults) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults = faults
}

// CloneAfterPowerLoss returns the disk as it would be if the power failed now.
// Unsynced sectors survive with probability survivalRate.
func (d *Disk) CloneAfterPowerLoss(survivalRate float64) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{root: d.root.cloneDurable(survivalRate, map[*inode]*inode{}), faults: d.faults}
}

// Damage flips one random bit of a random non-empty file whose path passes
// isCandidate, or truncates that file. It returns the path, or "" if there is none.
func (d *Disk) Damage(isCandidate func(path string) bool, shouldTruncate bool) (damagedPath string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var chosen *inode
	candidateCount := 0
	d.root.visitFiles("", func(path string, file *inode) {
		if len(file.data) > 0 && isCandidate(path) {
			if candidateCount++; rand.IntN(candidateCount) == 0 {
				chosen, damagedPath = file, path
			}
		}
	})
	if chosen == nil {
		return ""
	}
	if offset := rand.IntN(len(chosen.data)); shouldTruncate {
		chosen.data = chosen.data[:offset]
	} else {
		chosen.data[offset] ^= 1 << rand.IntN(8)
	}
	chosen.durableData, chosen.dirtyStart, chosen.dirtyEnd = nil, 0, len(chosen.data)
	chosen.sync()
	return damagedPath
}

// GetUsedBytes returns the total size of the files whose paths pass isCounted.
func (d *Disk) GetUsedBytes(isCounted func(path string) bool) (usedBytes uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.root.visitFiles("", func(path string, file *inode) {
		if isCounted(path) {
			usedBytes += uint64(len(file.data))
		}
	})
	return usedBytes
}

// GetWrittenBytes returns the total of all writes to d.
func (d *Disk) GetWrittenBytes() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.writtenBytes
}
