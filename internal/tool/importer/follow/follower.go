package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// errSmallerBatch repeats a batch in halves, until it succeeds or one transaction is found to be the cause.
var errSmallerBatch = errors.New("the batch is repeated in smaller ones")

// sourceFollower applies the transactions of one source.
type sourceFollower struct {
	*job
	source *Source
	// batchBytes is the present limit of a batch, which falls after a failed commit and recovers after successful ones.
	batchBytes atomic.Int64
	// partBytes limits the parts of each transaction that may be split, by its id. It falls while the cluster refuses a part as too large.
	partBytes map[string]int
	// checkedVersions is that of each reader in turn.
	checkedVersions map[uint32]uint64

	mu     sync.Mutex
	status followerStatus // Guarded by mu.
}

type followerStatus struct {
	checkpoint       checkpoint
	transactionCount int
	lastCommitTime   uint32
}

func (f *sourceFollower) getStatus() followerStatus {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.status
}

func (f *sourceFollower) recordProgress(saved checkpoint, b *batch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.status.checkpoint = saved
	f.status.transactionCount += len(b.ids)
	f.status.lastCommitTime = max(f.status.lastCommitTime, b.lastCommitTime)
}

// followUntilSchemaChange returns once all transactions before a schema change are applied.
func (f *sourceFollower) followUntilSchemaChange(ctx context.Context) (change *schemaChange, err error) {
	err = f.retryTransientErrors(ctx, f.source.Name, func() error {
		err := f.followFromCheckpoint(ctx)
		if errors.As(err, &change) {
			return nil
		}
		return err
	})
	if rowCount := f.getStatus().checkpoint.AppliedRowCount; rowCount > 0 && errors.As(err, new(*transactionError)) {
		err = fmt.Errorf("%w. The first %d rows of that transaction are applied too", err, rowCount)
	}
	if err != nil {
		return nil, fmt.Errorf("follow %s: %w", f.source.Name, err)
	}
	return change, nil
}

// followFromCheckpoint is the only path of recovery: after any error, it starts again from what the cluster has saved.
func (f *sourceFollower) followFromCheckpoint(ctx context.Context) error {
	catalog, err := f.Target.Watcher.Refresh(ctx)
	if err == nil {
		err = f.checkReferentialActions(catalog.ListTables(f.Target.Database))
	}
	if err != nil {
		return err
	}
	var start checkpoint
	err = f.Target.KV.RunTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		start, err = f.Target.updateCheckpoint(ctx, transaction, f.source, func(saved *checkpoint) error { return saved.checkOwner(f.owner) })
		return err
	})
	if err != nil {
		return err
	}
	f.recordProgress(start, &batch{})
	tracker, err := newPositionTracker(f.source, start.Position)
	if err != nil {
		return permanentError{err}
	}

	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	queue := newBatchQueue()
	if _, isLimited := f.partBytes[start.PartialTransaction]; !isLimited && start.AppliedRowCount > 0 {
		f.partBytes[start.PartialTransaction] = maxWholeTransactionBytes
	}
	r := &reader{
		source: f.source, start: start, skippedIDs: f.SkippedTransactions, partBytes: maps.Clone(f.partBytes), checkedVersions: f.checkedVersions,
		maxOtherTableBytes: maxOtherTableBytes / len(f.Sources),
		ownership:          &ownership{tables: start.Tables, snapshot: catalog, database: f.Target.Database},
		getSchema:          func(table string) *rowcodec.Schema { return catalog.GetTable(f.Target.Database, table) },
		visit:              func(t *transaction) error { return queue.addTransaction(ctx, t, int(f.batchBytes.Load())) },
		report: func(format string, arguments ...any) {
			f.OnMessage(f.source.Name + ": " + fmt.Sprintf(format, arguments...))
		},
	}
	var readErr error
	reading.Go(func() {
		readErr = r.readTransactions(ctx)
		queue.close()
	})
	for b := queue.takeBatch(); b != nil; b = queue.takeBatch() {
		if err := f.applyBatch(ctx, b, tracker); err != nil {
			return f.handleBatchError(ctx, b, err)
		}
		f.batchBytes.Store(min(maxBatchBytes, f.batchBytes.Load()*5/4+1024))
	}
	return readErr
}

func (f *sourceFollower) applyBatch(ctx context.Context, b *batch, tracker positionTracker) error {
	if b.err != nil {
		return permanentError{b.err}
	}
	previous := f.getStatus().checkpoint
	next := previous
	for _, id := range b.ids {
		if err := tracker.addGTID(id); err != nil {
			return permanentError{err}
		}
		next.PartialTransaction, next.AppliedRowCount = "", 0
	}
	if b.last != nil {
		next.Position, next.PreparedXA, next.Tables = tracker.completePosition(b.last.end), b.last.preparedXA, b.last.tables
		next.TrackedTables = b.last.trackedTables
	}
	if b.part != nil {
		next.PartialTransaction, next.AppliedRowCount = b.part.id.String(), b.part.appliedRowCount
	}
	if len(b.steps) == 0 && next.Position == previous.Position && maps.Equal(next.Tables, previous.Tables) && next.TrackedTables.isEqual(previous.TrackedTables) {
		err := f.confirmOwnership(ctx, f.source)
		if err == nil && b.last != nil && b.last.isIdle { // No statement is left that the operator could have applied ahead.
			err = next.Tables.CheckAll(f.Target.Watcher.Get(), f.Target.Database)
		}
		return err
	}

	if err := f.Target.raiseCounters(ctx, b); err != nil {
		return err
	}
	transaction := f.Target.KV.Begin()
	defer transaction.Rollback()
	next, err := f.Target.updateCheckpoint(ctx, transaction, f.source, func(saved *checkpoint) error {
		if err := saved.checkOwner(f.owner); err != nil {
			return err
		} else if saved.Version != previous.Version {
			return errors.New("the checkpoint has changed")
		}
		*saved = next
		return nil
	})
	for index := 0; index < len(b.steps) && err == nil; index++ {
		err = f.bufferStep(ctx, transaction, b.steps[index])
	}
	if err == nil {
		err = transaction.Commit(ctx)
	}
	if err != nil {
		return err
	}
	f.recordProgress(next, b)
	return nil
}

// handleBatchError returns a transient error if a smaller batch may get further.
func (f *sourceFollower) handleBatchError(ctx context.Context, b *batch, err error) error {
	f.batchBytes.Store(int64(b.byteCount / 2))
	if isTransient(err) || errors.Is(err, errTakenOver) || errors.Is(err, errCutOver) {
		return err
	}
	// A stale importer can collide with the rows of its successor before its commit validates the checkpoint.
	if err := f.confirmOwnership(ctx, f.source); err != nil {
		return err
	}
	ids := b.ids
	if b.part != nil {
		ids = append(ids, b.part.id)
	}
	switch {
	case len(ids) == 0:
		return err
	case len(ids) > 1:
		return errSmallerBatch
	case sqlerror.HasCode(err, sqlerror.TransactionTooLarge):
		id := ids[0].String()
		if limit, maySplit := f.partBytes[id]; !maySplit {
			return newLargeTransactionError(ids[0])
		} else if limit > 0 {
			f.partBytes[id] = min(limit, b.byteCount) / 2
			return errSmallerBatch
		}
	case sqlerror.HasCode(err, sqlerror.DuplicateKey) && b.err == nil:
		if err = f.explainDuplicate(ctx, b, err); isTransient(err) {
			return err
		}
	}
	return newTransactionError(ids[0], err)
}
