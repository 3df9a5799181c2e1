package sqlengine

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
)

// A client reads a table's definition and then its rows. After a write or a locking read, a transaction WITH CONSISTENT SNAPSHOT
// uses the newest catalog, so a table's rows must then fit the definition that the session has read.

// recordShownDefinition follows SHOW CREATE TABLE.
func (s *Session) recordShownDefinition(schema *rowcodec.Schema) {
	if s.snapshotReads == nil {
		return
	}
	if s.shownSchemas == nil {
		s.shownSchemas = map[string]*rowcodec.Schema{}
	}
	s.shownSchemas[strings.ToLower(schema.Table.FormatName())] = schema
	s.lastShownSchema = schema
}

// checkLastShownTableExists precedes a query of information_schema.columns. It returns error 1213 if the table of the
// latest SHOW CREATE TABLE is missing, because a dump tool silently skips the rows of a table without columns.
func (x *execution) checkLastShownTableExists() error {
	if x.snapshotReads == nil || x.shownSchemas == nil {
		return nil
	}
	if table := x.lastShownSchema.Table; x.snapshot.GetTable(table.Database, table.Name) == nil {
		return newChangedDefinitionError(x.lastShownSchema)
	}
	return nil
}

// checkNamedTablesExist is checkLastShownTableExists for a dump without definitions. It covers the tables
// of the current database that were in initialCatalog, and whose names are constants of the query's WHERE.
func (x *execution) checkNamedTablesExist() (err error) {
	if x.snapshotReads == nil || x.initialCatalog == nil || x.parsed == nil {
		return nil
	}
	block, isSelect := x.parsed.Node.(*ast.Select)
	if !isSelect {
		return nil
	}
	ast.Walk(block.Where, func(node ast.Expr) {
		var name rowcodec.Value
		switch constant := node.(type) {
		case *ast.Literal:
			name = constant.Value
		case *ast.Parameter:
			name = x.parameters[constant.Index]
		}
		if !name.Kind().IsString() {
			return
		}
		if initial := x.initialCatalog.GetTable(x.database, name.Text()); initial != nil && x.snapshot.GetTable(x.database, name.Text()) == nil {
			err = newChangedDefinitionError(initial)
		}
	})
	return err
}

// invalidateShownDefinitions precedes a query of information_schema, from which a dump tool takes its select list.
// A table that differs there must fail checkShownDefinition even if the change is reverted.
func (x *execution) invalidateShownDefinitions() {
	if x.snapshotReads == nil {
		return
	}
	for name, shown := range x.shownSchemas {
		if shown == nil {
			continue
		}
		if current := x.snapshot.GetTable(shown.Table.Database, shown.Table.Name); current == nil || !canLoadRows(shown, current) {
			x.shownSchemas[name] = nil
		}
	}
}

// checkShownDefinition returns error 1213 if the rows of current may not fit the definition recorded for its name.
func (x *execution) checkShownDefinition(current *rowcodec.Schema) error {
	if x.snapshotReads == nil {
		return nil
	}
	shown, found := x.shownSchemas[strings.ToLower(current.Table.FormatName())]
	if !found || shown != nil && canLoadRows(shown, current) {
		return nil
	}
	return newChangedDefinitionError(current)
}

// checkNameNotReassigned returns error 1213 if the name of current belonged, in initialCatalog, to a table that now has
// another name. A dump tool lists the names first, so it would omit the rows of that table.
func (x *execution) checkNameNotReassigned(current *rowcodec.Schema) error {
	if x.snapshotReads == nil || x.initialCatalog == nil {
		return nil
	}
	initial := x.initialCatalog.GetTable(current.Table.Database, current.Table.Name)
	if initial == nil || initial.Table.Id == current.Table.Id || x.snapshot.GetTableByID(initial.Table.Id) == nil {
		return nil
	}
	return newChangedDefinitionError(current)
}

func newChangedDefinitionError(schema *rowcodec.Schema) error {
	return sqlerror.New(sqlerror.Retryable,
		"the definition of table %s has changed during the dump or snapshot, because WITH CONSISTENT SNAPSHOT blocks no schema change; retry",
		schema.Table.FormatName())
}

// canLoadRows reports whether target has the columns of source, and no constraint that source lacks.
func canLoadRows(target, source *rowcodec.Schema) bool {
	if target == source {
		return true
	}
	hasSameColumns := slices.EqualFunc(target.GetVisibleColumns(), source.GetVisibleColumns(), func(left, right *rowcodec.Column) bool {
		return left.Name == right.Name && left.Definition.Type.EqualVT(right.Definition.Type)
	})
	enforced := listConstraints(source)
	isMissing := func(constraint string) bool { return !slices.Contains(enforced, constraint) }
	return hasSameColumns && !slices.ContainsFunc(listConstraints(target), isMissing)
}

// listConstraints describes each unique key, NOT NULL and CHECK of schema, without its name.
func listConstraints(schema *rowcodec.Schema) (constraints []string) {
	for _, index := range append([]*rowcodec.Index{schema.Primary}, schema.AllIndexes...) {
		if index == schema.Primary || index.Unique && schema.IsDefined(index) {
			constraint := "UNIQUE"
			for _, columnIndex := range index.Columns {
				constraint += " " + ast.QuoteName(schema.Columns[columnIndex].Name)
			}
			constraints = append(constraints, constraint)
		}
	}
	for _, column := range schema.GetVisibleColumns() {
		if !column.Nullable {
			constraints = append(constraints, "NOT NULL "+column.Name)
		}
	}
	for _, check := range ddl.ListChecks(schema.Table) {
		if !check.IsNotEnforced {
			constraints = append(constraints, "CHECK "+check.Condition)
		}
	}
	return constraints
}
