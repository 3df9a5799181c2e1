package ddl

import (
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// ExpandClause returns clause together with the changes of indexes that it implies for table.
func ExpandClause(table *protocol.Table, clause any) (steps []any) {
	switch clause := clause.(type) {
	case *syntax.AddColumn:
		return appendUniqueIndex(splitRequiredDate(clause), clause.Column)
	case *syntax.ChangeColumn:
		return appendUniqueIndex([]any{clause}, clause.Column)
	case *syntax.ObjectOptions: // Setting the counter can change the table's version.
		if clause.Comment != nil && clause.AutoIncrement != nil {
			return []any{
				&syntax.ObjectOptions{Comment: clause.Comment}, &syntax.ObjectOptions{AutoIncrement: clause.AutoIncrement},
			}
		}
	case *syntax.DropColumn:
		dropped := findColumn(table, clause.Name)
		if dropped != nil && !slices.Contains(table.PrimaryKeyColumnIds, dropped.Id) {
			for _, index := range table.Indexes {
				steps = append(steps, removeIndexColumn(table, index, dropped.Id)...)
			}
		}
	}
	return append(steps, clause)
}

func appendUniqueIndex(steps []any, column *syntax.ColumnDefinition) []any {
	if column.IsUnique {
		return append(steps, column.GetIndex())
	}
	return steps
}

// splitRequiredDate adds a NOT NULL date without a default as a nullable column first. There is no zero
// date for existing rows, so the second clause succeeds only on an empty table, as in MySQL.
func splitRequiredDate(clause *syntax.AddColumn) []any {
	nullable := *clause.Column
	isDate := slices.Contains([]string{"date", "datetime", "timestamp"}, nullable.Type.Name)
	if !isDate || !nullable.IsNotNull || nullable.Default != nil {
		return []any{clause}
	}
	nullable.IsNotNull = false
	return []any{
		&syntax.AddColumn{Column: &nullable, Position: clause.Position},
		&syntax.ChangeColumn{Name: nullable.Name, AddColumn: *clause},
	}
}

// removeIndexColumn returns the clauses that replace index by one without the column. The replacement
// is built first, so queries and uniqueness checks always have an index.
func removeIndexColumn(table *protocol.Table, index *protocol.Index, columnID uint32) []any {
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
	create := &syntax.IndexDefinition{
		Name: chooseIndexName(table, fmt.Sprintf("%.50s_new", index.Name)), IsUnique: index.Unique,
		IsGlobal: index.Global != nil, IsLocal: index.Global == nil, CoveringColumns: listOtherNames(coveringIDs),
	}
	for _, columnName := range listOtherNames(index.ColumnIds) {
		create.Parts = append(create.Parts, syntax.KeyPart{Column: columnName})
	}
	drop := &syntax.DropIndex{Name: index.Name}
	if create.Parts == nil {
		return []any{drop}
	}
	return []any{create, drop, &syntax.RenameIndex{From: create.Name, To: index.Name}}
}
