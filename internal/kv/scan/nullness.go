package scan

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// HasRowWithNullness reports whether a column is NULL in some row, or has a value if isNull is false.
// It reads no snapshot, so it can miss a row that is written meanwhile.
func (c *Reader) HasRowWithNullness(ctx context.Context, schema *rowcodec.Schema, columnIndex int, isNull bool) (bool, error) {
	condition := expression.NewCall(expression.IsNull, expression.NewColumn(columnIndex))
	if !isNull {
		condition = expression.NewCall(expression.Not, condition)
	}
	return c.hasMatchingRow(ctx, schema, condition)
}

// HasRowAtLeast is HasRowWithNullness for the rows in which an integer column is minimum or more.
func (c *Reader) HasRowAtLeast(ctx context.Context, schema *rowcodec.Schema, columnIndex int, minimum uint64) (bool, error) {
	bound := expression.NewConstant(rowcodec.NewUint(minimum))
	return c.hasMatchingRow(ctx, schema, expression.NewCall(expression.GreaterOrEqual, expression.NewColumn(columnIndex), bound))
}

func (c *Reader) hasMatchingRow(ctx context.Context, schema *rowcodec.Schema, condition *expression.Node) (bool, error) {
	filter, err := expression.CompileFilter(nil, schema, condition, nil)
	if err != nil {
		return false, err
	}
	all := schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	scanner := c.Scan(ctx, Scan{Schema: schema, Range: all, Filter: filter, Limit: 1})
	defer scanner.Close()
	_, hasRow := scanner.Next()
	return hasRow, scanner.Err()
}
