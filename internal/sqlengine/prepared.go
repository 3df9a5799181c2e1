package sqlengine

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// Limits on the statements of PREPARE in one session.
const (
	maxNamedStatementCount = 256
	maxNamedStatementBytes = 256 << 10
)

func (x *execution) prepareNamed(node *ast.Prepare) error {
	name, text := strings.ToLower(node.Name), node.Expr
	if variable, isVariable := strings.CutPrefix(text, "@"); isVariable {
		text = x.userVariables[strings.ToLower(variable)].String()
	}
	delete(x.preparedTexts, name)
	if len(x.preparedTexts) == maxNamedStatementCount || len(name)+len(text) > maxNamedStatementBytes {
		return sqlerror.New(sqlerror.TooManyPreparedStatements, "a session can PREPARE %d statements of %d bytes each", maxNamedStatementCount, maxNamedStatementBytes)
	}
	if _, _, err := x.prepare(text); err != nil {
		return err
	}
	if x.preparedTexts == nil {
		x.preparedTexts = map[string]string{}
	}
	x.preparedTexts[name], x.result.Info = text, "Statement prepared"
	return nil
}

func (x *execution) executeNamed(node *ast.Execute) error {
	text, found := x.preparedTexts[strings.ToLower(node.Name)]
	if !found {
		return newUnknownStatementError(node.Name)
	}
	statement, err := syntax.Parse(text, x.settings.mode)
	if err != nil {
		return err
	}
	if _, isNested := statement.Node.(*ast.Execute); isNested || statement.ParameterCount != len(node.VarList) {
		return sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to EXECUTE")
	}
	x.parameters = nil
	for _, variable := range node.VarList {
		x.parameters = append(x.parameters, x.userVariables[strings.ToLower(strings.TrimPrefix(variable, "@"))])
	}
	return x.runStatement(statement)
}

func (x *execution) deallocateNamed(name string) error {
	if _, found := x.preparedTexts[strings.ToLower(name)]; !found {
		return newUnknownStatementError(name)
	}
	delete(x.preparedTexts, strings.ToLower(name))
	return nil
}

func newUnknownStatementError(name string) error {
	return sqlerror.New(sqlerror.UnknownStatement, "Unknown prepared statement handler (%.64s)", name)
}
