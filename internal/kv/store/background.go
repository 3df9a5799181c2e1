package store

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush, compaction, copy or scan would keep a CPU for hundreds of milliseconds,
// and every step of a request on that CPU would wait for a time slice. So each runs
// in bursts, and yields after each. See journal/background-work.md.
const (
	// A wait above saturatedWait shows a saturated CPU. The next burst then lasts
	// 1/burstDivisor of the excess, so that background work keeps a share.
	minBurst      = 250 * time.Microsecond
	maxBurst      = 2 * time.Millisecond
	saturatedWait = 2 * time.Millisecond
	burstDivisor  = 3
	// For overloadPeriod after a wait of overloadedWait, a burst may last maxOverloadedBurst,
	// and new work starts with the latest burst's duration. Requests are slow then
	// anyway, and short bursts would starve compactions, copies and scans.
	overloadedWait     = 20 * time.Millisecond
	overloadPeriod     = time.Second
	maxOverloadedBurst = 20 * time.Millisecond
	// keysPerClockCheck keeps the clock out of the cost of a key.
	keysPerClockCheck = 32
	// seeksPerClockCheck applies to keys that may each take a seek.
	seeksPerClockCheck = 4

	maxPacedMemTables = 2
	// A bulk load leaves a deep level 0, and writes stop only at 100. See journal/apply.md.
	maxPacedSublevels = 40
)

// burstSizer chooses the duration of a store's bursts. It is safe for concurrent use.
// Its times count from lifecycle.start.
type burstSizer struct {
	overloadedUntil, latestDuration atomic.Int64
}

func (z *burstSizer) getFirstDuration(now time.Duration) time.Duration {
	if int64(now) < z.overloadedUntil.Load() {
		return time.Duration(z.latestDuration.Load())
	}
	return minBurst
}

// recordWait returns the duration of the burst after a yield that took waitDuration.
func (z *burstSizer) recordWait(now, waitDuration time.Duration) time.Duration {
	duration := min(max((waitDuration-saturatedWait)/burstDivisor, minBurst), maxOverloadedBurst)
	if z.latestDuration.Store(int64(duration)); waitDuration >= overloadedWait {
		z.overloadedUntil.Store(int64(now + overloadPeriod))
	} else if int64(now) >= z.overloadedUntil.Load() {
		return min(duration, maxBurst)
	}
	return duration
}

// burst paces one goroutine's background work.
type burst struct {
	engine   *engine
	end      time.Duration // Since lifecycle.start.
	keyCount int
}

func (e *engine) newBurst() burst {
	now := time.Since(e.start)
	return burst{engine: e, end: now + e.bursts.getFirstDuration(now)}
}

// yieldIfDue lets requests run once the burst is over.
func (b *burst) yieldIfDue() {
	if start := time.Since(b.engine.start); start > b.end {
		b.engine.config.Yield()
		now := time.Since(b.engine.start)
		b.end = now + b.engine.bursts.recordWait(now, now-start)
	}
}

func (b *burst) countKey() {
	if b.keyCount++; b.keyCount%keysPerClockCheck == 0 {
		b.yieldIfDue()
	}
}

func (b *burst) countSeek() {
	if b.keyCount++; b.keyCount%seeksPerClockCheck == 0 {
		b.yieldIfDue()
	}
}

// pacedFS paces the writers of Pebble's table files, unless Pebble falls behind.
type pacedFS struct {
	vfs.FS
	store *Store
}

func (f pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &pacedFile{File: newBufferedFile(file), store: f.store, burst: f.store.newBurst()}, nil
}

func (f pacedFS) Unwrap() vfs.FS { return f.FS }

type pacedFile struct {
	vfs.File
	store *Store
	burst burst
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if !f.store.isPebbleBehind.Load() {
		f.burst.yieldIfDue()
	}
	return f.File.Write(data)
}
