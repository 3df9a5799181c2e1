package expression

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const unsignedColumn, decimalColumn, doubleColumn = 2, 3, 4

func TestExactIncrementsEqualTheirAssignments(t *testing.T) {
	schema := newTestSchema(t, "CURRENT_TIMESTAMP")
	row := encodeRow(t, schema, "1", "-7", "18446744073709551000", "7.00", "7e0")
	for _, test := range []struct {
		columnIndex int
		amount      string
		isExact     bool
	}{
		{integerColumn, "3", true},
		{integerColumn, "0.5", false},
		{integerColumn, "3e0", false},
		{unsignedColumn, "-3", true},
		{decimalColumn, "0.07", true},
		{decimalColumn, "12", true},
		{decimalColumn, "0.005", false},
		{doubleColumn, "1", false},
	} {
		for _, operator := range []Operator{Add, Subtract} {
			sum := NewCall(operator, NewColumn(test.columnIndex), NewConstant(parseLiteral(test.amount)))
			assignments, err := CompileAssignments(
				nil, schema, []Assignment{{test.columnIndex, sum}}, nil, time.Unix(1e9, 0))
			require.NoError(t, err, "%+v", test)
			var e Evaluator
			analysis := e.AnalyzeAssignments(schema, assignments)
			if require.Equal(t, test.isExact, analysis.IsExact, "%+v", test); test.isExact {
				require.Equal(t, e.UpdateRow(schema, nil, assignments, row),
					e.ApplyIncrements(schema, row, analysis.Increments))
			}
		}
	}
}

func TestConvexFilters(t *testing.T) {
	schema, number, five := newTestSchema(t, ""), NewColumn(integerColumn), NewConstant(parseLiteral("5"))
	isActive := NewCall(NotEqual, NewColumn(stringColumn), NewConstant(parseLiteral("'a'")))
	for index, test := range []struct {
		condition *Node
		isConvex  bool
	}{
		{NewCall(And, NewCall(Less, five, number), isActive, NewCall(IsNull, NewColumn(decimalColumn))), true},
		{NewCall(GreaterOrEqual, NewCall(Subtract, number, five), five), true},
		{number, false},
		{NewCall(And, number, isActive), false},
		{NewCall(NotEqual, number, five), false},
		{NewCall(Not, NewCall(Equal, number, five)), false},
		{NewCall(Or, NewCall(Less, number, five), NewCall(Greater, number, five)), false},
		{NewCall(Greater, number, NewColumn(decimalColumn)), false},
		{NewCall(Greater, NewCall(Multiply, number, number), five), false},
	} {
		filter, err := CompileFilter(nil, schema, test.condition, nil)
		require.NoError(t, err, "filter %d", index)
		require.Equal(t, test.isConvex, new(Evaluator).IsConvexFilter(schema, filter, 0), "filter %d", index)
		require.False(t, new(Evaluator).IsConvexFilter(schema, filter, 1<<integerColumn), "filter %d", index)
	}
}
