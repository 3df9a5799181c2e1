package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// newLargeModel returns a cluster whose initial partitions were split in place
// to partitionCount, with uneven sizes and loads and 5% of the stores empty.
func newLargeModel(t testing.TB, storeCount, partitionCount int) *model {
	t.Helper()
	emptyCount := storeCount / 60 * 3
	m := newModel(t, modelOptions{storeCount: storeCount - emptyCount, zoneCount: 3})
	for index := range emptyCount {
		m.addStore(fmt.Sprint("zone", index%3), fmt.Sprint("added", index))
	}
	m.splitEvenly(partitionCount)
	for index := range m.cluster.Partitions {
		weight := math.Exp(m.random.NormFloat64())
		m.cluster.Partitions[index].SizeBytes = (512 + m.random.Uint64N(512)) << 20
		m.cluster.Partitions[index].Load = &protocol.PartitionLoad{WritesPerSecond: 2.5 * weight, ReadsPerSecond: 10 * weight}
	}
	m.copyBytesPerSecond = math.Inf(1)
	return m
}

func (m *model) splitEvenly(partitionCount int) {
	initialCount := len(m.partitions)
	for index := initialCount - 1; index >= 0; index-- {
		pieceCount := (partitionCount + index) / initialCount
		descriptor := m.cluster.Partitions[index].Route.Partition
		m.splitPartition(index, divideRange(descriptor, descriptor.Start[:4], 0, pieceCount))
	}
}

func checkConvergence(m *model) {
	m.t.Helper()
	initialLoad, initialSize := getMaxDeviation(m.getStoreLoads()), getMaxDeviation(m.getStoreSizes())
	elapsed := m.runUntilQuiet(20*time.Minute, imbalanceDuration+5*time.Second)
	operators := m.takeOperators()
	loadDeviation, sizeDeviation, peerCounts := getMaxDeviation(m.getStoreLoads()), getMaxDeviation(m.getStoreSizes()), m.getPeerCounts()
	m.t.Logf("%d moves and %d transfers in %v; largest deviation of load %.3f to %.3f, of size %.3f to %.3f; peers mean %.1f, max %.0f",
		countOperators(operators, Move), countOperators(operators, TransferLeader), elapsed,
		initialLoad, loadDeviation, initialSize, sizeDeviation, getMean(peerCounts), slices.Max(peerCounts))
	if loadDeviation > 0.1 || sizeDeviation > 0.1 || getMean(peerCounts) > peerLimit || slices.Max(peerCounts) > relaxedPeerLimit+2 {
		m.t.Errorf("expected load and size within 10%% of the mean and %d peers on average at most", peerLimit)
	}
	m.checkMembership(3, 3)
}

func TestLargeClusterConverges(t *testing.T) {
	checkConvergence(newLargeModel(t, 120, 12_000))
}

// BenchmarkConvergence balances a cluster from scratch and reports its slowest
// round. Run it with -benchtime 1x.
func BenchmarkConvergence(b *testing.B) {
	for _, size := range [][2]int{{300, 60_000}, {1000, 200_000}} {
		b.Run(fmt.Sprintf("stores=%d/partitions=%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				m := newLargeModel(b, size[0], size[1])
				checkConvergence(m)
				b.ReportMetric(float64(m.slowestRound.Milliseconds()), "ms/slowest-round")
				const quietRoundCount = 40
				start := time.Now()
				m.runFor(quietRoundCount * roundInterval)
				b.ReportMetric(time.Since(start).Seconds()*1000/quietRoundCount, "ms/quiet-round")
			}
		})
	}
}

// BenchmarkLargeValues starts to spread the largest of 40,000 sellers above 64 MiB on 300 stores,
// as after an upgrade. Run it with -benchtime 1x.
func BenchmarkLargeValues(b *testing.B) {
	for b.Loop() {
		config := Config{SpreadValueBytes: 64 << 20, MaxPartitionBytes: 8 << 30} // The model has no exact size split.
		m := newModel(b, modelOptions{storeCount: 300, zoneCount: 3, partitionCount: 60_000, config: config})
		for rank := range uint64(40_000) {
			m.sellerBytes = append(m.sellerBytes, min(1<<30-rank, 2.7e12/(rank+1)))
		}
		m.runFor(10 * time.Second)
		b.ReportMetric(float64(len(m.partitions)), "partitions")
		b.ReportMetric(float64(m.slowestRound.Milliseconds()), "ms/slowest-round")
	}
}
