package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// exportIdleTimeout frees the pin of a backup whose client has died. It keeps
// obsolete tables on disk.
const exportIdleTimeout = time.Minute

// exports holds the rows that the store has pinned for backups. Pins are not
// persisted: a backup falls back on the other replicas after a restart.
type exports struct {
	engine   *engine
	replicas *replicaSet
	node     *multiraft.Node
	pause    writePause
	queries  queryPins

	mu   sync.Mutex
	pins map[uint64]*pin // By backup id. Guarded by mu.
}

// pin is the state of all replicas of the store at one moment.
type pin struct {
	snapshot       *spanSnapshot
	replicas       []*protocol.PinnedReplica          // In key order.
	plans          map[uint64]statemachine.ExportPlan // By partition id.
	referenceCount atomic.Int64
	lastUse        time.Time // Guarded by exports.mu.
}

func (p *pin) release() {
	if p.referenceCount.Add(-1) == 0 {
		_ = p.snapshot.Close() // Only releases references.
	}
}

// addPin replaces any pin of the backup.
func (e *exports) addPin(backupID uint64, added *pin) {
	added.lastUse = time.Now()
	added.referenceCount.Store(1)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.pins == nil {
		e.pins = map[uint64]*pin{}
	}
	if replaced := e.pins[backupID]; replaced != nil {
		replaced.release()
	}
	e.pins[backupID] = added
}

// acquirePin keeps the backup's pin alive and returns it, or nil. The caller releases the pin.
func (e *exports) acquirePin(backupID uint64) *pin {
	e.mu.Lock()
	defer e.mu.Unlock()
	found := e.pins[backupID]
	if found != nil {
		found.lastUse = time.Now()
		found.referenceCount.Add(1)
	}
	return found
}

func (e *exports) closeIdle(timeout time.Duration) {
	e.queries.closeIdle(timeout)
	e.closePins(func(_ uint64, p *pin) bool { return time.Since(p.lastUse) >= timeout })
}

func (e *exports) closePins(isSelected func(backupID uint64, p *pin) bool) {
	var closed []*pin
	e.mu.Lock()
	for id, p := range e.pins {
		if isSelected(id, p) {
			closed = append(closed, p)
			delete(e.pins, id)
		}
	}
	e.mu.Unlock()
	for _, p := range closed {
		p.release()
	}
}

func (e *exports) serveExport(ctx context.Context, request *protocol.ExportRequest) (*protocol.ExportResponse, error) {
	if request.IsFinished {
		e.closePins(func(id uint64, _ *pin) bool { return id == request.BackupId })
	}
	if found := e.acquirePin(request.BackupId); found != nil {
		defer found.release()
		if plan, isPinned := found.plans[request.PartitionId]; isPinned {
			defer e.engine.pacer.startPage()(ctx)
			task := e.engine.cpu.NewTask(cpushare.Interactive)
			return plan.ReadPage(found.snapshot, request, func() { task.CountSteps(1) })
		}
	}
	if request.PartitionId != 0 {
		return nil, fmt.Errorf("store %d has no snapshot of partition %d for backup %d",
			e.engine.config.Identity.StoreId, request.PartitionId, request.BackupId)
	}
	return &protocol.ExportResponse{}, nil
}
