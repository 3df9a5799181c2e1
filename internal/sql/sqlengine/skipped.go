package sqlengine

import (
	"cmp"
	"iter"
	"maps"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// autocommitValue is a value of @@autocommit that a client expects. The zero value means none.
type autocommitValue uint8

const (
	autocommitOff autocommitValue = iota + 1
	autocommitOn
	// autocommitUnknown follows a skipped statement whose effect depends on a value that is not a literal.
	autocommitUnknown
)

func newAutocommitValue(isOn bool) autocommitValue {
	if isOn {
		return autocommitOn
	}
	return autocommitOff
}

// expectedState is the state on which a client's queued queries rely, had the skipped statements run.
type expectedState struct {
	autocommit autocommitValue
	// isIncomplete says that a transaction may be open, and that the session lacks a part of it.
	isIncomplete bool
	// namedStatements lacks the statements whose text is unknown.
	namedStatements map[string]PreparedStatement
	// parser holds the memory of the current statement's syntax tree.
	parser *execution
}

// SkipStatements receives the rest of a query in which a statement has failed with cause.
// If they would leave a transaction open, that is aborted; if they would end the aborted one, it ends.
//
// Only errors 1213 and 1180, a failed commit, and the errors that can follow from those have this effect.
// After another error the client may continue in the session's state, as in MySQL.
func (s *Session) SkipStatements(statements iter.Seq[[]byte], cause error) {
	isRetryable := sqlerror.HasCode(cause, sqlerror.Retryable)
	hasEnded := s.transaction == nil && (isRetryable || s.hasFailedCommit || sqlerror.HasCode(cause, sqlerror.OutcomeUnknown))
	if !hasEnded && s.aborted == nil && s.skippedAutocommit == 0 {
		return
	}
	actual := newAutocommitValue(s.settings.isAutocommit)
	expected := expectedState{
		autocommit: cmp.Or(s.skippedAutocommit, actual), isIncomplete: s.InTransaction(),
		namedStatements: map[string]PreparedStatement{}, parser: &execution{Session: s},
	}
	maps.Copy(expected.namedStatements, s.namedStatements)
	expected.parser.treeMemory.Memory = &s.memory
	for text := range statements {
		expected.applyStatement(s.BindStatement(rowcodec.NewText(text).Text()))
		expected.parser.treeMemory.ReleaseMemory()
	}
	if expected.autocommit != actual || s.skippedAutocommit != 0 {
		s.skippedAutocommit = expected.autocommit
	}
	if expected.isIncomplete {
		s.abortNextTransaction()
	} else if isRetryable {
		s.aborted = nil
	}
}

func (e *expectedState) applyStatement(prepared PreparedStatement) {
	statement, err := e.parser.parse(prepared.Text, prepared.Mode)
	if err == nil {
		if node, isExecute := statement.Node.(*syntax.Execute); isExecute {
			var found bool
			if prepared, found = e.namedStatements[strings.ToLower(node.Name)]; !found {
				err = newUnknownStatementError(node.Name)
			} else {
				statement, err = e.parser.parse(prepared.Text, prepared.Mode)
			}
		}
	}
	if err != nil {
		e.autocommit, e.isIncomplete = autocommitUnknown, true
		return
	}
	for _, name := range statement.Into {
		e.parser.skipAssignment(name)
	}
	// With autocommit off the next statement starts a transaction, so a skipped start loses nothing.
	mayBeOn, mayBeOff := e.autocommit != autocommitOff, e.autocommit != autocommitOn
	switch node := statement.Node.(type) {
	case nil:
	case *syntax.Begin:
		e.isIncomplete = mayBeOn
	case *syntax.EndTransaction:
		e.isIncomplete = mayBeOn && node.Chain
	case *syntax.Set:
		e.applyAssignments(node.Assignments)
	case *syntax.Prepare:
		name := strings.ToLower(node.Name)
		delete(e.namedStatements, name)
		e.parser.skipPrepare(name)
		if literal, isLiteral := node.Text.(*ast.Literal); isLiteral && len(e.namedStatements) < maxNamedStatementCount {
			e.namedStatements[name] = e.parser.BindStatement(literal.Value.String())
		}
		e.isIncomplete = e.isIncomplete || mayBeOff
	default:
		e.isIncomplete = e.isIncomplete || mayBeOff
	}
}

// skipPrepare keeps a queued EXECUTE from running the previous statement of that name. The skipped
// statement may start or end a transaction, so from now on an unknown name closes the connection.
func (s *Session) skipPrepare(name string) {
	delete(s.namedStatements, name)
	s.hasSkippedPrepare = true
}

// systemVariablePrefix distinguishes a system variable from a user variable in Session.skippedVariables.
const systemVariablePrefix = "@@"

// skipAssignment marks a variable as outdated.
func (s *Session) skipAssignment(name string) {
	if s.skippedVariables == nil {
		s.skippedVariables = map[string]bool{}
	}
	if len(s.skippedVariables) < maxUserVariableCount && len(name) <= maxVariableNameLength {
		s.skippedVariables[strings.Clone(name)] = true
	}
}

// checkVariablesKnown refuses a statement that may start or end a transaction, if its operand is
// not a literal and the session has read an outdated variable.
func (x *execution) checkVariablesKnown(operand ast.Expr) error {
	if _, isLiteral := operand.(*ast.Literal); isLiteral || !x.hasReadSkippedVariable || x.options.CloseAfterResponse == nil {
		return nil
	}
	x.options.CloseAfterResponse()
	return errSkippedAssignment
}

func (e *expectedState) applyAssignments(assignments []syntax.VariableAssignment) {
	changed := e.autocommit
	for _, assignment := range assignments {
		if assignment.Scope == ast.ScopeUser {
			e.parser.skipAssignment(assignment.Name)
		} else {
			e.parser.skipAssignment(systemVariablePrefix + assignment.Name)
		}
		if isAutocommitAssignment(assignment) {
			changed = parseAutocommitValue(assignment.Value)
		} else if e.autocommit != autocommitOn {
			e.isIncomplete = true
		}
	}
	if e.autocommit == autocommitOff && changed == autocommitOn {
		e.isIncomplete = false // This change commits.
	}
	e.autocommit = changed
}

func parseAutocommitValue(node ast.Expr) autocommitValue {
	if literal, isLiteral := node.(*ast.Literal); isLiteral {
		if value, err := convertVariable("autocommit", literal.Value, true); err == nil {
			return newAutocommitValue(value.IsTrue())
		}
	}
	return autocommitUnknown
}

// checkAutocommitKnown refuses a statement that would be part of a transaction, while a skipped SET autocommit
// leaves it unknown where the client expects that transaction to start and to end.
func (s *Session) checkAutocommitKnown() error {
	if s.skippedAutocommit == 0 {
		return nil
	}
	if s.options.CloseAfterResponse != nil {
		s.options.CloseAfterResponse()
	}
	return errSkippedAutocommit
}

// checkAutocommitOn refuses a SET autocommit = 1 that would end the transaction for only
// one of two clients: one that has read the error that skipped a change, and one that has not.
func (s *Session) checkAutocommitOn() error {
	if !s.InTransaction() || s.skippedAutocommit == newAutocommitValue(s.settings.isAutocommit) {
		return nil
	}
	return s.checkAutocommitKnown()
}
