package expression

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestRewrittenListEqualsOriginal(t *testing.T) {
	const decimalColumn, doubleColumn, enumColumn, trialCount, rowCount = 3, 4, 6, 20, 200
	schema, random := newTestSchema(t, ""), rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct {
		columnIndex             int
		rowFormats, listFormats []string // Each takes a number below 1,000, except for enumColumn.
	}{
		{integerColumn, []string{"%d", "-%d"}, []string{"%d", "-%d", "%d.0", "%d.5"}},
		{integerColumn, []string{"%d"}, []string{"'%d'", "%de0"}},
		{integerColumn, []string{"9007199254740%03d"}, []string{"9007199254740%03d"}},
		{decimalColumn, []string{"%d", "0.%d"}, []string{"%d", "0.%d"}},
		{doubleColumn, []string{"%d", "%de-1"}, []string{"%de0", "%de-1"}},
		{stringColumn, []string{"'a%d'", "'B%d'", "'a%d '"}, []string{"'Á%d'", "'b%d'", "'C%d'", "'a%d '"}},
		{enumColumn, []string{"'a'", "'b'"}, []string{"'A'", "'c'", "''"}},
		{dateTimeColumn, []string{"'2%03d-01-02'"}, []string{"'2%03d-01-02'", "'2%03d-1-2 00:00:00'", "'2%03d-01-02 10:00:00'"}},
	} {
		generateLiteral := func(formats []string) string {
			format := formats[random.IntN(len(formats))]
			if test.columnIndex == enumColumn {
				return format
			}
			return fmt.Sprintf(format, random.IntN(1000))
		}
		for trial := range trialCount {
			operands := []*Node{NewColumn(test.columnIndex)}
			for range 300 + random.IntN(700) {
				operands = append(operands, NewConstant(parseLiteral(generateLiteral(test.listFormats))))
			}
			if trial%2 == 1 {
				operands[1+random.IntN(len(operands)-1)] = NewConstant(rowcodec.Value{})
			}
			original := NewCall(Not, NewCall(In, operands...))
			rewritten := original.RewriteLongLists(schema)
			require.Less(t, rewritten.CountValues(), 2*maxLeafCandidateCount, test.listFormats)
			originalCode, err := CompileFilter(nil, schema, original, nil)
			require.NoError(t, err)
			rewrittenCode, err := CompileFilter(nil, schema, rewritten, nil)
			require.NoError(t, err)
			row := make([]rowcodec.Value, len(schema.Columns)) // The first row is NULL.
			for range rowCount {
				expected, err := new(Evaluator).Evaluate(schema, originalCode, row)
				require.NoError(t, err)
				actual, err := new(Evaluator).Evaluate(schema, rewrittenCode, row)
				require.NoError(t, err)
				require.Equal(t, expected, actual, row[test.columnIndex])
				row[test.columnIndex], err = schema.Columns[test.columnIndex].Convert(parseLiteral(generateLiteral(test.rowFormats)), 1)
				require.NoError(t, err)
			}
		}
	}
}

func TestListWithoutTotalOrderIsNotRewritten(t *testing.T) {
	schema := newTestSchema(t, "")
	for _, last := range []*Node{NewColumn(0), NewConstant(rowcodec.NewString("no number"))} {
		operands := []*Node{NewColumn(integerColumn)}
		for number := range int64(300) {
			operands = append(operands, NewConstant(rowcodec.NewInt(number)))
		}
		list := NewCall(In, append(operands, last)...)
		require.Equal(t, list.CountValues(), list.RewriteLongLists(schema).CountValues())
	}
}
