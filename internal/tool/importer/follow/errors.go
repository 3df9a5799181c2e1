package follow

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
	sqldriver "github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// permanentError is an error that only the operator can resolve.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func newPermanentError(format string, arguments ...any) error {
	return permanentError{fmt.Errorf(format, arguments...)}
}

// transactionError says why a transaction cannot be applied, and how to go on.
type transactionError struct {
	id    *transactionID
	cause error
}

func newTransactionError(id *transactionID, cause error) error {
	return permanentError{&transactionError{id, cause}}
}

func (e *transactionError) Error() string {
	return fmt.Sprintf("%v; all earlier transactions are applied. To go on, make the equivalent change in the cluster "+
		"and run the command again with --skip-transaction '%s'", e.cause, e.id)
}

func newLargeTransactionError(id *transactionID) error {
	return newPermanentError("transaction %s exceeds the cluster's limits on one transaction; all earlier ones are applied. "+
		"To apply it in parts, which readers and the change feed then see, run the command again with --split-transaction '%[1]s'", id)
}

// newLostBinlogError says that the transactions after position cannot be read.
func newLostBinlogError(position Position, reason string) error {
	return newPermanentError("cannot read the binlog after %s: %s. Point the source's address at a replica that has these GTIDs, "+
		"or drop the cluster's database and import again with a longer binlog_expire_logs_seconds", position, reason)
}

var permanentSourceCodes = []uint16{
	mysql.ER_ACCESS_DENIED_ERROR, mysql.ER_DBACCESS_DENIED_ERROR, mysql.ER_SPECIFIC_ACCESS_DENIED_ERROR, mysql.ER_TABLEACCESS_DENIED_ERROR,
	mysql.ER_NO_BINARY_LOGGING, mysql.ER_BAD_DB_ERROR, mysql.ER_NO_SUCH_TABLE, mysql.ER_BAD_FIELD_ERROR, mysql.ER_PARSE_ERROR,
}

// transientTargetCodes includes DiskFull, which a leader answers until it has handed over or has space again.
var transientTargetCodes = []sqlerror.Code{sqlerror.Retryable, sqlerror.OutcomeUnknown, sqlerror.DiskFull, sqlerror.LockWaitTimeout}

// isTransient reports whether the source or the cluster may recover from err without an operator.
func isTransient(err error) bool {
	if errors.As(err, new(permanentError)) || errors.As(err, new(*replication.EventError)) {
		return false
	}
	if streamError, ok := errors.AsType[*mysql.MyError](err); ok {
		return !slices.Contains(permanentSourceCodes, streamError.Code)
	}
	if queryError, ok := errors.AsType[*sqldriver.MySQLError](err); ok {
		return !slices.Contains(permanentSourceCodes, queryError.Number)
	}
	if targetError, ok := errors.AsType[*sqlerror.Error](err); ok && !errors.Is(err, kvclient.ErrStaleSchema) {
		return slices.Contains(transientTargetCodes, targetError.Code)
	}
	return true
}
