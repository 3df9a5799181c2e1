package sqlengine

import (
	"fmt"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// alterTable checks all clauses on a copy of the table, then applies them one by one.
func (x *execution) alterTable(node *ast.AlterTable) error {
	if len(node.PartitionSpecs) > 0 {
		return syntax.NewUnsupportedError("MySQL's partition maintenance; use SPLIT, MERGE or MOVE PARTITIONS")
	}
	schema, err := x.ResolveTable(node.Table, accounts.PrivilegeAlter)
	if err != nil && !slices.ContainsFunc(node.Statements, func(clause *ast.DDL) bool { return clause.IndexSpec == nil }) {
		schema, err = x.ResolveTable(node.Table, accounts.PrivilegeIndex)
	}
	if err != nil {
		return err
	}
	trial := schema.Table.CloneVT()
	for _, clause := range node.Statements {
		if _, err := ddl.ApplyClause(trial, clause, x.evaluateForColumn); err != nil {
			return err
		}
	}
	for appliedCount, clause := range node.Statements {
		current := x.snapshot.GetTableByID(schema.Table.Id)
		if current == nil {
			return x.newUnknownTableError(node.Table)
		}
		if err := convertChangeError(x.applyClause(current.Table.CloneVT(), clause)); err != nil && appliedCount > 0 {
			return &sqlerror.Error{Code: sqlerror.From(err).Code, Message: fmt.Sprintf("%v; the first %d clauses are applied", err, appliedCount)}
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (x *execution) applyClause(table *protocol.Table, clause *ast.DDL) error {
	switch {
	case clause.Action == ast.RenameStr:
		return x.renameTable(ast.TableName{DbQualifier: ast.NewTableIdent(table.Database), Name: ast.NewTableIdent(table.Name)}, clause.ToTables[0])
	case clause.AutoIncSpec != nil:
		next, err := x.evaluate(clause.AutoIncSpec.Value)
		if err != nil || getMaxAutoIncrement(table) == 0 {
			return err
		}
		if !next.Kind().IsInteger() || next.ToDouble() < 0 {
			return sqlerror.New(sqlerror.Syntax, "syntax error: AUTO_INCREMENT = %s is not an unsigned integer", next)
		}
		return x.engine.setMinAutoIncrement(x.ctx, table, next.Uint())
	}
	request, err := ddl.ApplyClause(table, clause, x.evaluateForColumn)
	if err != nil || request == nil {
		return err
	}
	return x.changeSchema(request, false, 0)
}
