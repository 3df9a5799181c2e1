package scalar

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// Session is the connection state that expressions read and change.
type Session interface {
	GetVariable(name string, scope ast.SetScope) (Value, error)
	// GetInformation returns the result of a function without arguments, such
	// as DATABASE or ROW_COUNT. name is in lower case.
	GetInformation(name string) (value Value, found bool)
	SetLastInsertID(id uint64)
	// AssignsLastInsertID reports whether the statement may call SetLastInsertID.
	AssignsLastInsertID() bool
	// AddWarnings records count warnings, all described by warning.
	AddWarnings(count int, warning *sqlerror.Error)
}

// Environment is shared by the expressions of one execution of a statement.
type Environment struct {
	Context    context.Context
	Session    Session
	Parameters []Value
	Now        time.Time
	// Location is the session's time zone.
	Location *time.Location
	// Collation is the collation of string literals.
	Collation *rowcodec.Collation
	Memory    *MemoryBudget
	// IsWrite turns warnings about bad values into errors, as strict mode does.
	IsWrite bool
	// FieldVariables are the user variables, with their "@", that LOAD DATA sets for each record.
	FieldVariables []Field

	err            error
	reservedBytes  int
	checkCount     int
	nodeCount      int
	libraryContext *sql.Context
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

// CheckInterrupt ends a loop that does not otherwise use the context.
func (e *Environment) CheckInterrupt() error {
	const checkInterval = 64
	if e.checkCount++; e.checkCount%checkInterval != 0 {
		return nil
	}
	return e.Context.Err()
}

// warn records a warning, or returns it as an error in a write.
func (e *Environment) warn(code sqlerror.Code, format string, arguments ...any) error {
	warning := sqlerror.New(code, format, arguments...)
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
	return newTruncatedDateTime(e.toLocalTime(e.Now), scale)
}

// toLocalTime returns the session's wall clock at instant, labelled as UTC.
func (e *Environment) toLocalTime(instant time.Time) time.Time {
	_, offset := instant.In(e.Location).Zone()
	return instant.UTC().Add(time.Duration(offset) * time.Second)
}

// toInstant is the inverse of toLocalTime.
func (e *Environment) toInstant(local time.Time) time.Time {
	year, month, day := local.Date()
	return time.Date(year, month, day, local.Hour(), local.Minute(), local.Second(), local.Nanosecond(), e.Location)
}

// NewStoredColumn refers to a column of a stored table.
func (e *Environment) NewStoredColumn(source *Source, schema *rowcodec.Schema, columnIndex int) *Expression {
	column := schema.Columns[columnIndex]
	result := NewColumn(source, columnIndex, Type{
		Kind: column.ValueKind, Scale: column.Scale, Collation: column.Collation, coercibility: coercibilityColumn,
		IsJSON: column.Kind == protocol.TypeKind_TYPE_JSON, Schema: schema, SchemaColumnIndex: columnIndex,
	})
	if column.Kind == protocol.TypeKind_TYPE_TIMESTAMP && !e.IsUTC() {
		result.isConverted = true
		result.Evaluate = func() (Value, error) {
			value := source.Row[columnIndex]
			if value.IsNull() {
				return value, nil
			}
			return rowcodec.NewDateTime(e.toLocalTime(value.Time()), value.Scale()), nil
		}
	}
	return result
}

// ConvertForStorage converts value to column's type, and a TIMESTAMP to UTC.
func (e *Environment) ConvertForStorage(column *rowcodec.Column, value Value, rowNumber int) (Value, error) {
	if column.Kind == protocol.TypeKind_TYPE_TIMESTAMP && !e.IsUTC() && !value.IsNull() {
		if local, ok := value.ToDateTime(); ok {
			value = rowcodec.NewDateTime(e.toInstant(local.Time()), maxTemporalScale)
		}
	}
	return column.Convert(value, rowNumber)
}
