// Package follow keeps a copied database equal to its MySQL or MariaDB sources by applying their binlogs,
// compares the two, and completes the cutover.
//
// The transactions of a source are applied in their order, many in each commit, together with the position after them.
// So the cluster has a state that the source had, and a restart loses and repeats nothing. A transaction above the
// cluster's limits stops the import. Nothing else may write the imported tables. See journal/import-follow.md.
package follow

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// reportInterval separates the progress lines of a source, and its lines about retries.
	reportInterval = 5 * time.Second
)

// Target is the database in the cluster.
type Target struct {
	Database string
	KV       *txn.Client
	Watcher  *controlclient.Watcher
	Engine   *sqlengine.Engine
	// Execute runs statements in a new session of root.
	Execute func(ctx context.Context, statements ...string) error
	// DefineTable returns the table that a source's SHOW CREATE TABLE would create.
	DefineTable func(ctx context.Context, statement string) (*protocol.Table, error)
}

// Config describes an import whose copy is complete.
type Config struct {
	Target  Target
	Sources []*Source
	// OnMessage gets the progress and the results, one line at a time, from any goroutine.
	OnMessage func(message string)
	// SkippedTransactions holds the ids, from earlier errors, of transactions that the operator has dealt with.
	SkippedTransactions []string
	// SplitTransactions holds the ids, from earlier errors, of transactions that may be applied in parts.
	SplitTransactions []string
	// CheckSettings returns the reason why the sources' binlogs can lack changes, or "".
	CheckSettings func(ctx context.Context) (problem string, err error)
	// CutsOver makes Run complete the import once all sources are read-only.
	CutsOver bool
	// Follows tells Verify that the caller also calls Run.
	Follows bool
}

// job is one call of Run or Verify.
type job struct {
	Config
	owner     string
	followers []*sourceFollower
}

// Run takes over from any other importer, and applies the sources' changes until ctx ends or the cutover
// is complete. It waits for a source or a cluster that is unavailable. Any other error ends it.
func Run(ctx context.Context, config Config) error {
	j := &job{Config: config, owner: rand.Text()}
	for _, source := range config.Sources {
		follower := &sourceFollower{job: j, source: source, partBytes: map[string]int{}, checkedVersions: map[uint32]uint64{}}
		follower.batchBytes.Store(maxBatchBytes)
		for _, id := range config.SplitTransactions {
			follower.partBytes[id] = maxWholeTransactionBytes
		}
		j.followers = append(j.followers, follower)
	}
	err := j.retryTransientErrors(ctx, "cluster", func() error { return j.claimCheckpoints(ctx) })
	if errors.Is(err, errCutOver) && !config.CutsOver {
		return err
	} else if errors.Is(err, errCutOver) {
		err = j.retryTransientErrors(ctx, "cluster", func() error { return j.checkOwnedTables(ctx) })
	} else if err == nil {
		if err = j.retryTransientErrors(ctx, "source", func() error { return j.requireSettings(ctx) }); err == nil {
			err = j.followSources(ctx)
		}
	}
	if errors.Is(err, errAllApplied) {
		err = j.retryTransientErrors(ctx, "cutover", func() error { return j.completeCutover(ctx) })
	}
	switch {
	case err == nil || errors.Is(err, errCutOver):
		j.OnMessage("the cutover is complete: the cluster has every change, and applications may write to it")
		err = nil
	case ctx.Err() != nil && config.CutsOver:
		err = errors.New("stopped before the cutover was complete; the same command resumes")
	case ctx.Err() != nil:
		j.OnMessage("stopped; the same command resumes")
		err = nil
	}
	return err
}

func (j *job) claimCheckpoints(ctx context.Context) error {
	if err := j.Target.Execute(ctx, createCheckpointTable...); err != nil {
		return err
	}
	positions := make([]Position, len(j.Sources))
	err := j.updateCheckpoints(ctx, func(index int, saved *checkpoint) error {
		saved.Owner, positions[index] = j.owner, saved.Position
		return saved.checkOwner(j.owner)
	})
	for index := 0; index < len(positions) && err == nil; index++ {
		j.OnMessage(fmt.Sprintf("%s: following from %s", j.Sources[index].Name, positions[index]))
	}
	return err
}

func (j *job) requireSettings(ctx context.Context) error {
	problem, err := j.CheckSettings(ctx)
	if err == nil && problem != "" {
		return newPermanentError("%s. If the binlog has omitted changes since the copy, also drop the imported tables, to copy again", problem)
	}
	return err
}

// checkOwnedTables returns an error unless the cluster has the tables of each checkpoint.
func (j *job) checkOwnedTables(ctx context.Context) error {
	snapshot, err := j.Target.Watcher.Refresh(ctx)
	for index := 0; index < len(j.Sources) && err == nil; index++ {
		var owned OwnedTables
		if owned, err = j.Target.ReadOwnedTables(ctx, j.Sources[index]); err == nil {
			err = owned.CheckAll(snapshot, j.Target.Database)
		}
	}
	return err
}

func (j *job) confirmOwnership(ctx context.Context, source *Source) error {
	saved, err := j.Target.readCheckpoint(ctx, j.Target.KV, source)
	if err != nil {
		return err
	}
	return saved.checkOwner(j.owner)
}

// updateCheckpoints rewrites the checkpoints of all sources atomically.
func (j *job) updateCheckpoints(ctx context.Context, update func(sourceIndex int, saved *checkpoint) error) error {
	if _, err := j.Target.Watcher.Refresh(ctx); err != nil {
		return err
	}
	return j.Target.KV.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		for index, source := range j.Sources {
			if _, err := j.Target.updateCheckpoint(ctx, transaction, source, func(saved *checkpoint) error { return update(index, saved) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// followSources always returns an error, which is errAllApplied if the cutover can be completed.
func (j *job) followSources(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, follower := range j.followers {
		group.Go(func() error { return follower.reportProgress(ctx) })
	}
	if j.CutsOver {
		group.Go(func() error { return j.waitForCutover(ctx) })
	}
	group.Go(func() error {
		for {
			changes, err := j.followUntilSchemaChanges(ctx)
			if err == nil {
				err = j.retryTransientErrors(ctx, "schema change", func() error { return j.applySchemaChange(ctx, changes) })
			}
			if err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// followUntilSchemaChanges returns once every source has stopped at a schema change, since they share their tables.
func (j *job) followUntilSchemaChanges(ctx context.Context) ([]*schemaChange, error) {
	changes := make([]*schemaChange, len(j.followers))
	group, ctx := errgroup.WithContext(ctx)
	for index, follower := range j.followers {
		group.Go(func() (err error) {
			if changes[index], err = follower.followUntilSchemaChange(ctx); err == nil && len(changes) > 1 {
				j.OnMessage(fmt.Sprintf("%s: waiting until all sources have run %s. To ignore it, run the command again with --skip-transaction '%s'",
					follower.source.Name, changes[index].summarize(), changes[index].skipID))
			}
			return err
		})
	}
	return changes, group.Wait()
}

// retryTransientErrors calls attempt until it succeeds, fails permanently, or ctx ends.
func (j *job) retryTransientErrors(ctx context.Context, subject string, attempt func() error) error {
	var lastReportTime time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		err := attempt()
		if err == nil || ctx.Err() != nil || !isTransient(err) {
			return err
		}
		isBisecting := errors.Is(err, errSmallerBatch)
		if isBisecting || time.Since(startTime) > reportInterval {
			delay = minRetryDelay
		}
		if !isBisecting && time.Since(lastReportTime) > reportInterval {
			j.OnMessage(fmt.Sprintf("%s: retrying after: %v", subject, err))
			lastReportTime = time.Now()
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
