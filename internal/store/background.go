package store

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush or compaction would keep a CPU for hundreds of milliseconds, and every
// step of a request on that CPU would wait for a kernel time slice. So table files
// are written in short bursts, unless Pebble falls behind. See journal/store-cpu.md.
const (
	backgroundBurst = time.Millisecond
	backgroundPause = 2 * time.Millisecond
	// awaitedBurst applies while a move, merge or new partition waits for a flush.
	awaitedBurst = 4 * time.Millisecond

	maxPacedMemTables = 2
	maxPacedSublevels = 8
)

// pacedFS paces the writers of Pebble's table files.
type pacedFS struct {
	vfs.FS
	store *Store
}

func (f pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &pacedFile{File: file, store: f.store, burstStart: time.Now()}, nil
}

func (f pacedFS) Unwrap() vfs.FS { return f.FS }

type pacedFile struct {
	vfs.File
	store      *Store
	burstStart time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	s, burst := f.store, backgroundBurst
	if s.flusher.isAwaited.Load() {
		burst = awaitedBurst
	}
	if time.Since(f.burstStart) >= burst && !s.isPebbleBehind.Load() && s.ctx.Err() == nil {
		time.Sleep(backgroundPause)
		f.burstStart = time.Now()
	}
	return f.File.Write(data)
}

// recordPebbleMetrics updates what the store derives from Pebble's metrics.
func (s *Store) recordPebbleMetrics(metrics *pebble.Metrics) {
	s.metrics.tableBytes.Store(metrics.DiskSpaceUsage())
	s.isPebbleBehind.Store(metrics.MemTable.Size > maxPacedMemTables*uint64(s.config.getMemTableBytes()) || metrics.Levels[0].Sublevels > maxPacedSublevels)
}
