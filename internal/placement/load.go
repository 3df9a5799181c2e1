package placement

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/hotspot"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

const leaderWriteCost = 1 + hotspot.LeaderWriteOverhead

// load is a request rate in load units per second. Every replica carries the
// writes; only the leader carries the reads.
type load struct {
	write, read float64
}

func convertLoad(reported *protocol.PartitionLoad) load {
	return load{write: hotspot.GetWriteLoad(reported), read: hotspot.GetReadLoad(reported)}
}

func (l load) add(other load) load {
	return load{l.write + other.write, l.read + other.read}
}

// subtract returns l without other, and nothing negative.
func (l load) subtract(other load) load {
	return load{max(0, l.write-other.write), max(0, l.read-other.read)}
}

func (l load) scale(factor float64) load {
	return load{l.write * factor, l.read * factor}
}

// blend returns the average of l and other in which other has otherWeight.
func (l load) blend(other load, otherWeight float64) load {
	return l.scale(1 - otherWeight).add(other.scale(otherWeight))
}

func (l load) getTotal() float64 {
	return l.write + l.read
}

// getLeaderCost returns the load on the leader's store.
func (l load) getLeaderCost() float64 {
	return l.write*leaderWriteCost + l.read
}

// getCertainLeaderCost returns the leader cost less two standard deviations of
// a Poisson count over one second, so that chance crosses no threshold.
func (l load) getCertainLeaderCost() float64 {
	cost := l.getLeaderCost()
	return cost - 2*math.Sqrt(cost)
}
