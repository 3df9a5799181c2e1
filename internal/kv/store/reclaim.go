package store

import (
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	reclaimInterval = 3 * time.Second
	// A partition is compacted once its deleted rows amount to minReclaimBytes and
	// to 1/reclaimDivisor of its live rows, which bounds the rewriting per deleted byte.
	minReclaimBytes = 1 << 20
	reclaimDivisor  = 3
)

// runReclaimer frees the disk space of deleted rows once the deletions pause.
// Pebble compacts in response to writes, so by itself a quiet store would keep a
// truncated table for good.
func (s *Store) runReclaimer() {
	var candidates map[*replica]int64
	for wait.Sleep(s.ctx, reclaimInterval) == nil {
		previous := candidates
		candidates = map[*replica]int64{}
		for _, r := range s.replicas.list() {
			deletedBytes := r.deletedBytes.Load()
			if deletedBytes < max(minReclaimBytes, r.sizeBytes.Load()/reclaimDivisor) {
				continue
			}
			if deletedBytes != previous[r] {
				candidates[r] = deletedBytes
				continue
			}
			removeWaiter := s.tableWrites.addWaiter()
			err := s.db.Compact(s.ctx, r.start, r.getPartition().End, false)
			removeWaiter()
			if errors.Is(err, errCompactionSuspended) || s.ctx.Err() != nil {
				continue
			}
			// The next applied entry saves the count. A restart before that repeats the compaction, which leaves the last level as it is.
			if r.deletedBytes.Add(-deletedBytes); err != nil {
				s.logger.Warn("cannot compact deleted rows", "partition", r.id, "error", err)
			}
		}
	}
}
