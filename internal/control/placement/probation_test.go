package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func (m *model) takePieceOperators() []Operator {
	pieces := m.listValuePartitions(saleSeller)
	return slices.DeleteFunc(m.takeOperators(), func(operator Operator) bool {
		return !slices.ContainsFunc(pieces, func(p Partition) bool { return p.Route.Partition.PartitionId == operator.Partition.PartitionId })
	})
}

// Six of 48 stores are slow for 5 s before a step, and three more times during the sale.
func TestHotPiecesAvoidRecentlySlowStores(t *testing.T) {
	t.Parallel()
	m, w := startUniformModel(t, modelOptions{storeCount: 48, zoneCount: 3}, 10_000)
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.3})
	slowIDs := []uint64{1, 4, 7, 10, 13, 16} // One zone, so that each has successors.
	runRelapse := func() {
		for _, isSlow := range []bool{true, false} {
			for _, storeID := range slowIDs {
				m.setSlow(storeID, isSlow)
			}
			m.runFor(5 * time.Second)
		}
	}
	runRelapse()
	m.runStep(w, 0.35, 1)
	m.runFor(10 * time.Second)
	m.takeOperators()
	for range 3 {
		runRelapse()
		m.runFor(10 * time.Second)
		for _, piece := range m.listValuePartitions(saleSeller) {
			require.NotContains(t, slowIDs, piece.Route.LeaderStoreId)
		}
	}
	require.Empty(t, formatOperators(m.takePieceOperators()))
}
