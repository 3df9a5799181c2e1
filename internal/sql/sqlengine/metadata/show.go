package metadata

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// showForm derives a SHOW statement from an information_schema table.
type showForm struct {
	tableName string
	// columns is a space-separated list of arguments of newRelation.
	columns string
}

const routineColumns = "Db Name Type Definer Modified Created Security_type Comment character_set_client collation_connection"

var showForms = map[string]showForm{
	"databases": {"schemata", "Database=SCHEMA_NAME"},
	"columns":   {"columns", "Field=COLUMN_NAME Type=COLUMN_TYPE Null=IS_NULLABLE Key=COLUMN_KEY Default=COLUMN_DEFAULT Extra=EXTRA"},
	"full columns": {"columns", `Field=COLUMN_NAME Type=COLUMN_TYPE Collation=COLLATION_NAME Null=IS_NULLABLE Key=COLUMN_KEY
		Default=COLUMN_DEFAULT Extra=EXTRA Privileges=PRIVILEGES Comment=COLUMN_COMMENT`},
	"index": {"statistics", `Table=TABLE_NAME Non_unique=NON_UNIQUE Key_name=INDEX_NAME Seq_in_index=SEQ_IN_INDEX Column_name=COLUMN_NAME
		Collation=COLLATION Cardinality Sub_part Packed Null=NULLABLE Index_type=INDEX_TYPE Comment=COMMENT Index_comment=INDEX_COMMENT
		Visible=IS_VISIBLE Expression`},
	"table status": {"tables", `Name=TABLE_NAME Engine=ENGINE Version=VERSION Row_format=ROW_FORMAT Rows=TABLE_ROWS
		Avg_row_length=AVG_ROW_LENGTH Data_length=DATA_LENGTH Max_data_length Index_length=INDEX_LENGTH Data_free=DATA_FREE
		Auto_increment Create_time Update_time Check_time Collation=TABLE_COLLATION Checksum
		Create_options=CREATE_OPTIONS Comment=TABLE_COMMENT`},
	"collation": {"collations", `Collation=COLLATION_NAME Charset=CHARACTER_SET_NAME Id=ID Default=IS_DEFAULT Compiled=IS_COMPILED
		Sortlen=SORTLEN Pad_attribute=PAD_ATTRIBUTE`},
	"charset":           {"character_sets", "Charset=CHARACTER_SET_NAME Description=DESCRIPTION Default_collation=DEFAULT_COLLATE_NAME Maxlen=MAXLEN"},
	"engines":           {"engines", "Engine=ENGINE Support=SUPPORT Comment=COMMENT Transactions=TRANSACTIONS XA Savepoints=SAVEPOINTS"},
	"processlist":       {"processlist", "Id=ID User=USER Host=HOST db=DB Command=COMMAND Time=TIME State=STATE Info=INFO"},
	"triggers":          {"triggers", "Trigger Event Table Statement Timing Created sql_mode Definer character_set_client collation_connection"},
	"events":            {"events", "Db Name Definer Type Starts Ends Status"},
	"function status":   {"routines", routineColumns},
	"procedure status":  {"routines", routineColumns},
	"plugins":           {"plugins", "Name=PLUGIN_NAME Status=PLUGIN_STATUS Type=PLUGIN_TYPE Library License"},
	"binary log status": {"", "File Position Binlog_Do_DB Binlog_Ignore_DB Executed_Gtid_Set"},
	"slave status":      {"", "Slave_IO_State"},
	"replica status":    {"", "Replica_IO_State"},
}

// Show returns the unfiltered result of SHOW kind, or nil if kind is unknown.
// database and table are empty for the kinds that have none.
func (v *View) Show(kind string, isFull bool, database, table string) *scalar.Relation {
	selected := selection{database, table}
	if kind == "tables" {
		return v.showTables(database, isFull, selected)
	}
	if isFull && kind == "columns" {
		kind = "full columns"
	}
	form, found := showForms[kind]
	if !found {
		return nil
	}
	rows, _ := v.listRows(form.tableName, selected)
	return v.newRelation(rows, strings.Fields(form.columns)...)
}

func (v *View) showTables(database string, isFull bool, selected selection) *scalar.Relation {
	rows, _ := v.listRows("tables", selected)
	if strings.EqualFold(database, InformationSchemaName) {
		rows = listSystemViews()
	}
	columns := []string{"Tables_in_" + database + "=TABLE_NAME"}
	if isFull {
		columns = append(columns, "Table_type=TABLE_TYPE")
	}
	return v.newRelation(rows, columns...)
}
