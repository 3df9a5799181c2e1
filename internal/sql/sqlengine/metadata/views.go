package metadata

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
)

// selection names the tables and views that a result covers. An empty field selects all.
type selection struct{ database, name string }

func (v *View) includes(s selection, database, name string) bool {
	return (s.database == "" || strings.EqualFold(database, s.database)) && (s.name == "" || strings.EqualFold(name, s.name)) && v.Grants.CanSee(database, name)
}

// listViewRows returns what the selected SQL views add to an information_schema table.
func (v *View) listViewRows(tableName string, selected selection) (rows []Row) {
	for _, database := range v.Snapshot.Catalog.Databases {
		for _, view := range database.Views {
			if !v.includes(selected, database.Name, view.Name) {
				continue
			}
			for _, row := range v.describeView(tableName, database.Name, view) {
				row["TABLE_CATALOG"], row["VIEW_CATALOG"], row["VIEW_SCHEMA"], row["VIEW_NAME"] = "def", "def", database.Name, view.Name
				if row["TABLE_NAME"] == nil {
					row["TABLE_SCHEMA"], row["TABLE_NAME"] = database.Name, view.Name
				}
				rows = append(rows, row)
			}
		}
	}
	return rows
}

func (v *View) describeView(tableName, database string, view *protocol.View) (rows []Row) {
	showsQuery := v.Grants.Check(database, view.Name, accounts.PrivilegeSelect|accounts.PrivilegeShowView) == nil
	switch tableName {
	case "tables":
		return []Row{{"TABLE_TYPE": "VIEW", "TABLE_COMMENT": "VIEW"}}
	case "views":
		return []Row{{
			"VIEW_DEFINITION": chooseText(showsQuery, view.Sql, ""), "CHECK_OPTION": cmp.Or(view.CheckOption, "NONE"), "IS_UPDATABLE": "NO",
			"DEFINER": view.DefinerUser + "@" + view.DefinerHost, "SECURITY_TYPE": ddl.FormatSecurity(view),
			"CHARACTER_SET_CLIENT": "utf8mb4", "COLLATION_CONNECTION": view.Collation,
		}}
	case "columns":
		columns, _ := v.DescribeView(database, view)
		return v.describeColumnList(database, view.Name, columns, func(int) string { return "" })
	case "view_table_usage":
		_, schemas := v.DescribeView(database, view)
		for _, schema := range schemas {
			if showsQuery && v.Grants.CanSee(schema.Table.Database, schema.Table.Name) {
				rows = append(rows, Row{"TABLE_SCHEMA": schema.Table.Database, "TABLE_NAME": schema.Table.Name})
			}
		}
	}
	return rows
}

// ViewDescriber returns the columns of a view and the stored tables that it reads, or nothing if it is invalid.
type ViewDescriber func(database string, view *protocol.View) ([]*rowcodec.Column, []*rowcodec.Schema)
