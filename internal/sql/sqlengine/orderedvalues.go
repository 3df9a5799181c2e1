package sqlengine

import (
	"context"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/sequence"
)

// This file serves the tables with HasOrderedValues, whose AUTO_INCREMENT counter is in a partition.

// advanceCounter raises the counter to minimum, and then takes count values.
func (e *Engine) advanceCounter(ctx context.Context, table *protocol.Table, minimum, count uint64) (first uint64, err error) {
	limit := min(getMaxAutoIncrement(table), math.MaxUint64-1) + 1
	request := sequence.Request{Table: table, Minimum: minimum, Count: count, Limit: limit}
	first, err = e.getCounterState(table).ordered.Advance(ctx, e.kv, request)
	if err == nil && count > limit-min(first, limit) {
		return 0, newExhaustedError(table)
	}
	return first, err
}

// raiseOrderedCounter is raiseAboveValues. The only blocks are those from before the table got ordered values.
func (e *Engine) raiseOrderedCounter(ctx context.Context, table *protocol.Table, high uint64, use func(*blockState)) error {
	if high >= e.getCounterState(table).ordered.GetHorizon() {
		if _, err := e.advanceCounter(ctx, table, high+1, 0); err != nil {
			return err
		}
	}
	state := blockState{horizon: high + 1}
	if slices.Contains(e.watcher.Get().Catalog.TableIdsWithOldBlocks, table.Id) {
		state.blocksEnd = table.AutoIncrementFloor
	}
	use(&state)
	return nil
}

// peekOrderedCounter calls reportMissingCounter if the counter's partition stays
// unavailable until ctx ends, so that the definition of a damaged table can be read.
func (x *execution) peekOrderedCounter(ctx context.Context, table *protocol.Table) (uint64, error) {
	for ctx.Err() == nil {
		if next, err := x.engine.advanceCounter(x.ctx, table, 0, 0); !sqlerror.HasCode(err, sqlerror.Retryable) {
			return next, err
		}
		// The stores refuse a router that lacks a revocation, but any router may read the counter.
		if next, err := x.engine.controller.AllocateAutoIncrement(ctx, table.Id, 0, 0); err == nil {
			return next, nil
		}
	}
	if err := x.ctx.Err(); err != nil {
		return 0, err
	}
	return 0, x.reportMissingCounter(sqlerror.New(sqlerror.Retryable, "the partition with the AUTO_INCREMENT counter of '%s' is unavailable", table.Name))
}
