package ddl

import (
	"fmt"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// ExpandClause returns clause together with the changes of indexes that it implies for table.
func ExpandClause(table *protocol.Table, clause *ast.DDL) (steps []*ast.DDL) {
	if dropped := findColumn(table, clause.Column.String()); dropped != nil && clause.ColumnAction == ast.DropStr &&
		!slices.Contains(table.PrimaryKeyColumnIds, dropped.Id) {
		for _, index := range table.Indexes {
			steps = append(steps, removeIndexColumn(table, index, dropped.Id)...)
		}
	}
	steps = append(steps, splitRequiredDate(clause)...)
	if definition := clause.TableSpec; definition != nil && slices.ContainsFunc(definition.Columns, isDeclaredUnique) {
		steps = append(steps, &ast.DDL{IndexSpec: &ast.IndexSpec{
			Action: ast.CreateStr, Type: ast.UniqueStr, Fields: []*ast.IndexField{{Column: definition.Columns[0].Name}},
		}})
	}
	return steps
}

// splitRequiredDate adds a NOT NULL date without a default as a nullable column first. There is no zero
// date for existing rows, so the second clause succeeds only on an empty table, as in MySQL.
func splitRequiredDate(clause *ast.DDL) []*ast.DDL {
	if clause.ColumnAction != ast.AddStr {
		return []*ast.DDL{clause}
	}
	nullable := *clause.TableSpec.Columns[0]
	isDate := slices.Contains([]string{"date", "datetime", "timestamp"}, strings.ToLower(nullable.Type.Type))
	if !isDate || !bool(nullable.Type.NotNull) || nullable.Type.Default != nil {
		return []*ast.DDL{clause}
	}
	add, modify := *clause, *clause
	nullable.Type.NotNull = false
	add.TableSpec = &ast.TableSpec{Columns: []*ast.ColumnDefinition{&nullable}}
	modify.ColumnAction, modify.Column = ast.ModifyStr, nullable.Name
	return []*ast.DDL{&add, &modify}
}

func isDeclaredUnique(node *ast.ColumnDefinition) bool {
	return node.Type.KeyOpt == columnKeyUnique || node.Type.KeyOpt == columnKeyUniqueKey
}

// removeIndexColumn returns the clauses that replace index by one without the column. The replacement
// is built first, so queries and uniqueness checks always have an index.
func removeIndexColumn(table *protocol.Table, index *protocol.Index, columnID uint32) []*ast.DDL {
	coveringIDs := index.Global.GetCoveringColumnIds()
	if !slices.Contains(index.ColumnIds, columnID) && !slices.Contains(coveringIDs, columnID) {
		return nil
	}
	listOtherNames := func(ids []uint32) (names []string) {
		for _, id := range ids {
			if id != columnID {
				hasID := func(column *protocol.Column) bool { return column.Id == id }
				names = append(names, table.Columns[slices.IndexFunc(table.Columns, hasID)].Name)
			}
		}
		return names
	}
	name := ast.NewColIdent(index.Name)
	temporaryName := ast.NewColIdent(chooseIndexName(table, fmt.Sprintf("%.50s_new", index.Name)))
	scope := syntax.IndexScope{
		IsGlobal: index.Global != nil, IsLocal: index.Global == nil, CoveringColumns: listOtherNames(coveringIDs),
	}
	create := &ast.IndexSpec{Action: ast.CreateStr, ToName: temporaryName, Options: scope.ToOptions()}
	for _, columnName := range listOtherNames(index.ColumnIds) {
		create.Fields = append(create.Fields, &ast.IndexField{Column: ast.NewColIdent(columnName)})
	}
	if index.Unique {
		create.Type = ast.UniqueStr
	}
	drop := &ast.DDL{IndexSpec: &ast.IndexSpec{Action: ast.DropStr, ToName: name}}
	if create.Fields == nil {
		return []*ast.DDL{drop}
	}
	rename := &ast.IndexSpec{Action: ast.RenameStr, FromName: temporaryName, ToName: name}
	return []*ast.DDL{{IndexSpec: create}, drop, {IndexSpec: rename}}
}
