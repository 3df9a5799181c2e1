package sqlengine

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// alterTable derives the table's final definition, which the controller installs atomically.
// It derives it again if another change of the table came first.
func (x *execution) alterTable(node *syntax.AlterTable) error {
	privilege := accounts.PrivilegeAlter
	if node.IsIndexStatement {
		privilege = accounts.PrivilegeIndex
	}
	for isFirstAttempt := true; ; isFirstAttempt = false {
		schema, err := x.ResolveTable(node.Table, privilege)
		if err != nil {
			return err
		}
		current := catalog.RevertTransition(schema.Table)
		request, err := x.planAlter(current, schema.References, node)
		if err == nil && isFirstAttempt { // A statement that the present rows prevent restricts no write.
			err = x.checkRows(current, catalog.ListRowChecks(current, request.Table))
		}
		if err == nil && request.Table.HasAutoIncrement() && !current.HasAutoIncrement() {
			err = x.startCounterAboveRows(current, request)
		}
		if err == nil {
			err = x.applyAlter(schema.Table, request)
		}
		latest := x.snapshot.GetTable(x.qualifyName(node.Table))
		isChanged := latest == nil || latest.Table.Id != current.Id || latest.Table.Version != current.Version
		if !isChanged || !isDefinitionConflict(err) {
			return err
		}
	}
}

// isDefinitionConflict reports whether err can come from another change of the table, and means that nothing was applied.
func isDefinitionConflict(err error) bool {
	return sqlerror.HasCode(err, sqlerror.TableDefinitionChanged) || sqlerror.HasCode(err, sqlerror.UnknownTable)
}

func (x *execution) planAlter(current *protocol.Table, references []*rowcodec.ForeignKey, node *syntax.AlterTable) (*protocol.AlterTable, error) {
	var referencedColumnIDs []uint32
	for _, key := range references {
		for _, columnIndex := range key.ParentColumns {
			referencedColumnIDs = append(referencedColumnIDs, key.Parent.Columns[columnIndex].Definition.Id)
		}
	}
	final, err := ddl.AlterTable(current, node.Clauses, x.evaluateForColumn, referencedColumnIDs...)
	if err == nil {
		err = cmp.Or(x.checkDefinitionVersion(final), x.checkConstraints(final), x.checkPortability(current, final))
	}
	if err != nil {
		return nil, err
	}
	request := &protocol.AlterTable{Table: final, SkipsForeignKeyValidation: x.settings.skipsForeignKeys}
	transitional := catalog.NewTransitionalTable(current, final)
	version := x.engine.kv.GetClusterVersion()
	needsZone := catalog.HasPendingRule(transitional) && ddl.AddsZoneRule(current, final)
	if version >= clusterversion.V5 {
		needsZone = catalog.HasPendingRule(transitional) || catalog.IndexesZoneColumn(final)
	}
	if needsZone && x.settings.location != time.UTC {
		request.TimeZone = x.settings.location.String()
	}
	if err := catalog.CheckAlterVersion(request, transitional, version); err != nil {
		return nil, err
	}
	for _, options := range ddl.ListClauses[*syntax.ObjectOptions](node.Clauses) {
		if options.AutoIncrement != nil && getMaxAutoIncrement(final) != 0 {
			request.MinAutoIncrement = *options.AutoIncrement
		}
	}
	database, name := current.Database, current.Name
	for _, clause := range ddl.ListClauses[*syntax.RenameTable](node.Clauses) {
		if err := cmp.Or(x.checkRenamePrivileges(node.Table, clause.To), ddl.CheckPortableName(clause.To.Name)); err != nil {
			return nil, err
		}
		database, name = x.qualifyName(clause.To)
	}
	if !strings.EqualFold(database, current.Database) || !strings.EqualFold(name, current.Name) {
		catalog.RenameTable(final, database, name)
	}
	return request, x.checkForeignKeyNames(current, final)
}

func (x *execution) applyAlter(stored *protocol.Table, request *protocol.AlterTable) (err error) {
	isRedefined := !stored.EqualVT(request.Table)
	if isRedefined {
		err = x.changeSchema(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AlterTable{AlterTable: request}}, false, 0)
	}
	if err != nil || request.MinAutoIncrement == 0 {
		return err
	}
	// Routers may still hold blocks of lower values. KILL could not recall the request, so it waits for the answer.
	err = x.retryWithNewerCatalog(func() error {
		latest := x.snapshot.GetTableByID(stored.Id)
		if latest == nil {
			return newStaleSchemaError(stored)
		}
		return x.engine.SetMinAutoIncrement(context.WithoutCancel(x.ctx), latest.Table, request.MinAutoIncrement)
	})
	if err != nil && isRedefined {
		return sqlerror.New(sqlerror.OutcomeUnknown, "the table is altered, but lower AUTO_INCREMENT values may remain in use: %v", err)
	} else if sqlerror.HasCode(err, sqlerror.Retryable) {
		return sqlerror.New(sqlerror.OutcomeUnknown, "the AUTO_INCREMENT counter of table '%s' did not answer, and may be raised; repeat the statement", stored.Name)
	}
	return err
}

// startCounterAboveRows completes a request that makes a column of table AUTO_INCREMENT.
// The controller raises the counter above later values while the column accepts no writes.
func (x *execution) startCounterAboveRows(table *protocol.Table, request *protocol.AlterTable) error {
	columns := request.Table.Columns
	name := ast.QuoteName(table.FindColumnByID(columns[slices.IndexFunc(columns, (*protocol.Column).GetAutoIncrement)].Id).Name)
	items := fmt.Sprintf("CAST(GREATEST(MAX(%s), 0) AS UNSIGNED), MAX(%[1]s = 0)", name)
	return x.queryTable(table, items, "TRUE", func(row []rowcodec.Value) error {
		if row[1].IsTrue() && !x.settings.keepsZeroID {
			return syntax.NewUnsupportedError("renumbering the rows in which %s is 0; change them, or keep them with NO_AUTO_VALUE_ON_ZERO", name)
		} else if row[0].Uint() == math.MaxUint64 {
			return newExhaustedError(table)
		}
		request.MinAutoIncrement = max(request.MinAutoIncrement, row[0].Uint()+1)
		return nil
	})
}

func (x *execution) checkRows(table *protocol.Table, checks []catalog.RowCheck) error {
	for _, check := range checks {
		if check.StartsCounter {
			continue
		}
		condition := "IS NOT NULL"
		if check.RejectsNull {
			condition = "IS NULL"
		}
		column := table.FindColumnByID(check.ColumnID)
		if condition = ast.QuoteName(column.Name) + " " + condition; column.IsRowId {
			condition = "TRUE"
		}
		if err := x.queryTable(table, "1", condition, func([]rowcodec.Value) error { return check.Err }); err != nil {
			return err
		}
	}
	return nil
}

// alteredTables lets ALTER TABLE examine the rows of its table without the privilege SELECT.
type alteredTables struct{ *execution }

// ResolveTable implements query.Tables.
func (t alteredTables) ResolveTable(name ast.TableName, privilege Privilege) (*rowcodec.Schema, error) {
	return t.resolvePermittedTable(name, privilege)
}

// queryTable passes the first row of a query, if it has one, to consume.
func (x *execution) queryTable(table *protocol.Table, items, condition string, consume func([]rowcodec.Value) error) error {
	parsed, err := syntax.Parse(fmt.Sprintf("SELECT %s FROM %s.%s WHERE %s LIMIT 1",
		items, ast.QuoteName(table.Database), ast.QuoteName(table.Name), condition), syntax.Options{})
	if err != nil {
		return err
	}
	return x.retryWithNewerCatalog(func() error {
		statement := x.newStatement()
		statement.Tables = alteredTables{x}
		relation, err := statement.CompileSelect(parsed.Node.(ast.Query))
		if err != nil {
			return err
		}
		return relation.Run(consume)
	})
}
