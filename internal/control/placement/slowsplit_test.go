package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestSlowSplitDelaysOnlyItsOwnPieces(t *testing.T) {
	t.Parallel()
	const storeCount, splitDelay = 48, 2 * time.Second
	m, w := startUniformModel(t, modelOptions{storeCount: storeCount, zoneCount: 3, config: spreadingConfig}, 10_000)
	m.copyBytesPerSecond = math.Inf(1)
	m.setSaleSellerBytes(900 << 20)
	m.runFor(10 * time.Second)
	m.runStep(w, 0.35, 1)
	m.runFor(10 * time.Second)
	for _, piece := range m.listValuePartitions(saleSeller) {
		m.getStore(piece.Route.LeaderStoreId).Statistics = &protocol.StoreStatistics{CpuUtilization: 0.5, Congested: true}
	}
	m.runUntil(3*time.Second, "the pieces are cut", func() bool { return countOperators(m.lastPlan.Operators, Split) > 1 })
	slowIndex := slices.IndexFunc(m.cluster.Operators, func(operator Operator) bool { return operator.Kind == Split })
	m.endTimes[slowIndex] = m.cluster.Now.Add(splitDelay)
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.5})
	m.takeOperators()

	m.runRound()
	require.True(t, m.lastPlan.NeedsNextRound, "the planner must not rest while an urgent split runs")
	earlyMoveCount := countOperators(m.lastPlan.Operators, Move)
	m.runFor(splitDelay + 2*roundInterval)
	m.checkSpread(saleSeller, 32, storeCount)
	require.GreaterOrEqual(t, 4*earlyMoveCount, 3*m.checkSinglePlan(0), "three quarters of the moves must precede the slow split's end")
}

func TestHotSplitCancelsASizeScan(t *testing.T) {
	t.Parallel()
	m, w := startUniformModel(t, modelOptions{storeCount: 12}, 4000)
	scanned := m.listValuePartitions(saleSeller)[0].Route.Partition
	m.cluster.Operators = append(m.cluster.Operators, Operator{Kind: Split, Partition: scanned, PieceBytes: 1 << 30})
	m.endTimes = append(m.endTimes, m.cluster.Now.Add(10*time.Minute))
	m.runStep(w, 0.35, 1)
	m.runFor(time.Second)
	require.Greater(t, len(m.listValuePartitions(saleSeller)), 1)
}
