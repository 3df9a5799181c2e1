package kvclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	minBackoff = 500 * time.Microsecond
	maxBackoff = 50 * time.Millisecond
	// maxExtension keeps the longest commit below statemachine.RetentionPeriod.
	maxExtension = 6 * time.Second
)

// operation is the deadline and the retry state of one read or commit. It
// replaces context.WithTimeout, which allocates. Each goroutine needs its own copy.
type operation struct {
	ctx         context.Context
	deadline    time.Time
	extension   time.Duration // What extendDeadline has added to deadline.
	backoff     time.Duration
	pollTimeout time.Duration // How long the leader may hold the request in a lock queue.
	lockedSince time.Time     // When the operation first met a lock.
	// isSheddable ends the operation with error 1213 when a store reports sustained
	// overload. It is unset where a failure would discard much finished work.
	isSheddable bool
	// Invariant: while started is set, nothing is sent and no error is returned before an
	// exchange of the same request has adopted its attempt. Otherwise a write could
	// apply twice, or be reported as not applied.
	started *PendingCall
}

func (c *Client) newOperation(ctx context.Context) operation {
	return operation{ctx: ctx, deadline: time.Now().Add(c.config.Timeout)}
}

func (c *Client) newSheddableOperation(ctx context.Context) operation {
	op := c.newOperation(ctx)
	op.isSheddable = true
	return op
}

// extendDeadline gives the next step of a long commit a whole timeout. Otherwise, on busy
// stores, every attempt would discard its finished steps, and the retries would keep them busy.
func (o *operation) extendDeadline(timeout time.Duration) {
	added := min(max(timeout-time.Until(o.deadline), 0), maxExtension-o.extension)
	o.deadline, o.extension, o.isSheddable = o.deadline.Add(added), o.extension+added, false
}

// increaseBackoff returns the next delay, with jitter.
func (o *operation) increaseBackoff() time.Duration {
	o.backoff = min(max(2*o.backoff, minBackoff), maxBackoff)
	return o.backoff/2 + rand.N(o.backoff)
}

// waitToRetry sleeps for the next backoff delay. It returns an error that
// names reason if the operation has no time left.
func (o *operation) waitToRetry(reason string) error {
	_ = wait.Sleep(o.ctx, min(o.increaseBackoff(), time.Until(o.deadline)))
	return o.checkDeadline(reason)
}

// checkDeadline returns a "not applied" error if the operation has ended.
func (o *operation) checkDeadline(reason string) error {
	if o.ctx.Err() != nil {
		return sqlerror.ErrInterrupted
	}
	if time.Until(o.deadline) <= 0 {
		return sqlerror.New(sqlerror.Retryable, "request timed out (%s); not applied, retry", reason)
	}
	return nil
}

// convertFailure returns the error for a failure that is not retried.
func convertFailure(failure *protocol.Failure, detail *protocol.FailureDetail) error {
	switch failure.Code {
	case protocol.FailureCode_SQL_ERROR:
		return sqlerror.New(sqlerror.Code(detail.GetSqlCode()), "%s", failure.Message)
	case protocol.FailureCode_SCHEMA_STALE:
		return ErrStaleSchema
	case protocol.FailureCode_CONFLICT:
		return errConflict
	case protocol.FailureCode_OVERLOADED:
		return sqlerror.New(sqlerror.Retryable, "%s; not applied, retry after a delay", failure.Message)
	case protocol.FailureCode_DISK_FULL:
		return sqlerror.New(sqlerror.DiskFull, "%s", failure.Message)
	case protocol.FailureCode_INVALID_REQUEST:
		return sqlerror.New(sqlerror.Unknown, "store refused the request: %s", failure.Message)
	}
	return sqlerror.New(sqlerror.Retryable, "%s; retry", failure.Message)
}

// errConflict is immutable, like all errors.
var errConflict error = sqlerror.New(sqlerror.Retryable, "rows that the transaction read have changed; not applied, try restarting transaction")

// GetConflictError returns the error for a caller whose reads contradict each other. RunTransaction retries after it.
func GetConflictError() error { return errConflict }

// IsConflict reports whether err says that rows changed after a transaction read them.
func IsConflict(err error) bool { return errors.Is(err, errConflict) }

// schemaSet holds the newest schema of each table that a request names, to be
// pushed to a partition that lacks it.
type schemaSet []*rowcodec.Schema

func (s schemaSet) add(schema *rowcodec.Schema) schemaSet {
	for index, known := range s {
		if known.Table.Id == schema.Table.Id {
			if known.Table.Version < schema.Table.Version {
				s[index] = schema
			}
			return s
		}
	}
	return append(s, schema)
}

// pushMissingSchema installs a table of schemas in the partition that owns key.
func (c *Client) pushMissingSchema(op *operation, key []byte, tableID uint32, schemas schemaSet) error {
	for _, schema := range schemas {
		if schema.Table.Id == tableID {
			_, err := c.writeIdempotent(op, newSchemaRequest(key, schema.Table), nil)
			return err
		}
	}
	return sqlerror.New(sqlerror.Retryable, "partition lacks the schema of table %d; not applied, retry", tableID)
}
