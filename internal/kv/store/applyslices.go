package store

import (
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

const (
	minApplySlice = 400 * time.Microsecond
	maxApplySlice = 20 * time.Millisecond
	// freeWait is the time that requests may take after a slice without lengthening the next one.
	freeWait = 3 * minApplySlice
	// writeApplyCost is the approximate CPU time of applying a small write.
	writeApplyCost = 16 * time.Microsecond
)

// applySlicer lets the requests that have arrived run after each slice of apply work. A slice lasts as long as
// they took after the previous one, less freeWait, so apply keeps nearly half of a saturated CPU. It is safe for
// concurrent use. See journal/store-scheduling.md.
type applySlicer struct{ usedTime, lastWait atomic.Int64 }

func (s *applySlicer) getDuration() time.Duration {
	return min(max(time.Duration(s.lastWait.Load())-freeWait, minApplySlice), maxApplySlice)
}

// limitRun returns the first entries that fit into a slice, and at least one.
func (s *applySlicer) limitRun(entries []multiraft.Entry) []multiraft.Entry {
	remainingCount := int(s.getDuration() / writeApplyCost)
	for index := range entries {
		if remainingCount -= len(entries[index].Writes); remainingCount <= 0 {
			return entries[:index+1]
		}
	}
	return entries
}

// endRun calls yield if a run of duration has ended the slice. The caller holds no lock.
func (s *applySlicer) endRun(duration time.Duration, yield func()) {
	if time.Duration(s.usedTime.Add(int64(duration))) >= s.getDuration() {
		s.usedTime.Store(0)
		start := time.Now()
		yield()
		s.lastWait.Store(int64(time.Since(start)))
	}
}
