package sqlengine

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Limits on the statements of PREPARE in one session.
const (
	maxNamedStatementCount = 256
	maxNamedStatementBytes = 256 << 10
)

// PreparedStatement is a statement with the session state that decides what its text means.
// As in MySQL, a later USE or SET sql_mode does not change that.
type PreparedStatement struct {
	Text, Database string
	Mode           syntax.Mode
	// Plan, unless nil, stands for Text. It requires AllowsPlanCache.
	Plan *Plan
	// Binder keeps the types of the placeholders between executions. If it is nil, each execution is the first.
	Binder *resolve.Binder
}

// BindStatement binds text to the current database and grammar. It does not validate text.
func (s *Session) BindStatement(text string) PreparedStatement {
	return PreparedStatement{Text: text, Database: s.database, Mode: s.settings.mode}
}

// runPrepared runs statement, the syntax tree of prepared, with x.parameters in the database of prepared.
func (x *execution) runPrepared(prepared *PreparedStatement, statement *syntax.Statement) error {
	if statement.HasPlaceholders {
		if x.binder, x.boundValues = prepared.Binder, x.parameters; x.binder == nil {
			x.binder = &resolve.Binder{}
		}
	}
	database := prepared.Database
	if _, isUse := statement.Node.(*syntax.Use); !isUse && database != x.database {
		defer x.setDatabase(x.database)
		x.setDatabase(database)
	}
	return x.runStatement(statement)
}

func (x *execution) prepareNamed(node *syntax.Prepare) error {
	value, err := x.evaluate(node.Text)
	if err := cmp.Or(x.checkVariablesKnown(node.Text), err); err != nil {
		return err
	}
	name, text := strings.ToLower(node.Name), value.String()
	delete(x.namedStatements, name)
	if len(x.namedStatements) == maxNamedStatementCount || len(name)+len(text) > maxNamedStatementBytes {
		return sqlerror.New(sqlerror.TooManyPreparedStatements, "a session can PREPARE %d statements of %d bytes each", maxNamedStatementCount, maxNamedStatementBytes)
	}
	prepared := x.BindStatement(text)
	prepared.Binder = &resolve.Binder{}
	if _, err := x.prepare(text, prepared.Binder); err != nil {
		return err
	}
	if err := x.chargeNamedStatements(getNamedStatementBytes(name, prepared)); err != nil {
		return err
	}
	if x.namedStatements == nil {
		x.namedStatements = map[string]PreparedStatement{}
	}
	x.namedStatements[name], x.result.Info = prepared, "Statement prepared"
	return nil
}

func (x *execution) executeNamed(node *syntax.Execute) error {
	prepared, found := x.namedStatements[strings.ToLower(node.Name)]
	if !found && x.hasSkippedPrepare && x.options.CloseAfterResponse != nil {
		x.options.CloseAfterResponse()
		return errSkippedPrepare
	} else if !found {
		return newUnknownStatementError(node.Name)
	}
	statement, err := x.parse(prepared.Text, prepared.Mode)
	if err != nil {
		return err
	}
	if statement.ParameterCount != len(node.Variables) {
		return sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to EXECUTE")
	}
	x.parameters = nil
	for _, variable := range node.Variables {
		x.parameters = append(x.parameters, x.getUserVariable(variable).Value)
	}
	return x.runPrepared(&prepared, statement)
}

func (x *execution) deallocateNamed(name string) error {
	if _, found := x.namedStatements[strings.ToLower(name)]; !found {
		return newUnknownStatementError(name)
	}
	delete(x.namedStatements, strings.ToLower(name))
	return x.chargeNamedStatements(0)
}

// chargeNamedStatements charges the existing statements, and byteCount for a new one.
func (s *Session) chargeNamedStatements(byteCount int) error {
	for name, statement := range s.namedStatements {
		byteCount += getNamedStatementBytes(name, statement)
	}
	return s.memory.TrySet(&s.charges.namedStatements, byteCount)
}

func getNamedStatementBytes(name string, statement PreparedStatement) int {
	return len(name) + len(statement.Text) + resolve.GetRetainedBytes(len(statement.Binder.GetTypes()))
}

func newUnknownStatementError(name string) error {
	return sqlerror.New(sqlerror.UnknownStatement, "Unknown prepared statement handler (%.64s)", name)
}
