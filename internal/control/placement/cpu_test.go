package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// newUniformModel returns 24 stores under an even load, and the load of a store.
func newUniformModel(t *testing.T) (*model, float64) {
	m := newModel(t, modelOptions{storeCount: 24, zoneCount: 3, partitionCount: 24 * 20})
	for index := range m.cluster.Partitions {
		m.cluster.Partitions[index].Load = &protocol.PartitionLoad{WritesPerSecond: 50, ReadsPerSecond: 100}
	}
	return m, getMean(m.getStoreLoads())
}

// runWithUtilization reports getUtilization, with 5% noise, for each store's load.
// It returns the last utilizations without the noise.
func (m *model) runWithUtilization(duration time.Duration, getUtilization func(storeIndex int, load float64) float64) (utilizations []float64) {
	for range duration / roundInterval {
		utilizations = m.getStoreLoads()
		for index, storeLoad := range utilizations {
			utilizations[index] = getUtilization(index, storeLoad)
			m.cluster.Stores[index].Statistics = &protocol.StoreStatistics{CpuUtilization: min(1, utilizations[index]*(0.95+0.1*m.random.Float64()))}
		}
		m.runRound()
	}
	return utilizations
}

func TestSlowStoresAreRelieved(t *testing.T) {
	m, meanLoad := newUniformModel(t)
	getUtilization := func(storeIndex int, load float64) float64 {
		if storeIndex%7 == 0 {
			return 0.99 * load / meanLoad
		}
		return 0.7 * load / meanLoad
	}
	require.Less(t, slices.Max(m.runWithUtilization(90*time.Second, getUtilization)), 0.86)
	m.runWithUtilization(3*time.Minute, getUtilization)
	m.takeOperators()
	require.Less(t, slices.Max(m.runWithUtilization(10*time.Minute, getUtilization)), 0.86)
	require.LessOrEqual(t, len(m.takeOperators()), 4, "balancing must come to rest")
}

func TestUtilizationWithoutSaturationMovesNothing(t *testing.T) {
	for name, getUtilization := range map[string]func(storeIndex int, load float64) float64{
		"shared CPUs": func(int, float64) float64 { return 0.8 },
		"spare CPUs":  func(storeIndex int, _ float64) float64 { return 0.1 + 0.015*float64(storeIndex) },
	} {
		m, _ := newUniformModel(t)
		m.runWithUtilization(3*time.Minute, getUtilization)
		require.Empty(t, m.takeOperators(), name)
	}
}
