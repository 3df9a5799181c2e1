package sqlengine

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// maxWarningCount limits the rows of SHOW WARNINGS.
const maxWarningCount = 64

// convertError gives a MySQL code to an error of an operation that was not applied.
func convertError(err error) error {
	sqlError, hasCode := errors.AsType[*sqlerror.Error](err)
	switch {
	case err == nil:
		return nil
	case hasCode:
		return sqlError
	case errors.Is(err, kvclient.ErrStaleSchema):
		return sqlerror.New(sqlerror.Retryable, "a table definition changed; not applied, retry")
	case errors.Is(err, context.Canceled):
		return sqlerror.ErrInterrupted
	case errors.Is(err, controlclient.ErrUnavailable):
		return sqlerror.New(sqlerror.Retryable, "%v; not applied, retry", err)
	case errors.Is(err, context.DeadlineExceeded):
		return sqlerror.New(sqlerror.QueryTimeout, "Query execution was interrupted, maximum statement execution time exceeded")
	}
	return sqlerror.From(err)
}

// includePermittedDetail adds the Detail of err to its message if the session has a privilege on each table that it discloses.
func (s *Session) includePermittedDetail(err *sqlerror.Error) *sqlerror.Error {
	if err.Detail == nil {
		return err
	}
	for _, table := range err.Detail.Tables {
		if !s.getGrants().CanSee(table.Database, table.Name) {
			return err
		}
	}
	return err.IncludeDetail()
}

// convertChangeError is convertError for a change that was sent to the controller.
func convertChangeError(err error) error {
	if errors.Is(err, controlclient.ErrUnavailable) {
		return sqlerror.New(sqlerror.OutcomeUnknown, "%v; outcome unknown, the change may still complete", err)
	}
	return convertError(err)
}

// convertErrorAfterCommit replaces the errors that would make a client repeat a committed
// transaction. That includes 1205, which Connector/J reports with SQLSTATE 40001.
func convertErrorAfterCommit(err error) error {
	converted := sqlerror.From(convertError(err))
	switch converted.Code {
	case sqlerror.Retryable, sqlerror.LockWaitTimeout:
		return sqlerror.New(sqlerror.Unknown,
			"the open transaction is committed, but the statement failed: %s", converted.Message)
	case sqlerror.Interrupted:
		return sqlerror.New(converted.Code, "%s after the open transaction was committed", converted.Message)
	default:
		return converted
	}
}

// adviseOnLargeWrite appends to error 1197 how to run node in batches.
func adviseOnLargeWrite(node ast.Write, err error) error {
	if err == nil || !sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
		return err
	}
	const batchAdvice = "; to commit the rows in batches, start the statement with BATCH"
	advice := ""
	switch node := node.(type) {
	case *ast.Insert:
		if node.Query != nil {
			advice = "; to commit the rows in batches, SET hotsplit_insert_batch_rows = 10000"
		}
	case *ast.Delete:
		if node.Clauses.Limit == nil {
			advice = batchAdvice
		}
	case *ast.Update:
		if node.Clauses.Limit == nil {
			advice = batchAdvice
		}
	}
	return sqlerror.New(sqlerror.TransactionTooLarge, "%s%s", sqlerror.From(err).Message, advice)
}

func newStaleSchemaError(table *protocol.Table) error {
	return fmt.Errorf("table '%s': %w", table.Name, kvclient.ErrStaleSchema)
}

// isDefinitionError reports whether err states that a name or column is missing.
func isDefinitionError(err error) bool {
	switch sqlerror.From(err).Code {
	case sqlerror.UnknownTable, sqlerror.UnknownDatabase, sqlerror.UnknownColumn, sqlerror.ValueCountMismatch, sqlerror.NoDefault,
		sqlerror.InvalidView:
		return true
	}
	return false
}

// mayBeStale reports whether a newer catalog could make the failed statement succeed.
func mayBeStale(err error) bool {
	if errors.As(err, new(query.PartialWriteError)) {
		return false
	}
	return isDefinitionError(err) || errors.Is(err, kvclient.ErrStaleSchema) || errors.Is(err, txn.ErrMissingParentTable) ||
		sqlerror.HasCode(err, sqlerror.TableAccessDenied) || sqlerror.HasCode(err, sqlerror.DatabaseAccessDenied)
}

// convertUnconfirmedError replaces an error that rests on a catalog which could
// not be refreshed. Applications take "does not exist" for a fact.
func convertUnconfirmedError(err error) error {
	if !isDefinitionError(err) {
		return err
	}
	return sqlerror.New(sqlerror.Retryable, "the controller is unavailable to confirm this error: %v; not applied, retry", err)
}

type condition struct {
	level string
	*sqlerror.Error
}

// diagnostics holds the conditions of the latest statement.
type diagnostics struct {
	conditions []condition
	count      int
}

func (d *diagnostics) clear() {
	d.conditions, d.count = d.conditions[:0], 0
}

func (d *diagnostics) getCount() uint16 { return uint16(min(d.count, math.MaxUint16)) }

func (d *diagnostics) addWarnings(count int, warning *sqlerror.Error) {
	d.add("Warning", count, warning)
}

func (d *diagnostics) add(level string, count int, err *sqlerror.Error) {
	d.count += count
	for range min(count, maxWarningCount-len(d.conditions)) {
		d.conditions = append(d.conditions, condition{level, err})
	}
}
