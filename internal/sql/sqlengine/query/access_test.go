package query

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// KILL cannot interrupt applyHints. If it examines all alternatives for each
// sort key, it makes 4e10 comparisons, and the test exceeds the timeout of go test.
func TestRepeatedSortKeyNeedsLinearWork(t *testing.T) {
	const repeatCount = 200_000
	sorted := newSortedTable(t, &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT})
	point := rowcodec.Bound{Value: rowcodec.NewInt(7), Inclusive: true}
	alternatives := slices.Repeat([]alternative{{{columnIndex: 1, lower: point, upper: point}}}, repeatCount)
	sorted.order = append(slices.Repeat([]sortKey{{Expression: sorted.fields[1].Expression}}, repeatCount),
		sortKey{Expression: sorted.fields[0].Expression, isDescending: true})
	path := &accessPath{index: sorted.schema.Primary, hasFewBuckets: true}
	sorted.applyHints(path, alternatives)
	require.True(t, path.isOrdered)
	require.True(t, path.isDescending)
}
