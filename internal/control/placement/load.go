package placement

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

const leaderWriteCost = 1 + hotspot.LeaderWriteOverhead

// load is a request rate in the load units of package hotspot. Every replica carries the
// writes; only the leader carries the reads and scans. A cut inside a value divides its
// writes and reads, but every piece receives its scans.
type load struct {
	write, read, scan float64
}

func convertLoad(reported *protocol.PartitionLoad) load {
	return load{write: hotspot.GetWriteLoad(reported), read: hotspot.GetReadLoad(reported), scan: reported.GetScanLoad()}
}

// getBulkLoad returns the load of large batches on single values, as in a restore.
// It soon moves on, so balancing must not follow it.
func getBulkLoad(reported *protocol.PartitionLoad) (bulk load) {
	if reported.GetBatchedRowsPerSecond()*largeValuePieceCount > minBulkRowCount*reported.GetWritesPerSecond() {
		for _, hot := range reported.HotPrefixes {
			if hot.ColumnCount == 1 {
				bulk.write += hot.Load - hot.ScanLoad
			}
		}
	}
	return bulk
}

func (l load) add(other load) load {
	return load{l.write + other.write, l.read + other.read, l.scan + other.scan}
}

// subtract returns l without other, and nothing negative.
func (l load) subtract(other load) load {
	return load{max(0, l.write-other.write), max(0, l.read-other.read), max(0, l.scan-other.scan)}
}

func (l load) scale(factor float64) load {
	return load{l.write * factor, l.read * factor, l.scan * factor}
}

// blend returns the average of l and other in which other has otherWeight.
func (l load) blend(other load, otherWeight float64) load {
	return l.scale(1 - otherWeight).add(other.scale(otherWeight))
}

// getTotal counts each request once.
func (l load) getTotal() float64 {
	return l.write + l.read + l.scan
}

// getLeaderCost returns the load on the leader's store.
func (l load) getLeaderCost() float64 {
	return l.getDivisibleCost() + l.scan
}

// getDivisibleCost returns the part of the leader cost that a split relieves.
func (l load) getDivisibleCost() float64 {
	return l.write*leaderWriteCost + l.read
}

// getCertainCost returns the divisible cost less two standard deviations of
// a Poisson count over one second, so that chance crosses no threshold.
func (l load) getCertainCost() float64 {
	cost := l.getDivisibleCost()
	return cost - 2*math.Sqrt(cost)
}
