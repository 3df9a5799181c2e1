package placement

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// surgeInterval is the time between a store's reports during a surge.
const surgeInterval = 80 * time.Millisecond

// startUniformModel returns a cluster with spare CPU time under an even load.
func startUniformModel(t *testing.T, options modelOptions, writesPerSecond float64) (*model, *workload) {
	w := &workload{
		writesPerSecond: writesPerSecond, readsPerSecond: writesPerSecond,
		isUniform: true, saleSellers: []uint64{saleSeller},
	}
	m := newModel(t, options)
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.5})
	m.startWorkload(w)
	m.runFor(5 * time.Second)
	return m, w
}

func (m *model) setStatistics(statistics *protocol.StoreStatistics) {
	for index := range m.cluster.Stores {
		m.cluster.Stores[index].Statistics = statistics
	}
}

// runStep raises the sale's share to share, and the total rate by rateFactor, within 1 s.
// It returns the time of the first split, or zero.
func (m *model) runStep(w *workload, share, rateFactor float64) (splitDelay time.Duration) {
	initial := *w
	for elapsed := surgeInterval; elapsed < time.Second+surgeInterval; elapsed += surgeInterval {
		progress := min(1, (elapsed - surgeInterval/2).Seconds())
		w.saleWriteShare, w.saleReadShare = share*progress, share*progress
		w.writesPerSecond = initial.writesPerSecond * (1 + (rateFactor-1)*progress)
		w.readsPerSecond = initial.readsPerSecond * (1 + (rateFactor-1)*progress)
		if m.runRoundAfter(surgeInterval); splitDelay == 0 && countOperators(m.lastPlan.Operators, Split) > 0 {
			splitDelay = elapsed
		}
	}
	return splitDelay
}

// checkSinglePlan requires splitCount splits since the last takeOperators, and at most one
// operator for each piece. It returns the number of the latter.
func (m *model) checkSinglePlan(splitCount int) int {
	m.t.Helper()
	operators, isMoved := m.takeOperators(), map[uint64]bool{}
	require.Equal(m.t, splitCount, countOperators(operators, Split), formatOperators(operators))
	for _, operator := range operators {
		if partitionID := operator.Partition.PartitionId; operator.Kind != Split {
			require.True(m.t, operator.IsUrgent && !isMoved[partitionID], formatOperators(operators))
			isMoved[partitionID] = true
		}
	}
	return len(isMoved)
}

func TestStepIsAnsweredByOnePlan(t *testing.T) {
	for _, test := range []struct {
		storeCount, pieceCount      int
		writesPerSecond, rateFactor float64
	}{{12, 12, 15_000, 1}, {12, 12, 3000, 5}, {48, 32, 60_000, 1}, {48, 32, 12_000, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			m, w := startUniformModel(t, modelOptions{storeCount: test.storeCount, zoneCount: 3}, test.writesPerSecond)
			splitDelay := m.runStep(w, 0.35, test.rateFactor)
			t.Logf("split after %v", splitDelay)
			require.True(t, splitDelay > 0 && splitDelay <= 560*time.Millisecond)
			m.checkSpread(saleSeller, test.pieceCount, test.storeCount)
			checkLoadRatio(m, 20*time.Second)
			m.checkSinglePlan(1)
		})
	}
}

// 300 stores hold 60,000 partitions, and one seller steps to 87,500 writes/s.
func TestStepOnALargeCluster(t *testing.T) {
	t.Parallel()
	m := newModel(t, modelOptions{storeCount: 300, zoneCount: 3})
	m.splitEvenly(60_000)
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.3})
	m.backgroundLoad = &protocol.PartitionLoad{WritesPerSecond: 2.7, ReadsPerSecond: 2.7}
	w := &workload{}
	m.sendRequests = func() {
		for index := range int(500_000 * w.saleWriteShare * m.interval.Seconds()) {
			m.sendRequest(m.makeKey(saleSeller, m.random.Uint64()), index%2 == 0)
		}
	}
	m.runFor(4 * time.Second)
	t.Logf("split after %v", m.runStep(w, 0.35, 1))
	m.checkSpread(saleSeller, 128, 300)
	ratio := m.measureLoadRatio(5 * time.Second)
	t.Logf("busiest store has %.2f times the mean load; slowest round took %v", ratio, m.slowestRound)
	require.Less(t, ratio, 1.4)
	m.checkSinglePlan(1)
}

func TestSpreadSellerIsCutOnlyIfItsStoresAreSaturated(t *testing.T) {
	t.Parallel()
	m, w := startUniformModel(t, modelOptions{storeCount: 48, zoneCount: 3, config: spreadingConfig}, 10_000)
	m.copyBytesPerSecond = math.Inf(1)
	m.setSaleSellerBytes(900 << 20)
	m.runFor(10 * time.Second)
	m.checkSpread(saleSeller, largeValuePieceCount, 48)
	m.takeOperators()

	m.runStep(w, 0.35, 1)
	m.runFor(10 * time.Second)
	require.Zero(t, m.checkSinglePlan(0))

	for _, piece := range m.listValuePartitions(saleSeller) {
		m.getStore(piece.Route.LeaderStoreId).Statistics = &protocol.StoreStatistics{CpuUtilization: 0.5, Congested: true}
	}
	m.runFor(1500 * time.Millisecond)
	m.checkSpread(saleSeller, 32, 48)
	m.checkSinglePlan(largeValuePieceCount)

	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.1})
	*w = workload{}
	m.runUntilQuiet(10*time.Minute, 3*time.Minute)
	pieceCount := len(m.listValuePartitions(saleSeller))
	require.True(t, pieceCount >= largeValuePieceCount && pieceCount < 2*largeValuePieceCount, "%d pieces", pieceCount)
	m.checkSpread(saleSeller, pieceCount, 48)
}

func TestSpreadSellerIsCutIfOnlyTheRoutersSeeAQueue(t *testing.T) {
	t.Parallel()
	m, w := startUniformModel(t, modelOptions{storeCount: 48, zoneCount: 3, config: spreadingConfig}, 4000)
	m.copyBytesPerSecond = math.Inf(1)
	m.setSaleSellerBytes(900 << 20)
	m.runFor(10 * time.Second)
	m.runStep(w, 0.35, 1)
	m.runFor(3 * time.Second)
	m.checkSpread(saleSeller, largeValuePieceCount, 48)

	m.getStore(m.listValuePartitions(saleSeller)[0].Route.LeaderStoreId).HasRouterQueue = true
	m.runFor(time.Second)
	require.GreaterOrEqual(t, len(m.listValuePartitions(saleSeller)), 2*largeValuePieceCount)
}

// The largest seller is near the threshold, and its partition reports the surge first.
func TestRiseOfAllSellersSplitsAtMostTheLargest(t *testing.T) {
	w := &workload{writesPerSecond: 3000, readsPerSecond: 3000}
	m := startSteadyModel(t, modelOptions{storeCount: 12}, w)
	m.runStep(w, 0, 5)
	m.runFor(10 * time.Second)
	for _, operator := range m.started {
		require.True(t, operator.Kind != Split || bytes.HasPrefix(operator.HotKey, m.makeKey(0)), operator.Reason)
	}
}

func TestWarmSellersAreBalancedWithoutUrgentCopies(t *testing.T) {
	for _, sellerCount := range []uint64{5, 8, 16} {
		m, w := startUniformModel(t, modelOptions{storeCount: 12}, 15_000)
		m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.9})
		m.runFor(10 * time.Second)
		w.saleSellers = nil
		for seller := range sellerCount {
			w.saleSellers = append(w.saleSellers, seller)
		}
		m.runStep(w, 0.35, 1)
		m.runFor(10 * time.Second)
		checkLoadRatio(m, 10*time.Second)
		operators := m.takeOperators()
		t.Logf("%d sellers: %d splits and %d moves", sellerCount,
			countOperators(operators, Split), countOperators(operators, Move))
		require.LessOrEqual(t, countOperators(operators, Split), int(sellerCount))
		if sellerCount > 5 {
			require.False(t, slices.ContainsFunc(operators, func(operator Operator) bool { return operator.IsUrgent }))
		}
	}
}

func TestListsCauseNoSplit(t *testing.T) {
	m, w := startUniformModel(t, modelOptions{storeCount: 24}, 4000)
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.95})
	sendOrders := m.sendRequests
	m.sendRequests = func() {
		sendOrders()
		for _, piece := range m.listValuePartitions(saleSeller) {
			tracker := m.partitions[m.findPartitionIndex(piece.Route.Partition.Start)].tracker
			for range int(1000 * m.interval.Seconds()) {
				tracker.RecordScan(m.makeKey(saleSeller), 50, 8000)
			}
		}
	}
	m.runFor(time.Minute)
	require.Len(t, m.listValuePartitions(saleSeller), 1)
	require.True(t, slices.Equal(m.lastPlan.HotValues[0].Prefix, m.makeKey(saleSeller)), "the seller is still reported")

	m.runStep(w, 0.35, 1)
	m.runFor(time.Second)
	pieceCount := len(m.listValuePartitions(saleSeller))
	require.Greater(t, pieceCount, 1)
	m.runFor(time.Minute)
	require.Len(t, m.listValuePartitions(saleSeller), pieceCount)

	w.saleWriteShare, w.saleReadShare = 0, 0
	m.runUntil(5*time.Minute, "the seller is merged", func() bool { return len(m.listValuePartitions(saleSeller)) == 1 })
}

func TestManyPiecesAreNotCutAgainWhileListsDominate(t *testing.T) {
	t.Parallel()
	m, w := startUniformModel(t, modelOptions{storeCount: 96, zoneCount: 3}, 20_000)
	m.splitSeller(saleSeller, usualMaxPieceCount)
	sendOrders, listsPerSecond := m.sendRequests, 500.0
	m.sendRequests = func() {
		sendOrders()
		for _, piece := range m.listValuePartitions(saleSeller) {
			tracker := m.partitions[m.findPartitionIndex(piece.Route.Partition.Start)].tracker
			for range int(listsPerSecond * m.interval.Seconds()) {
				tracker.RecordScan(m.makeKey(saleSeller), 50, 8000)
			}
		}
	}
	m.runFor(3 * time.Second)
	for index := range m.cluster.Stores {
		m.cluster.Stores[index].HasRouterQueue = true
	}
	m.runStep(w, 0.7, 1)
	m.runFor(3 * time.Second)
	require.Equal(t, usualMaxPieceCount, len(m.listValuePartitions(saleSeller)))

	listsPerSecond = 0
	m.runFor(6 * time.Second)
	require.Greater(t, len(m.listValuePartitions(saleSeller)), usualMaxPieceCount)
}

func TestSlowStoreReceivesNoLeaderOrReplica(t *testing.T) {
	m, w := startUniformModel(t, modelOptions{storeCount: 12}, 4000)
	m.setStatistics(nil)
	const slowStoreID = 5
	m.getStore(slowStoreID).Statistics = &protocol.StoreStatistics{SlowReason: "slow disk"}
	for _, p := range m.cluster.Partitions {
		if voters := listVoters(p.Route.Partition); p.Route.LeaderStoreId == slowStoreID {
			leaderID := voters[(slices.Index(voters, slowStoreID)+1)%len(voters)]
			m.applyOperator(Operator{Kind: TransferLeader, Partition: p.Route.Partition, LeaderStoreID: leaderID})
		}
	}
	m.runStep(w, 0.35, 1)
	m.runFor(2 * time.Minute)
	require.NotEmpty(t, m.started)
	for _, operator := range m.takeOperators() {
		isAdded := slices.Contains(operator.Voters, slowStoreID) && operator.Partition.FindReplicaOnStore(slowStoreID) == nil
		require.False(t, isAdded || operator.LeaderStoreID == slowStoreID, formatOperators([]Operator{operator}))
	}
	placed, err := PlaceGroup(&m.cluster, modelGroupID+1, m.layout, Group{ReplicaCount: 3, InitialPartitionCount: 24})
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(placed, func(p InitialPartition) bool { return p.StoreIDs[0] == slowStoreID }))
}

// The partitions of a busy cluster report the start of an even load over two seconds.
func TestStartOfLoadMovesNothing(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 48, zoneCount: 3})
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.9})
	m.runFor(time.Minute)
	for position, index := range m.random.Perm(len(m.partitions)) {
		m.cluster.Partitions[index].Load = &protocol.PartitionLoad{WritesPerSecond: 600, ReadsPerSecond: 600}
		if position%12 == 0 {
			m.runRound()
		}
	}
	m.runFor(time.Minute)
	require.Empty(t, formatOperators(m.takeOperators()))
}

// Each of the seller's 8 pieces has 0.6 times the mean load.
func TestOnlyQueuesThatACutCanRelieveCauseOne(t *testing.T) {
	for name, test := range map[string]struct {
		queuedCount    int
		unreportedLoad float64
		isCut          bool
	}{
		"all leaders":          {queuedCount: largeValuePieceCount, isCut: true},
		"one leader":           {queuedCount: 1},
		"the whole load rises": {queuedCount: largeValuePieceCount, unreportedLoad: 8000},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, modelOptions{storeCount: 48, zoneCount: 3, config: spreadingConfig})
			m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.3, UnreportedLoad: test.unreportedLoad})
			m.copyBytesPerSecond = math.Inf(1)
			m.setSaleSellerBytes(900 << 20)
			m.runFor(10 * time.Second)
			m.checkSpread(saleSeller, largeValuePieceCount, 48)
			pieces := m.listValuePartitions(saleSeller)
			for index, p := range m.cluster.Partitions {
				m.cluster.Partitions[index].Load = &protocol.PartitionLoad{ReadsPerSecond: 1000}
				if position := slices.IndexFunc(pieces, func(piece Partition) bool { return piece.Route == p.Route }); position >= 0 {
					m.cluster.Partitions[index].Load = &protocol.PartitionLoad{ReadsPerSecond: 1500}
					m.getStore(p.Route.LeaderStoreId).HasRouterQueue = position < test.queuedCount
				}
			}
			m.runFor(2 * time.Second)
			require.Equal(t, test.isCut, len(m.listValuePartitions(saleSeller)) > largeValuePieceCount)
		})
	}
}

// Each of the seller's 8 leaders would get over ten times the mean load. None reports that it is busy.
func TestSpreadSellerIsCutBeforeItsStoresSaturate(t *testing.T) {
	t.Parallel()
	m, w := startUniformModel(t, modelOptions{storeCount: 300, zoneCount: 3, config: spreadingConfig}, 30_000)
	m.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.2})
	m.copyBytesPerSecond = math.Inf(1)
	m.setSaleSellerBytes(100 << 20)
	m.runFor(6 * time.Second)
	m.checkSpread(saleSeller, largeValuePieceCount, 300)
	m.takeOperators()
	splitDelay := m.runStep(w, 0.35, 1)
	t.Logf("split after %v", splitDelay)
	require.True(t, splitDelay > 0 && splitDelay <= 400*time.Millisecond, "split after %v", splitDelay)
	m.runFor(3 * time.Second)
	t.Logf("%d pieces", len(m.listValuePartitions(saleSeller)))
	m.checkSinglePlan(largeValuePieceCount)
}
