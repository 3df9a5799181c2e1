package sqlengine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// stepwiseAlter applies an ALTER TABLE below cluster version 3, whose controllers change one column or index at a time.
type stepwiseAlter struct {
	*execution
	// original is the definition from which final was derived, and table the result of the latest step.
	// The new columns and indexes of final get their ids as they are created.
	original, table, final *protocol.Table
	addedColumns           []*protocol.Column
	// expectedColumns holds the columns as the steps have left them, without those of other statements.
	expectedColumns []*protocol.Column
	appliedCount    int
}

func (x *execution) alterInSteps(stored, final *protocol.Table, version clusterversion.Version) error {
	a := &stepwiseAlter{execution: x, original: catalog.RevertTransition(stored), table: stored, final: final.CloneVT(), expectedColumns: stored.Columns}
	if err := catalog.ValidateGuards(catalog.RestrictWrites(a.original, catalog.ListRowChecks(a.original, final)), version); err != nil {
		return err
	}
	for id := stored.NextColumnId; id < final.NextColumnId; id++ {
		column := a.final.FindColumnByID(id)
		a.addedColumns = append(a.addedColumns, column)
		a.setColumnID(column, math.MaxUint32-id) // Another statement's column can take the predicted id.
	}
	err := convertChangeError(a.run())
	if err == nil || a.appliedCount == 0 {
		return err
	}
	code := sqlerror.From(err).Code
	if isDefinitionConflict(err) {
		code = sqlerror.Unknown // The statement must not be repeated.
	}
	return sqlerror.New(code, "%v; the statement is partly applied, because not every node is upgraded", err)
}

func (a *stepwiseAlter) run() error {
	// The indexes that the present columns allow come first, so that a duplicate is found before anything is dropped.
	for _, step := range []func() error{a.createIndexes, a.dropIndexes, a.redefine, a.addColumns, a.redefine, a.createIndexes} {
		if err := step(); err != nil {
			return err
		}
	}
	if a.table.Database == a.final.Database && a.table.Name == a.final.Name {
		return nil
	}
	return a.renameTable(ast.TableName{Database: a.table.Database, Name: a.table.Name}, ast.TableName{Database: a.final.Database, Name: a.final.Name})
}

func (a *stepwiseAlter) applyStep(request *protocol.ChangeSchemaRequest) error {
	request.ExpectedName = &protocol.RenameTable{TableId: a.original.Id, Database: a.original.Database, Name: a.original.Name}
	if err := a.changeSchema(request, false, 0); err != nil {
		return err
	}
	a.appliedCount++
	schema := a.snapshot.GetTableByID(a.table.Id)
	if schema == nil {
		return a.newUnknownTableError(ast.TableName{Database: a.table.Database, Name: a.table.Name})
	}
	a.table = schema.Table
	return nil
}

// createIndexes creates the new indexes whose columns have their final encoding. One whose name is still taken gets another.
func (a *stepwiseAlter) createIndexes() error {
	differs := func(id uint32) bool {
		column, changed := a.table.FindColumnByID(id), a.final.FindColumnByID(id)
		return column == nil || !column.Type.EqualVT(changed.Type) || column.HasNullMarker() != changed.HasNullMarker()
	}
	for _, index := range a.final.Indexes {
		if index.Id != 0 || slices.ContainsFunc(slices.Concat(index.ColumnIds, index.Global.GetCoveringColumnIds()), differs) {
			continue
		}
		created := index.CloneVT()
		hasName := func(other *protocol.Index) bool { return strings.EqualFold(other.Name, created.Name) }
		for suffix := 1; slices.ContainsFunc(a.table.Indexes, hasName); suffix++ {
			created.Name = fmt.Sprintf("%.50s_new%d", index.Name, suffix)
		}
		operation := &protocol.ChangeSchemaRequest_CreateIndex{CreateIndex: &protocol.CreateIndex{TableId: a.table.Id, Index: created}}
		if err := a.applyStep(&protocol.ChangeSchemaRequest{Operation: operation}); err != nil {
			return err
		}
		if position := slices.IndexFunc(a.table.Indexes, hasName); position >= 0 {
			index.Id = a.table.Indexes[position].Id
		}
	}
	return nil
}

func (a *stepwiseAlter) dropIndexes() error {
	for _, index := range a.original.Indexes {
		if a.final.FindIndexByID(index.Id) == nil {
			operation := &protocol.ChangeSchemaRequest_DropIndex{DropIndex: &protocol.DropIndex{TableId: a.table.Id, Name: index.Name}}
			if err := a.applyStep(&protocol.ChangeSchemaRequest{Operation: operation}); err != nil {
				return err
			}
		}
	}
	return nil
}

// addColumns adds a column without a value for the existing rows as a nullable one, which redefine then checks.
func (a *stepwiseAlter) addColumns() error {
	for _, final := range a.addedColumns {
		column := final.CloneVT()
		column.Nullable = column.Nullable || catalog.LacksMissingValue(column)
		addition := &protocol.AddColumn{TableId: a.table.Id, Column: column, First: true}
		for _, previous := range a.final.Columns[:slices.Index(a.final.Columns, final)] {
			if a.table.FindColumnByID(previous.Id) != nil {
				addition.First, addition.AfterColumnId = false, &previous.Id
			}
		}
		if err := a.applyStep(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AddColumn{AddColumn: addition}}); err != nil {
			return err
		}
		position := slices.IndexFunc(a.table.Columns, func(added *protocol.Column) bool { return added.Name == column.Name })
		if position < 0 {
			return errConcurrentAlter
		}
		column.Id = a.table.Columns[position].Id
		a.setColumnID(final, column.Id)
		previousPosition := slices.IndexFunc(a.expectedColumns, func(previous *protocol.Column) bool {
			return !addition.First && previous.Id == *addition.AfterColumnId
		})
		a.expectedColumns = slices.Insert(slices.Clip(a.expectedColumns), previousPosition+1, column)
	}
	return nil
}

// setColumnID changes the id of a column of a.final, also in the indexes.
func (a *stepwiseAlter) setColumnID(column *protocol.Column, id uint32) {
	for _, index := range a.final.Indexes {
		for _, columnIDs := range [][]uint32{index.ColumnIds, index.Global.GetCoveringColumnIds()} {
			if position := slices.Index(columnIDs, column.Id); position >= 0 {
				columnIDs[position] = id
			}
		}
	}
	column.Id = id
}

var errConcurrentAlter = sqlerror.New(sqlerror.TableDefinitionChanged, "Table definition has changed, please retry")

// redefine gives the columns and indexes that exist their final definitions, and drops the other columns.
// What the statement does not change stays as other statements have left it.
func (a *stepwiseAlter) redefine() error {
	changed := a.table.CloneVT()
	if a.final.Comment != a.original.Comment {
		changed.Comment = a.final.Comment
	}
	columns := slices.DeleteFunc(slices.Clone(a.final.Columns), func(column *protocol.Column) bool {
		return a.table.FindColumnByID(column.Id) == nil
	})
	if !slices.EqualFunc(columns, a.expectedColumns, (*protocol.Column).EqualVT) {
		// final lacks whatever another statement has done to the columns since it was derived.
		isUnexpected := func(column *protocol.Column) bool { return !slices.ContainsFunc(a.expectedColumns, column.EqualVT) }
		if slices.ContainsFunc(a.table.Columns, isUnexpected) {
			return errConcurrentAlter
		}
		changed.Columns, a.expectedColumns = columns, columns
	}
	for _, index := range changed.Indexes {
		if final := a.final.FindIndexByID(index.Id); final != nil && final.Name != a.original.FindIndexByID(index.Id).GetName() {
			index.Name = final.Name
		}
	}
	if changed.EqualVT(a.table) {
		return nil
	}
	checks := catalog.ListRowChecks(a.table, changed)
	if checks == nil {
		return a.applyStep(newTableUpdate(changed))
	}
	err := a.changeSchema(newTableUpdate(catalog.RestrictWrites(a.table, checks)), false, 0)
	if err != nil {
		return err
	}
	changed.Version++
	if err = a.checkRows(a.table, checks); err == nil {
		err = a.applyStep(newTableUpdate(changed))
	}
	if err != nil {
		a.clearGuards()
	}
	return err
}

// clearGuards ends the restrictions of writes after a failure. Any that remain end with the upgrade to version 3.
func (a *stepwiseAlter) clearGuards() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(a.ctx), controllerTimeout)
	defer cancel()
	for err := error(errConcurrentAlter); sqlerror.HasCode(err, sqlerror.TableDefinitionChanged); {
		schema := a.engine.watcher.Get().GetTableByID(a.table.Id)
		if schema == nil {
			break
		}
		cleared := schema.Table.CloneVT()
		cleared.Columns = catalog.RevertTransition(cleared).Columns
		err = a.engine.watcher.ChangeSchema(ctx, newTableUpdate(cleared))
	}
	a.snapshot = a.engine.watcher.Get()
}

func newTableUpdate(table *protocol.Table) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: table}}
}
