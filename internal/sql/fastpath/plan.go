package fastpath

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// plan is a parsed statement bound to one version of the catalog. It is
// immutable and shared between sessions.
//
// Operations refer to values by their index in one list: the statement's
// parameters, then one value for each of derivedValues.
type plan struct {
	catalogVersion uint64
	// text is the statement with "?" for its parameters.
	text string
	// operation is nil if the statement is left to the engine.
	operation operation
	// schema is nil if the statement uses no table.
	schema     *rowcodec.Schema
	privileges sqlengine.Privilege
	// columns describes the result of a SELECT.
	columns []mysqlserver.Column

	parameterCount int
	derivedValues  []derivedValue

	estimatedBytes int
}

// Approximate sizes for plan.estimatedBytes.
const (
	planBytes         = 256
	nodeBytes         = 256
	derivedValueBytes = 48
	valueIndexBytes   = 8
)

// operation runs one kind of statement and records a success in the session. If
// it returns ErrUnsupported, it has changed no row.
type operation interface {
	run(ctx context.Context, e *execution) (mysqlserver.Result, error)
	// resume finishes, with another execution, a run that returned mysqlserver.ErrPending.
	resume(ctx context.Context, e *execution) (mysqlserver.Result, error)
}

// derivedValue is a constant, or the current time with as many fractional
// digits as the value at scaleIndex says.
type derivedValue struct {
	constant   rowcodec.Value
	isClock    bool
	scaleIndex int
}

func (p *plan) addConstant(value rowcodec.Value) (valueIndex int) {
	return p.addDerivedValue(derivedValue{constant: value})
}

func (p *plan) addClock(scaleIndex int) (valueIndex int) {
	return p.addDerivedValue(derivedValue{isClock: true, scaleIndex: scaleIndex})
}

func (p *plan) addDerivedValue(value derivedValue) (valueIndex int) {
	p.derivedValues = append(p.derivedValues, value)
	p.estimatedBytes += derivedValueBytes + len(value.constant.Text())
	return p.parameterCount + len(p.derivedValues) - 1
}

// transactionControl is BEGIN, COMMIT or ROLLBACK.
type transactionControl int

const (
	beginTransaction transactionControl = iota
	commitTransaction
	rollBackTransaction
)

func (t transactionControl) run(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	if t == commitTransaction && e.session.InTransaction() && e.writer.AllowsPending() && e.pending.call.StartCommit(e.session.GetTransaction()) {
		return mysqlserver.Result{}, mysqlserver.ErrPending
	}
	return t.resume(ctx, e)
}

func (t transactionControl) resume(ctx context.Context, e *execution) (result mysqlserver.Result, err error) {
	switch t {
	case beginTransaction:
		err = e.session.Begin(ctx)
	case commitTransaction:
		err = e.session.Commit(ctx)
	case rollBackTransaction:
		e.session.Rollback()
	}
	if err == nil {
		e.session.RecordFastStatement(0, 0, 0)
	}
	return result, err
}
