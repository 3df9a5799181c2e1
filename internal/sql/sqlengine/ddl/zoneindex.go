package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// MySQL builds the index of a virtual column in one time zone, and a replica looks for each row's entry in the zone of its writer.
// A missing entry corrupts the index. So the feed first replaces such an index by one of the same name without those columns.
// Later statements are valid whether or not a replica has done so. See journal/replica-time-zones.md.

// FormatZoneRuleRemoval returns the statements after which a replica applies the rows of schema alike in any time zone. They can be repeated.
func FormatZoneRuleRemoval(schema *rowcodec.Schema) []*protocol.SchemaStatement {
	var statements statementList
	schema = withPortableDefinition(schema)
	statements.detachZoneRules(schema, schema)
	return statements
}

func (l *statementList) replaceZoneIndexes(schema *rowcodec.Schema) {
	var clauses []string
	for _, index := range append([]*rowcodec.Index{schema.Primary}, schema.AllIndexes...) {
		if replacement := formatIndexReplacement(schema, index); replacement != "" {
			clauses = append(clauses, "DROP INDEX "+ast.QuoteName(index.Name), "ADD "+replacement)
		}
	}
	l.addAlter(schema.Table, clauses...)
}

// formatIndexReplacement returns "" unless index has a virtual column that depends on the time zone, and another column can replace it.
func formatIndexReplacement(schema *rowcodec.Schema, index *rowcodec.Index) string {
	isZoneColumn := func(column *rowcodec.Column) bool {
		return column.Definition.Generation.GetIsVirtual() && catalog.ColumnDependsOnZone(schema.Table, column.Definition)
	}
	kept := *index
	kept.Columns = slices.DeleteFunc(slices.Clone(index.Columns), func(columnIndex int) bool { return isZoneColumn(schema.Columns[columnIndex]) })
	if len(kept.Columns) == len(index.Columns) {
		return ""
	}
	start := "KEY " + ast.QuoteName(index.Name) + " "
	if len(kept.Columns) > 0 {
		return start + formatKeyParts(schema, &kept)
	}
	for _, column := range schema.GetVisibleColumns() {
		switch {
		case isZoneColumn(column), column.Kind == protocol.TypeKind_TYPE_JSON:
		case !column.ValueKind.IsString():
			return start + "(" + ast.QuoteName(column.Name) + ")"
		case column.Length > 0:
			return start + "(" + ast.QuoteName(column.Name) + "(1))"
		}
	}
	return ""
}
