package loadhistory

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// LatencyBounds are the upper bounds of the buckets of protocol.StatementCounts, in seconds.
// They are part of the protocol.
var LatencyBounds = []float64{
	.0001, .00025, .0005, .001, .002, .003, .005, .0075, .01, .015, .025, .05, .1, .25, .5, 1, 2, 5, 10,
}

// NewStatementCounts returns empty histograms.
func NewStatementCounts() *protocol.StatementCounts {
	bucketCount := len(LatencyBounds) + 1
	return &protocol.StatementCounts{Reads: make([]uint64, bucketCount), Writes: make([]uint64, bucketCount)}
}

// AddStatementCounts adds counts, which may be nil, to total. Histograms are added because a
// mean of the routers' quantiles is not a quantile.
func AddStatementCounts(total, counts *protocol.StatementCounts) {
	addBuckets := func(sums, buckets []uint64) {
		for index := range min(len(sums), len(buckets)) {
			sums[index] += buckets[index]
		}
	}
	addBuckets(total.Reads, counts.GetReads())
	addBuckets(total.Writes, counts.GetWrites())
	total.ErrorCount += counts.GetErrorCount()
}

// getP99Milliseconds interpolates within a bucket. It returns zero for an empty histogram.
func getP99Milliseconds(buckets []uint64) float32 {
	var rank, lowerBound float64
	for _, count := range buckets {
		rank += 0.99 * float64(count)
	}
	if rank == 0 {
		return 0
	}
	for index, bound := range LatencyBounds {
		count := float64(buckets[index])
		if count >= rank {
			return float32(1000 * (lowerBound + (bound-lowerBound)*rank/count))
		}
		lowerBound, rank = bound, rank-count
	}
	return float32(1000 * lowerBound)
}
