// Package fullbackup makes the stores write all rows to the archive.
//
// A backup takes no snapshot. The leaders read each page at another moment, and the feed's changes from the
// backup's start to its end turn those pages into the rows of one timestamp. All progress is in the archive,
// so any number of processes may continue a backup, at once or in turn. See journal/continuous-backup.md.
package fullbackup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// DefaultParallelism is the default number of uploads of one store.
	DefaultParallelism = 4
	controllerTimeout  = 15 * time.Second
	retryInterval      = 250 * time.Millisecond
	// stallTimeout is how long a step may fail before Run gives up.
	stallTimeout = time.Minute
)

var errNewEpoch = errors.New("the change feed was turned off or has a gap")

// Runner writes the full backups of one epoch.
type Runner struct {
	Controller *controlclient.Client
	Stores     *kvclient.Client
	Feed       archive.Feed
	Location   string // That of Feed.
	// Parallelism is the number of uploads of one store.
	Parallelism int
	// Adjacent partitions share a span while that has less than SharedSpanBytes.
	SharedSpanBytes int64

	sizes    partitionSizes
	mu       sync.Mutex
	progress Progress // Guarded by mu.
}

// Progress describes the running backup.
type Progress struct {
	DonePartitionCount, PartitionCount int
	FileCount, RowCount, RowBytes      uint64
	// LastError is that of the last failed attempt, until a span is completed.
	LastError error
	// timestamp is the highest of the completed spans.
	timestamp uint64
}

// GetProgress may be called during Run.
func (r *Runner) GetProgress() (progress Progress) {
	r.updateProgress(func(current *Progress) { progress = *current })
	return progress
}

func (r *Runner) updateProgress(update func(*Progress)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	update(&r.progress)
}

// retry repeats attempt for up to stallTimeout after its first failure. No retry helps a new epoch or a damaged file.
func (r *Runner) retry(ctx context.Context, attempt func() error) error {
	for err, start := attempt(), time.Now(); ; err = attempt() {
		if err == nil || errors.Is(err, errNewEpoch) || errors.Is(err, archive.ErrDamaged) || time.Since(start) > stallTimeout {
			return err
		}
		r.updateProgress(func(progress *Progress) { progress.LastError = err })
		// A full archive fails each upload only after its rows are read.
		if err := wait.Sleep(ctx, max(retryInterval, time.Since(start)/4)); err != nil {
			return err
		}
	}
}

// Run completes the epoch's incomplete backup, or else a new one. After an error, the next Run continues.
func (r *Runner) Run(ctx context.Context) (completion *protocol.BackupCompletion, _ error) {
	r.updateProgress(func(progress *Progress) { *progress = Progress{} })
	var work *backupWork
	err := r.retry(ctx, func() (err error) {
		work, err = r.openBackup(ctx)
		return err
	})
	if err == nil {
		err = work.uploadSpans(ctx)
	}
	if errors.Is(err, archive.ErrDamaged) && work != nil { // Its successor replaces the backup.
		err = errors.Join(err, r.startBackup(ctx, work.backup.Number+1))
	}
	if err != nil {
		return nil, err
	}
	err = r.retry(ctx, func() (err error) {
		completion, err = work.complete(ctx)
		return err
	})
	return completion, err
}

// backupWork is a Runner's work on one backup.
type backupWork struct {
	*Runner
	backup  archive.Backup
	plan    *protocol.BackupPlan
	catalog *catalog.Snapshot // Of the plan's start.
	window  *uploadWindow
	// storeSlots has a semaphore for each store id; see runAtLeader.
	storeSlots sync.Map
}

func (r *Runner) openBackup(ctx context.Context) (*backupWork, error) {
	backups, err := r.Feed.ListBackups(ctx)
	if err == nil {
		err = r.loadPartitions(ctx)
	}
	if err != nil {
		return nil, err
	}
	w, isResumed := &backupWork{Runner: r, backup: archive.Backup{Feed: r.Feed}, window: newUploadWindow()}, false
	if len(backups) > 0 {
		w.backup = backups[len(backups)-1]
		state, err := w.backup.ReadState(ctx)
		if err != nil {
			return nil, err
		}
		isResumed = state.Start != nil && state.Completion == nil && state.Damage == nil
	}
	if !isResumed {
		w.backup.Number++
		if err := r.startBackup(ctx, w.backup.Number); err != nil {
			return nil, err
		}
	}
	if w.plan, err = w.backup.ReadPlan(ctx); err == nil {
		w.catalog, err = r.readCatalog(ctx, w.plan.Start)
	}
	return w, err
}

func (r *Runner) readCatalog(ctx context.Context, position *protocol.FeedPosition) (*catalog.Snapshot, error) {
	definition, err := r.Feed.ReadCatalog(ctx, position.CatalogVersion)
	if err != nil {
		return nil, err
	}
	return catalog.NewSnapshot(definition, nil)
}

// waitForPosition returns the feed's record once its position has the catalog, and has reached timestamp.
func (r *Runner) waitForPosition(ctx context.Context, timestamp uint64) (*protocol.FeedRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	for {
		status, err := r.Controller.TriggerCollection(ctx)
		switch record := status.GetRecord(); {
		case err != nil:
			return nil, err
		case record.GetEpoch() != r.Feed.Epoch:
			return nil, errNewEpoch
		case record.Position.Sequence > 0 && record.Position.Timestamp >= timestamp:
			return record, nil
		case wait.Sleep(ctx, retryInterval/5) != nil:
			return nil, errors.New(`the change feed is behind; see "hotsplit status"`)
		}
	}
}

// chooseStart returns a position of the feed, and its catalog.
//
// Invariant: every commit up to the position is resolved, so each later read has it. The collector's read of an
// interval waits for that. The epoch's start follows no such read, so a commit below it may still be prepared.
func (r *Runner) chooseStart(ctx context.Context) (*protocol.FeedPosition, *catalog.Snapshot, error) {
	if _, err := r.waitForPosition(ctx, 0); err != nil { // Its response raises the clock.
		return nil, nil, err
	}
	// A lagging position would lack the newest tables, and leave more changes to each restore.
	for minTimestamp := uint64(r.Stores.Config.Pool.GetClock().Get()); ; {
		record, err := r.waitForPosition(ctx, minTimestamp)
		if err != nil {
			return nil, nil, err
		}
		known, err := r.readCatalog(ctx, record.Position)
		if minTimestamp = record.StartTimestamp + 1; err != nil || len(known.Catalog.Tables) == 0 || record.Position.Timestamp >= minTimestamp {
			return record.Position, known, err
		}
	}
}

// startBackup stores a plan with the current partitions, unless another process was first.
func (r *Runner) startBackup(ctx context.Context, number uint64) error {
	position, known, err := r.chooseStart(ctx)
	if err != nil {
		return err
	}
	var groupIDs []uint32
	for _, table := range known.Catalog.Tables {
		groupIDs = append(groupIDs, table.GroupId)
	}
	slices.Sort(groupIDs)
	plan := &protocol.BackupPlan{Id: rand.Uint64(), Start: position, UnixNanoseconds: r.Stores.Config.Now().UnixNano()}
	for _, groupID := range slices.Compact(groupIDs) {
		start, end := hashvector.GetGroupSpan(groupID)
		spans, err := r.Stores.DivideSpan(ctx, start, end)
		if errors.Is(err, kvclient.ErrStaleSchema) { // The group has been dropped since.
			spans = []*protocol.KeySpan{{Start: start, End: end}}
		} else if err != nil {
			return err
		}
		plan.Spans = append(plan.Spans, r.sizes.joinPartitions(spans, r.SharedSpanBytes)...)
	}
	return archive.Backup{Feed: r.Feed, Number: number}.Start(ctx, plan)
}

// complete waits until the feed has every commit that the files may hold.
func (w *backupWork) complete(ctx context.Context) (*protocol.BackupCompletion, error) {
	progress := w.GetProgress()
	record, err := w.waitForPosition(ctx, progress.timestamp)
	if err != nil {
		return nil, err
	}
	position := record.Position
	callCtx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	end, err := w.Controller.ReadCheckpoint(callCtx, position)
	if err == nil {
		err = w.backup.Complete(ctx, &protocol.BackupCompletion{
			PlanId: w.plan.Id, End: end, UnixNanoseconds: max(int64(position.Timestamp), w.plan.UnixNanoseconds),
			FileCount: progress.FileCount, RowCount: progress.RowCount, RowBytes: progress.RowBytes,
		})
	}
	if err != nil {
		return nil, fmt.Errorf("complete the backup: %w", err)
	}
	state, err := w.backup.ReadState(ctx) // Another process may have been first.
	if err == nil && state.Completion == nil {
		err = cmp.Or(state.Damage, errors.New("the backup has expired"))
	}
	return state.Completion, err
}
