package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/invariants"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Invariant: no step ends the process, and a step that can be undone is repeated only after a transient error. A job is
// durable, so a panic would end every later leader too, and any other error would keep the job's table restricted for good.

const stepRetryInterval = time.Second

// runTableStep runs step with the table's current definition for as long as the table exists.
func (j *schemaJob) runTableStep(tableID uint32, step func(context.Context, *protocol.Table) error) error {
	return j.runStep(func() bool { return j.state.catalog.GetTableByID(tableID) != nil }, j.bindTable(tableID, step))
}

// runRefusableStep is runTableStep for a step that the job can undo. It ends with a refusal after an error
// or a panic of step that is not transient, or once check, which runs under mu, returns one.
func (j *schemaJob) runRefusableStep(
	tableID uint32, check func() *sqlerror.Error, step func(context.Context, *protocol.Table) error,
) (refusal *sqlerror.Error, err error) {
	isNeeded := func() bool { return j.state.catalog.GetTableByID(tableID) != nil && check() == nil }
	err = j.runStep(isNeeded, j.bindTable(tableID, func(ctx context.Context, table *protocol.Table) error {
		err := j.state.callRecovering(func() error { return step(ctx, table) })
		if err == nil || ctx.Err() != nil || isTransient(err) {
			return err
		}
		// After these errors the router would take the job's own versions for another change, and repeat the statement.
		if refusal = sqlerror.From(err); refusal.Code == sqlerror.TableDefinitionChanged || refusal.Code == sqlerror.UnknownTable {
			refusal = sqlerror.New(sqlerror.Unknown, "%s", refusal.Message)
		}
		return nil
	}))
	j.state.mu.Lock()
	defer j.state.mu.Unlock()
	if loss := check(); loss != nil {
		return loss, j.state.ctx.Err()
	}
	return refusal, err
}

// isTransient reports whether a step can succeed after err without a change by the operator.
func isTransient(err error) bool {
	return errors.Is(err, errBusy) || errors.Is(err, errNotLeader) || errors.Is(err, kvclient.ErrStaleSchema) || errors.Is(err, context.DeadlineExceeded) ||
		sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.OutcomeUnknown) || sqlerror.HasCode(err, sqlerror.LockWaitTimeout)
}

// bindTable returns a function that calls step with the table's current definition.
func (j *schemaJob) bindTable(tableID uint32, step func(context.Context, *protocol.Table) error) func(context.Context) error {
	return func(ctx context.Context) error {
		j.state.mu.Lock()
		table, err := j.state.findTable(tableID)
		j.state.mu.Unlock()
		if err != nil {
			return err
		}
		return step(ctx, table)
	}
}

// runStep repeats step until it succeeds or the term ends. It gives up with
// errObsolete once isNeeded, which runs under mu, returns false.
func (j *schemaJob) runStep(isNeeded func() bool, step func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(backfill.WithRetryObserver(j.state.ctx, j.recordDelay))
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	defer cancel(nil)
	waitGroup.Go(func() {
		for wait.Sleep(ctx, retryInterval) == nil {
			j.state.mu.Lock()
			if !isNeeded() {
				cancel(errObsolete)
			}
			j.state.mu.Unlock()
		}
	})
	for {
		version := j.state.getCatalogVersion()
		err := j.state.callRecovering(func() error { return step(ctx) })
		if err == nil {
			return nil
		} else if errors.Is(err, kvclient.ErrStaleSchema) && j.state.getCatalogVersion() != version && ctx.Err() == nil {
			continue
		}
		if wait.Sleep(ctx, stepRetryInterval) != nil {
			return context.Cause(ctx)
		}
		j.recordDelay(err)
		j.state.logger.Warn("repeating a step of a schema job", "error", err)
	}
}

func (s *clusterState) getCatalogVersion() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.catalog.GetVersion()
}

// callRecovering returns a panic of step as error 1105, and logs the stack.
func (s *clusterState) callRecovering(step func() error) (err error) {
	defer func() {
		if cause, isPanic := errors.AsType[*invariants.PanicError](err); isPanic {
			s.logger.Error("a change has failed with a panic", "cause", cause.Value, "stack", string(cause.Stack))
			err = sqlerror.From(cause)
		}
	}()
	defer invariants.RecoverPanic(&err)
	return step()
}

// recordDelay keeps, for the status, an error after which the job retries.
func (j *schemaJob) recordDelay(err error) {
	j.state.mu.Lock()
	defer j.state.mu.Unlock()
	j.job.delay, j.job.delayTime = err, time.Now()
}
