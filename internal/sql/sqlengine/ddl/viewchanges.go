package ddl

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Invariant: a replica has each view of the catalog. MySQL creates no invalid view, so one that arrives invalid, as in a restore,
// is sent as a view of a missing table. Each view is sent again, after its inputs, when it becomes valid.

// viewResolver resolves the inputs of the views of one catalog.
type viewResolver struct {
	*catalog.Snapshot
	validities map[*protocol.View]bool
}

// listColumns returns the columns of the table or view with name, or nil if they are unknown.
func (r viewResolver) listColumns(name ast.TableName) (names []string) {
	if schema := r.GetTable(name.Database, name.Name); schema != nil {
		for _, column := range schema.GetVisibleColumns() {
			names = append(names, column.Name)
		}
		return names
	}
	view := r.GetView(name.Database, name.Name)
	if view == nil || len(view.ColumnNames) > 0 {
		return view.GetColumnNames()
	}
	query := parseViewQuery(view)
	for operation, isOperation := query.(*ast.SetOperation); isOperation; operation, isOperation = query.(*ast.SetOperation) {
		query = operation.Left
	}
	if block, isBlock := query.(*ast.Select); isBlock && !slices.ContainsFunc(block.Items, func(item ast.SelectItem) bool { return item.Expr == nil }) {
		for _, item := range block.Items {
			names = append(names, item.Name)
		}
	}
	return names
}

// isValid reports whether the inputs of view exist, with those of their recorded columns that view names.
func (r viewResolver) isValid(database string, view *protocol.View) bool {
	if isValid, isKnown := r.validities[view]; isKnown {
		return isValid
	}
	r.validities[view] = false // So is a view that uses itself.
	var lostNames []string
	for _, input := range view.Inputs {
		name := parseViewInputName(input.Name, database)
		if inner := r.GetView(name.Database, name.Name); inner != nil && !r.isValid(name.Database, inner) ||
			inner == nil && r.GetTable(name.Database, name.Name) == nil && !IsSystemDatabase(name.Database) {
			return false
		}
		if current := r.listColumns(name); current != nil && !slices.Equal(current, input.ColumnNames) {
			lostNames = append(lostNames, slices.DeleteFunc(slices.Clone(input.ColumnNames), newNameMatcher(current))...)
		}
	}
	if r.validities[view] = true; len(lostNames) > 0 {
		parsed, err := syntax.Parse(view.Sql, syntax.Options{IsStored: true})
		r.validities[view] = err == nil && !slices.ContainsFunc(lostNames, newNameMatcher(parsed.ColumnNames))
	}
	return r.validities[view]
}

func newNameMatcher(names []string) func(string) bool {
	return func(name string) bool {
		return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
	}
}

// viewChanges lists the statements for the views of two catalogs.
type viewChanges struct {
	*statementList
	previous, next viewResolver
	isHandled      map[*protocol.View]bool
	hasConflict    ViewConflictCheck
}

func (l *statementList) addViewChanges(previous, next *catalog.Snapshot, hasConflict ViewConflictCheck) {
	c := viewChanges{l, viewResolver{previous, map[*protocol.View]bool{}}, viewResolver{next, map[*protocol.View]bool{}}, map[*protocol.View]bool{}, hasConflict}
	for _, database := range next.Catalog.Databases {
		for _, view := range previous.GetDatabase(database.Name).GetViews() {
			if next.GetView(database.Name, view.Name) == nil {
				c.addRemoval(database, view)
			}
		}
	}
	for _, database := range next.Catalog.Databases {
		for _, view := range database.Views {
			c.addDefinition(database.Name, view)
		}
	}
}

// addRemoval renames or drops view, which database no longer has.
func (c viewChanges) addRemoval(database *protocol.Database, view *protocol.View) {
	prefix, renamed := ast.QuoteName(database.Name)+".", view.CloneVT()
	for _, other := range database.Views {
		if renamed.Name = other.Name; c.previous.GetView(database.Name, other.Name) == nil && renamed.EqualVT(other) {
			c.isHandled[other] = true
			c.add(database.Name, "RENAME TABLE "+prefix+ast.QuoteName(view.Name)+" TO "+prefix+ast.QuoteName(other.Name))
			return
		}
	}
	c.add(database.Name, "DROP VIEW "+prefix+ast.QuoteName(view.Name))
}

// addDefinition sends view if it is new or changed, or has become valid.
func (c viewChanges) addDefinition(database string, view *protocol.View) {
	if c.isHandled[view] {
		return
	}
	c.isHandled[view] = true
	old, isValid := c.previous.GetView(database, view.Name), c.next.isValid(database, view)
	if view.EqualVT(old) && (!isValid || c.previous.isValid(database, old) || c.hasConflict(c.next.Snapshot, database, view)) {
		return
	}
	restricted, err := RestrictViewInputs(database, view, c.next.listColumns)
	if err == nil {
		restricted.Sql, err = syntax.FormatPortableQuery(restricted.Sql)
	}
	if !isValid || err != nil {
		const missingName = "`hotsplit missing table`"
		prefix := "CREATE OR REPLACE DEFINER=" + ast.QuoteName(view.DefinerUser) + "@" + ast.QuoteName(view.DefinerHost) + " SQL SECURITY INVOKER VIEW "
		c.add(database, prefix+missingName+" AS SELECT 1")
		c.add(database, prefix+ast.QuoteName(view.Name)+" AS SELECT * FROM "+missingName)
		c.add(database, "DROP VIEW "+ast.QuoteName(database)+"."+missingName)
		return
	}
	for _, input := range view.Inputs {
		name := parseViewInputName(input.Name, database)
		if inner := c.next.GetView(name.Database, name.Name); inner != nil {
			c.addDefinition(c.next.GetDatabase(name.Database).Name, inner)
		}
	}
	if restricted.CheckOption != "" && !c.isPlainlyUpdatable(database, view) {
		restricted.CheckOption = ""
	}
	c.add(database, strings.Replace(FormatCreateView(restricted), "CREATE", "CREATE OR REPLACE", 1))
	(*c.statementList)[len(*c.statementList)-1].Collation = view.Collation
}

// isPlainlyUpdatable reports whether MySQL certainly accepts a CHECK OPTION for view, which has passed IsNeverUpdatable.
func (c viewChanges) isPlainlyUpdatable(database string, view *protocol.View) bool {
	return !hasInnerQuery(view) && !slices.ContainsFunc(view.Inputs, func(input *protocol.View_Input) bool {
		name := parseViewInputName(input.Name, database)
		inner := c.next.GetView(name.Database, name.Name)
		return c.next.GetTable(name.Database, name.Name) == nil && (inner == nil || IsNeverUpdatable(inner) || !c.isPlainlyUpdatable(name.Database, inner))
	})
}
