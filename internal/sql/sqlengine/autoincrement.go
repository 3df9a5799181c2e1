package sqlengine

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/sequence"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

const (
	// A block that is discarded mostly unused halves the size of the next one, down to
	// minBlockSize, so that frequent explicit values do not exhaust the column.
	minBlockSize = 16
	// A block takes at most this fraction of a narrow column's range.
	minBlocksPerRange = 1024
	// maxBlocksPerStatement limits the attempts of an insert whose generated values are used.
	maxBlocksPerStatement = 8
)

// counterState is what this router knows of one table's AUTO_INCREMENT counter.
type counterState struct {
	ordered sequence.Client
	block   blockState
}

// blockState is this router's block of one table's AUTO_INCREMENT values.
type blockState struct {
	// lock guards all fields. It is held across the controller call that reserves a block.
	lock chan struct{}
	// Invariant: no other router generates a value in [start, end), and every one
	// of them that this router has generated or observed is below next.
	start, next, end uint64
	blockSize        uint64
	// generatedCount is the number of values generated since the block was reserved.
	generatedCount uint64
	// Invariant: of the values below horizon, routers can generate only those in
	// [blocksStart, blocksEnd). The controller's next value never decreases, so
	// this stays true however old it is.
	horizon, blocksStart, blocksEnd uint64
	// explicitCount is the number of explicit values since the latest generated one.
	explicitCount uint64
	// countAtRaise is explicitCount at the latest controller call for explicit values.
	countAtRaise uint64
}

// skipTo discards the block's values below minimum.
func (s *blockState) skipTo(minimum uint64) { s.next = min(max(s.next, minimum), s.end) }

// AllocateAutoIncrement returns the first of count consecutive values that no
// router has generated or stored before. The caller must write them with this
// version of table, so that the stores refuse them if their block is revoked.
func (e *Engine) AllocateAutoIncrement(ctx context.Context, table *protocol.Table, count int) (first uint64, err error) {
	if table.HasOrderedValues {
		return e.advanceCounter(ctx, table, 0, uint64(count))
	}
	state, err := e.lockSequence(ctx, table)
	if err != nil {
		return 0, err
	}
	defer func() { <-state.lock }()
	state.skipTo(table.AutoIncrementFloor)
	state.explicitCount, state.countAtRaise = 0, 0
	if state.end-state.next < uint64(count) {
		if err := e.reserveBlock(ctx, table, state, uint64(count)); err != nil {
			return 0, err
		}
	}
	first = state.next
	state.next += uint64(count)
	state.generatedCount += uint64(count)
	return first, nil
}

var errGeneratedIDUsed = sqlerror.New(sqlerror.Retryable, "another session stored a generated AUTO_INCREMENT value explicitly; not applied, retry for a new value")

// DiscardUsedBlocks reports whether the failure err of a write is due to one of
// keys, which another session has stored explicitly since it was generated. It then
// discards this router's block of that table; the next lies above every explicit value.
func (e *Engine) DiscardUsedBlocks(ctx context.Context, err error, keys []query.GeneratedKey) (isUsed bool) {
	if len(keys) == 0 || !sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		return false
	}
	keysBySchema := map[*rowcodec.Schema][][]byte{}
	for _, generated := range keys {
		keysBySchema[generated.Schema] = append(keysBySchema[generated.Schema], generated.Key)
	}
	for schema, tableKeys := range keysBySchema {
		rows, err := e.kv.GetMany(ctx, schema, tableKeys)
		if err != nil || !slices.ContainsFunc(rows, func(row []byte) bool { return row != nil }) {
			continue
		}
		if state, err := e.lockSequence(ctx, schema.Table); err == nil {
			state.next, isUsed = state.end, true
			<-state.lock
		}
	}
	return isUsed
}

// RecordGeneratedKeys notes keys that the open transaction has inserted, so that
// Commit can tell a used AUTO_INCREMENT value from the client's own duplicate.
func (s *Session) RecordGeneratedKeys(keys []query.GeneratedKey) {
	if s.transaction != nil {
		s.generatedKeys = append(s.generatedKeys, keys...)
	}
}

func (e *Engine) getCounterState(table *protocol.Table) *counterState {
	entry, found := e.sequences.Load(table.Id)
	if !found {
		e.sequences.Range(func(tableID, _ any) bool {
			if e.watcher.Get().GetTableByID(tableID.(uint32)) == nil {
				e.sequences.Delete(tableID)
			}
			return true
		})
		entry, _ = e.sequences.LoadOrStore(table.Id, &counterState{block: blockState{lock: make(chan struct{}, 1)}})
	}
	return entry.(*counterState)
}

func (e *Engine) lockSequence(ctx context.Context, table *protocol.Table) (*blockState, error) {
	state := &e.getCounterState(table).block
	select {
	case state.lock <- struct{}{}:
		return state, nil
	default:
	}
	select {
	case state.lock <- struct{}{}:
		return state, nil
	case <-time.After(controllerTimeout):
		return nil, sqlerror.New(sqlerror.Retryable, "the controller has not supplied AUTO_INCREMENT values for table '%s'; not applied, retry", table.Name)
	case <-ctx.Done():
		return nil, convertError(ctx.Err())
	}
}

// reserveBlock leaves at least count values in state. Without AUTO_ID_CACHE it reserves no more,
// so values also ascend while the counter of an upgraded table waits to move to its partition.
func (e *Engine) reserveBlock(ctx context.Context, table *protocol.Table, state *blockState, count uint64) error {
	maxValue, cacheSize := getMaxAutoIncrement(table), max(uint64(table.AutoIdCache), 1)
	blockSize := min(state.getNextBlockSize(count, cacheSize), cacheSize, maxValue/minBlocksPerRange+1)
	size := min(count+blockSize-1, math.MaxUint64-max(state.horizon, state.end))
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	first, err := e.controller.AllocateAutoIncrement(ctx, table.Id, size, 0)
	if err != nil {
		return convertSequenceError(err, table)
	}
	switch {
	case first == state.end: // The block continues the previous one and leaves no gap.
	case first == state.horizon && state.blocksEnd == state.end: // No other block lies between them.
		state.next = first
	default:
		state.start, state.next = first, first
	}
	state.end, state.blockSize, state.generatedCount = first+size, blockSize, 0
	if state.end-state.next < count || state.next+count-1 > maxValue {
		state.next = state.end
		return newExhaustedError(table)
	}
	return nil
}

func newExhaustedError(table *protocol.Table) error {
	return sqlerror.New(sqlerror.AutoIncrementExhausted, "AUTO_INCREMENT of table '%s' has reached its maximum %d", table.Name, getMaxAutoIncrement(table))
}

// getNextBlockSize returns the size of the block after one that lacks count values.
func (s *blockState) getNextBlockSize(count, cacheSize uint64) uint64 {
	switch demand := s.generatedCount + count; {
	case s.blockSize == 0:
		return cacheSize
	case demand < s.blockSize/2:
		return max(s.blockSize/2, 2*demand, minBlockSize)
	}
	return 2 * s.blockSize
}

func convertSequenceError(err error, table *protocol.Table) error {
	if sqlerror.HasCode(err, sqlerror.UnknownTable) {
		return newStaleSchemaError(table)
	}
	return convertError(err)
}

// peekAutoIncrement follows refreshCatalog, and returns a value above all generated ones. It returns zero if the table
// has no such column or, after reportMissingCounter, if it was dropped or truncated after the session's snapshot.
func (x *execution) peekAutoIncrement(table *protocol.Table) (uint64, error) {
	maxValue := getMaxAutoIncrement(table)
	if maxValue == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(x.ctx, controllerTimeout)
	defer cancel()
	var next uint64
	var err error
	if table.HasOrderedValues {
		next, err = x.peekOrderedCounter(ctx, table)
	}
	// The partition refuses the table version of an earlier snapshot. The controller uses the current one.
	if !table.HasOrderedValues || x.hasFixedCatalog() && errors.Is(err, kvclient.ErrStaleSchema) {
		next, err = x.engine.controller.AllocateAutoIncrement(ctx, table.Id, 0, 0)
	}
	if x.hasFixedCatalog() && sqlerror.HasCode(err, sqlerror.UnknownTable) {
		return 0, x.reportMissingCounter(sqlerror.New(sqlerror.TableDefinitionChanged,
			"table '%s' was dropped or truncated after the snapshot, and has no AUTO_INCREMENT counter", table.Name))
	}
	return min(next, maxValue), err
}

// reportMissingCounter makes cause a warning, except for a dump tool, which would ignore that. The loaded table would reuse values.
func (x *execution) reportMissingCounter(cause *sqlerror.Error) error {
	if x.dump.tool != noDumpTool {
		return cause
	}
	x.diagnostics.addWarnings(1, cause)
	return nil
}

func getMaxAutoIncrement(table *protocol.Table) uint64 {
	if index := slices.IndexFunc(table.Columns, (*protocol.Column).GetAutoIncrement); index >= 0 {
		if columnType, err := rowcodec.NewType(table.Columns[index].Type); err == nil {
			return columnType.GetMaxInteger()
		}
	}
	return 0
}
