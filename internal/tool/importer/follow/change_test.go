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
