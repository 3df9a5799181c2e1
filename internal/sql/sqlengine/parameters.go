package sqlengine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// resolveTypes derives the unresolved types in parameters. fields describes the result of a query.
func (x *execution) resolveTypes(
	parsed *syntax.Statement, parameters resolve.Parameters,
) (compiler *query.Statement, fields []scalar.Field, err error) {
	compiler = x.newStatement()
	fields, err = compiler.ResolveTypes(parsed.Node, parameters)
	return compiler, fields, err
}

// bindParameters sets x.parameters to x.boundValues in the types that their placeholders have at x.snapshot.
func (x *execution) bindParameters() error {
	if x.binder == nil {
		return nil
	}
	runPass := func(parameters resolve.Parameters) error {
		compiler, _, err := x.resolveTypes(x.parsed, parameters)
		compiler.ReleaseMemory()
		x.diagnostics.clear() // The compilation for the execution repeats any warning.
		return err
	}
	if version := x.snapshot.GetVersion(); !x.binder.IsCurrent(version) {
		derived := make(resolve.Parameters, len(x.boundValues))
		if err := runPass(derived); err != nil {
			return err
		}
		x.binder.SetDerivedTypes(derived, version)
	} else if x.parameterTypes != nil {
		return nil
	}
	x.parameters, x.parameterTypes = slices.Clone(x.boundValues), nil
	x.binder.Bind(x.parameters, x.settings.location)
	if err := x.binder.CompleteTypes(runPass); err != nil {
		return err
	}
	x.parameterTypes = x.binder.GetTypes()
	return nil
}
