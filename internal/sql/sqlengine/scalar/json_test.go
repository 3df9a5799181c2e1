package scalar

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestPlanKeepsNoLongJSONPath(t *testing.T) {
	cache, values := pathCache{}, []Value{rowcodec.NewString("$.a[0]"), rowcodec.NewString("$" + strings.Repeat(".a", 1000))}
	paths, _, err := cache.listPaths(values)
	require.NoError(t, err)
	require.Len(t, paths[1], 1000)
	require.Len(t, cache, 1)
}
