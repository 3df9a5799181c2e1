package sqlengine

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const (
	// batchWorkerCount partitions are changed at once on an idle cluster. See journal/batched-changes.md.
	batchWorkerCount = 16
	// maxPacedBatchRows applies beside other statements, which wait while a store applies a batch. See journal/scheduling-classes.md.
	maxPacedBatchRows = 128
	// A step that fails without an effect is repeated for batchRetryTimeout, which outlasts a failover.
	batchRetryTimeout  = time.Minute
	batchRetryInterval = 200 * time.Millisecond
)

// batchedChange is one execution of BATCH ... UPDATE or DELETE.
type batchedChange struct {
	parent  *execution
	node    *syntax.BatchedChange
	tableID uint32
	pacer   backfill.Pacer
	// hasFailed stops the workers after their current batches.
	hasFailed atomic.Bool

	mu                                sync.Mutex
	err                               error  // Guarded by mu. The first one.
	isCountExact                      bool   // Guarded by mu. False once a batch has an unknown outcome.
	affectedRowCount                  uint64 // Guarded by mu.
	finishedSpanCount, totalSpanCount int    // Guarded by mu.
}

// batchSpan is the part of a range that one partition had at the start. Any later boundaries only affect the speed.
type batchSpan struct {
	keyRange rowcodec.Range
	span     *protocol.KeySpan
}

func (x *execution) runBatchedChange(node *syntax.BatchedChange) error {
	if err := x.checkBatchesAllowed(); err != nil {
		return err
	}
	b := &batchedChange{parent: x, node: node, isCountExact: true}
	var spans []batchSpan
	err := x.retryWithNewerCatalog(func() error {
		search, err := x.planBatchSearch(node, 0)
		if err == nil {
			b.tableID = search.Schema.Table.Id
			spans, err = x.divideRanges(search.Ranges)
		}
		return err
	})
	if err != nil {
		return err
	}
	countSlots, stopWatching := x.engine.controller.WatchBackgroundSlots(x.ctx)
	defer stopWatching()
	b.pacer, b.totalSpanCount = backfill.NewPacer(countSlots), len(spans)
	x.hasUsedTable = true
	b.recordProgress(0, 0)
	defer x.activity.state.Store(nil)
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range min(batchWorkerCount, len(spans)) {
		worker := b.newWorker()
		workers.Go(func() {
			defer worker.finish()
			for index := nextIndex.Add(1) - 1; index < int64(len(spans)) && !b.hasFailed.Load(); index = nextIndex.Add(1) - 1 {
				b.recordFailure(worker.changeSpan(spans[index]), true)
			}
		})
	}
	workers.Wait()
	x.result = Result{AffectedRows: b.affectedRowCount}
	return b.getError()
}

func (x *execution) checkBatchesAllowed() error {
	switch {
	case x.transaction != nil || !x.settings.isAutocommit:
		return syntax.NewUnsupportedError("BATCH without autocommit, because each batch commits")
	case x.lockedTables != nil || x.globalLock != nil:
		return syntax.NewUnsupportedError("BATCH under a table lock")
	case x.parsed.AssignsLastInsertID || len(x.parsed.AssignedVariables) > 0:
		return syntax.NewUnsupportedError("BATCH with LAST_INSERT_ID(expression) or ':='")
	case x.getCharacteristics().isReadOnly:
		return errReadOnly
	}
	return x.checkWriteAllowed()
}

func (x *execution) planBatchSearch(node *syntax.BatchedChange, tableID uint32) (*query.BatchSearch, error) {
	statement := x.newStatement()
	statement.Batch = &query.Batch{TableID: tableID}
	search, err := statement.PlanBatchSearch(node.Write)
	if err != nil {
		return nil, x.confirmCompilationError(statement, err)
	}
	return search, nil
}

func (x *execution) divideRanges(ranges []rowcodec.Range) (spans []batchSpan, err error) {
	for _, current := range ranges {
		for start, end := string(current.Prefix), string(hashvector.GetPrefixEnd(current.Prefix)); start < end; {
			op := x.engine.kv.NewOperation(x.ctx)
			entry, err := x.engine.kv.FindRoute(&op, []byte(start))
			if err != nil {
				return nil, err
			}
			spans = append(spans, batchSpan{current, &protocol.KeySpan{Start: []byte(start), End: []byte(min(end, entry.End))}})
			start = entry.End
		}
	}
	return spans, nil
}

func (b *batchedChange) recordProgress(rowCount uint64, spanCount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.affectedRowCount += rowCount
	b.finishedSpanCount += spanCount
	state := fmt.Sprintf("changed %d rows; finished %d of %d ranges", b.affectedRowCount, b.finishedSpanCount, b.totalSpanCount)
	b.parent.activity.state.Store(&state)
}

// recordFailure ignores a nil err.
func (b *batchedChange) recordFailure(err error, isOutcomeKnown bool) {
	if err != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.hasFailed.Store(true)
		b.err, b.isCountExact = cmp.Or(b.err, err), b.isCountExact && isOutcomeKnown
	}
}

// getError follows the end of all workers.
func (b *batchedChange) getError() error {
	switch {
	case b.err == nil || b.isCountExact && b.affectedRowCount == 0:
		return b.err
	case b.isCountExact:
		return query.NewPartialWriteError(b.err, fmt.Sprintf("the changes of %d rows are committed", b.affectedRowCount))
	}
	return query.NewPartialWriteError(b.err, fmt.Sprintf("the changes of at least %d rows are committed", b.affectedRowCount))
}

// batchWorker has a session of its own, which shares the parent's variables and does not change them.
type batchWorker struct {
	*execution
	change *batchedChange
	// search is nil, or planned for searchVersion of the catalog.
	search        *query.BatchSearch
	searchVersion uint64
}

func (b *batchedChange) newWorker() *batchWorker {
	parent := b.parent
	session := &Session{
		engine: parent.engine, options: parent.options, account: parent.account, login: parent.login, database: parent.database,
		loginCollation: parent.loginCollation, tables: parent.tables.borrowNames(),
		sessionState: sessionState{
			settings: parent.settings, systemVariables: parent.systemVariables, userVariables: parent.userVariables,
			skippedVariables: parent.skippedVariables, hasReadSkippedVariable: parent.hasReadSkippedVariable,
			lastInsertID: parent.lastInsertID, rowCount: parent.rowCount, foundRows: parent.foundRows,
		},
	}
	session.options.Memory = parent.options.Memory.NewSibling()
	session.memory = parent.engine.newMemoryBudget(session.options.Memory)
	return &batchWorker{change: b, execution: &execution{
		Session: session, ctx: parent.ctx, startTime: parent.startTime, parsed: parent.parsed, snapshot: parent.snapshot,
		parameters: parent.parameters, parameterTypes: parent.parameterTypes,
	}}
}

// finish must be deferred. It turns a panic into an error, as startExecution does.
func (w *batchWorker) finish() {
	if recovered := recover(); recovered != nil {
		w.engine.logger.Error("batch panicked", "panic", recovered, "stack", string(debug.Stack()))
		w.change.recordFailure(sqlerror.New(sqlerror.OutcomeUnknown, "internal error: %v; outcome unknown", recovered), false)
	}
	w.releaseMemory()
	w.options.Memory.Close()
}

func (w *batchWorker) changeSpan(current batchSpan) error {
	for !w.change.hasFailed.Load() {
		rowCount := w.change.node.RowCount
		if w.change.pacer.CountSlots() > 0 {
			rowCount = min(rowCount, maxPacedBatchRows)
		}
		var keys [][]byte
		err := w.runStep(func() (err error) {
			keys, err = w.findKeys(current, rowCount)
			return err
		})
		if err == nil {
			err = w.changeRows(keys)
		}
		if err != nil {
			return err
		} else if len(keys) < rowCount {
			w.change.recordProgress(0, 1)
			return nil
		}
		current.span = &protocol.KeySpan{Start: protocol.GetNextKey(keys[len(keys)-1]), End: current.span.End}
	}
	return nil
}

func (w *batchWorker) findKeys(current batchSpan, rowCount int) (keys [][]byte, err error) {
	if version := w.snapshot.GetVersion(); w.search == nil || w.searchVersion != version {
		if w.search, err = w.planBatchSearch(w.change.node, w.change.tableID); err != nil {
			return nil, err
		}
		w.searchVersion = version
	}
	return w.search.FindKeys(w.ctx, current.keyRange, current.span, rowCount, w.options.Memory)
}

// changeRows commits the statement for keys, in parts if they exceed a transaction's limits.
func (w *batchWorker) changeRows(keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	err := w.change.pacer.RunStep(w.ctx, func() error {
		w.batch = &query.Batch{TableID: w.change.tableID, Keys: keys}
		err := w.runStep(func() error { return w.runWrite(w.change.node.Write) })
		if err == nil {
			w.change.recordProgress(w.result.AffectedRows, 0)
		} else if w.ctx.Err() != nil || sqlerror.HasCode(err, sqlerror.OutcomeUnknown) {
			w.change.recordFailure(err, false)
		}
		return err
	})
	if len(keys) == 1 || !sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
		return err
	}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		if err := w.changeRows(half); err != nil {
			return err
		}
	}
	return nil
}

// runStep repeats step while its error says that it had no effect and may succeed later.
func (w *batchWorker) runStep(step func() error) error {
	for deadline := time.Now().Add(batchRetryTimeout); ; {
		w.discardAttempt()
		w.snapshot, w.isAccessChecked = w.engine.watcher.Get(), false
		err := w.retryWithNewerCatalog(step)
		isTransient := sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.LockWaitTimeout) ||
			errors.Is(err, kvclient.ErrStaleSchema)
		if !isTransient || w.change.hasFailed.Load() || time.Now().After(deadline) {
			return err
		} else if err := wait.Sleep(w.ctx, batchRetryInterval); err != nil {
			return err
		}
	}
}
