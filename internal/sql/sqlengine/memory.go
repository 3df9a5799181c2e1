package sqlengine

import (
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// sessionCharges is the memory that a session holds between statements.
type sessionCharges struct {
	transaction, userVariables, namedStatements memorybudget.Charge
}

func (s *Session) releaseSessionMemory() {
	s.memory.Release(&s.charges.transaction)
	s.memory.Release(&s.charges.userVariables)
	s.memory.Release(&s.charges.namedStatements)
}

// ChargeTransaction must follow each statement. It rolls back a transaction that has outgrown the
// router's memory, because undoing only the statement would not release the rows that it read.
func (s *Session) ChargeTransaction() error {
	if s.transaction == nil {
		s.memory.Release(&s.charges.transaction)
		return nil
	}
	byteCount := s.transaction.GetMemoryBytes()
	err := s.memory.Set(&s.charges.transaction, byteCount)
	if (err != nil || s.memory.ExceedsHalfBudget(byteCount)) && s.transaction.DiscardSnapshotReads() {
		return s.ChargeTransaction()
	} else if err == nil {
		return nil
	}
	s.memory.Release(&s.charges.transaction)
	return s.FailStatement(sqlerror.New(sqlerror.Retryable, "the transaction is rolled back: %v", err))
}
