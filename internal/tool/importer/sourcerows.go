package importer

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

var quoteName = ast.QuoteName

// formatExactColumn returns an expression whose text loses nothing of the column's values.
func formatExactColumn(column *rowcodec.Column) string {
	switch name := quoteName(column.Name); {
	case column.ValueKind == rowcodec.KindFloat || column.ValueKind == rowcodec.KindDouble: // A FLOAT shows six digits.
		return "CAST(" + name + " AS DOUBLE)"
	case column.IsBit() || column.ValueKind == rowcodec.KindEnum: // An invalid member shows as '', which may be a valid one.
		return "CAST(" + name + " AS UNSIGNED)"
	default:
		return name
	}
}

// formatTableReference excludes a secondary index that starts like the primary key, with which each chunk of a large seller would read all of its rows.
func formatTableReference(schema *rowcodec.Schema) string {
	if schema.Table.HasRowID() {
		return quoteName(schema.Table.Name)
	}
	return fmt.Sprintf("%s FORCE INDEX (%s)", quoteName(schema.Table.Name), quoteName(cmp.Or(schema.Table.PromotedKeyName, "PRIMARY")))
}

func formatChunkQuery(schema *rowcodec.Schema, part *chunk, expressions []string) string {
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s", strings.Join(expressions, ", "), formatTableReference(schema), cmp.Or(part.Condition, "TRUE"))
}

// readRows reads the rest of the result after an error of visit, so that the connection keeps its snapshot for another attempt.
func readRows(connection *client.Conn, schema *rowcodec.Schema, part *chunk, visit rowVisitor) error {
	columns := schema.GetVisibleColumns()
	var expressions []string
	var columnIndexes []int
	for index, column := range columns {
		expressions, columnIndexes = append(expressions, formatExactColumn(column)), append(columnIndexes, index)
	}
	row := make([]rowcodec.Value, len(columns), len(schema.Columns))
	var visitErr error
	err := connection.ExecuteSelectStreaming(formatChunkQuery(schema, part, expressions), &mysql.Result{}, func(fields []mysql.FieldValue) error {
		if visitErr != nil {
			return nil //nolint:nilerr // It is returned after the last row.
		}
		for index := range fields {
			switch field := &fields[index]; field.Type {
			case mysql.FieldValueTypeNull:
				row[index] = rowcodec.Value{}
			case mysql.FieldValueTypeSigned:
				row[index] = rowcodec.NewInt(field.AsInt64())
			case mysql.FieldValueTypeUnsigned:
				row[index] = rowcodec.NewUint(field.AsUint64())
			case mysql.FieldValueTypeFloat:
				row[index] = rowcodec.NewDouble(field.AsFloat64())
			default:
				row[index] = rowcodec.NewBytes(field.AsString())
			}
		}
		if err := convertColumns(schema, row, columnIndexes); err != nil {
			return err
		}
		visitErr = visit(row)
		return nil
	}, nil)
	return cmp.Or(visitErr, err)
}

// readChunk reads the current rows, outside any snapshot.
func (s *server) readChunk(ctx context.Context, schema *rowcodec.Schema, part *chunk, visit rowVisitor) error {
	connection, err := s.connectReader(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return readRows(connection, schema, part, visit)
}

// countChunk sets the Counts that a copy of part would have.
func (s *snapshot) countChunk(ctx context.Context, schema *rowcodec.Schema, part *chunk) error {
	indexes := append([]*rowcodec.Index{schema.Primary}, schema.AllIndexes...)
	var expressions []string
	for _, index := range indexes {
		if index.Global == nil {
			expressions = append(expressions, "COUNT(*)")
		} else { // A global index omits the rows whose first column is NULL.
			expressions = append(expressions, "COUNT("+quoteName(schema.Columns[index.Columns[0]].Name)+")")
		}
	}
	return s.runQuery(ctx, schema, part, func(connection *client.Conn) error {
		result, err := connection.Execute(formatChunkQuery(schema, part, expressions))
		part.Counts = ingest.Counts{}
		for position := 0; position < len(indexes) && err == nil; position++ {
			part.Counts[indexes[position].ID], err = result.GetUint(0, position)
		}
		return err
	})
}
