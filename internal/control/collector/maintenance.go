package collector

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/fullbackup"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	checkpointInterval  = time.Second
	// maxBackupInterval bounds the changes that a restore replays.
	maxBackupInterval      = 24 * time.Hour
	maxBackupCheckInterval = time.Minute
	backupRetryInterval    = 5 * time.Second
	maxRetentionInterval   = 10 * time.Minute
)

// leasedFeed is an epoch whose lease the Collector had at its last call. It is immutable.
type leasedFeed struct {
	archive.Feed
	status *protocol.FeedStatus
}

func (f *leasedFeed) getRetention() time.Duration {
	return time.Duration(f.status.RetentionNanoseconds)
}

// epochCheckpoint is a checkpoint that the archive has. It is immutable.
type epochCheckpoint struct {
	*protocol.FeedCheckpoint
	epoch uint64
}

// recordLease starts the maintenance once the epoch has a segment. It does so before the session
// writes another, so the retention also makes room in a full archive.
func (s *session) recordLease(status *protocol.FeedStatus) {
	if status.Record.Position.Sequence > 0 {
		s.leased.Store(&leasedFeed{s.feed, status})
	}
}

// runMaintenance keeps the retention restorable. It outlasts the sessions, which end at any error.
func (c *Collector) runMaintenance(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() {
		c.repeatWhileLeased(ctx, func(feed *leasedFeed) time.Duration {
			start := time.Now()
			var previous *protocol.FeedCheckpoint
			if newest := c.checkpoint.Load(); newest != nil && newest.epoch == feed.Epoch {
				previous = newest.FeedCheckpoint
			}
			// After an error, the next checkpoint replaces this one. The session reports the failures that last.
			if next, err := c.readCheckpoint(ctx, feed); err == nil && feed.CreateCheckpoint(ctx, previous, next) == nil {
				c.checkpoint.Store(&epochCheckpoint{next, feed.Epoch})
			}
			return min(max(checkpointInterval, 10*time.Since(start)), 5*checkpointInterval)
		})
	})
	tasks.Go(func() {
		c.repeatWhileLeased(ctx, func(feed *leasedFeed) time.Duration {
			if err := c.deleteExpired(ctx, feed.Feed); err != nil && ctx.Err() == nil {
				c.config.Logger.Warn("expired files of the archive were not deleted", "error", err)
			}
			return min(feed.getRetention()/10, maxRetentionInterval)
		})
	})
	c.repeatWhileLeased(ctx, func(feed *leasedFeed) time.Duration {
		err := c.writeBackupIfDue(ctx, feed)
		if c.backups.setError(err); err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("the full backup is delayed", "error", err)
			return min(feed.getRetention()/10, backupRetryInterval)
		}
		return min(feed.getRetention()/10, maxBackupCheckInterval)
	})
	tasks.Wait()
}

// repeatWhileLeased calls task again after the interval that it returns, and at once after a change of the epoch or the retention.
func (c *Collector) repeatWhileLeased(ctx context.Context, task func(*leasedFeed) time.Duration) {
	var last *leasedFeed
	for dueTime := (time.Time{}); wait.Sleep(ctx, maintenanceInterval) == nil; {
		feed := c.leased.Load()
		if feed != nil && (time.Now().After(dueTime) || feed.Epoch != last.Epoch || feed.getRetention() != last.getRetention()) {
			start := time.Now()
			last, dueTime = feed, start.Add(task(feed))
		}
	}
}

// deleteExpired does nothing unless the controller confirms the lease and the retention.
//
// Invariant: the limit follows from a time before that confirmation. So what it deletes had expired by then, however long it pauses.
func (c *Collector) deleteExpired(ctx context.Context, feed archive.Feed) error {
	// The collector and the leading controller can share a wrong clock. The timestamps follow the clocks of most stores, and stand still without tables.
	now := time.Unix(0, min(c.config.Stores.Config.Now().UnixNano(), int64(c.config.Stores.Config.Pool.GetClock().Get())))
	// Without an id, the call renews no lease for a session that hangs.
	statusCtx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	status, err := c.config.Controller.GetFeedStatus(statusCtx)
	if err != nil || status.GetRecord().GetEpoch() != feed.Epoch || status.Collector != c.getName() {
		return err
	}
	if controllerTime := time.Unix(0, int64(status.Record.Position.Timestamp)+status.LagNanoseconds); status.LagNanoseconds != 0 && controllerTime.Before(now) {
		now = controllerTime // One clock that is ahead must not expire anything.
	}
	return feed.DeleteExpired(ctx, now.Add(-time.Duration(status.RetentionNanoseconds)), status.Record.Position.Sequence)
}

func (c *Collector) readCheckpoint(ctx context.Context, feed *leasedFeed) (*protocol.FeedCheckpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	return c.config.Controller.ReadCheckpoint(ctx, feed.status.Record.Position)
}

// writeBackupIfDue continues an incomplete backup. It starts one if the last is old, and something has changed since.
func (c *Collector) writeBackupIfDue(ctx context.Context, feed *leasedFeed) error {
	last, err := c.backups.refresh(ctx, feed.Feed)
	if err != nil {
		return err
	}
	// A clock that was ahead has dated a backup in the future.
	isRecent := c.config.Stores.Config.Now().Sub(last.StartTime).Abs() < min(feed.getRetention()/2, maxBackupInterval)
	if last.Completion != nil && (last.Start.Sequence >= feed.status.Record.Position.Sequence || isRecent) {
		return nil
	}
	runner := &fullbackup.Runner{
		Controller: c.config.Controller, Stores: c.config.Stores, Feed: feed.Feed,
		Location: feed.status.Record.Location, Parallelism: fullbackup.DefaultParallelism, SharedSpanBytes: fullbackup.DefaultSharedSpanBytes,
	}
	c.backups.setRunner(runner)
	defer c.backups.setRunner(nil)
	if _, err = runner.Run(ctx); err == nil {
		_, err = c.backups.refresh(ctx, feed.Feed)
	}
	return err
}

// backupMonitor holds what a Collector reports about the full backups.
type backupMonitor struct {
	mu                  sync.Mutex // Guards the rest.
	epoch               uint64
	firstTime, lastTime int64 // Of the complete backups of epoch.
	runner              *fullbackup.Runner
	err                 error
}

// refresh returns the newest backup, or the zero value.
func (m *backupMonitor) refresh(ctx context.Context, feed archive.Feed) (last archive.BackupState, _ error) {
	states, err := feed.ReadBackupStates(ctx)
	if err != nil {
		return last, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.epoch, m.firstTime, m.lastTime = feed.Epoch, 0, 0
	for _, last = range states {
		if last.Completion != nil {
			if m.lastTime = last.Completion.UnixNanoseconds; m.firstTime == 0 {
				m.firstTime = m.lastTime
			}
		}
	}
	return last, nil
}

func (m *backupMonitor) setRunner(runner *fullbackup.Runner) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.runner = runner
}

func (m *backupMonitor) setError(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.err = err
}

func (m *backupMonitor) getStatus(epoch uint64) *protocol.BackupStatus {
	m.mu.Lock()
	defer m.mu.Unlock()
	status, err := &protocol.BackupStatus{}, m.err
	if epoch == m.epoch {
		status.FirstUnixNanoseconds, status.LastUnixNanoseconds = m.firstTime, m.lastTime
	}
	if m.runner != nil {
		progress := m.runner.GetProgress()
		if status.DoneSpanCount, status.SpanCount = uint32(progress.DonePartitionCount), uint32(progress.PartitionCount); progress.LastError != nil {
			err = progress.LastError
		}
	}
	if err != nil {
		status.Error = strings.ToValidUTF8(err.Error(), "?")
	}
	return status
}
