package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// BenchmarkSplitStrategy compares one N-way split with repeated halving after a
// step to 35%. Its results are in simulated time. Run it with -benchtime 5x.
func BenchmarkSplitStrategy(b *testing.B) {
	for _, storeCount := range []int{12, 24, 96} {
		for _, halves := range []bool{false, true} {
			b.Run(fmt.Sprintf("stores=%d/halving=%v", storeCount, halves), func(b *testing.B) {
				var seconds, pieceCounts, copiedFractions []float64
				for seed := uint64(0); b.Loop(); seed++ {
					w := &workload{writesPerSecond: 1000 * float64(storeCount)}
					m := startSteadyModel(b, modelOptions{storeCount: storeCount, seed: seed}, w)
					m.planner.config.HalveHotValues = halves
					const sizeBytes = 1 << 20
					m.cluster.Partitions[m.findPartitionIndex(m.makeKey(saleSeller))].SizeBytes = sizeBytes
					startSale(m, w)
					lastOverloadTime := time.Second
					for elapsed := time.Second; elapsed < 30*time.Second; elapsed += 500 * time.Millisecond {
						if m.measureLoadRatio(500*time.Millisecond) > maxLoadRatio {
							lastOverloadTime = elapsed + 500*time.Millisecond
						}
					}
					seconds, copiedFractions = append(seconds, lastOverloadTime.Seconds()), append(copiedFractions, m.copiedBytes/sizeBytes)
					pieceCounts = append(pieceCounts, float64(len(m.listValuePartitions(saleSeller))))
				}
				b.ReportMetric(getMean(seconds), "s-mean")
				b.ReportMetric(slices.Max(seconds), "s-worst")
				b.ReportMetric(getMean(pieceCounts), "pieces")
				b.ReportMetric(getMean(copiedFractions), "copies")
			})
		}
	}
}
