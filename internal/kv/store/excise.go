package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// exciseGuard keeps the closing of snapshots apart from excises. A flush skips a Pebble
// snapshot whose Close has begun, and an excise of its span panics until that Close has ended.
type exciseGuard struct {
	mu           sync.Mutex
	runningCount int                                  // Of excises. Guarded by mu.
	deferred     []*pebble.EventuallyFileOnlySnapshot // To close after them. Guarded by mu.
}

// spanSnapshot stays whole when a span is excised, and does not keep compactions from
// dropping overwritten rows.
type spanSnapshot struct {
	*pebble.EventuallyFileOnlySnapshot
	guard *exciseGuard
}

func (e *engine) openSnapshot(spans []pebble.KeyRange) *spanSnapshot {
	return &spanSnapshot{e.db.NewEventuallyFileOnlySnapshot(spans), &e.excises}
}

// Close releases the snapshot, at the latest when no excise runs.
func (s *spanSnapshot) Close() error {
	s.guard.mu.Lock()
	defer s.guard.mu.Unlock()
	if s.guard.runningCount > 0 {
		s.guard.deferred = append(s.guard.deferred, s.EventuallyFileOnlySnapshot)
		return nil
	}
	return s.EventuallyFileOnlySnapshot.Close()
}

// runExcise calls excise, while no snapshot is being closed.
func (g *exciseGuard) runExcise(excise func() error) error {
	g.mu.Lock()
	g.runningCount++
	g.mu.Unlock()
	err := excise()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.runningCount--; g.runningCount == 0 {
		for _, snapshot := range g.deferred {
			_ = snapshot.Close() // Only releases references.
		}
		g.deferred = nil
	}
	return err
}
