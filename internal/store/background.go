package store

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	// keysPerClockCheck keeps the clock out of the cost of a key.
	keysPerClockCheck = 32
	// seeksPerClockCheck applies to keys that may each take a seek.
	seeksPerClockCheck = 4

	maxPacedMemTables = 2
	// A bulk load leaves a deep level 0, and writes stop only at 100. See journal/apply.md.
	maxPacedSublevels = 40
)

// burst paces one goroutine's background work.
type burst struct {
	yield    func()
	end      time.Time
	keyCount int
}

func (s *Store) newBurst() burst {
	return burst{yield: s.config.Yield, end: time.Now().Add(minBurst)}
}

// yieldIfDue lets requests run once the burst is over.
func (b *burst) yieldIfDue() {
	if start := time.Now(); start.After(b.end) {
		b.yield()
		now := time.Now()
		b.end = now.Add(min(max((now.Sub(start)-saturatedWait)/burstDivisor, minBurst), maxBurst))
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

// recordPebbleMetrics updates what the store derives from Pebble's metrics.
func (s *Store) recordPebbleMetrics(metrics *pebble.Metrics) {
	s.metrics.tableBytes.Store(metrics.DiskSpaceUsage())
	s.isPebbleBehind.Store(metrics.MemTable.Size > maxPacedMemTables*uint64(s.config.getMemTableBytes()) || metrics.Levels[0].Sublevels > maxPacedSublevels)
}
