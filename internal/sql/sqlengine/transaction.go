package sqlengine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const maxSavepointCount = 1000

// characteristics holds what SET TRANSACTION sets.
type characteristics struct {
	isReadOnly bool
	// isolation is spelled as in @@transaction_isolation. REPEATABLE-READ is serializable too.
	isolation string
}

type savepoint struct {
	name     string
	position txn.Savepoint
}

// IsAutocommit returns @@autocommit.
func (s *Session) IsAutocommit() bool { return s.settings.isAutocommit }

// InTransaction reports whether a transaction is open, or aborted and not yet ended.
// Some drivers send COMMIT and ROLLBACK only while it is true.
func (s *Session) InTransaction() bool { return s.transaction != nil || s.aborted != nil }

func (s *Session) hasWrites() bool { return s.transaction != nil && s.transaction.GetSavepoint() > 0 }

// GetTransaction returns the open transaction, which it starts if autocommit is
// off. It returns nil if the next statement commits by itself.
func (s *Session) GetTransaction() *txn.Transaction {
	if s.transaction == nil && !s.settings.isAutocommit {
		s.startTransaction()
	}
	if s.transaction != nil {
		s.transaction.SetOptions(s.getTransactionOptions())
	}
	return s.transaction
}

func (s *Session) startTransaction() {
	s.backoff.waitToStart()
	s.current, s.next = s.getCharacteristics(), nil
	s.transaction = s.engine.kv.Begin()
	s.publishTransaction()
}

// getCharacteristics describes the open transaction, or else the next one.
func (s *Session) getCharacteristics() characteristics {
	switch {
	case s.transaction != nil:
		return s.current
	case s.next != nil:
		return *s.next
	}
	return s.settings.characteristics
}

// GetReadTransaction returns the transaction through which a query reads, or nil, and whether its commit validates
// those reads. Under READ COMMITTED a plain query is validated by itself, and needs the transaction only for its writes.
func (s *Session) GetReadTransaction(isLocking bool) (_ *txn.Transaction, isValidatedByCommit bool) {
	transaction := s.GetTransaction()
	if transaction != nil && !isLocking && strings.HasPrefix(s.current.isolation, "READ-") && s.snapshotReads == nil {
		if !s.hasWrites() {
			return nil, false
		}
		return transaction, false
	}
	return transaction, transaction != nil
}

// Begin commits the open transaction, if any, and starts another.
func (s *Session) Begin(ctx context.Context) error {
	if err := s.unlockTables(ctx, func() error { return s.commitAndKeepAccessMode(ctx) }); err != nil {
		s.abortNextTransaction()
		return err
	}
	s.startTransaction()
	return nil
}

// commitAndKeepAccessMode serves BEGIN and SET autocommit = 1. In MySQL they pass READ ONLY or
// READ WRITE from the open transaction on to the next one.
func (s *Session) commitAndKeepAccessMode(ctx context.Context) error {
	if s.acknowledgeAbort(); s.transaction != nil && s.current.isReadOnly != s.settings.isReadOnly {
		s.next = &characteristics{isReadOnly: s.current.isReadOnly, isolation: s.settings.isolation}
	}
	return s.commitAsSideEffect(ctx)
}

// commitAsSideEffect is Commit for every statement but COMMIT.
func (s *Session) commitAsSideEffect(ctx context.Context) error {
	hasWrites := s.hasWrites()
	return convertImplicitCommitError(s.Commit(ctx), hasWrites)
}

// Commit commits the open transaction, if any. The transaction ends in every case.
func (s *Session) Commit(ctx context.Context) error {
	if s.hasEndedTransaction = true; s.aborted != nil {
		s.Rollback()
		return errAbortedCommit
	}
	s.failedStartCount = 0
	transaction := s.transaction
	if transaction == nil {
		return nil
	}
	generatedKeys, hasWrites := s.generatedKeys, s.hasWrites()
	s.transaction = nil
	s.discardTransaction()
	err := transaction.Commit(ctx)
	s.hasFailedCommit, s.hasCommitted = err != nil, s.hasCommitted || hasWrites && err == nil
	s.backoff.recordCommit(kvclient.IsConflict(err))
	if s.engine.DiscardUsedBlocks(ctx, err, generatedKeys) {
		return errGeneratedIDUsed
	}
	if errors.Is(err, kvclient.ErrStaleSchema) {
		s.engine.tryRefresh(ctx)
	}
	return convertCommitError(err)
}

// commitImplicitly is commitAsSideEffect for a statement that also discards the effect of SET TRANSACTION.
func (x *execution) commitImplicitly() error {
	err := x.commitAsSideEffect(x.ctx)
	x.next = nil
	return err
}

// Rollback ends the open or aborted transaction, if any.
func (s *Session) Rollback() {
	s.discardTransaction()
	s.aborted = nil
}

func (s *Session) discardTransaction() {
	if s.transaction != nil {
		s.transaction.Rollback()
	}
	s.transaction, s.savepoints, s.snapshotReads, s.generatedKeys = nil, nil, nil, nil
	s.publishTransaction()
	s.initialCatalog = nil
}

func (x *execution) begin(statement *syntax.Begin) error {
	err := x.Begin(x.ctx)
	if err == nil && statement.ConsistentSnapshot {
		x.snapshotReads, x.shownSchemas, x.initialCatalog = x.engine.kv.NewReadSet(), nil, x.engine.watcher.Get()
		if id := x.settings.importedSnapshot; id.timestamp != 0 {
			err = x.importSnapshot(id)
		} else {
			err = x.takeConsistentSnapshot()
		}
		if err == nil {
			err = x.checkDumpGuard()
		}
		if err != nil {
			x.abortTransaction()
		}
	}
	if statement.ReadOnly || statement.ReadWrite {
		x.current.isReadOnly = statement.ReadOnly
		x.publishTransaction()
	}
	return err
}

func (x *execution) endTransaction(statement *syntax.EndTransaction) error {
	previous := x.getCharacteristics()
	if !statement.IsCommit {
		x.Rollback()
		x.failedStartCount = 0
	} else if err := x.Commit(x.ctx); err != nil {
		if statement.Chain {
			x.abortNextTransaction()
		}
		return err
	}
	if x.next = nil; statement.Chain {
		x.next = &previous
		x.startTransaction()
	}
	return nil
}

func (s *Session) checkNoTransaction() error {
	if s.transaction == nil {
		return nil
	}
	return sqlerror.New(sqlerror.TransactionInProgress,
		"Transaction characteristics can't be changed while a transaction is in progress")
}

func (x *execution) setTransaction(statement *syntax.SetTransaction) error {
	if statement.IsSession {
		x.settings.applyStatement(statement)
		if statement.Isolation != "" {
			x.reportVariable("transaction_isolation")
		}
		if statement.ReadOnly || statement.ReadWrite {
			x.reportVariable("transaction_read_only")
		}
	} else if err := x.checkNoTransaction(); err != nil {
		return err
	} else {
		x.next = new(x.getCharacteristics())
	}
	if x.next != nil {
		x.next.applyStatement(statement)
	}
	return nil
}

func (c *characteristics) applyStatement(statement *syntax.SetTransaction) {
	c.isolation = cmp.Or(statement.Isolation, c.isolation)
	if statement.ReadOnly || statement.ReadWrite {
		c.isReadOnly = statement.ReadOnly
	}
}

// withVariable returns a copy of c, which may be nil, with the system variable name as in source.
func (c *characteristics) withVariable(name string, source characteristics) *characteristics {
	switch {
	case c != nil && (name == "transaction_isolation" || name == "tx_isolation"):
		return &characteristics{isReadOnly: c.isReadOnly, isolation: source.isolation}
	case c != nil && (name == "transaction_read_only" || name == "tx_read_only"):
		return &characteristics{isReadOnly: source.isReadOnly, isolation: c.isolation}
	}
	return c
}

func (s *Session) findSavepoint(name string) (int, error) {
	index := slices.IndexFunc(s.savepoints, func(candidate savepoint) bool { return strings.EqualFold(candidate.name, name) })
	if index < 0 {
		return 0, sqlerror.New(sqlerror.DoesNotExist, "SAVEPOINT %.64s does not exist", name)
	}
	return index, nil
}

func (s *Session) createSavepoint(name string) error {
	if err := s.checkAutocommitKnown(); err != nil {
		return err
	}
	transaction := s.GetTransaction()
	if transaction == nil {
		return nil
	}
	if index, err := s.findSavepoint(name); err == nil {
		s.savepoints = slices.Delete(s.savepoints, index, index+1)
	}
	if len(s.savepoints) == maxSavepointCount || len(name) > maxVariableNameLength {
		return sqlerror.New(sqlerror.CapacityExceeded, "a transaction can have %d savepoints with names of %d bytes; release some", maxSavepointCount, maxVariableNameLength)
	}
	s.savepoints = append(s.savepoints, savepoint{name, transaction.GetSavepoint()})
	return nil
}

func (s *Session) rollBackToSavepoint(name string) error {
	index, err := s.findSavepoint(name)
	if err == nil {
		s.transaction.RollbackStatementsTo(s.savepoints[index].position)
		s.savepoints = s.savepoints[:index+1]
	}
	return err
}

func (s *Session) releaseSavepoint(name string) error {
	index, err := s.findSavepoint(name)
	if err == nil {
		s.savepoints = s.savepoints[:index]
	}
	return err
}
