package sqlengine

import (
	"context"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// Invariant: once an explicit AUTO_INCREMENT value is stored, no later statement
// stores it as a generated one. Before the write, the router makes sure that the
// controller's next value is above it and that no other router's block holds it;
// if one may, it revokes all blocks. See journal/auto-increment.md.

const (
	// After exactValueCount explicit values in a row, a router raises the table's
	// next value by a further 1/marginDivisor of their number. A bulk load then
	// needs a logarithmic number of controller calls, and leaves a gap of that size.
	exactValueCount = 64
	marginDivisor   = 4
)

// isFree reports whether no other router can generate a value in [low, high].
func (s *sequence) isFree(low, high uint64) bool {
	return s.start <= low && high < s.end || high < s.horizon && (high < s.blocksStart || low >= s.blocksEnd)
}

// skipValues moves this router and all later blocks above count values in [low, high].
func (e *Engine) skipValues(ctx context.Context, table *protocol.Table, state *sequence, low, high uint64, count int) error {
	state.skipTo(high + 1)
	state.explicitCount += uint64(count)
	if high < state.horizon || state.isFree(low, high) {
		return nil
	}
	margin := (max(state.explicitCount, exactValueCount) - exactValueCount) / marginDivisor
	return e.raiseHorizon(ctx, table, state, high+1+min(margin, (getMaxAutoIncrement(table)-high)/minBlocksPerRange))
}

// TryObserveAutoIncrement is ObserveAutoIncrement for count values in [low, high],
// unless another router's block may hold one. high is below the maximum uint64.
func (e *Engine) TryObserveAutoIncrement(ctx context.Context, table *protocol.Table, low, high uint64, count int) (isObserved bool, err error) {
	state, err := e.lockSequence(ctx, table)
	if err != nil {
		return false, err
	}
	defer func() { <-state.lock }()
	err = e.skipValues(ctx, table, state, low, high, count)
	return err == nil && state.isFree(low, high), err
}

// ObserveAutoIncrement keeps every router from generating the values that rows
// have in a column, and keeps this router above them. If that changes the table's
// version, the error is a stale schema and the caller starts again.
func (e *Engine) ObserveAutoIncrement(ctx context.Context, schema *rowcodec.Schema, columnIndex int, rows ...[]rowcodec.Value) error {
	table := schema.Table
	getValue := func(row []rowcodec.Value) uint64 {
		if value := row[columnIndex]; value.Kind() == rowcodec.KindUint || value.Int() > 0 {
			return min(value.Uint(), math.MaxUint64-1) // The maximum is never generated.
		}
		return 0
	}
	low, high := uint64(math.MaxUint64), uint64(0)
	for _, row := range rows {
		low, high = min(low, getValue(row)), max(high, getValue(row))
	}
	if high == 0 {
		return nil
	}
	state, err := e.lockSequence(ctx, table)
	if err != nil {
		return err
	}
	err = e.skipValues(ctx, table, state, low, high, len(rows))
	var keys [][]byte
	var values []uint64
	for _, row := range rows {
		if value := getValue(row); value != 0 && !state.isFree(value, value) {
			keys, values = append(keys, schema.AppendKey(nil, row)), append(values, value)
		}
	}
	<-state.lock
	if err != nil || len(keys) == 0 {
		return err
	}

	// A value that its row has already, as in most upserts, is never generated again.
	storedRows, err := e.kv.GetMany(ctx, schema, keys)
	if err != nil {
		return err
	}
	high = 0
	for index, encoded := range storedRows {
		if encoded != nil {
			if stored, err := schema.DecodeColumn(encoded, columnIndex); err == nil && stored.Uint() == values[index] {
				continue
			}
		}
		high = max(high, values[index])
	}
	if high == 0 {
		return nil
	}
	if err := e.revokeBlocks(ctx, table, high); err != nil {
		return err
	}
	return e.checkVersionAfterRevocation(table)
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

// setMinAutoIncrement keeps every router from generating a value below minimum.
func (e *Engine) setMinAutoIncrement(ctx context.Context, table *protocol.Table, minimum uint64) error {
	state, err := e.lockSequence(ctx, table)
	if err != nil {
		return err
	}
	state.skipTo(minimum)
	err = e.raiseHorizon(ctx, table, state, minimum)
	low, end := max(1, state.blocksStart), min(minimum, state.blocksEnd)
	isContested := low < end && !state.isFree(low, end-1)
	<-state.lock
	if err != nil || !isContested {
		return err
	}
	return e.revokeBlocks(ctx, table, end-1)
}

// raiseHorizon raises the table's next value to minimum and learns where the blocks below it lie.
func (e *Engine) raiseHorizon(ctx context.Context, table *protocol.Table, state *sequence, minimum uint64) error {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	next, blocksStart, blocksEnd, err := e.controller.RaiseAutoIncrement(ctx, table.Id, minimum)
	if err != nil {
		return convertSequenceError(err, table)
	}
	state.horizon, state.blocksStart, state.blocksEnd = next, max(state.blocksStart, blocksStart), blocksEnd
	return nil
}

// revokeBlocks returns once no router can generate a value up to high.
func (e *Engine) revokeBlocks(ctx context.Context, table *protocol.Table, high uint64) error {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	operation := &protocol.ChangeSchemaRequest_RevokeBlocks{RevokeBlocks: &protocol.RevokeBlocks{TableId: table.Id, Value: high}}
	if err := e.watcher.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: operation}); err != nil {
		return convertSequenceError(err, table)
	}
	state, err := e.lockSequence(ctx, table)
	if err != nil {
		return err
	}
	defer func() { <-state.lock }()
	state.blocksStart = max(state.blocksStart, high+1)
	return e.raiseHorizon(ctx, table, state, 0)
}
