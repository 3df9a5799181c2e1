// Package backup copies a running cluster's catalog, users and rows to a directory as of one instant. It restores
// such a directory, or any recovery point of an archive, into a cluster of any size.
//
// A directory's instant comes from a pause: every store delays its writes for about two Raft
// rounds and pins one snapshot of all its replicas. That takes four requests to each store
// and no log entry. The pause ends by itself, so a backup that dies blocks nothing.
package backup

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// Defaults of Config.
const (
	DefaultMaxPause    = time.Second
	DefaultParallelism = 8
)

const (
	controllerTimeout       = 15 * time.Second
	progressInterval        = time.Second
	waitReportInterval      = 5 * time.Second
	maxParallelCounterReads = 32
)

// Config configures a backup or a restore.
type Config struct {
	Pool       *transport.Pool
	Controller *controlclient.Client
	Directory  string
	// MaxPause is how long a store may pause its writes for a backup.
	MaxPause time.Duration
	// Parallelism is the number of files that are processed at once.
	Parallelism int
	// OnProgress, if set, is called at the start and the end of each phase, and about once a second.
	OnProgress func(Progress)
	// OnWait, if set, is called every few seconds while a restore waits for the cluster.
	OnWait func(message string)
}

// Progress describes the current phase.
type Progress struct {
	Phase                string // Such as "copying" or "loading".
	Unit                 string // Of DoneFiles and FileCount.
	RowCount             uint64
	DoneFiles, FileCount int
}

// Summary describes a backup.
type Summary struct {
	Time       time.Time `json:"time"`
	TableCount int       `json:"table_count"`
	RowCount   uint64    `json:"row_count"`
	FileCount  int       `json:"file_count"`
	SizeBytes  uint64    `json:"size_bytes"` // Of the keys and rows, before compression.
	// ReadBytes is what a restore needs of a full backup in the archive, compressed.
	ReadBytes uint64 `json:"read_bytes,omitempty"`
	// Pause is the time from the first hold to the last release. Only Create sets it.
	Pause time.Duration `json:"pause_nanoseconds,omitempty"`
}

// Summarize returns the totals of manifest.
func Summarize(manifest *protocol.BackupManifest) Summary {
	summary := Summary{Time: time.Unix(0, manifest.UnixNanoseconds).UTC(), TableCount: len(manifest.Catalog.Tables), FileCount: len(manifest.Files)}
	for _, rowCount := range manifest.RowCounts {
		summary.RowCount += rowCount
	}
	for _, file := range manifest.Files {
		summary.SizeBytes += file.SizeBytes
	}
	return summary
}

// session is one backup or restore.
type session struct {
	Config
	rows *txn.Client
	// isOmitted holds the slow stores that the next pause leaves out. It is nil before the first attempt.
	isOmitted map[uint64]bool
}

func newSession(config Config) *session {
	config.MaxPause, config.Parallelism = cmp.Or(config.MaxPause, DefaultMaxPause), cmp.Or(config.Parallelism, DefaultParallelism)
	return &session{Config: config, rows: txn.NewClient(kvclient.Config{Pool: config.Pool, Directory: config.Controller})}
}

// Create writes a backup to config.Directory, which must be empty or absent.
func Create(ctx context.Context, config Config) (Summary, error) {
	if entries, _ := os.ReadDir(config.Directory); len(entries) > 0 {
		return Summary{}, fmt.Errorf("%s is not empty; choose a new directory", config.Directory)
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return Summary{}, err
	}
	s := newSession(config)
	defer s.rows.Close()
	pinned, err := s.pinSnapshot(ctx)
	if err != nil {
		return Summary{}, err
	}
	defer s.notifyStores(context.WithoutCancel(ctx), pinned, true)
	manifest := &protocol.BackupManifest{UnixNanoseconds: pinned.time.UnixNano(), Catalog: pinned.catalog, NextAutoIncrements: pinned.nextAutoIncrements}
	if err := s.copyRows(ctx, pinned, manifest); err != nil {
		return Summary{}, err
	}
	summary := Summarize(manifest)
	summary.Pause = pinned.pause
	return summary, writeManifest(config.Directory, manifest)
}

// readAutoIncrements runs after the pause, so each value is above all of the backup's rows.
// It fails if a table has been dropped or truncated since.
func (s *session) readAutoIncrements(ctx context.Context, pinned *snapshot) error {
	pinned.nextAutoIncrements = map[uint32]uint64{}
	var mu sync.Mutex
	return parallel.ForEach(ctx, pinned.catalog.Tables, maxParallelCounterReads, func(ctx context.Context, table *protocol.Table) error {
		if !slices.ContainsFunc(table.Columns, (*protocol.Column).GetAutoIncrement) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
		defer cancel()
		next, err := s.Controller.AllocateAutoIncrement(ctx, table.Id, 0, 0)
		if err != nil {
			return fmt.Errorf("read the AUTO_INCREMENT value of %s: %w", table.FormatName(), err)
		}
		mu.Lock()
		defer mu.Unlock()
		pinned.nextAutoIncrements[table.Id] = next
		return nil
	})
}

func (s *session) getCatalog(ctx context.Context) (*protocol.Catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	return s.Controller.GetCatalog(ctx)
}

func (s *session) loadSnapshot(ctx context.Context) (*catalog.Snapshot, error) {
	definition, err := s.getCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return catalog.NewSnapshot(definition, nil)
}

// repeatUntilStopped calls task at each interval until stop is called.
func repeatUntilStopped(ctx context.Context, interval time.Duration, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for wait.Sleep(ctx, interval) == nil {
			task(ctx)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

type progressCounter struct{ rowCount, doneFiles atomic.Uint64 }

// runPhase reports the progress of work.
func (s *session) runPhase(ctx context.Context, phase, unit string, fileCount int, work func(*progressCounter) error) error {
	counter := &progressCounter{}
	report := func(context.Context) {
		if s.OnProgress != nil {
			s.OnProgress(Progress{Phase: phase, Unit: unit, RowCount: counter.rowCount.Load(), DoneFiles: int(counter.doneFiles.Load()), FileCount: fileCount})
		}
	}
	report(ctx)
	stop := repeatUntilStopped(ctx, progressInterval, report)
	err := work(counter)
	if stop(); err == nil {
		report(ctx)
	}
	return err
}
