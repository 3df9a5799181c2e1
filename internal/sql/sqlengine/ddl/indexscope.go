package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// isGlobalByDefault reports whether a local index would need a seek in every partition, or could not be unique.
func isGlobalByDefault[ID comparable](columns, partitionColumns []ID, isUnique bool) bool {
	return len(partitionColumns) > 0 && columns[0] != partitionColumns[0] ||
		isUnique && slices.ContainsFunc(partitionColumns, func(id ID) bool { return !slices.Contains(columns, id) })
}

// setIndexScope makes index global if scope says so, or if it is silent and that is the default.
func setIndexScope(table *protocol.Table, index *protocol.Index, scope *syntax.IndexDefinition) error {
	if scope.IsLocal && scope.CoveringColumns != nil {
		return syntax.NewUnsupportedError("COVERING for the local index '%s'", index.Name)
	}
	if scope.IsGlobal || scope.CoveringColumns != nil ||
		!scope.IsLocal && isGlobalByDefault(index.ColumnIds, table.PartitionColumnIds, index.Unique) {
		index.Global = &protocol.GlobalIndex{}
	}
	for _, name := range scope.CoveringColumns {
		column := findColumn(table, name)
		if column == nil {
			return sqlerror.New(sqlerror.UnknownKeyColumn, "Key column '%s' doesn't exist in table", name)
		}
		index.Global.CoveringColumnIds = append(index.Global.CoveringColumnIds, column.Id)
	}
	return nil
}

// formatIndex returns the definition of the secondary index at position. MySQL skips its extensions.
func formatIndex(schema *rowcodec.Schema, position int) (text string) {
	index := schema.AllIndexes[position]
	if schema.Table.Indexes[position].IsAddedPrimaryKey() {
		return "PRIMARY KEY " + formatColumnList(schema, index.Columns)
	} else if index.Unique {
		text = "UNIQUE "
	}
	// Tools such as pt-archiver find only a line that starts with KEY or UNIQUE KEY.
	text += "KEY " + ast.QuoteName(index.Name) + " " + formatKeyParts(schema, index)
	if index.Global != nil {
		text += " " + lexer.ExtensionCommentPrefix + " GLOBAL */"
	} else if isGlobalByDefault(index.Columns, schema.PartitionColumns, index.Unique) {
		text += " " + lexer.ExtensionCommentPrefix + " LOCAL */"
	}
	var covering []int
	for columnIndex, column := range schema.Table.Columns {
		if slices.Contains(schema.Table.Indexes[position].Global.GetCoveringColumnIds(), column.Id) {
			covering = append(covering, columnIndex)
		}
	}
	// A name with "*/" would end the comment. The clause affects only speed.
	if list := formatColumnList(schema, covering); covering != nil && !strings.Contains(list, "*/") {
		text += " " + lexer.ExtensionCommentPrefix + " COVERING " + list + " */"
	}
	return text
}

func formatKeyParts(schema *rowcodec.Schema, index *rowcodec.Index) string {
	parts := make([]string, len(index.Columns))
	for position, columnIndex := range index.Columns {
		parts[position] = ast.QuoteName(schema.Columns[columnIndex].Name)
		if length := schema.Table.FindIndexByID(index.ID).FindDeclaredPrefixLength(schema.Columns[columnIndex].Definition.Id); length != 0 {
			parts[position] += fmt.Sprintf("(%d)", length)
		}
	}
	return "(" + strings.Join(parts, ",") + ")"
}
