package placement

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

var spreadingConfig = Config{SpreadValueBytes: 64 << 20}

// reportSellerSizes derives the partitions' sizes and large values from sellerBytes.
func (m *model) reportSellerSizes() {
	for index := range m.cluster.Partitions {
		m.cluster.Partitions[index].SizeBytes, m.cluster.Partitions[index].LargeValues = 0, nil
	}
	for seller, sellerBytes := range m.sellerBytes {
		if sellerBytes == 0 {
			continue
		}
		prefix := m.makeKey(uint64(seller))
		keys, partitions := getValueSpan(prefix), m.cluster.Partitions[m.findPartitionIndex(prefix):]
		for index := range partitions {
			p := &partitions[index]
			if bytes.Compare(p.Route.Partition.Start, keys.end) >= 0 {
				break
			}
			sizeBytes := uint64(float64(sellerBytes) * getHashShare(p.Route.Partition, prefix))
			if p.SizeBytes += sizeBytes; sizeBytes >= m.planner.config.SpreadValueBytes {
				p.LargeValues = append(p.LargeValues, &protocol.LargeValue{SampleKey: prefix, SizeBytes: sizeBytes})
			}
		}
	}
}

func (m *model) setSaleSellerBytes(sizeBytes uint64) {
	m.sellerBytes = make([]uint64, saleSeller+1)
	m.sellerBytes[saleSeller] = sizeBytes
}

// splitSeller isolates a seller and cuts it in place, as a size split or a manual split does.
func (m *model) splitSeller(seller uint64, pieceCount int) span {
	prefix := m.makeKey(seller)
	keys := getValueSpan(prefix)
	m.splitPartition(m.findPartitionIndex(prefix),
		slices.Concat([][]byte{keys.start}, hashvector.DividePrefix(m.layout, prefix, 1, pieceCount), [][]byte{keys.end}))
	return keys
}

// checkSpread requires pieceCount pieces of the seller, with their replicas and their
// leaders on as many of storeCount stores as is possible.
func (m *model) checkSpread(seller uint64, pieceCount, storeCount int) {
	m.t.Helper()
	pieces := m.listValuePartitions(seller)
	require.Equal(m.t, pieceCount, len(pieces), "piece count")
	voterStoreCount, leaderStoreCount := countStores(pieces)
	require.Equal(m.t, min(storeCount, 3*pieceCount), voterStoreCount, "stores with a replica")
	require.Equal(m.t, min(storeCount, pieceCount), leaderStoreCount, "stores with a leader")
}

func TestLargeValueIsSpreadUntilItShrinks(t *testing.T) {
	for _, storeCount := range []int{6, 12, 48} {
		t.Run(fmt.Sprint(storeCount, " stores"), func(t *testing.T) {
			m := newModel(t, modelOptions{storeCount: storeCount, zoneCount: 3, config: spreadingConfig})
			initialCount, pieceCount := len(m.partitions), min(storeCount, largeValuePieceCount)
			m.setSaleSellerBytes(63 << 20)
			m.runFor(time.Minute)
			require.Len(t, m.partitions, initialCount)

			m.setSaleSellerBytes(900 << 20)
			m.runFor(15 * time.Second)
			m.checkSpread(saleSeller, pieceCount, storeCount)
			require.Equal(t, 1, countOperators(m.takeOperators(), Split))
			require.LessOrEqual(t, m.copiedBytes, 3.0*(900<<20), "no replica is copied twice")

			m.setSaleSellerBytes(40 << 20)
			m.runFor(10 * time.Minute)
			m.checkSpread(saleSeller, pieceCount, storeCount)

			m.setSaleSellerBytes(30 << 20)
			m.runUntilQuiet(10*time.Minute, 2*time.Minute)
			require.Len(t, m.partitions, initialCount)
			m.checkMembership(3, 3)
		})
	}
}

func TestRepairAndBalancingKeepPiecesApart(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 30, zoneCount: 3, config: spreadingConfig})
	m.sellerBytes = slices.Repeat([]uint64{800 << 20}, 40)
	m.runUntilQuiet(10*time.Minute, time.Minute)
	m.getStore(1).State, m.getStore(2).IsDraining = StoreDead, true
	for index := range 6 {
		m.addStore(fmt.Sprint("zone", index%3), fmt.Sprint("added", index))
	}
	for range 3 * time.Minute / roundInterval {
		m.runRound()
		count, _ := countStores(m.listValuePartitions(m.random.Uint64N(40)))
		require.Equal(t, 3*largeValuePieceCount, count)
	}
	m.runUntilQuiet(5*time.Minute, time.Minute)
	m.checkMembership(3, 3)
	for seller := range m.sellerBytes {
		m.checkSpread(uint64(seller), largeValuePieceCount, 34)
	}
	require.Greater(t, slices.Min(m.getStoreSizes()), getMean(m.getStoreSizes())/2, "the added stores are filled")
	require.LessOrEqual(t, slices.Max(m.getPeerCounts()), float64(peerLimit))
}

func TestValueThatWasSplitBySizeIsSpread(t *testing.T) {
	for sizePieceCount, expectedCount := range map[int]int{2: 8, 20: 20} {
		m := newModel(t, modelOptions{storeCount: 48, zoneCount: 3, config: spreadingConfig})
		m.splitSeller(saleSeller, sizePieceCount)
		m.setSaleSellerBytes(uint64(sizePieceCount) * 600 << 20)
		m.runUntilQuiet(10*time.Minute, 3*time.Minute)
		m.checkSpread(saleSeller, expectedCount, 48)
	}
}

func TestLargeValueStaysWholeWithoutSpreading(t *testing.T) {
	for _, options := range []modelOptions{{storeCount: 12}, {storeCount: 3, config: spreadingConfig}} {
		m := newModel(t, options)
		m.setSaleSellerBytes(900 << 20)
		m.runFor(time.Minute)
		require.Len(t, m.listValuePartitions(saleSeller), 1)
	}
}

func TestSpreadBudgetTakesTheLargestValues(t *testing.T) {
	const storeCount = 9
	const admittedCount = storeCount * spreadBudgetPerStore / (largeValuePieceCount + 1)
	m := newModel(t, modelOptions{storeCount: storeCount, partitionCount: 200, config: spreadingConfig})
	m.copyBytesPerSecond = math.Inf(1)
	for seller := range uint64(admittedCount + 30) {
		m.sellerBytes = append(m.sellerBytes, (200-seller)<<20)
	}
	m.runUntilQuiet(10*time.Minute, 2*time.Minute)
	for seller := range m.sellerBytes {
		require.Equal(t, seller < admittedCount, len(m.listValuePartitions(uint64(seller))) > 1, "seller %d", seller)
	}
}

func TestSaleOvertakesTheRoutineSpreadOfItsSeller(t *testing.T) {
	w := &workload{writesPerSecond: 4000}
	m := startSteadyModel(t, modelOptions{storeCount: 12, zoneCount: 3, config: spreadingConfig}, w)
	m.copyBytesPerSecond = 1 << 20
	m.setSaleSellerBytes(900 << 20)
	isRoutineSpread := func(operator Operator) bool {
		return !operator.IsUrgent && strings.Contains(operator.Reason, "pieces of a value")
	}
	m.runUntil(time.Minute, "a routine spread", func() bool { return slices.ContainsFunc(m.cluster.Operators, isRoutineSpread) })
	startSale(m, w)
	m.runUntil(10*time.Second, "only urgent spreads", func() bool { return !slices.ContainsFunc(m.cluster.Operators, isRoutineSpread) })
}
