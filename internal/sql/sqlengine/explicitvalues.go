package sqlengine

import (
	"context"
	"errors"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// Invariant: once an explicit AUTO_INCREMENT value is stored, no later statement
// stores it as a generated one. Before the write, the router makes sure that the
// table's next value is above it and that no other router's block holds it;
// if one may, it revokes all blocks. See journal/auto-increment.md.

const (
	// After exactValueCount explicit values in a row, a router raises the table's
	// next value by a further 1/marginDivisor of their number. A bulk load then
	// needs a logarithmic number of controller calls, and leaves a gap of that size.
	exactValueCount = 64
	marginDivisor   = 4
	// The margin is at most maxMarginPerValue for each explicit value since the previous
	// call, so that all gaps together are proportional to the number of explicit values.
	maxMarginPerValue = 32
)

// isFree reports whether no other router can generate a value in [low, high].
func (s *blockState) isFree(low, high uint64) bool {
	return s.start <= low && high < s.end || high < s.horizon && (high < s.blocksStart || low >= s.blocksEnd)
}

// withSequence calls use with the table's sequence locked.
func (e *Engine) withSequence(ctx context.Context, table *protocol.Table, use func(*blockState)) error {
	state, err := e.lockSequence(ctx, table)
	if err != nil {
		return err
	}
	defer func() { <-state.lock }()
	use(state)
	return nil
}

// raiseAboveValues moves all later blocks above count values in [low, high], and then calls use. It
// leaves the router's own block alone, which a value that is refused later must not discard.
func (e *Engine) raiseAboveValues(ctx context.Context, table *protocol.Table, low, high uint64, count int, use func(*blockState)) error {
	if table.HasOrderedValues {
		return e.raiseOrderedCounter(ctx, table, high, use)
	}
	var minimum uint64
	err := e.withSequence(ctx, table, func(state *blockState) {
		if state.explicitCount += uint64(count); high < state.horizon || state.isFree(low, high) {
			use(state)
			return
		}
		margin := (max(state.explicitCount, exactValueCount) - exactValueCount) / marginDivisor
		margin = min(margin, (state.explicitCount-state.countAtRaise)*maxMarginPerValue)
		state.countAtRaise = state.explicitCount
		minimum = high + 1 + min(margin, (getMaxAutoIncrement(table)-high)/minBlocksPerRange)
	})
	if err != nil || minimum == 0 {
		return err
	}
	return e.raiseHorizon(ctx, table, minimum, use)
}

// GetNearValueLimit returns a value up to which count explicit values skip no more than count generated ones.
// high is the highest of them.
func (e *Engine) GetNearValueLimit(ctx context.Context, table *protocol.Table, high uint64, count int) (limit uint64, err error) {
	setLimit := func(next uint64) {
		limit = min(max(next, table.AutoIncrementFloor, 1)-1, math.MaxUint64-uint64(count)) + uint64(count)
	}
	if table.HasOrderedValues {
		setLimit(e.getCounterState(table).ordered.GetHorizon())
		return limit, nil
	}
	use := func(state *blockState) { setLimit(max(state.horizon, state.end)) }
	// A value in another router's block must be near, because a revocation fails a transaction that has read the table.
	if err = e.withSequence(ctx, table, use); err == nil && high > limit {
		err = e.raiseHorizon(ctx, table, 0, use)
	}
	return limit, err
}

// TryObserveAutoIncrement is ObserveAutoIncrement for count values in [low, high], unless another router's
// block may hold one, or a duplicate could raise the counter far. high is below the maximum uint64.
func (e *Engine) TryObserveAutoIncrement(
	ctx context.Context, schema *rowcodec.Schema, columnIndex int, low, high uint64, count int,
) (isObserved bool, err error) {
	table := schema.Table
	if query.HasKeyWithoutColumn(schema, columnIndex) {
		if limit, err := e.GetNearValueLimit(ctx, table, high, count); err != nil || high > limit {
			return false, err
		}
	}
	err = e.raiseAboveValues(ctx, table, low, high, count, func(state *blockState) {
		if isObserved = state.isFree(low, high); isObserved {
			state.skipTo(high + 1)
		}
	})
	return isObserved, err
}

// IsAboveGeneratedValues reports whether value is in the unused part of this router's block, or
// above all blocks and explicit values. Any other value may have been generated already.
func (e *Engine) IsAboveGeneratedValues(ctx context.Context, table *protocol.Table, value uint64) (isAbove bool, err error) {
	if table.HasOrderedValues {
		next := e.getCounterState(table).ordered.GetHorizon()
		if value >= next {
			next, err = e.advanceCounter(ctx, table, 0, 0)
		}
		return err == nil && value >= next, err
	}
	var isKnown bool
	err = e.withSequence(ctx, table, func(state *blockState) {
		isAbove = max(state.next, table.AutoIncrementFloor) <= value && value < state.end
		isKnown = value < max(state.horizon, state.end)
	})
	if err == nil && !isKnown {
		err = e.raiseHorizon(ctx, table, 0, func(state *blockState) { isAbove = value >= state.horizon })
	}
	return isAbove, err
}

// ObserveAutoIncrement keeps every router from generating the values that rows
// have in a column, and keeps this router above them. If that changes the table's
// version, the error is a stale schema and the caller starts again.
func (e *Engine) ObserveAutoIncrement(ctx context.Context, schema *rowcodec.Schema, columnIndex int, rows ...[]rowcodec.Value) error {
	table := schema.Table
	getValue := func(row []rowcodec.Value) uint64 { return query.GetObservedValue(row[columnIndex]) }
	low, high := uint64(math.MaxUint64), uint64(0)
	for _, row := range rows {
		low, high = min(low, getValue(row)), max(high, getValue(row))
	}
	if high == 0 {
		return nil
	}
	var keys [][]byte
	var values []uint64
	err := e.raiseAboveValues(ctx, table, low, high, len(rows), func(state *blockState) {
		for _, row := range rows {
			if value := getValue(row); value != 0 && !state.isFree(value, value) {
				keys, values = append(keys, schema.AppendKey(nil, row)), append(values, value)
			}
		}
		if len(keys) == 0 {
			state.skipTo(high + 1)
		}
	})
	if err != nil || len(keys) == 0 {
		return err
	}

	// A value that its row has already, as in most upserts, is never generated again.
	storedRows, err := e.kv.GetMany(ctx, schema, keys)
	if err != nil {
		return err
	}
	var highestNewValue uint64
	for index, encoded := range storedRows {
		if encoded != nil {
			if stored, err := schema.DecodeColumn(encoded, columnIndex); err == nil && stored.Uint() == values[index] {
				continue
			}
		}
		highestNewValue = max(highestNewValue, values[index])
	}
	if highestNewValue > 0 {
		if err := e.revokeBlocks(ctx, table, highestNewValue); err != nil {
			return err
		}
	}
	if err = e.withSequence(ctx, table, func(state *blockState) { state.skipTo(high + 1) }); err != nil || highestNewValue == 0 {
		return err
	}
	return e.checkVersionAfterRevocation(table)
}

// observeCascadedValue is ObserveAutoIncrement for a referential action, whose statement cannot continue with a new version.
func (e *Engine) observeCascadedValue(ctx context.Context, schema *rowcodec.Schema, columnIndex int, row []rowcodec.Value) error {
	err := e.ObserveAutoIncrement(ctx, schema, columnIndex, row)
	if _, isRevoked := errors.AsType[*query.RevokedError](err); isRevoked {
		return newStaleSchemaError(schema.Table)
	}
	return err
}

// checkVersionAfterRevocation returns an error if table is outdated. A write with
// it would be refused only at commit, when it is too late to plan it again.
func (e *Engine) checkVersionAfterRevocation(table *protocol.Table) error {
	current := e.watcher.Get().GetTableByID(table.Id)
	if current == nil {
		return newStaleSchemaError(table)
	}
	if current.Table.Version == table.Version {
		return nil
	}
	expected := table.CloneVT()
	expected.Version, expected.AutoIncrementFloor = current.Table.Version, current.Table.AutoIncrementFloor
	if !expected.EqualVT(current.Table) {
		return newStaleSchemaError(table)
	}
	return &query.RevokedError{Schema: current}
}

// SetMinAutoIncrement keeps every router from generating a value below minimum.
func (e *Engine) SetMinAutoIncrement(ctx context.Context, table *protocol.Table, minimum uint64) error {
	if table.HasOrderedValues {
		_, err := e.advanceCounter(ctx, table, minimum, 0)
		return err
	}
	var contestedEnd uint64
	err := e.raiseHorizon(ctx, table, minimum, func(state *blockState) {
		state.skipTo(minimum)
		if low, end := max(1, state.blocksStart), min(minimum, state.blocksEnd); low < end && !state.isFree(low, end-1) {
			contestedEnd = end
		}
	})
	if err != nil || contestedEnd == 0 {
		return err
	}
	return e.revokeBlocks(ctx, table, contestedEnd-1)
}

// raiseHorizon raises the table's next value to minimum, learns where the blocks below it lie, and calls use.
// The sequence is unlocked during the controller call, so that other sessions go on generating values.
func (e *Engine) raiseHorizon(ctx context.Context, table *protocol.Table, minimum uint64, use func(*blockState)) error {
	callContext, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	next, blocksStart, blocksEnd, err := e.controller.RaiseAutoIncrement(callContext, table.Id, minimum)
	if err != nil {
		return convertSequenceError(err, table)
	}
	return e.withSequence(ctx, table, func(state *blockState) {
		// The answers of concurrent calls can arrive in any order.
		if state.blocksStart = max(state.blocksStart, blocksStart); next >= state.horizon {
			state.horizon, state.blocksEnd = next, blocksEnd
		}
		use(state)
	})
}

// revokeBlocks returns once no router can generate a value up to high.
func (e *Engine) revokeBlocks(ctx context.Context, table *protocol.Table, high uint64) error {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	operation := &protocol.ChangeSchemaRequest_RevokeBlocks{RevokeBlocks: &protocol.RevokeBlocks{TableId: table.Id, Value: high}}
	if err := e.watcher.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: operation}); err != nil {
		return convertSequenceError(err, table)
	}
	return e.raiseHorizon(ctx, table, 0, func(state *blockState) { state.blocksStart = max(state.blocksStart, high+1) })
}
