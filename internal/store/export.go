package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/statemachine"
)

// exportIdleTimeout frees the pins of a backup whose client has died. They keep
// obsolete tables on disk.
const exportIdleTimeout = time.Minute

// exports holds the rows that replicas have pinned for backups. Pins are not
// persisted: a backup falls back on the other replicas after a restart.
type exports struct {
	mu      sync.Mutex
	backups map[uint64]*pinnedBackup // By backup id. Guarded by mu, with their fields.
}

type pinnedBackup struct {
	lastUse time.Time
	pins    map[pinID]*pin
}

type pinID struct{ partitionID, generation uint64 }

// pin is a replica's state under a barrier.
type pin struct {
	snapshot       *pebble.EventuallyFileOnlySnapshot
	plan           statemachine.ExportPlan
	referenceCount atomic.Int64
}

func (p *pin) release() {
	if p.referenceCount.Add(-1) == 0 {
		_ = p.snapshot.Close() // Only releases references.
	}
}

// pinForBackup pins the replica's rows if a barrier holds its writes. It runs on
// the applier after a commit.
func (r *replica) pinForBackup() {
	backupID := r.machine.GetHeldBackupID()
	if backupID == 0 {
		return
	}
	partition, e := r.getPartition(), &r.store.exports
	id := pinID{partition.PartitionId, partition.Generation}
	if existing := e.acquirePin(backupID, id); existing != nil {
		existing.release()
		return
	}
	added := &pin{snapshot: r.store.db.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{getRowSpan(partition)}), plan: r.machine.PlanExport(partition)}
	added.referenceCount.Store(1)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.backups == nil {
		e.backups = map[uint64]*pinnedBackup{}
	}
	if e.backups[backupID] == nil {
		e.backups[backupID] = &pinnedBackup{lastUse: time.Now(), pins: map[pinID]*pin{}}
	}
	e.backups[backupID].pins[id] = added
}

// acquirePin keeps the backup alive and returns its pin, or nil. The caller releases the pin.
func (e *exports) acquirePin(backupID uint64, id pinID) *pin {
	e.mu.Lock()
	defer e.mu.Unlock()
	backup := e.backups[backupID]
	if backup == nil {
		return nil
	}
	backup.lastUse = time.Now()
	found := backup.pins[id]
	if found != nil {
		found.referenceCount.Add(1)
	}
	return found
}

func (e *exports) closeIdle(timeout time.Duration) {
	e.closeBackups(func(_ uint64, backup *pinnedBackup) bool { return time.Since(backup.lastUse) >= timeout })
}

func (e *exports) closeBackups(isSelected func(id uint64, backup *pinnedBackup) bool) {
	var closed []*pinnedBackup
	e.mu.Lock()
	for id, backup := range e.backups {
		if isSelected(id, backup) {
			closed = append(closed, backup)
			delete(e.backups, id)
		}
	}
	e.mu.Unlock()
	for _, backup := range closed {
		for _, p := range backup.pins {
			p.release()
		}
	}
}

func (s *Store) serveExport(_ context.Context, request *protocol.ExportRequest) (*protocol.ExportResponse, error) {
	if request.IsFinished {
		s.exports.closeBackups(func(id uint64, _ *pinnedBackup) bool { return id == request.BackupId })
	}
	found := s.exports.acquirePin(request.BackupId, pinID{request.PartitionId, request.Generation})
	if found != nil {
		defer found.release()
		return found.plan.ReadPage(found.snapshot, request)
	}
	if request.PartitionId != 0 {
		return nil, fmt.Errorf("store %d has no snapshot of partition %d for backup %d", s.config.Identity.StoreId, request.PartitionId, request.BackupId)
	}
	return &protocol.ExportResponse{}, nil
}
