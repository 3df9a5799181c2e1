package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenTablesStayBelowTheDescriptorLimit(t *testing.T) {
	require.Equal(t, 512, getMaxOpenTableCount(1024))
	require.Equal(t, 16384, getMaxOpenTableCount(math.MaxUint64))
}
