package sqlengine

import (
	"math/rand/v2"
	"time"
)

const maxConflictBackoff = 250 * time.Millisecond

// conflictBackoff delays the transaction that follows a conflict. Clients retry at
// once, and transactions that all conflict then spend the stores' time on work
// of which only one can commit. See journal/conflict-backoff.md.
type conflictBackoff struct {
	startTime     time.Time // Of the latest transaction.
	conflictCount int       // Consecutive.
	// resumeTime is absolute, so that a client's own backoff counts towards it.
	resumeTime time.Time
}

// waitToStart returns when the next transaction may start.
func (b *conflictBackoff) waitToStart() {
	if b.conflictCount > 0 {
		time.Sleep(time.Until(b.resumeTime))
	}
	b.startTime = time.Now()
}

// recordCommit draws the delay after a conflict from a window that starts at four
// times the transaction's duration and doubles with each further conflict.
func (b *conflictBackoff) recordCommit(isConflict bool) {
	if !isConflict {
		b.conflictCount = 0
		return
	}
	b.conflictCount++
	window := min(time.Since(b.startTime)<<min(b.conflictCount+1, 8), maxConflictBackoff)
	b.resumeTime = time.Now().Add(rand.N(window + 1))
}
