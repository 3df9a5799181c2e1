package metadata

import (
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// describeForeignKeys returns the rows of REFERENTIAL_CONSTRAINTS and TABLE_CONSTRAINTS.
func describeForeignKeys(schema *rowcodec.Schema) (rows []Row) {
	for _, key := range schema.ForeignKeys {
		definition := key.Definition
		if definition.IsPending {
			continue
		}
		row := Row{
			"CONSTRAINT_NAME": definition.Name, "CONSTRAINT_TYPE": "FOREIGN KEY", "ENFORCED": "YES", "MATCH_OPTION": "NONE",
			"UNIQUE_CONSTRAINT_CATALOG": "def", "UNIQUE_CONSTRAINT_SCHEMA": definition.ParentDatabase, "REFERENCED_TABLE_NAME": definition.ParentTable,
			"UPDATE_RULE": catalog.FormatAction(definition.OnUpdate), "DELETE_RULE": catalog.FormatAction(definition.OnDelete),
		}
		if key.ParentIndex != nil {
			row["UNIQUE_CONSTRAINT_NAME"] = key.ParentIndex.Name
		}
		rows = append(rows, row)
	}
	return rows
}

// describeForeignKeyColumns returns the rows of KEY_COLUMN_USAGE.
func describeForeignKeyColumns(schema *rowcodec.Schema) (rows []Row) {
	for _, key := range schema.ForeignKeys {
		definition := key.Definition
		for position := 0; position < len(key.Columns) && !definition.IsPending; position++ {
			rows = append(rows, Row{
				"CONSTRAINT_NAME": definition.Name, "COLUMN_NAME": schema.Columns[key.Columns[position]].Name,
				"ORDINAL_POSITION": position + 1, "POSITION_IN_UNIQUE_CONSTRAINT": position + 1,
				"REFERENCED_TABLE_SCHEMA": definition.ParentDatabase, "REFERENCED_TABLE_NAME": definition.ParentTable,
				"REFERENCED_COLUMN_NAME": definition.ParentColumns[position],
			})
		}
	}
	return rows
}
