package expression

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A precondition must reject exactly the rows for which its comparison is false.
func TestPreconditionAgreesWithFilter(t *testing.T) {
	schema, comparedCounts := newTestSchema(t, ""), map[int]int{}
	var literals []string
	for _, column := range testColumns {
		literals = append(literals, strings.Split(column.literals, "|")...)
	}
	for columnIndex, column := range testColumns {
		for _, constant := range literals {
			for _, operator := range []Operator{Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual, NullSafeEqual} {
				comparison, other := NewCall(operator, NewColumn(columnIndex), NewConstant(parseLiteral(constant))), NewCall(Less, NewColumn(0), NewConstant(parseLiteral("2")))
				for _, condition := range []*Node{comparison, NewCall(And, NewCall(And, other, comparison), other), NewCall(Or, comparison, other)} {
					filter, err := CompileFilter(nil, schema, condition, nil)
					precondition := FindPrecondition(schema, filter, []int{0})
					if err != nil || precondition == nil {
						continue
					}
					for literal := range strings.SplitSeq(column.literals, "|") {
						values := strings.Split("1"+strings.Repeat("|NULL", len(testColumns)-1), "|")
						values[columnIndex] = literal
						row := encodeRow(t, schema, values...)
						isMatch, err := new(Evaluator).Match(schema, filter, row)
						require.NoError(t, err)
						if number, isNumber := precondition.ReadNumber(row); isNumber {
							require.Equal(t, !isMatch, precondition.Rejects(number), "%s of %s, operator %v, constant %s", literal, column.sql, operator, constant)
							comparedCounts[columnIndex]++
						}
					}
				}
			}
		}
	}
	require.Len(t, comparedCounts, len(testColumns)-2, "expected all columns but the skipped one and the DOUBLE")
}
