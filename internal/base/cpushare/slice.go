package cpushare

import (
	"sync/atomic"
	"time"
)

const (
	// A yield above saturatedWait shows a saturated CPU. The next slice then lasts
	// 1/sliceDivisor of the excess, so that tasks keep a share. That of a Bulk task grows only in an overload.
	minSlice      = 250 * time.Microsecond
	maxSlice      = 2 * time.Millisecond
	saturatedWait = 2 * time.Millisecond
	sliceDivisor  = 3
	// For overloadPeriod after a yield of overloadedWait, a slice may last maxOverloadedSlice,
	// and a new task starts with the latest duration. Requests are slow then anyway, and
	// short slices would starve compactions, copies and scans.
	overloadedWait     = 20 * time.Millisecond
	overloadPeriod     = time.Second
	maxOverloadedSlice = 20 * time.Millisecond
	// idleSlice is the shortest turn in an idle process, where yields only cost throughput.
	idleSlice = time.Millisecond
)

// sliceSizer chooses the duration of slices. It is safe for concurrent use. See journal/background-work.md.
type sliceSizer struct {
	overloadedUntil, latestDuration atomic.Int64
}

func (z *sliceSizer) isOverloaded(now time.Duration) bool {
	return int64(now) < z.overloadedUntil.Load()
}

func (z *sliceSizer) getFirstDuration(now time.Duration) time.Duration {
	if z.isOverloaded(now) {
		return time.Duration(z.latestDuration.Load())
	}
	return minSlice
}

// recordWait returns the duration of the slice after a yield that took waitDuration.
func (z *sliceSizer) recordWait(now, waitDuration time.Duration) time.Duration {
	duration := min(max((waitDuration-saturatedWait)/sliceDivisor, minSlice), maxOverloadedSlice)
	if z.latestDuration.Store(int64(duration)); waitDuration >= overloadedWait {
		z.overloadedUntil.Store(int64(now + overloadPeriod))
	} else if !z.isOverloaded(now) {
		return min(duration, maxSlice)
	}
	return duration
}
