package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	maxMemTableBytes = 64 << 20
	// cachePercent of the memory budget goes to the block cache, from which Pebble
	// also takes the memtables.
	cachePercent      = 36
	rowCachePercent   = 8
	entryCachePercent = 4
	// maxFilterDivisor relates the tables to their Bloom filters, for the narrowest rows.
	maxFilterDivisor      = 16
	diskFullRetryInterval = 500 * time.Millisecond
	// Pebble always compacts a level 0 of level0CompactionThreshold sublevels.
	level0CompactionThreshold = 4
	level0PollPeriod          = 100 * time.Millisecond
	// maxIteratorAge is when a scan reopens its iterator, which keeps flushed memtables in memory.
	maxIteratorAge = 50 * time.Millisecond
	// keysPerClockCheck keeps the clock out of the cost of a key.
	keysPerClockCheck = 32
)

// getMemTableBytes differs from store to store, so that the replicas of a partition
// do not all flush at the same moment.
func (c *Config) getMemTableBytes() int64 {
	return min(c.MemoryBytes/15, maxMemTableBytes) / 16 * int64(16-c.Identity.StoreId%5)
}

func (c *Config) getBlockCacheBytes() int64 { return c.MemoryBytes * cachePercent / 100 }

// getMaxOpenTableCount leaves half of the process's descriptors to its connections, log segments and compactions.
func getMaxOpenTableCount(openFileLimit uint64) int { return int(min(openFileLimit/2, 16384)) }

func (s *Store) buildPebbleOptions() *pebble.Options {
	memTableBytes := s.config.getMemTableBytes()
	diskFullLog := &rate.Sometimes{Interval: 10 * time.Second}
	options := &pebble.Options{
		FS:                          bufferedFS{observedFS{fullDiskFS{s.config.FS, s}, s}},
		DisableWAL:                  true,
		CacheSize:                   s.config.getBlockCacheBytes(),
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       level0CompactionThreshold,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               8 * memTableBytes,
		MaxOpenFiles:                getMaxOpenTableCount(osutil.GetOpenFileLimit()),
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, min(s.config.CPUCount/2, 4)) },
		Logger:                      pebbleLogger{s},
		BlockPropertyCollectors:     []func() pebble.BlockPropertyCollector{s.newPacedCollector},
		EventListener: &pebble.EventListener{
			WriteStallBegin: s.metrics.engine.beginStall,
			WriteStallEnd:   s.metrics.engine.endStall,
			FlushEnd: func(info pebble.FlushInfo) {
				s.compactions.recordFlush(info.Err)
				wait.Notify(s.maintenanceWakeup)
			},
			CompactionEnd: func(info pebble.CompactionInfo) { s.compactions.recordCompaction(info.Err) },
			BackgroundError: func(err error) {
				if isDiskFullError(err) {
					diskFullLog.Do(func() { s.logger.Error("the disk is full", "error", err) })
				} else if !errors.Is(err, pebble.ErrCancelledCompaction) {
					s.fail(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.fail(fmt.Errorf("table file %s is corrupt; the next start copies its replicas from their peers: %w", info.Path, pebble.ErrCorruption))
			},
		},
	}
	// Without the write-ahead log, a flushable ingest would not be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Reads are spread over all files, so compacting the files that they hit would only add writes.
	options.Experimental.ReadSamplingMultiplier = -1
	// Files end after the store's own records, which would otherwise keep the rows of an excised span on disk.
	localStart, _ := hashvector.GetGroupSpan(hashvector.LocalGroupID)
	localEnd := storage.GetUndoSpan(0, storage.Span{}).Start // Undo records are excised like rows.
	options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(
		bytes.Compare, pebble.KeyRange{Start: localStart, End: localEnd}, pebble.SpanPolicy{})
	// The kernel's own readahead can be megabytes, which a scan of a few blocks must not set off.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	// A file's Bloom filter is read whole, so files are small. Only the fourth level below
	// level 0, with hundreds of gigabytes, needs larger ones to stay within MaxOpenFiles.
	for index, factor := range [...]int64{1, 2, 2, 2, 8, 16, 16} {
		options.TargetFileSizes[index] = factor * max(memTableBytes/8, 64<<10)
	}
	storage.SetTableFormat(options)
	if s.config.CPUCount == 1 { // Otherwise long work gets a processor of its own.
		s.droppedKeys.install(options, s.yieldUnlessBehind)
		s.tableWrites.install(options)
	}
	options.EnsureDefaults()
	return options
}

// recordPebbleMetrics updates what the store derives from Pebble's metrics.
func (s *Store) recordPebbleMetrics(metrics *pebble.Metrics) {
	s.metrics.tableBytes.Store(metrics.DiskSpaceUsage())
	s.isPebbleBehind.Store(metrics.MemTable.Size > maxPacedMemTables*uint64(s.config.getMemTableBytes()) ||
		metrics.Levels[0].Sublevels > maxPacedSublevels)
	s.tableWrites.setSublevelCount(metrics.Levels[0].Sublevels)
	maxFilterBytes := metrics.Levels[len(metrics.Levels)-1].TablesSize / maxFilterDivisor
	s.database.UsesLastLevelFilters.Store(maxFilterBytes <= s.config.getBlockCacheBytes()/2)
}

// layoutRegistry holds the key layouts of the table groups that the store has had replicas of.
// Pebble reads it while it writes table files. It is safe for concurrent use.
type layoutRegistry struct{ byGroupID sync.Map }

func (r *layoutRegistry) addPartition(partition *protocol.Descriptor) {
	r.byGroupID.Store(hashvector.GetGroupID(partition.Start), partition.Layout)
}

func (r *layoutRegistry) getLayout(groupID uint32) *protocol.KeyLayout {
	stored, _ := r.byGroupID.Load(groupID)
	layout, _ := stored.(*protocol.KeyLayout)
	return layout
}

type pebbleLogger struct{ store *Store }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.logger.Warn(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. After a failed manifest write Pebble would go on to
// delete the tables that the manifest on disk still lists.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	l.store.fail(err)
	// A panic on this goroutine would release Pebble's locks while it unwinds.
	go func() { panic(err) }()
	select {}
}

// engine is the store's Pebble database. It shares flushes between callers, and paces scans.
type engine struct {
	*lifecycle
	diskSpace   diskSpace
	compactions compactionGate
	excises     exciseGuard
	db          *pebble.DB
	flusher     flusher
	soleVoter   soleVoterFile
	pacer       scanPacer
	tableWrites tableWritePacer
	pager       memTablePager
}

// waitForShallowLevel0 precedes a flush that can be put off. Each flush adds a sublevel that every seek visits.
func (e *engine) waitForShallowLevel0(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return e.waitForSublevelsBelow(ctx, level0CompactionThreshold)
}

func (e *engine) waitForSublevelsBelow(ctx context.Context, sublevelCount int32) error {
	defer e.tableWrites.addWaiter()()
	for e.db.Metrics().Levels[0].Sublevels >= sublevelCount {
		if err := wait.Sleep(ctx, level0PollPeriod); err != nil {
			return fmt.Errorf("wait for the compaction of level 0: %w", err)
		}
	}
	return nil
}

// flusher lets concurrent callers share one memtable flush.
type flusher struct {
	wakeup chan struct{}
	mu     sync.Mutex
	next   chan struct{} // Closed when the next flush ends; nil if nobody waits.
}

// flush waits until everything committed to Pebble before the call is on disk.
func (e *engine) flush(ctx context.Context) error {
	defer e.tableWrites.addWaiter()()
	f := &e.flusher
	f.mu.Lock()
	if f.next == nil {
		f.next = make(chan struct{})
	}
	done := f.next
	f.mu.Unlock()
	wait.Notify(f.wakeup)
	select {
	case <-done:
		return e.ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *engine) runFlusher() {
	f := &e.flusher
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-f.wakeup:
		}
		f.mu.Lock()
		done := f.next
		f.next = nil
		f.mu.Unlock()
		if done == nil {
			continue
		}
		flushed, err := e.db.AsyncFlush()
		if err != nil {
			e.fail(err)
			return
		}
		select {
		case <-e.ctx.Done():
			return
		case <-flushed:
			close(done)
		}
	}
}

// scanSpan calls visit for each key of reader in span until it returns false. Unless
// reader is a snapshot, later keys may be read from a later state.
func (e *engine) scanSpan(ctx context.Context, reader pebble.Reader, span pebble.KeyRange, visit func(key, value []byte) bool) error {
	task, keyCount := e.cpu.NewTask(cpushare.Interactive), 0
	for start, isComplete := span.Start, false; !isComplete; {
		iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: span.End})
		if err != nil {
			return err
		}
		isComplete = true
		openTime := time.Now()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			task.CountSteps(1)
			if keyCount++; keyCount%keysPerClockCheck == 0 && (ctx.Err() != nil || time.Since(openTime) > maxIteratorAge) {
				start, isComplete, err = bytes.Clone(iterator.Key()), false, ctx.Err()
				break
			}
			if !visit(iterator.Key(), iterator.Value()) {
				break
			}
		}
		if err = errors.Join(err, iterator.Close()); err != nil {
			return err
		}
	}
	return nil
}

// findFirstKey returns the first key in span, or nil.
func (e *engine) findFirstKey(span pebble.KeyRange) (key []byte, err error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return nil, err
	}
	if iterator.First() {
		key = bytes.Clone(iterator.Key())
	}
	return key, errors.Join(iterator.Error(), iterator.Close())
}
