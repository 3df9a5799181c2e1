package ddl

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// FormatCreateView returns the text of SHOW CREATE VIEW, whose clauses dump tools expect in this order.
func FormatCreateView(view *protocol.View) string {
	text := fmt.Sprintf("CREATE ALGORITHM=%s DEFINER=%s@%s SQL SECURITY %s VIEW %s",
		cmp.Or(view.Algorithm, "UNDEFINED"), ast.QuoteName(view.DefinerUser), ast.QuoteName(view.DefinerHost), FormatSecurity(view), ast.QuoteName(view.Name))
	if len(view.ColumnNames) > 0 {
		text += " (" + JoinQuotedNames(view.ColumnNames) + ")"
	}
	if text += " AS " + view.Sql; view.CheckOption != "" {
		text += " WITH " + view.CheckOption + " CHECK OPTION"
	}
	return text
}

// FormatSecurity returns DEFINER or INVOKER.
func FormatSecurity(view *protocol.View) string {
	if view.IsInvokerSecurity {
		return "INVOKER"
	}
	return "DEFINER"
}

// JoinQuotedNames returns names as a list of identifiers.
func JoinQuotedNames(names []string) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = ast.QuoteName(name)
	}
	return strings.Join(quoted, ",")
}

func (l *statementList) addViewChanges(previous, next *catalog.Snapshot) {
	for _, database := range next.Catalog.Databases {
		for _, view := range database.Views {
			if !view.EqualVT(previous.GetView(database.Name, view.Name)) {
				l.add(database.Name, strings.Replace(FormatCreateView(view), "CREATE", "CREATE OR REPLACE", 1))
			}
		}
		for _, view := range previous.GetDatabase(database.Name).GetViews() {
			if next.GetView(database.Name, view.Name) == nil {
				l.add(database.Name, "DROP VIEW "+ast.QuoteName(database.Name)+"."+ast.QuoteName(view.Name))
			}
		}
	}
}
