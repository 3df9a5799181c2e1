// Package metadata presents the catalog as information_schema tables and SHOW
// results, restricted to what one account may see.
//
// A table of objects that hotsplit does not have, such as TRIGGERS, is empty. One that would
// describe the internals of InnoDB is refused, because an empty result would be false.
package metadata

import (
	"cmp"
	_ "embed"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// InformationSchemaName is the name of the database that this package provides.
const InformationSchemaName = "information_schema"

// Row maps column names to operands of scalar.NewValue. A missing column is NULL.
type Row = map[string]any

// View is the catalog as one account sees it.
type View struct {
	Snapshot *catalog.Snapshot
	Accounts *accounts.Accounts
	Grants   *accounts.Grants
	// Location is the time zone in which TIMESTAMP defaults are shown.
	Location *time.Location
	// ListProcesses and ListTransactions return the rows of PROCESSLIST and INNODB_TRX.
	ListProcesses, ListTransactions func() []Row
	// EstimateSizes returns the sizes in the group of schema by table or index id, or nil after a failure.
	EstimateSizes func(schema *rowcodec.Schema) map[uint32]scan.SizeEstimate
	DescribeView  ViewDescriber
	// OmitsDefaultGenerated removes DEFAULT_GENERATED from EXTRA. See IsGeneratedColumnProbe.
	OmitsDefaultGenerated bool
	// ListsAccountsDatabase adds the database mysql, without which the mysqldump of MySQL 8 skips all others.
	ListsAccountsDatabase bool

	estimatesByGroup  map[uint32]map[uint32]scan.SizeEstimate
	hasFailedEstimate bool
}

// tableColumns has one line for each table of MySQL's information_schema: its name, then its columns.
//
//go:embed columns.txt
var tableColumns string

var getColumnNamesByTable = sync.OnceValue(func() map[string][]string {
	columnNames := map[string][]string{}
	for line := range strings.Lines(tableColumns) {
		names := strings.Fields(line)
		columnNames[names[0]] = names[1:]
	}
	return columnNames
})

// emptyTablePattern matches the tables of objects that hotsplit does not have.
var emptyTablePattern = regexp.MustCompile(`^(column_(privileges|statistics)|events|files|optimizer_trace|` +
	`parameters|profiling|resource_groups|role_(column|routine)_|routines|st_geometry_|tablespaces|triggers|view)`)

// GetTable returns a table of information_schema.
func (v *View) GetTable(name string) (*scalar.Relation, error) {
	tableName := strings.ToLower(name)
	columnNames := getColumnNamesByTable()[tableName]
	if columnNames == nil {
		return nil, sqlerror.New(sqlerror.UnknownTargetTable, "Unknown table '%.100s' in information_schema", name)
	}
	if tableName == "innodb_trx" {
		if err := v.Grants.Check("", "", accounts.PrivilegeProcess); err != nil {
			return nil, err
		}
	}
	rows, isSupported := v.listRows(tableName, selection{})
	if !isSupported {
		return nil, syntax.NewUnsupportedError("the table information_schema.%s", tableName)
	}
	if tableName == "tables" {
		rows = append(rows, listSystemViews()...)
	}
	relation := v.newRelation(rows, columnNames...)
	relation.IsSystemView = !nonViewPattern.MatchString(tableName)
	return relation, nil
}

// nonViewPattern matches the tables that MySQL fills in memory.
var nonViewPattern = regexp.MustCompile(`^(engines|plugins|processlist|optimizer_trace|profiling|innodb_.*|.*_privileges)$`)

// listSystemViews returns the rows of TABLES for information_schema itself.
func listSystemViews() (rows []Row) {
	for _, name := range slices.Sorted(maps.Keys(getColumnNamesByTable())) {
		rows = append(rows, Row{
			"TABLE_CATALOG": "def", "TABLE_SCHEMA": InformationSchemaName, "TABLE_NAME": strings.ToUpper(name),
			"TABLE_TYPE": "SYSTEM VIEW", "TABLE_COMMENT": "",
		})
	}
	return rows
}

// newRelation selects columns from rows. A column is "Label=KEY", or just "KEY".
func (v *View) newRelation(rows []Row, columns ...string) *scalar.Relation {
	labels, values := make([]string, len(columns)), make([][]any, len(rows))
	for index, column := range columns {
		separator := strings.LastIndexByte(column, '=')
		if labels[index] = column; separator >= 0 {
			labels[index] = column[:separator]
		}
		for rowIndex, row := range rows {
			values[rowIndex] = append(values[rowIndex], row[column[separator+1:]])
		}
	}
	relation := scalar.NewTable(labels, values)
	relation.Resolvers = map[int]func(rowcodec.Value) rowcodec.Value{}
	for index, column := range columns {
		if key := column[strings.LastIndexByte(column, '=')+1:]; estimatedColumns[key] != nil {
			relation.Fields[index].Type = scalar.Type{Kind: rowcodec.KindUint}
			relation.Resolvers[index] = func(tableID rowcodec.Value) rowcodec.Value {
				if tableID.IsNull() { // A view.
					return tableID
				}
				return v.estimateColumn(key, uint32(tableID.Uint()))
			}
		}
	}
	return relation
}

// listSchemas returns the visible tables of selected, by name.
func (v *View) listSchemas(selected selection) []*rowcodec.Schema {
	var schemas []*rowcodec.Schema
	for _, table := range v.Snapshot.Catalog.Tables {
		// The caller has resolved the name of a temporary table.
		if isTemporary := catalog.IsTemporaryName(table.Name); isTemporary && selected.name == table.Name || !isTemporary && v.includes(selected, table.Database, table.Name) {
			schemas = append(schemas, v.Snapshot.GetTableByID(table.Id))
		}
	}
	slices.SortFunc(schemas, func(left, right *rowcodec.Schema) int {
		return cmp.Or(cmp.Compare(left.Table.Database, right.Table.Database), cmp.Compare(left.Table.Name, right.Table.Name))
	})
	return schemas
}

// listRows returns the rows of an information_schema table for selected.
func (v *View) listRows(tableName string, selected selection) (rows []Row, isSupported bool) {
	switch tableName {
	case "schemata", "schemata_extensions":
		return v.listDatabases(), true
	case "collations", "collation_character_set_applicability", "character_sets":
		return listCollations(tableName == "character_sets"), true
	case "views", "view_table_usage":
		return v.listViewRows(tableName, selected), true
	case "processlist":
		return v.ListProcesses(), true
	case "innodb_trx":
		return v.ListTransactions(), true
	case "keywords":
		for _, word := range syntax.ListReservedWords() {
			rows = append(rows, Row{"WORD": strings.ToUpper(word), "RESERVED": 1})
		}
		return rows, true
	case "engines":
		return []Row{{"ENGINE": "InnoDB", "SUPPORT": "DEFAULT", "COMMENT": "Every table is stored by hotsplit", "TRANSACTIONS": "YES", "XA": "NO", "SAVEPOINTS": "YES"}}, true
	case "plugins":
		return []Row{
			{"PLUGIN_NAME": "InnoDB", "PLUGIN_STATUS": "ACTIVE", "PLUGIN_TYPE": "STORAGE ENGINE"},
			{"PLUGIN_NAME": "mysql_native_password", "PLUGIN_STATUS": "ACTIVE", "PLUGIN_TYPE": "AUTHENTICATION"},
		}, true
	}
	describe := v.getTableDescriber(tableName)
	if describe == nil {
		rows, isSupported = v.Accounts.ReadInformationSchemaTable(tableName, v.Grants)
		return rows, isSupported || emptyTablePattern.MatchString(tableName)
	}
	for _, schema := range v.listSchemas(selected) {
		for _, row := range describe(schema) {
			for _, prefix := range []string{"TABLE", "INDEX", "CONSTRAINT"} {
				row[prefix+"_CATALOG"], row[prefix+"_SCHEMA"] = "def", schema.Table.Database
			}
			row["TABLE_NAME"] = schema.Table.Name
			rows = append(rows, row)
		}
	}
	if viewRows := v.listViewRows(tableName, selected); viewRows != nil {
		rows = append(rows, viewRows...)
		slices.SortStableFunc(rows, func(left, right Row) int {
			return cmp.Or(cmp.Compare(left["TABLE_SCHEMA"].(string), right["TABLE_SCHEMA"].(string)), cmp.Compare(left["TABLE_NAME"].(string), right["TABLE_NAME"].(string)))
		})
	}
	return rows, true
}

func (v *View) listDatabases() []Row {
	databases := []*protocol.Database{{Name: InformationSchemaName}}
	if v.ListsAccountsDatabase {
		databases = append(databases, &protocol.Database{Name: accounts.DatabaseName})
	}
	for _, database := range v.Snapshot.Catalog.Databases {
		if v.Grants.CanSee(database.Name, "") {
			databases = append(databases, database)
		}
	}
	slices.SortFunc(databases, func(left, right *protocol.Database) int { return cmp.Compare(left.Name, right.Name) })
	var rows []Row
	for _, database := range databases {
		if collation, err := rowcodec.LookupCollation(database.Collation); err == nil {
			rows = append(rows, Row{
				"CATALOG_NAME": "def", "SCHEMA_NAME": database.Name, "DEFAULT_ENCRYPTION": "NO", "OPTIONS": "",
				"DEFAULT_CHARACTER_SET_NAME": collation.CharacterSet, "DEFAULT_COLLATION_NAME": collation.Name,
			})
		}
	}
	return rows
}

func listCollations(defaultsOnly bool) []Row {
	var rows []Row
	for _, collation := range rowcodec.ListCollations() {
		characterSetDefault, _ := rowcodec.LookupCharacterSet(collation.CharacterSet)
		if isDefault := characterSetDefault == collation; isDefault || !defaultsOnly {
			rows = append(rows, Row{
				"COLLATION_NAME": collation.Name, "DEFAULT_COLLATE_NAME": collation.Name, "CHARACTER_SET_NAME": collation.CharacterSet,
				"DESCRIPTION": collation.CharacterSet, "ID": collation.ID, "MAXLEN": collation.MaxCharacterBytes, "IS_COMPILED": "Yes", "SORTLEN": 1,
				"IS_DEFAULT": chooseText(isDefault, "Yes", ""), "PAD_ATTRIBUTE": chooseText(collation.PadSpace, "PAD SPACE", "NO PAD"),
			})
		}
	}
	return rows
}

func chooseText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}
