package sqlengine

import (
	"fmt"
	"hash/maphash"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// A client that still writes rollbackTimeout after an abort, or that sends one refused write
// maxRefusedRepeatCount times in a row, is not expected to end the transaction.
const (
	rollbackTimeout       = time.Second
	maxRefusedRepeatCount = 3
)

var (
	errAbortedCommit = sqlerror.New(sqlerror.Retryable,
		"an earlier error rolled this transaction back; nothing was committed, retry the whole transaction")
	errAbortedWrite = sqlerror.New(sqlerror.Retryable,
		"an earlier error rolled this transaction back; not applied, send ROLLBACK or BEGIN and retry the whole transaction")
	errAbortedSnapshot = sqlerror.New(sqlerror.Retryable,
		"an earlier error ended this consistent snapshot; send ROLLBACK or BEGIN and retry the whole transaction")
	errAbortedConnection = sqlerror.New(sqlerror.Retryable,
		"an earlier error rolled the transaction back, and no ROLLBACK or BEGIN followed; not applied, reconnect and retry")
	errSkippedAutocommit = sqlerror.New(sqlerror.Retryable,
		"an earlier error prevented a SET autocommit, so the bounds of this transaction are unknown; not applied, reconnect and retry")
	errSkippedAssignment = sqlerror.New(sqlerror.Retryable,
		"an earlier error prevented the assignment of a variable on which this statement may depend; not applied, reconnect and retry")
	errSkippedPrepare = sqlerror.New(sqlerror.Retryable,
		"an earlier error prevented a PREPARE, and this statement is unknown; not applied, reconnect and retry")
)

// abortedTransaction is a transaction that an error has rolled back, and that its client has not ended.
//
// Invariant: nothing commits while a session has one. The statements that follow the error may
// have been queued as part of the transaction, and would store only that part. With autocommit
// on, checkWriteAllowed refuses them. With autocommit off they may equally be the client's retry,
// which sends no BEGIN, so they run, and Commit fails once.
type abortedTransaction struct {
	abortTime time.Time
	// readErr, if not nil, also fails the statements that only read a table.
	readErr error
	// The latest refused write, and how often it was sent in a row.
	refusedHash maphash.Hash
	repeatCount int
}

// abortTransaction follows an error that rolls back. It does nothing for an autocommit
// statement, or for one that has ended its transaction by a commit.
func (s *Session) abortTransaction() {
	if s.transaction != nil || !s.settings.isAutocommit && !s.hasEndedTransaction {
		s.markAborted()
	}
}

func (s *Session) markAborted() {
	if s.aborted == nil {
		s.aborted = &abortedTransaction{abortTime: time.Now()}
	}
	if s.snapshotReads != nil { // Its client never commits, and would take the newest rows for those of the snapshot.
		s.aborted.readErr = errAbortedSnapshot
	}
	s.discardTransaction()
}

// abortNextTransaction follows an error that kept a transaction from starting, whose other statements may be queued.
//
// A client that starts each transaction in the query that commits the previous one, and sends no
// ROLLBACK, would fail for ever. So the connection is closed at maxRefusedRepeatCount failures in a row.
func (s *Session) abortNextTransaction() {
	if s.aborted != nil {
		return
	}
	s.markAborted()
	if s.failedStartCount++; s.failedStartCount >= maxRefusedRepeatCount && s.options.CloseAfterResponse != nil {
		s.options.CloseAfterResponse()
	}
}

// acknowledgeAbort serves the statements that commit only as a side effect, which need not
// fail unless they would discard writes that the client has sent since the error. The commit
// still validates the reads since then.
func (s *Session) acknowledgeAbort() {
	if !s.hasWrites() {
		s.aborted = nil
	}
}

// checkWriteAllowed refuses a write that would commit alone after its transaction was aborted.
//
// A queued write cannot be told from one that a client without a ROLLBACK means to commit alone.
// So neither is ever admitted, and the connection is closed once the refusals would not end.
func (x *execution) checkWriteAllowed() error {
	if err := x.checkAutocommitKnown(); err != nil {
		return err
	}
	aborted := x.aborted
	if aborted == nil || !x.settings.isAutocommit {
		return nil
	}
	previous := aborted.refusedHash.Sum64()
	aborted.refusedHash.Reset()
	_, _ = aborted.refusedHash.WriteString(x.parsed.Text) // A Hash returns no error.
	for _, parameter := range x.parameters {
		_, _ = fmt.Fprint(&aborted.refusedHash, parameter.String(), "\x00")
	}
	if aborted.refusedHash.Sum64() != previous {
		aborted.repeatCount = 0
	}
	aborted.repeatCount++
	isAbandoned := aborted.repeatCount >= maxRefusedRepeatCount || time.Since(aborted.abortTime) >= rollbackTimeout
	if !isAbandoned || x.options.CloseAfterResponse == nil {
		return errAbortedWrite
	}
	x.options.CloseAfterResponse()
	return errAbortedConnection
}

// convertCommitError replaces the errors after which a client may repeat a statement and
// continue its transaction, because a failed commit has ended that.
func convertCommitError(err error) error {
	if err = convertError(err); err == nil {
		return nil
	}
	switch refusal := sqlerror.From(err); refusal.Code {
	case sqlerror.LockWaitTimeout, sqlerror.LockUnavailable, sqlerror.CapacityExceeded:
		return sqlerror.New(sqlerror.Retryable, "the commit failed and the transaction is rolled back: %s", refusal.Message)
	}
	return err
}

// convertImplicitCommitError gives error 1213 if a statement has discarded the writes that it should have committed first.
// A client takes another error for that of the statement alone, and its retry would succeed without them.
func convertImplicitCommitError(err error, hasWrites bool) error {
	if err = convertError(err); err == nil || !hasWrites || sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.OutcomeUnknown) {
		return err
	}
	cause := sqlerror.From(err)
	return sqlerror.New(sqlerror.Retryable, "the implicit commit failed and the transaction is rolled back: error %d: %s", cause.Code, cause.Message)
}
