package metadata

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
)

// getTableDescriber returns the function that gives the rows which one stored
// table adds to an information_schema table, or nil.
func (v *View) getTableDescriber(tableName string) func(*rowcodec.Schema) []Row {
	switch tableName {
	case "tables", "tables_extensions", "partitions": // No query can select a partition, so each table has one without a name.
		return describeTable
	case "columns", "columns_extensions":
		return v.describeColumns
	case "statistics":
		return describeIndexColumns
	case "key_column_usage":
		return func(schema *rowcodec.Schema) []Row {
			if v.Grants.GetColumnPrivileges(schema.Table.Database, schema.Table.Name) == 0 {
				return nil
			}
			return append(describeKeyColumns(schema), describeForeignKeyColumns(schema)...)
		}
	case "referential_constraints":
		return describeForeignKeys
	case "check_constraints":
		return describeChecks
	case "table_constraints", "table_constraints_extensions":
		return func(schema *rowcodec.Schema) []Row {
			keys := slices.DeleteFunc(describeKeyColumns(schema), func(row Row) bool { return row["SEQ_IN_INDEX"] != 1 })
			return slices.Concat(keys, describeForeignKeys(schema), describeChecks(schema))
		}
	}
	return nil
}

func describeKeyColumns(schema *rowcodec.Schema) []Row {
	return slices.DeleteFunc(describeIndexColumns(schema), func(row Row) bool { return row["NON_UNIQUE"] == true })
}

func describeChecks(schema *rowcodec.Schema) (rows []Row) {
	for _, check := range ddl.ListChecks(schema.Table) {
		rows = append(rows, Row{
			"CONSTRAINT_NAME": check.Name, "CONSTRAINT_TYPE": "CHECK", "ENFORCED": chooseText(check.IsNotEnforced, "NO", "YES"),
			"CHECK_CLAUSE": ddl.DescribeRule(check.Condition),
		})
	}
	return rows
}

func describeTable(schema *rowcodec.Schema) []Row {
	row := Row{
		"TABLE_TYPE": "BASE TABLE", "ENGINE": "InnoDB", "VERSION": 10, "ROW_FORMAT": "Dynamic", "CREATE_OPTIONS": "partitioned",
		"TABLE_COLLATION": cmp.Or(schema.Table.Collation, rowcodec.DefaultCollationName), "TABLE_COMMENT": schema.Table.Comment,
		"DATA_FREE": 0,
	}
	for name := range estimatedColumns {
		row[name] = schema.Table.Id
	}
	return []Row{row}
}

func (v *View) describeColumns(schema *rowcodec.Schema) []Row {
	return v.describeColumnList(schema.Table.Database, schema.Table.Name, schema.GetVisibleColumns(), func(index int) string { return describeColumnKey(schema, index) })
}

func (v *View) describeColumnList(database, table string, columns []*rowcodec.Column, describeKey func(columnIndex int) string) []Row {
	privileges := v.Grants.GetColumnPrivileges(database, table)
	if privileges == 0 {
		return nil
	}
	privilegesText := strings.ToLower(strings.ReplaceAll(privileges.String(), " ", ""))
	rows := make([]Row, len(columns))
	for index, column := range columns {
		row := Row{
			"COLUMN_NAME": column.Name, "ORDINAL_POSITION": index + 1,
			"IS_NULLABLE": chooseText(column.Nullable, "YES", "NO"), "DATA_TYPE": ddl.FormatTypeName(column.Type),
			"COLUMN_TYPE": ddl.FormatType(column.Type), "COLUMN_KEY": describeKey(index),
			"PRIVILEGES": privilegesText, "COLUMN_COMMENT": column.Definition.Comment,
			"GENERATION_EXPRESSION": ddl.DescribeRule(column.Definition.Generation.GetSql()),
		}
		v.describeDefault(row, column.Definition)
		describeSize(row, column)
		rows[index] = row
	}
	return rows
}

func describeSize(row Row, column *rowcodec.Column) {
	switch kind := column.ValueKind; {
	case column.IsBit():
		row["NUMERIC_PRECISION"] = column.Length
	case kind.IsInteger():
		row["NUMERIC_PRECISION"], row["NUMERIC_SCALE"] = len(strconv.FormatUint(column.GetMaxInteger(), 10)), 0
	case kind == rowcodec.KindDecimal || column.IsFixedFloating():
		row["NUMERIC_PRECISION"], row["NUMERIC_SCALE"] = column.Length, column.Scale
	case kind == rowcodec.KindFloat:
		row["NUMERIC_PRECISION"] = 12
	case kind == rowcodec.KindDouble:
		row["NUMERIC_PRECISION"] = 22
	case kind == rowcodec.KindDateTime || kind == rowcodec.KindTime:
		row["DATETIME_PRECISION"] = column.Scale
	case kind.IsString() && column.Kind != protocol.TypeKind_TYPE_JSON:
		length := column.Length
		for _, label := range column.EnumValues {
			length = max(length, uint64(len([]rune(label))))
		}
		row["CHARACTER_MAXIMUM_LENGTH"], row["CHARACTER_OCTET_LENGTH"] = length, length
		if !column.IsLargeObject() {
			row["CHARACTER_OCTET_LENGTH"] = length * uint64(column.Collation.MaxCharacterBytes)
		}
		if kind != rowcodec.KindBytes {
			row["CHARACTER_SET_NAME"], row["COLLATION_NAME"] = column.Collation.CharacterSet, column.Collation.Name
		}
	}
}

// describeDefault sets COLUMN_DEFAULT and EXTRA in row.
func (v *View) describeDefault(row Row, column *protocol.Column) {
	var parts []string
	if column.AutoIncrement {
		parts = append(parts, "auto_increment")
	}
	if column.DefaultSql != "" {
		var isGenerated bool
		if row["COLUMN_DEFAULT"], isGenerated = ddl.DescribeDefault(column, v.Location); isGenerated && !v.OmitsDefaultGenerated {
			parts = append(parts, "DEFAULT_GENERATED")
		}
	}
	if column.Generation != nil {
		parts = append(parts, ddl.FormatStorage(column.Generation)+" GENERATED")
	}
	if column.OnUpdateSql != "" {
		parts = append(parts, "on update "+column.OnUpdateSql)
	}
	row["EXTRA"] = strings.Join(parts, " ")
}

func describeColumnKey(schema *rowcodec.Schema, columnIndex int) string {
	if slices.Contains(schema.Table.ListShownPrimaryKeyIDs(), schema.Table.Columns[columnIndex].Id) {
		return "PRI"
	}
	key := ""
	for _, index := range schema.AllIndexes {
		if schema.IsDefined(index) && index.Columns[0] == columnIndex {
			key = max(key, chooseText(index.Unique && len(index.Columns) == 1, "UNI", "MUL"))
		}
	}
	return key
}

func describeIndexColumns(schema *rowcodec.Schema) []Row {
	var rows []Row
	for _, index := range append([]*rowcodec.Index{schema.Primary}, schema.AllIndexes...) {
		if !schema.IsDefined(index) || index == schema.Primary && schema.Table.HasRowID() {
			continue
		}
		for position, columnIndex := range index.Columns {
			column := schema.Columns[columnIndex]
			rows = append(rows, Row{
				"INDEX_NAME": index.Name, "CONSTRAINT_NAME": index.Name, "NON_UNIQUE": !index.Unique, "COLUMN_NAME": column.Name,
				"SEQ_IN_INDEX": position + 1, "ORDINAL_POSITION": position + 1, "COLLATION": "A", "INDEX_TYPE": "BTREE",
				"NULLABLE": chooseText(column.Nullable, "YES", ""), "COMMENT": "", "INDEX_COMMENT": "", "IS_VISIBLE": "YES",
				"CONSTRAINT_TYPE": chooseText(index.Name == "PRIMARY", "PRIMARY KEY", "UNIQUE"), "ENFORCED": "YES",
			})
			if prefixLength := schema.Table.FindIndexByID(index.ID).FindDeclaredPrefixLength(column.Definition.Id); prefixLength != 0 {
				rows[len(rows)-1]["SUB_PART"] = int(prefixLength)
			}
		}
	}
	return rows
}
