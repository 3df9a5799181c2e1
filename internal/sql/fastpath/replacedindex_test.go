package fastpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

func TestScanOfAReplacedIndexIsLeftToTheEngine(t *testing.T) {
	definition := newTestSnapshot(t, 1).Catalog.CloneVT()
	retiring := definition.Tables[0].Indexes[0]
	retiring.Public, retiring.IsRetiring = false, true
	snapshot, err := catalog.NewSnapshot(definition, nil)
	require.NoError(t, err)
	require.Equal(t, "engine", describePlan("SELECT id FROM orders WHERE seller = 1 AND status = 2 ORDER BY created LIMIT 20", snapshot))
}
