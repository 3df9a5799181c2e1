package rowcodec

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// newSparseSchema returns a table with the key column 1 and a random subset of other ids.
func newSparseSchema(t *testing.T, random *rand.Rand) *Schema {
	t.Helper()
	table := &protocol.Table{
		Id: 20, GroupId: 16, Layout: hashvector.NewLayout(1), PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1},
	}
	for _, id := range []uint32{1, 2, 3, 4, 5, 6, 300} {
		if id == 1 || random.IntN(3) > 0 {
			table.Columns = append(table.Columns, &protocol.Column{
				Id: id, Name: strconv.Itoa(int(id)), Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT},
				MissingValue: EncodeMissingValue(NewInt(-int64(id))),
			})
		}
	}
	schema, err := NewSchema(table)
	require.NoError(t, err)
	return schema
}

func TestReplaceColumnChangesOnlyThatColumn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		writer, current := newSparseSchema(t, random), newSparseSchema(t, random)
		var values []Value
		for range writer.Columns {
			values = append(values, NewInt(random.Int64()>>random.IntN(64)))
		}
		row, err := writer.AppendRow(nil, values)
		require.NoError(t, err)
		columnIndex, value := random.IntN(len(current.Columns)), NewInt(random.Int64())
		replaced, err := current.ReplaceColumn(row, columnIndex, value)
		require.NoError(t, err)
		require.LessOrEqual(t, len(replaced), len(row)+MaxNumberBytes)
		for _, reader := range []*Schema{writer, current} {
			expected, err := reader.DecodeRow(nil, row)
			require.NoError(t, err)
			isReplaced := func(column *Column) bool { return column.id == current.Columns[columnIndex].id }
			if index := slices.IndexFunc(reader.Columns, isReplaced); index >= 0 {
				expected[index] = value
			}
			actual, err := reader.DecodeRow(nil, replaced)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}
