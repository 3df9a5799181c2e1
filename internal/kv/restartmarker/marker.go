// Package restartmarker lets a store prove that its disk is the one that its previous
// process left, without a clock.
//
// A Marker is a small file in memory, outside the data directory. It survives the process
// but not the kernel, and no restore of a disk includes it. It holds the number of the last
// synced record of the Raft log, the replicas whose logs are complete, and the lineages and
// process numbers of the store's peers.
//
// A lineage is a sequence of starts of which each has found the disk that the previous one
// left. The marker cannot know of a start on another machine, so a replica also needs its
// peers to confirm that they have seen no other lineage. See journal/restart-marker.md.
//
// From Begin on, all methods but ChooseIncarnation are safe for concurrent use.
// A change is in the file when its method returns.
package restartmarker

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// LogPosition identifies a state of the Raft log.
type LogPosition struct {
	// Incarnation differs for each start. Without it, an old copy of the log could grow
	// past RecordNumber and pass as current.
	Incarnation  uint64
	RecordNumber uint64
}

// Replica describes a replica whose log holds every vote and acknowledgement that it has given.
type Replica struct {
	ReplicaID uint64
	// FloorTerm is the highest term in which an earlier lineage may have voted.
	FloorTerm uint64
	// The children of splits above InheritIndex have never run.
	InheritIndex uint64
}

// Marker is the marker of one store.
type Marker struct {
	fileSystem vfs.FS
	path       string

	mu       sync.Mutex // Guards the fields below.
	file     vfs.File   // Nil if the marker ends with the process.
	hasBegun bool
	header   header
	replicas map[uint64]Replica // By partition id.
	peers    map[uint64]uint64  // Lineage ids by store id.
	slots    slotTable
}

// NewVolatile returns a marker without a file, which proves nothing to the next start.
func NewVolatile() *Marker {
	m := &Marker{}
	m.clear()
	return m
}

func (m *Marker) clear() {
	m.header, m.replicas, m.peers = header{}, map[uint64]Replica{}, map[uint64]uint64{}
	m.slots = slotTable{indexes: map[slotKey]int{}}
}

// Open reads and locks the marker of identity in location, or creates an empty one.
func Open(location Location, identity *protocol.StoreIdentity) (*Marker, error) {
	binding := fnv.New64a()
	fmt.Fprintln(binding, formatVersion, identity.Address, location.BootID)
	name := fmt.Sprintf("%016x-%d-%016x", identity.ClusterId, identity.StoreId, binding.Sum64())
	m := NewVolatile()
	m.fileSystem, m.path = location.FS, location.FS.PathJoin(location.Directory, name)
	file, err := location.FS.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if err := unix.Flock(int(descriptor), unix.LOCK_EX|unix.LOCK_NB); err != nil {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", m.path, err), file.Close())
		}
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m.file = file
	m.decodeContent(content)
	return m, nil
}

// Close releases the file and leaves it for the next start.
func (m *Marker) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}

// GetPath returns the path of the file, which is empty for a volatile marker.
func (m *Marker) GetPath() string { return m.path }

// pendingStoreID is reserved. Its peer slot holds the last result of ChooseIncarnation for a current log.
const pendingStoreID = math.MaxUint64

// isCurrent reports whether a log at found has every record of the lineage. A crash between a sync and
// SetRecordNumber leaves it ahead of the marker, and one before Begin leaves it with the pending incarnation.
//
// Invariant: no two starts share an incarnation, and a process sends nothing before Begin.
func (m *Marker) isCurrent(found LogPosition) bool {
	marked := m.header.position
	return marked.Incarnation != 0 && found.Incarnation != 0 && found.RecordNumber >= marked.RecordNumber &&
		(found.Incarnation == marked.Incarnation || found.Incarnation == m.peers[pendingStoreID])
}

// ChooseIncarnation returns the nonzero incarnation of a start that found the log at found.
// If that log is current, the marker accepts both its incarnation and the result until Begin.
func (m *Marker) ChooseIncarnation(found LogPosition) uint64 {
	incarnation := rand.Uint64() | 1
	if m.isCurrent(found) {
		m.header.position.Incarnation = found.Incarnation
		m.writeHeader()
		m.SetPeerLineage(pendingStoreID, incarnation)
	}
	return incarnation
}

// Begin records a start that found the log at found, and has since saved started.Incarnation in
// it. It reports whether the lineage continues. Otherwise it forgets all replicas and lineages.
func (m *Marker) Begin(found, started LogPosition) (isCurrent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	marked := m.header.position
	if isCurrent = m.isCurrent(found); !isCurrent {
		m.writeAt(make([]byte, slotBytes*(1+m.slots.count)), 0)
		// Record numbers continue across starts, so a shorter log is an old copy whichever start wrote it.
		syncedNumber := max(marked.RecordNumber, m.header.lostRecordNumber)
		peers := m.peers
		m.clear()
		for _, id := range slices.Sorted(maps.Keys(peers)) {
			if isProcessSlot(id) {
				m.setPeerSlot(id, peers[id])
			}
		}
		m.header.lineageID = rand.Uint64() | 1
		if found.RecordNumber < syncedNumber {
			m.header.lostRecordNumber = syncedNumber
		}
	}
	m.header.position, m.hasBegun = started, true
	m.writeHeader()
	return isCurrent
}

// SetRecordNumber must be called after a record is synced, and before anything that depends on
// that record leaves the process. It has no effect before Begin.
func (m *Marker) SetRecordNumber(number uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hasBegun {
		m.header.position.RecordNumber = number
		m.writeHeader()
	}
}

// GetLineageID returns the nonzero id of the store's lineage.
func (m *Marker) GetLineageID() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.header.lineageID
}

// HasLostRecords reports whether the lineage began with a log that lacked synced records.
func (m *Marker) HasLostRecords() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.header.lostRecordNumber != 0
}

// ListPartitionIDs returns the partitions that have a Replica, in ascending order.
func (m *Marker) ListPartitionIDs() []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.replicas))
}

// GetReplica returns the Replica of a partition, or the zero value.
func (m *Marker) GetReplica(partitionID uint64) Replica {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.replicas[partitionID]
}

// SetReplica replaces the Replica of a partition. The zero value deletes it.
func (m *Marker) SetReplica(partitionID uint64, replica Replica) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if setValue(m.replicas, partitionID, replica) {
		m.writeSlot(slotKey{id: partitionID}, [3]uint64{replica.ReplicaID, replica.FloorTerm, replica.InheritIndex})
	}
}

// GetPeerLineage returns the lineage id recorded for a store, or 0.
func (m *Marker) GetPeerLineage(storeID uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peers[storeID]
}

// SetPeerLineage replaces the lineage id of a store. Zero deletes it.
func (m *Marker) SetPeerLineage(storeID, lineageID uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.setPeerSlot(storeID, lineageID)
}

func (m *Marker) setPeerSlot(id, value uint64) {
	if setValue(m.peers, id, value) {
		m.writeSlot(slotKey{id: id, isPeer: true}, [3]uint64{1: value})
	}
}

// firstProcessSlotID plus a store id is the reserved id whose peer slot holds a process number. No real id has a bit of the top byte.
const firstProcessSlotID = 1 << 63

func isProcessSlot(id uint64) bool { return id >= firstProcessSlotID && id != pendingStoreID }

// GetProcessNumbers returns the last SetProcessNumber of each store id.
func (m *Marker) GetProcessNumbers() map[uint64]uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	numbers := map[uint64]uint64{}
	for id, number := range m.peers {
		if isProcessSlot(id) {
			numbers[id-firstProcessSlotID] = number
		}
	}
	return numbers
}

// SetProcessNumber records the highest known process number of a store. It outlives the lineage.
func (m *Marker) SetProcessNumber(storeID, number uint64) {
	m.SetPeerLineage(firstProcessSlotID+storeID, number)
}

// setValue stores value, or deletes key if it is zero, and reports whether values changed.
func setValue[V comparable](values map[uint64]V, key uint64, value V) bool {
	var zero V
	if values[key] == value {
		return false
	}
	if values[key] = value; value == zero {
		delete(values, key)
	}
	return true
}

// writeAt deletes the file if a write fails, since an outdated marker would accept an old disk.
func (m *Marker) writeAt(data []byte, offset int) {
	if m.file == nil {
		return
	}
	if _, err := m.file.WriteAt(data, int64(offset)); err != nil {
		if removeErr := m.fileSystem.Remove(m.path); removeErr != nil && !errors.Is(removeErr, fs.ErrNotExist) {
			panic(fmt.Errorf("the restart marker can be neither updated nor deleted: %w", errors.Join(err, removeErr)))
		}
		_ = m.file.Close() // The file is deleted.
		m.file = nil
	}
}
