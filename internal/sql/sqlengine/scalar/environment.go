package scalar

import (
	"context"
	"io"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/namedlock"
)

// Session is the connection state that expressions read and change.
type Session interface {
	// GetVariable returns a system variable.
	GetVariable(name string, scope ast.VariableScope) (Value, error)
	GetUserVariable(name string) Variable
	// ListAssignedVariables returns the sorted names of the user variables that the statement assigns with ":=".
	ListAssignedVariables() []string
	// AssignUserVariable sets one of those.
	AssignUserVariable(name string, variable Variable) error
	// GetInformation returns the result of a function without arguments, such
	// as DATABASE or ROW_COUNT. name is in lower case.
	GetInformation(name string) (value Value, found bool)
	SetLastInsertID(id uint64)
	// AssignsLastInsertID reports whether the statement may call SetLastInsertID.
	AssignsLastInsertID() bool
	// GetRepeatableInsertID returns the argument of the latest SetLastInsertID, and the number of those calls.
	// Both are zero once the statement has read LAST_INSERT_ID(), because the arguments may then depend on their order.
	GetRepeatableInsertID() (id uint64, assignmentCount int)
	GetNamedLocks() (*namedlock.Set, error)
	// AddWarnings records count warnings, all described by warning.
	AddWarnings(count int, warning *sqlerror.Error)
}

// Environment is shared by the expressions of a statement, and holds the inputs of one execution.
type Environment struct {
	Context    context.Context
	Session    Session
	Parameters []Value
	// ParameterTypes is nil if the parameters stand for literals.
	ParameterTypes resolve.Parameters
	Now            time.Time
	// Location is the session's time zone.
	Location *time.Location
	// Collation is the collation of string literals.
	Collation *rowcodec.Collation
	Memory    *MemoryBudget
	// ViewDefiner is the result of CURRENT_USER() while a view with its definer's privileges is compiled, and else empty.
	ViewDefiner string
	// MaxGroupBytes is @@group_concat_max_len, or zero for the default.
	MaxGroupBytes int
	// IsWrite turns warnings about bad values into errors, as strict mode does.
	IsWrite bool
	// IsLoad is set for LOAD DATA.
	IsLoad bool
	// VolatileNodeCount counts the volatile expressions compiled so far.
	VolatileNodeCount int
	// HasRandomSequence says that RAND was compiled with a constant seed, so each execution repeats the same values.
	HasRandomSequence bool
	// nonLiteralCount counts the columns, placeholders, variables and clock or session values compiled so far.
	nonLiteralCount int
	// AnyValueDepth counts the calls of ANY_VALUE around the expression being compiled.
	AnyValueDepth int
	// Inputs is nil unless a template is compiled.
	Inputs Inputs
	// compiledOperands, which is nil without StartTypePass, holds the operands that were compiled for their types.
	compiledOperands   map[ast.Expr][]*Expression
	resolvedOperations map[*ast.Binary]bool // See resolve.Pass.

	reuseState
	err           error
	reservedBytes int
	spillFiles    map[io.Closer]struct{}
	// keyTreeBytes is the part of reservedBytes that ReserveKeyTrees has added.
	keyTreeBytes              int
	checkCount, slowStepCount int
	nodeCount                 int
	// unreservedColumnCount counts the columns that ReserveColumns has not charged yet.
	unreservedColumnCount int
}

// Fail records a compilation error and returns a placeholder.
func (e *Environment) Fail(err error) *Expression {
	if e.err == nil {
		e.err = err
	}
	return NewFailure(err)
}

// Err returns the first compilation error.
func (e *Environment) Err() error { return e.err }

// CheckCompilation is Err for a slow loop of the compiler. It first records an interrupt as an error.
func (e *Environment) CheckCompilation() error {
	if e.err == nil {
		e.err = e.CheckContext()
	}
	return e.err
}

// CheckInterrupt ends a loop that does not otherwise use the context.
func (e *Environment) CheckInterrupt() error {
	const checkInterval = 64
	if e.checkCount++; e.checkCount%checkInterval != 0 {
		return nil
	}
	cpushare.FindStatement(e.Context).CountSteps(checkInterval)
	return e.Context.Err()
}

// warn records a warning, or returns it as an error in a write.
func (e *Environment) warn(code sqlerror.Code, format string, arguments ...any) error {
	return e.addWarning(sqlerror.New(code, format, arguments...))
}

func (e *Environment) addWarning(warning *sqlerror.Error) error {
	if e.IsWrite {
		return warning
	}
	e.Session.AddWarnings(1, warning)
	return nil
}

// IsUTC reports whether TIMESTAMP values are shown as stored.
func (e *Environment) IsUTC() bool { return e.Location == time.UTC }

// GetNow returns the statement's start in the session's time zone.
func (e *Environment) GetNow(scale int) Value {
	return rowcodec.NewUnambiguousDateTime(e.Now.Truncate(getScaleUnit(scale)), e.Location, scale)
}

// NewStoredColumn refers to a column of a stored table.
func (e *Environment) NewStoredColumn(source *Source, schema *rowcodec.Schema, columnIndex int) *Expression {
	column := schema.Columns[columnIndex]
	result := NewColumn(source, columnIndex, Type{
		Kind: column.ValueKind, Scale: column.Scale, Collation: column.Collation, coercibility: coercibilityColumn,
		IsJSON: column.Kind == protocol.TypeKind_TYPE_JSON, Schema: schema, SchemaColumnIndex: columnIndex,
	})
	if column.Kind == protocol.TypeKind_TYPE_TIMESTAMP && !e.IsUTC() {
		result.isConverted, result.location = true, e.Location
	}
	if result.isConverted || result.IsJSON {
		result.Evaluate = func() (Value, error) { return e.convertFromStorage(column, source.Row[columnIndex]), nil }
	}
	return result
}

func (e *Environment) convertFromStorage(column *rowcodec.Column, value Value) Value {
	switch {
	case value.IsNull():
	case column.Kind == protocol.TypeKind_TYPE_TIMESTAMP:
		return rowcodec.NewLocalDateTime(value.Time(), e.Location, value.Scale())
	case column.Kind == protocol.TypeKind_TYPE_JSON:
		return rowcodec.NewJSON(value.Text())
	}
	return value
}

// ReadAsStored returns what the session would read after storing value in column.
func (e *Environment) ReadAsStored(column *rowcodec.Column, value Value, rowNumber int) (Value, error) {
	stored, err := e.ConvertForStorage(column, value, rowNumber)
	return e.convertFromStorage(column, stored), err
}

// ConvertForStorage converts value to column's type, and a TIMESTAMP to UTC.
func (e *Environment) ConvertForStorage(column *rowcodec.Column, value Value, rowNumber int) (Value, error) {
	if value.Kind() == rowcodec.KindTime && column.ValueKind.HasDate() {
		value, _ = e.readDateTime(value)
	}
	return column.ConvertInput(value, e.Location, rowNumber)
}
