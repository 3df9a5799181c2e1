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
	MinBackoff = 500 * time.Microsecond
	MaxBackoff = 50 * time.Millisecond
	// MaxExtension keeps the longest commit below statemachine.RetentionPeriod.
	MaxExtension = 6 * time.Second
)

// Operation is the deadline and the retry state of one read or commit. It
// replaces context.WithTimeout, which allocates. Each goroutine needs its own copy.
type Operation struct {
	Ctx         context.Context
	Deadline    time.Time
	extension   time.Duration // What ExtendDeadline has added to deadline.
	Backoff     time.Duration
	pollTimeout time.Duration // How long the leader may hold the request in a lock queue.
	LockedSince time.Time     // When the operation first met a lock.
	// IsSheddable ends the operation with error 1213 when a store reports sustained
	// overload. It is unset where a failure would discard much finished work.
	IsSheddable bool
	// QueueAllowance is how much time in the queue of a responsive store does not count towards Deadline.
	QueueAllowance time.Duration
	// Invariant: while started is set, nothing is sent and no error is returned before an
	// exchange of the same request has adopted its attempt. Otherwise a write could
	// apply twice, or be reported as not applied.
	Started *PendingCall
}

func (c *Client) NewOperation(ctx context.Context) Operation {
	return Operation{Ctx: ctx, Deadline: time.Now().Add(c.Config.Timeout)}
}

func (c *Client) NewSheddableOperation(ctx context.Context) Operation {
	op := c.NewOperation(ctx)
	op.IsSheddable = true
	return op
}

// ExtendDeadline gives the next step of a long commit a whole timeout. Otherwise, on busy
// stores, every attempt would discard its finished steps, and the retries would keep them busy.
func (o *Operation) ExtendDeadline(timeout time.Duration) {
	added := min(max(timeout-time.Until(o.Deadline), 0), MaxExtension-o.extension)
	o.Deadline, o.extension, o.IsSheddable = o.Deadline.Add(added), o.extension+added, false
}

// GetRemainingExtension returns what ExtendDeadline can still add.
func (o *Operation) GetRemainingExtension() time.Duration { return MaxExtension - o.extension }

// deductQueueTime extends the deadline by duration, as far as QueueAllowance lasts.
func (o *Operation) deductQueueTime(duration time.Duration) {
	added := min(duration, o.QueueAllowance)
	o.Deadline, o.QueueAllowance = o.Deadline.Add(added), o.QueueAllowance-added
}

// IncreaseBackoff returns the next delay, with jitter.
func (o *Operation) IncreaseBackoff() time.Duration {
	o.Backoff = min(max(2*o.Backoff, MinBackoff), MaxBackoff)
	return o.Backoff/2 + rand.N(o.Backoff)
}

// WaitToRetry sleeps for the next backoff delay. It returns an error that
// names reason if the operation has no time left.
func (o *Operation) WaitToRetry(reason string) error {
	_ = wait.Sleep(o.Ctx, min(o.IncreaseBackoff(), time.Until(o.Deadline)))
	return o.CheckDeadline(reason)
}

// CheckDeadline returns a "not applied" error if the operation has ended.
func (o *Operation) CheckDeadline(reason string) error {
	if o.Ctx.Err() != nil {
		return sqlerror.ErrInterrupted
	}
	if time.Until(o.Deadline) <= 0 {
		return sqlerror.New(sqlerror.Retryable, "request timed out (%s); not applied, retry", reason)
	}
	return nil
}

// ConvertFailure returns the error for a failure that is not retried.
func ConvertFailure(failure *protocol.Failure, detail *protocol.FailureDetail) error {
	switch failure.Code {
	case protocol.FailureCode_SQL_ERROR:
		return sqlerror.New(sqlerror.Code(detail.GetSqlCode()), "%s", failure.Message)
	case protocol.FailureCode_SCHEMA_STALE:
		return ErrStaleSchema
	case protocol.FailureCode_CONFLICT:
		return ErrConflict
	case protocol.FailureCode_TABLE_LOCK_BROKEN:
		return ErrTableLockBroken
	case protocol.FailureCode_OVERLOADED:
		return sqlerror.New(sqlerror.Retryable, "%s; not applied, retry after a delay", failure.Message)
	case protocol.FailureCode_DISK_FULL:
		return sqlerror.New(sqlerror.DiskFull, "%s", failure.Message)
	case protocol.FailureCode_INVALID_REQUEST:
		return sqlerror.New(sqlerror.Unknown, "store refused the request: %s", failure.Message)
	}
	return sqlerror.New(sqlerror.Retryable, "%s; retry", failure.Message)
}

// ErrConflict says that reads contradict each other or the stored rows. RunTransaction retries after it.
var ErrConflict error = sqlerror.New(sqlerror.Retryable, "rows that the transaction read have changed; not applied, try restarting transaction")

// ErrTableLockBroken says that a partition no longer has the session's table lock.
var ErrTableLockBroken error = sqlerror.New(sqlerror.Retryable,
	"a table lock is broken, because a write waited 1 s for it or a locked table was altered; "+
		"not applied, roll back and retry after its holder has unlocked, or dump on one connection with --single-transaction")

// IsConflict reports whether err says that rows changed after a transaction read them.
func IsConflict(err error) bool { return errors.Is(err, ErrConflict) }

// SchemaSet holds the newest schema of each table that a request names, to be
// pushed to a partition that lacks it.
type SchemaSet []*rowcodec.Schema

func (s SchemaSet) Add(schema *rowcodec.Schema) SchemaSet {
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
func (c *Client) pushMissingSchema(op *Operation, key []byte, tableID uint32, schemas SchemaSet) error {
	for _, schema := range schemas {
		if schema.Table.Id == tableID {
			_, err := c.WriteIdempotent(op, NewSchemaRequest(key, schema.Table), nil)
			return err
		}
	}
	return sqlerror.New(sqlerror.Retryable, "partition lacks the schema of table %d; not applied, retry", tableID)
}

// MayDependOnRows reports whether err could be caused by the rows that a statement has read.
// The other errors say that it could not run to its end.
func MayDependOnRows(err error) bool {
	refusal, hasCode := errors.AsType[*sqlerror.Error](err)
	if !hasCode {
		return false
	}
	switch refusal.Code {
	case sqlerror.Retryable, sqlerror.OutcomeUnknown, sqlerror.Unknown, sqlerror.Interrupted, sqlerror.QueryTimeout,
		sqlerror.LockWaitTimeout, sqlerror.LockUnavailable, sqlerror.TransactionTooLarge, sqlerror.CapacityExceeded,
		sqlerror.DiskFull:
		return false
	}
	return true
}
