package sqlengine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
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
	clauses, err := x.planClauses(schema.Table.CloneVT(), node.Statements)
	if err != nil {
		return err
	}
	for appliedCount, clause := range clauses {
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

// planClauses applies clauses to trial, and returns them together with those that they imply.
func (x *execution) planClauses(trial *protocol.Table, clauses []*ast.DDL) (steps []*ast.DDL, err error) {
	for _, clause := range clauses {
		for _, step := range ddl.ExpandClause(trial, clause) {
			if _, err := ddl.ApplyClause(trial, step, x.evaluateForColumn, x.isClusterUpgraded()); err != nil {
				return nil, err
			}
			steps = append(steps, step)
		}
	}
	return steps, nil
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
	original := table.CloneVT()
	request, err := ddl.ApplyClause(table, clause, x.evaluateForColumn, x.isClusterUpgraded())
	if err != nil || request == nil {
		return err
	}
	if intermediate, columnName := ddl.RejectNewNulls(original, request.GetUpdateTable()); intermediate != nil {
		return x.setNotNull(original, intermediate, table, columnName)
	}
	return x.changeSchema(request, false, 0)
}

// setNotNull stops new NULLs with intermediate, searches the rows for an old one, and then installs
// final or restores original. The controller refuses both if the table has changed meanwhile.
func (x *execution) setNotNull(original, intermediate, final *protocol.Table, columnName string) error {
	updateTable := func(ctx context.Context, table *protocol.Table) error {
		operation := &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: table}
		return x.engine.watcher.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: operation})
	}
	defer func() { x.snapshot = x.engine.watcher.Get() }()
	if err := updateTable(x.ctx, intermediate); err != nil {
		return err
	}
	original.Version++
	final.Version++
	err := x.retryWithNewerCatalog(func() error { return x.checkNoNulls(original, columnName) })
	if err == nil {
		return updateTable(x.ctx, final)
	}
	for _, column := range original.Columns {
		column.RejectsNewNulls = column.RejectsNewNulls && column.Name != columnName // Left by an interrupted ALTER.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(x.ctx), controllerTimeout)
	defer cancel()
	return cmp.Or(updateTable(ctx, original), err)
}

func (x *execution) checkNoNulls(table *protocol.Table, columnName string) error {
	parsed, err := syntax.Parse(fmt.Sprintf("SELECT 1 FROM %s.%s WHERE %s IS NULL LIMIT 1",
		syntax.QuoteName(table.Database), syntax.QuoteName(table.Name), syntax.QuoteName(columnName)), syntax.Mode{})
	if err != nil {
		return err
	}
	relation, err := x.newStatement().CompileSelect(parsed.Node.(ast.SelectStatement))
	if err != nil {
		return err
	}
	return relation.Run(func([]rowcodec.Value) error {
		return sqlerror.New(sqlerror.InvalidNull, "Invalid use of NULL value: column '%s' has one", columnName)
	})
}
