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
	hasRow := false
	err := c.visitMatchingRows(ctx, schema, condition, 1, func(Row) error {
		hasRow = true
		return nil
	})
	return hasRow, err
}

// FindMaxInteger returns the highest value of an integer column, or zero if all are below minimum.
func (c *Reader) FindMaxInteger(ctx context.Context, schema *rowcodec.Schema, columnIndex int, minimum uint64) (highest uint64, err error) {
	condition := expression.NewCall(expression.GreaterOrEqual, expression.NewColumn(columnIndex), expression.NewConstant(rowcodec.NewUint(minimum)))
	err = c.visitMatchingRows(ctx, schema, condition, 0, func(row Row) error {
		value, err := schema.DecodeColumn(row.Value, columnIndex)
		highest = max(highest, value.Uint())
		return err
	})
	return highest, err
}

func (c *Reader) visitMatchingRows(ctx context.Context, schema *rowcodec.Schema, condition *expression.Node, limit int, visit func(Row) error) error {
	filter, err := expression.CompileFilter(nil, schema, condition, nil)
	if err != nil {
		return err
	}
	all := schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	scanner := c.Scan(ctx, Scan{Schema: schema, Range: all, Filter: filter, Limit: limit})
	defer scanner.Close()
	for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
		if err := visit(row); err != nil {
			return err
		}
	}
	return scanner.Err()
}
