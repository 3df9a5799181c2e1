package fastpath

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// execution holds the state of one running statement. Executions are pooled, so
// a statement allocates no buffers and an idle connection holds none.
type execution struct {
	*Cache
	session         *sqlengine.Session
	pending         *pendingStatement
	countsFoundRows bool
	writer          *mysqlserver.ResultWriter
	schema          *rowcodec.Schema
	// values holds the parameters, then the plan's derived values.
	values []rowcodec.Value
	now    time.Time // Zero until getNow.
	// returnedRowCount counts the rows of a SELECT.
	returnedRowCount int64
	// skippedRowCount counts those before its OFFSET, and scannedRowCount all that it has read.
	skippedRowCount, scannedRowCount int
	// heldRows are the encoded rows of a SELECT that await validation.
	heldRows [][]byte

	memory *memorybudget.Account
	// heldCharge covers heldRows, and charge everything else.
	charge, heldCharge memorybudget.Charge

	// shape is the cache key, and decoded holds the literals that differ from their text.
	shape, decoded []byte
	// buffer holds encoded keys, rows and expressions until the statement ends.
	buffer    []byte
	row       []rowcodec.Value
	mutations []kvclient.Mutation
	fields    []rowcodec.Value
	evaluator expression.Evaluator
}

// Executions with larger buffers are not pooled.
const (
	maxPooledBufferBytes = 256 << 10
	maxPooledValueCount  = 8192
)

func (s *Session) acquireExecution() *execution {
	e, isPooled := s.cache.executions.Get().(*execution)
	if !isPooled {
		e = &execution{Cache: s.cache}
	}
	e.memory = s.memory
	return e
}

func (e *execution) bind(s *Session, plan *plan, writer *mysqlserver.ResultWriter) {
	e.session, e.pending, e.countsFoundRows, e.writer, e.schema = s.session, &s.pending, s.countsFoundRows, writer, plan.Schema
}

func (e *execution) release() {
	e.memory.Release(&e.charge)
	if cap(e.buffer)+cap(e.shape)+cap(e.decoded) > maxPooledBufferBytes || max(cap(e.values), cap(e.heldRows)) > maxPooledValueCount {
		return
	}
	e.values, e.shape, e.buffer, e.mutations = e.values[:0], e.shape[:0], e.buffer[:0], e.mutations[:0]
	e.decoded, e.now, e.skippedRowCount = e.decoded[:0], time.Time{}, 0
	clear(e.row) // The values alias a store's response, which no account covers any more.
	clear(e.fields)
	e.executions.Put(e)
}

func (e *execution) dropHeldRows() {
	e.memory.Release(&e.heldCharge)
	clear(e.heldRows)
	e.heldRows = e.heldRows[:0]
}

// getNow returns the same instant throughout a statement.
func (e *execution) getNow() time.Time {
	if e.now.IsZero() {
		e.now = time.Now()
	}
	return e.now
}

var clockResolutions = [...]time.Duration{1e9, 1e8, 1e7, 1e6, 1e5, 1e4, 1e3}

func (e *execution) appendDerivedValues(plan *plan) {
	for _, derived := range plan.DerivedValues {
		value := derived.Constant
		if scale := derived.ClockScale; derived.IsClock {
			value = rowcodec.NewDateTime(e.getNow().Truncate(clockResolutions[scale]), scale)
		}
		e.values = append(e.values, value)
	}
}

// getCount returns the value at valueIndex if it is a small non-negative integer.
func (e *execution) getCount(valueIndex int) (int, error) {
	const maxCount = 1 << 30
	if value := e.values[valueIndex]; value.Kind().IsInteger() && value.Uint() < maxCount {
		return int(value.Uint()), nil
	}
	return 0, ErrUnsupported
}

// resetRow returns a reused row with one unspecified value for each column.
func (e *execution) resetRow() []rowcodec.Value {
	e.row = slices.Grow(e.row[:0], len(e.schema.Columns))[:len(e.schema.Columns)]
	return e.row
}

// keepAppended takes the result of appending to e.buffer and returns the new part.
func (e *execution) keepAppended(buffer []byte) []byte {
	appended := buffer[len(e.buffer):len(buffer):len(buffer)]
	e.buffer = buffer
	return appended
}

// keepEncoded is keepAppended for encoders that can fail. The engine repeats the
// failed step and reports it.
func (e *execution) keepEncoded(buffer []byte, err error) ([]byte, error) {
	if err == nil && len(buffer) > minChargedBytes {
		err = e.reserveMemory(bufferCopyCount * (len(buffer) - len(e.buffer)))
	}
	if err != nil {
		return nil, ErrUnsupported
	}
	return e.keepAppended(buffer), nil
}

// encodeKey returns the storage key of the row that condition selects, and the code of its filter.
func (e *execution) encodeKey(condition *query.KeyCondition) (key, filter []byte, err error) {
	if filter, err = e.compileFilter(condition); err != nil {
		return nil, nil, err
	}
	return e.keepAppended(e.schema.AppendKey(e.buffer, e.row)), filter, nil
}

// compileFilter also leaves the key columns that condition fixes in e.row.
func (e *execution) compileFilter(condition *query.KeyCondition) ([]byte, error) {
	if !condition.ConvertKey(e.schema, e.values, e.resetRow()) {
		return nil, ErrUnsupported
	} else if condition.Filter == nil {
		return nil, nil
	}
	return e.keepEncoded(expression.CompileFilter(e.buffer, e.schema, condition.Filter, e.values))
}

// applyMutations applies e.mutations atomically.
func (e *execution) applyMutations(ctx context.Context) (kvclient.Result, error) {
	transaction := e.session.GetTransaction()
	if transaction == nil {
		return e.kv.Mutate(ctx, e.mutations...)
	}
	for index := range e.mutations {
		// The transaction retains these, and e.buffer is reused.
		mutation := &e.mutations[index]
		mutation.Key, mutation.Row = bytes.Clone(mutation.Key), bytes.Clone(mutation.Row)
	}
	return transaction.Mutate(ctx, e.mutations...)
}

func (e *execution) getAffectedRowCount(result kvclient.Result) uint64 {
	if e.countsFoundRows {
		return result.FoundRows
	}
	return result.AffectedRows
}
