package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// The copies of a hot value's pieces have priority for up to maxCopyPriorityDuration after its split,
	// and until no chunk has been read for copyPriorityTimeout.
	maxCopyPriorityDuration = 1500 * time.Millisecond
	copyPriorityTimeout     = 150 * time.Millisecond
	// minCopyPriorityInterval leaves three quarters of the time to flushes and compactions.
	minCopyPriorityInterval = 4 * maxCopyPriorityDuration
	copyPriorityPoll        = 2 * time.Millisecond
)

// copyPriority gives the spare CPU time of a hot value's stores to the copies that relieve them. The
// value's own writes start a flush and compactions at that very time. It only delays work, and is safe
// for concurrent use. Its times count from lifecycle.start. See journal/step-reaction.md.
type copyPriority struct {
	startTime, endTime atomic.Int64 // Zero before the first split.
}

// start follows the split of a hot value.
func (p *copyPriority) start(now time.Duration) {
	if p.endTime.Load() == 0 || now-time.Duration(p.startTime.Load()) >= minCopyPriorityInterval {
		p.startTime.Store(int64(now))
		p.endTime.Store(int64(now + copyPriorityTimeout))
	}
}

// extend precedes and follows the reading of a chunk.
func (p *copyPriority) extend(now time.Duration) {
	if limit := time.Duration(p.startTime.Load()) + maxCopyPriorityDuration; now < limit && p.endTime.Load() != 0 {
		p.endTime.Store(int64(min(now+copyPriorityTimeout, limit)))
	}
}

func (p *copyPriority) isActive(now time.Duration) bool { return int64(now) < p.endTime.Load() }

// waitWhileCopying returns once the copies have no priority, mustWait returns false, or ctx ends.
func (s *Store) waitWhileCopying(ctx context.Context, mustWait func() bool) {
	for s.copyPriority.isActive(time.Since(s.start)) && mustWait() {
		if wait.Sleep(ctx, copyPriorityPoll) != nil {
			return
		}
	}
}

// delayTableWrite is called by flushes and compactions between two blocks.
func (s *Store) delayTableWrite() {
	s.waitWhileCopying(s.ctx, func() bool { return !s.isPebbleBehind.Load() })
}
