package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxPausedWait is how long a pause delays writes. Then it refuses them, because a
// write that is unanswered at its router's deadline ends in error 1180.
const maxPausedWait = 300 * time.Millisecond

// writePause keeps all writes of a store out of the logs while a backup pins the rows.
type writePause struct {
	backupID      atomic.Uint64 // Zero unless writes are paused. Written under mu.
	proposedCount atomic.Int64  // Writes that have passed and are not answered.

	mu        sync.Mutex
	startTime time.Time // Guarded by mu.
	writes    []*write  // Guarded by mu.
}

// start returns false if another backup has paused the writes.
func (p *writePause) start(backupID uint64, maxDuration time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.backupID.CompareAndSwap(0, backupID) {
		return false
	}
	p.startTime = time.Now()
	time.AfterFunc(maxDuration, func() { p.end(backupID) })
	time.AfterFunc(maxPausedWait, p.proposeWaitingWrites)
	return true
}

func (p *writePause) end(backupID uint64) {
	p.mu.Lock()
	p.backupID.CompareAndSwap(backupID, 0)
	p.mu.Unlock()
	p.proposeWaitingWrites()
}

func (p *writePause) proposeWaitingWrites() {
	p.mu.Lock()
	writes := p.writes
	p.writes = nil
	p.mu.Unlock()
	for _, w := range writes {
		w.propose()
	}
}

// admitWrite returns false if it has delayed or refused w.
func (p *writePause) admitWrite(w *write) bool {
	if w.hasPassedPause { // It has since waited for the replica's row locks.
		return true
	}
	if p.backupID.Load() != 0 {
		p.mu.Lock()
		isPaused := p.backupID.Load() != 0
		mayWait := time.Since(p.startTime) < maxPausedWait && w.request.QueueTimeoutMs == 0
		if isPaused && mayWait {
			p.writes = append(p.writes, w)
		}
		p.mu.Unlock()
		if isPaused && !mayWait {
			failure := protocol.NewFailure(protocol.FailureCode_OVERLOADED, "writes are paused for a backup")
			w.finish(&protocol.WriteResponse{Failure: failure})
		}
		if isPaused {
			return false
		}
	}
	w.hasPassedPause = true
	p.proposedCount.Add(1)
	return true
}

// finishWrite must be called when w is answered.
func (p *writePause) finishWrite(w *write) {
	if w.hasPassedPause {
		p.proposedCount.Add(-1)
	}
}
