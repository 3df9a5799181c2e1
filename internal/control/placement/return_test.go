package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestCatchingUpStoreLeadsOnlyIfTheOthersLackCapacity(t *testing.T) {
	t.Parallel()
	for _, lacksCapacity := range []bool{false, true} {
		m := newModel(t, modelOptions{storeCount: 3, partitionCount: 60})
		for index, p := range m.cluster.Partitions {
			p.Route.LeaderStoreId = uint64(2 + index%2)
		}
		m.getStore(1).Statistics, m.cluster.LacksCapacity = &protocol.StoreStatistics{IsCatchingUp: true}, lacksCapacity
		m.runFor(10 * time.Second)
		require.Equal(t, lacksCapacity, slices.Min(m.getLeaderCounts()) > 0)
	}
}

func TestStoreWithAQueueReturnsItsLastSurplusLeadership(t *testing.T) {
	t.Parallel()
	for hasQueue, expectedCount := range map[bool]float64{false: 21, true: 20} {
		m := newModel(t, modelOptions{storeCount: 3, partitionCount: 60})
		for index, p := range m.cluster.Partitions {
			p.Route.LeaderStoreId = uint64(1 + max(index-1, 0)/20)
		}
		m.getStore(1).HasRouterQueue = hasQueue
		m.runFor(10 * time.Second)
		require.Equal(t, expectedCount, slices.Max(m.getLeaderCounts()))
	}
}
