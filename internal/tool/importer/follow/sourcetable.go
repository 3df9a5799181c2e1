package follow

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// keysPerQuery limits the keys that one query of a source names.
const keysPerQuery = 500

// sourceTable reads the rows of one table of one source.
type sourceTable struct {
	source *Source
	schema *rowcodec.Schema
	// name is quoted and qualified.
	name string
}

// sourceRow has NULL for each value that the cluster cannot store, and then err.
type sourceRow struct {
	values []rowcodec.Value
	err    error
}

func listVisibleColumnIndexes(schema *rowcodec.Schema) (indexes []int) {
	for index := range schema.GetVisibleColumns() {
		indexes = append(indexes, index)
	}
	return indexes
}

// visitRows reads the columns at columnIndexes of the rows that the clauses select. The others are NULL.
func (t sourceTable) visitRows(ctx context.Context, columnIndexes []int, clauses string, visit func(sourceRow) error) error {
	var expressions []string
	for _, index := range columnIndexes {
		column := t.schema.Columns[index]
		expression := ast.QuoteName(column.Name)
		if column.IsBit() {
			expression += " + 0"
		} else if column.ValueKind == rowcodec.KindFloat {
			expression += " + 0e0" // The text of a FLOAT has only six digits.
		}
		expressions = append(expressions, expression)
	}
	query := fmt.Sprintf("SELECT %s FROM %s %s", strings.Join(expressions, ", "), t.name, clauses)
	return visitTextRows(ctx, t.source.DB, query, nil, func(fields []sql.RawBytes) error {
		row := sourceRow{values: make([]rowcodec.Value, len(t.schema.Columns))}
		for fieldIndex, field := range fields {
			if field == nil {
				continue
			}
			index := columnIndexes[fieldIndex]
			column, value := t.schema.Columns[index], rowcodec.NewString(string(field))
			if column.IsBit() {
				value, _ = rowcodec.ParseNumber(value.Text())
			} else if column.Kind == protocol.TypeKind_TYPE_JSON {
				value = DecodeJSON(value.Text())
			}
			var err error
			if row.values[index], err = column.ConvertInput(column.RestoreFloatLimit(value), time.UTC, 1); err != nil {
				row.err = err
			}
		}
		if row.err != nil && slices.ContainsFunc(t.schema.Primary.Columns, func(index int) bool { return row.values[index].IsNull() }) {
			return newPermanentError("table %s of source %s has a row that the cluster cannot store: %w", t.schema.Table.Name, t.source.Name, row.err)
		}
		return visit(row)
	})
}

// visitRowsByKey is visitRows for the rows that have the primary keys of keyRows.
func (t sourceTable) visitRowsByKey(ctx context.Context, columnIndexes []int, keyRows [][]rowcodec.Value, visit func(sourceRow) error) error {
	for chunk := range slices.Chunk(keyRows, keysPerQuery) {
		conditions := make([]string, len(chunk))
		for index, row := range chunk {
			conditions[index] = formatKeyCondition(t.schema, t.schema.Primary, row)
		}
		if err := t.visitRows(ctx, columnIndexes, "WHERE "+strings.Join(conditions, " OR "), visit); err != nil {
			return err
		}
	}
	return nil
}

// findRangeEnd returns the key that is rowCount rows after the key start, or nil if there is none. A nil start precedes all keys.
func (t sourceTable) findRangeEnd(ctx context.Context, start []rowcodec.Value, rowCount int) (end []rowcodec.Value, err error) {
	var names []string
	for _, index := range t.schema.Primary.Columns {
		names = append(names, ast.QuoteName(t.schema.Columns[index].Name))
	}
	clauses := fmt.Sprintf("%s ORDER BY %s LIMIT 1 OFFSET %d", t.formatRange(start, nil), strings.Join(names, ", "), rowCount-1)
	err = t.visitRows(ctx, t.schema.Primary.Columns, clauses, func(row sourceRow) error {
		end = row.values
		return nil
	})
	return end, err
}

// formatRange returns a WHERE clause for the keys after start, up to and including end. Either may be nil.
func (t sourceTable) formatRange(start, end []rowcodec.Value) string {
	return "WHERE " + t.formatBound(start, ">", ">") + " AND " + t.formatBound(end, "<", "<=")
}

// formatBound expands a row comparison, for which neither server uses an index.
func (t sourceTable) formatBound(bound []rowcodec.Value, operator, lastOperator string) string {
	if bound == nil {
		return "TRUE"
	}
	var condition string
	for _, index := range slices.Backward(t.schema.Primary.Columns) {
		name, literal := ast.QuoteName(t.schema.Columns[index].Name), formatLiteral(bound[index])
		if condition == "" {
			condition = fmt.Sprintf("%s %s %s", name, lastOperator, literal)
		} else {
			condition = fmt.Sprintf("(%s %s %s OR %s = %s AND %s)", name, operator, literal, name, literal, condition)
		}
	}
	return condition
}
