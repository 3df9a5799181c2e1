package sqlengine

import (
	"iter"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// expectedState is the state on which a client's queued queries rely, had the skipped statements run.
type expectedState struct {
	isAutocommit bool
	// isAutocommitUnknown says that the value of a SET autocommit is not a literal.
	isAutocommitUnknown bool
	// isIncomplete says that a transaction is open, and that the session lacks a part of it.
	isIncomplete bool
}

// SkipStatements receives the rest of a query in which a statement has failed with cause.
// If they would leave a transaction open, that is aborted; if they would end the aborted one, it ends.
//
// Only errors 1213 and 1180 and a failed commit have this effect. After another error the client
// may continue in the session's state, as in MySQL.
func (s *Session) SkipStatements(statements iter.Seq[[]byte], cause error) {
	isRetryable := sqlerror.HasCode(cause, sqlerror.Retryable)
	if s.transaction != nil || !isRetryable && !s.hasFailedCommit && !sqlerror.HasCode(cause, sqlerror.OutcomeUnknown) {
		return
	}
	expected := expectedState{isAutocommit: s.settings.isAutocommit, isIncomplete: s.aborted != nil}
	x := &execution{Session: s}
	x.treeMemory.Memory = &s.memory
	for text := range statements {
		if statement, err := x.parse(rowcodec.NewText(text).Text(), s.settings.mode); err == nil {
			expected.applyStatement(statement)
		} else {
			expected.isIncomplete = true // The statement's effect is unknown.
		}
		x.treeMemory.ReleaseMemory()
	}
	if expected.isAutocommitUnknown || expected.isAutocommit != s.settings.isAutocommit {
		s.hasSkippedAutocommit = true
	}
	if expected.isIncomplete {
		s.abortNextTransaction()
	} else if isRetryable {
		s.aborted = nil
	}
}

func (e *expectedState) applyStatement(statement *syntax.Statement) {
	// With autocommit off the next statement starts a transaction, so a skipped start loses nothing.
	switch node := statement.Node.(type) {
	case nil:
	case *syntax.Begin:
		e.isIncomplete = e.isAutocommit
	case *syntax.EndTransaction:
		e.isIncomplete = e.isAutocommit && node.Chain
	case *syntax.Set:
		for _, assignment := range node.Assignments {
			if isAutocommitAssignment(assignment) {
				e.setAutocommit(assignment.Value)
			} else if !e.isAutocommit {
				e.isIncomplete = true
			}
		}
	default:
		e.isIncomplete = e.isIncomplete || !e.isAutocommit
	}
}

func (e *expectedState) setAutocommit(node ast.Expr) {
	if literal, isLiteral := node.(*ast.Literal); isLiteral {
		if value, err := convertVariable("autocommit", literal.Value, true); err == nil {
			if value.IsTrue() && !e.isAutocommit {
				e.isIncomplete = false // This change commits.
			}
			e.isAutocommit = value.IsTrue()
			return
		}
	}
	e.isAutocommit, e.isAutocommitUnknown = false, true
}
