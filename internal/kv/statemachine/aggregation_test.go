package statemachine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestRepeatedGroupColumnsTakeNoMemory(t *testing.T) {
	schema := newSchema(t, 1)
	aggregateRows := func(repeatCount int) *pageAggregator {
		aggregator, err := newPageAggregator(schema, &protocol.Aggregation{GroupColumns: slices.Repeat([]uint32{4, 0}, repeatCount)})
		require.NoError(t, err)
		for id := range int64(4) {
			require.NoError(t, aggregator.addRow(newInsert(schema, id%2, id, 0).Row))
		}
		require.Len(t, aggregator.groups, 2)
		return aggregator
	}
	require.Equal(t, aggregateRows(1).byteCount, aggregateRows(2000).byteCount)
}
