package follow

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestAdjacentFloatsAreNotIdentical(t *testing.T) {
	require.True(t, areValuesIdentical(rowcodec.NewFloat(1.1), rowcodec.NewFloat(1.1)))
	require.False(t, areValuesIdentical(rowcodec.NewFloat(1), rowcodec.NewFloat(math.Nextafter32(1, 2))))
}

func TestReleasesUniqueValue(t *testing.T) {
	row := func(id, ticket, price int64) []rowcodec.Value {
		return []rowcodec.Value{rowcodec.NewInt(id), rowcodec.NewInt(ticket), rowcodec.NewInt(price)}
	}
	schema := &rowcodec.Schema{AllIndexes: []*rowcodec.Index{{KeyColumns: []int{1, 0}, Unique: true}, {KeyColumns: []int{2, 0}}}}
	for name, test := range map[string]struct {
		before, after []rowcodec.Value
		expected      bool
	}{
		"insert": {nil, row(1, 1, 1), false}, "other column": {row(1, 1, 1), row(1, 1, 2), false},
		"delete": {row(1, 1, 1), nil, true}, "unique column": {row(1, 1, 1), row(1, 2, 1), true}, "primary key": {row(1, 1, 1), row(2, 1, 1), true},
	} {
		require.Equal(t, test.expected, (&Change{Schema: schema, Before: test.before, After: test.after}).ReleasesUniqueValue(), name)
	}
}
