package sqlengine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// alterTable checks all clauses on a copy of the table, then applies them one by one.
func (x *execution) alterTable(node *syntax.AlterTable) error {
	schema, err := x.ResolveTable(node.Table, accounts.PrivilegeAlter)
	if err != nil && !slices.ContainsFunc(node.Clauses, requiresAlterPrivilege) {
		schema, err = x.ResolveTable(node.Table, accounts.PrivilegeIndex)
	}
	if err != nil {
		return err
	}
	trial := schema.Table.CloneVT()
	clauses, err := x.planClauses(trial, node.Clauses)
	if err != nil {
		return err
	}
	// A statement that the present rows prevent fails before it applies a clause or restricts any write.
	_, checks := ddl.RestrictWrites(schema.Table, trial)
	if err := x.checkRows(schema.Table, checks); err != nil {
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

func requiresAlterPrivilege(clause any) bool {
	switch clause.(type) {
	case *syntax.IndexDefinition, *syntax.DropIndex, *syntax.RenameIndex:
		return false
	}
	return true
}

// planClauses applies clauses to trial, and returns them together with those that they imply.
func (x *execution) planClauses(trial *protocol.Table, clauses []any) (steps []any, err error) {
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

func (x *execution) applyClause(table *protocol.Table, clause any) error {
	switch clause := clause.(type) {
	case *syntax.RenameTable:
		return x.renameTable(ast.TableName{Database: table.Database, Name: table.Name}, clause.To)
	case *syntax.ObjectOptions:
		if clause.AutoIncrement != nil && getMaxAutoIncrement(table) != 0 {
			return x.engine.setMinAutoIncrement(x.ctx, table, *clause.AutoIncrement)
		}
	}
	original := table.CloneVT()
	request, err := ddl.ApplyClause(table, clause, x.evaluateForColumn, x.isClusterUpgraded())
	if err != nil || request == nil {
		return err
	}
	if restricted, checks := ddl.RestrictWrites(original, table); checks != nil {
		return x.updateAfterChecks(original, restricted, table, checks)
	}
	return x.changeSchema(request, false, 0)
}

// updateAfterChecks installs restricted, checks the rows, and then installs final or restores original.
// The controller refuses both if the table has changed meanwhile.
func (x *execution) updateAfterChecks(original, restricted, final *protocol.Table, checks []ddl.RowCheck) error {
	updateTable := func(ctx context.Context, table *protocol.Table) error {
		operation := &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: table}
		return x.engine.watcher.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: operation})
	}
	defer func() { x.snapshot = x.engine.watcher.Get() }()
	if err := updateTable(x.ctx, restricted); err != nil {
		return err
	}
	original.Version++
	final.Version++
	err := x.checkRows(original, checks)
	if err == nil {
		return updateTable(x.ctx, final)
	}
	for _, column := range original.Columns {
		column.RejectsNewNulls, column.RejectsNewValues = false, false // Left by an interrupted ALTER.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(x.ctx), controllerTimeout)
	defer cancel()
	return cmp.Or(updateTable(ctx, original), err)
}

func (x *execution) checkRows(table *protocol.Table, checks []ddl.RowCheck) error {
	for _, check := range checks {
		parsed, err := syntax.Parse(fmt.Sprintf("SELECT 1 FROM %s.%s WHERE %s LIMIT 1",
			ast.QuoteName(table.Database), ast.QuoteName(table.Name), check.Condition), syntax.Options{})
		if err != nil {
			return err
		}
		err = x.retryWithNewerCatalog(func() error {
			relation, err := x.newStatement().CompileSelect(parsed.Node.(ast.Query))
			if err != nil {
				return err
			}
			return relation.Run(func([]rowcodec.Value) error { return check.Err })
		})
		if err != nil {
			return err
		}
	}
	return nil
}
