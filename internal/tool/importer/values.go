package importer

import (
	"fmt"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

// convertColumns converts values of row in place. KindBytes is in the character set of its column.
func convertColumns(schema *rowcodec.Schema, row []rowcodec.Value, columnIndexes []int) error {
	for _, index := range columnIndexes {
		column := schema.Columns[index]
		converted, err := convertValue(column, row[index])
		if err != nil {
			return fmt.Errorf("%s has the value %.64q in column %s, which hotsplit cannot store: %s; change it in the source",
				describeRow(schema, row), row[index].String(), column.Name, strings.TrimSuffix(sqlerror.From(err).Message, " at row 1"))
		}
		row[index] = converted
	}
	return nil
}

func convertValue(column *rowcodec.Column, value rowcodec.Value) (rowcodec.Value, error) {
	switch {
	case column.Kind == protocol.TypeKind_TYPE_JSON && value.Kind().IsString():
		value = follow.DecodeJSON(value.Text())
	case value.Kind() != rowcodec.KindBytes || column.ValueKind == rowcodec.KindBytes || column.IsBit():
	case column.Collation != nil:
		value = rowcodec.NewString(column.Collation.DecodeText(value))
	default:
		value = rowcodec.NewText(value.Bytes())
	}
	return column.ConvertInput(column.RestoreFloatLimit(value), time.UTC, 1)
}

// describeRow names a row by its primary key.
func describeRow(schema *rowcodec.Schema, row []rowcodec.Value) string {
	if schema.Table.HasRowID() {
		return "a row"
	}
	var parts []string
	for _, index := range schema.Primary.Columns {
		parts = append(parts, fmt.Sprintf("%s = %.64q", schema.Columns[index].Name, row[index].String()))
	}
	return "the row with " + strings.Join(parts, " and ")
}
