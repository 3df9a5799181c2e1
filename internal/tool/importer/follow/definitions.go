package follow

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// listDefinitionDifferences compares the present definitions of a source's tables with those of the cluster's owned tables.
func (j *job) listDefinitionDifferences(ctx context.Context, source *Source, owned OwnedTables) (differences []string, err error) {
	snapshot, err := j.Target.Watcher.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	names, err := source.listTables(ctx)
	if err != nil {
		return nil, err
	}
	isInSource := map[uint32]bool{}
	for _, name := range names {
		schema := snapshot.GetTable(j.Target.Database, name)
		o := ownership{tableFilter: tableFilter{source, true}, tables: owned}
		if schema == nil || !o.isOwned(name) {
			differences = append(differences, fmt.Sprintf("table %s of %s is not imported; leave it out with --exclude, or copy again", name, source.Name))
			continue
		}
		isInSource[schema.Table.Id] = true
		rows, err := queryStrings(ctx, source.DB, "SHOW CREATE TABLE "+ast.QuoteName(source.Database)+"."+ast.QuoteName(name))
		if err != nil {
			return nil, err
		}
		expected, err := j.Target.DefineTable(ctx, rows[0][1])
		if err != nil && isTransient(err) {
			return nil, err
		} else if err != nil {
			differences = append(differences, fmt.Sprintf("the cluster cannot have the definition of table %s of %s: %v", name, source.Name, err))
		} else if difference := compareDefinitions(expected, schema.Table); difference != "" {
			differences = append(differences, fmt.Sprintf("table %s of %s has another definition in the cluster: %s", name, source.Name, difference))
		}
	}
	for name, id := range owned {
		if id < pendingID && !isInSource[id] && !slices.Contains(source.ExcludedTables, name) {
			differences = append(differences, fmt.Sprintf("the imported table %s is missing in %s", name, source.Name))
		}
	}
	return differences, nil
}

// compareDefinitions returns "" if stored has the columns, keys and constraints of expected. It may have further indexes that are not unique.
func compareDefinitions(expected, stored *protocol.Table) string {
	expectedParts, storedParts := listDefinitionParts(expected), listDefinitionParts(stored)
	var differences []string
	for _, part := range expectedParts {
		if !slices.Contains(storedParts, part) {
			differences = append(differences, "only the source has "+part)
		}
	}
	for _, part := range storedParts {
		if !slices.Contains(expectedParts, part) && !strings.HasPrefix(part, "an index ") {
			differences = append(differences, "only the cluster has "+part)
		}
	}
	return strings.Join(differences, ", and ")
}

// listDefinitionParts omits the texts of expressions, which each server prints differently.
func listDefinitionParts(table *protocol.Table) (parts []string) {
	formatColumns := func(ids []uint32, prefixes []*protocol.KeyPrefix) string {
		var names []string
		for _, id := range ids {
			name := strings.ToLower(table.FindColumnByID(id).Name)
			if index := slices.IndexFunc(prefixes, func(prefix *protocol.KeyPrefix) bool { return prefix.ColumnId == id }); index >= 0 {
				name += fmt.Sprintf("(%d)", prefixes[index].Length)
			}
			names = append(names, name)
		}
		return "(" + strings.Join(names, ", ") + ")"
	}
	checks := map[string]bool{} // A MODIFY of MariaDB's JSON column repeats its constraint.
	for _, check := range table.Checks {
		checks[check.Sql] = true
	}
	for index, column := range table.Columns {
		for _, check := range column.Checks {
			checks[fmt.Sprint(column.Id, check.Kind, check.Sql)] = true
		}
		if !column.IsRowId {
			parts = append(parts, fmt.Sprintf("column %d (%s)", index+1, formatColumnDefinition(column)))
		}
	}
	parts = append(parts, fmt.Sprintf("%d CHECK constraints", len(checks)))
	if !table.HasRowID() {
		parts = append(parts, "a unique key "+formatColumns(table.PrimaryKeyColumnIds, nil))
	}
	for _, index := range table.Indexes {
		if columns := formatColumns(index.ColumnIds, index.Prefixes); index.Unique {
			parts = append(parts, "a unique key "+columns)
		} else {
			parts = append(parts, "an index "+columns)
		}
	}
	formatAction := func(action protocol.ForeignKey_Action) string {
		return catalog.FormatAction(max(action, protocol.ForeignKey_RESTRICT)) // InnoDB's NO ACTION is RESTRICT.
	}
	for _, key := range table.ForeignKeys {
		parts = append(parts, strings.ToLower(fmt.Sprintf("foreign key %s %s references %s (%s) on delete %s on update %s", key.Name, formatColumns(key.ColumnIds, nil),
			key.ParentTable, strings.Join(key.ParentColumns, ", "), formatAction(key.OnDelete), formatAction(key.OnUpdate))))
	}
	return parts
}

func formatColumnDefinition(column *protocol.Column) string {
	columnType, typeName := column.Type, strings.TrimPrefix(column.Type.Kind.String(), "TYPE_")
	text := strings.ToLower(column.Name) + " " + typeName
	if !strings.HasSuffix(typeName, "INT") && columnType.Length+uint64(columnType.Scale) > 0 { // MySQL omits the display width.
		text += fmt.Sprintf("(%d,%d)", columnType.Length, columnType.Scale)
	}
	defaultText := column.DefaultSql
	if strings.HasPrefix(defaultText, "(") {
		defaultText = "(...)"
	} else if number, err := strconv.ParseFloat(defaultText, 32); err == nil && columnType.Kind == protocol.TypeKind_TYPE_FLOAT {
		defaultText = strconv.FormatFloat(number, 'g', 6, 32) // A source prints six digits.
	}
	for _, attribute := range []struct {
		isSet bool
		text  string
	}{
		{len(columnType.EnumValues) > 0, "('" + strings.Join(columnType.EnumValues, "','") + "')"}, {columnType.Unsigned, "UNSIGNED"},
		{columnType.Collation != "", "COLLATE " + columnType.Collation}, {column.Generation != nil, "AS (...)"}, {!column.Nullable, "NOT NULL"},
		{column.AutoIncrement, "AUTO_INCREMENT"}, {defaultText != "", "DEFAULT " + defaultText}, {column.OnUpdateSql != "", "ON UPDATE " + column.OnUpdateSql},
	} {
		if attribute.isSet {
			text += " " + attribute.text
		}
	}
	return ReplaceSupplementaryCharacters(text)
}

// ReplaceSupplementaryCharacters returns text as SHOW CREATE TABLE prints it, with '?' for each character outside utf8mb3.
func ReplaceSupplementaryCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if character > 0xFFFF {
			return '?'
		}
		return character
	}, text)
}
