// Package sqlerror defines the error that clients see: a MySQL error code, its
// SQLSTATE and a message.
//
// Retryable means "not applied, safe to retry" and OutcomeUnknown means that
// the statement may have been applied. Every other code means "not applied".
package sqlerror

import (
	"errors"
	"fmt"
)

// Error is an error with a MySQL error code.
type Error struct {
	Code    Code
	Message string
	// Detail, unless nil, continues Message for an account that has a privilege on each of its tables.
	Detail *Detail
}

// Detail is the part of a message that discloses the names or values of Tables.
type Detail struct {
	Text   string
	Tables []TableName
}

// TableName is a qualified name.
type TableName struct{ Database, Name string }

// IncludeDetail returns e with the text of its Detail, which must not be nil, in its Message.
func (e *Error) IncludeDetail() *Error { return New(e.Code, "%s%s", e.Message, e.Detail.Text) }

// ErrInterrupted reports a statement that was cancelled before it had any effect.
var ErrInterrupted error = New(Interrupted, "Query execution was interrupted")

// New returns an Error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error returns the message, without the code.
func (e *Error) Error() string { return e.Message }

// GetSQLState returns the SQLSTATE of the error's code.
func (e *Error) GetSQLState() string { return e.Code.GetSQLState() }

// From returns the Error in err's chain, or else err's text with code Unknown.
// It returns nil for a nil err.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	if sqlError, ok := errors.AsType[*Error](err); ok {
		return sqlError
	}
	return &Error{Code: Unknown, Message: err.Error()}
}

// HasCode reports whether err's chain contains an Error with code.
func HasCode(err error, code Code) bool {
	sqlError, ok := errors.AsType[*Error](err)
	return ok && sqlError.Code == code
}
