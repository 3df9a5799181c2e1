package placement

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// largeClusterReads is the number of reads a second of each of the 300 stores, which is also its load.
const largeClusterReads = 1000

// largeCluster has an even background load, and sends sellerReads a second to saleSeller.
type largeCluster struct {
	*model
	sellerReads float64
	// drawOrder returns the order of each of those reads.
	drawOrder func() uint64
}

func startLargeCluster(t *testing.T) *largeCluster {
	t.Parallel()
	c := &largeCluster{model: newModel(t, modelOptions{storeCount: 300, zoneCount: 3})}
	c.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.3})
	c.copyBytesPerSecond, c.drawOrder = math.Inf(1), c.random.Uint64
	c.setBackgroundShare(1)
	c.sendRequests = func() {
		for range int(c.sellerReads * c.interval.Seconds()) {
			c.sendRequest(c.makeKey(saleSeller, c.drawOrder()), false)
		}
	}
	return c
}

func (c *largeCluster) setBackgroundShare(share float64) {
	c.backgroundLoad = &protocol.PartitionLoad{ReadsPerSecond: share * largeClusterReads * 300 / float64(len(c.partitions))}
}

func (c *largeCluster) runSurgeRounds(duration time.Duration) {
	for range duration / surgeInterval {
		c.runRoundAfter(surgeInterval)
	}
}

func (c *largeCluster) countPieces() int { return len(c.listValuePartitions(saleSeller)) }

// The seller's clients start later than the others.
func TestRiseFromIdleBelowTheMeanLoadCutsNothing(t *testing.T) {
	c := startLargeCluster(t)
	c.sellerReads = 10
	c.runFor(3 * time.Second)
	c.sellerReads = 0.6 * largeClusterReads
	c.runSurgeRounds(3 * time.Second)
	require.Equal(t, 1, c.countPieces())
}

func TestSmallStepIsCutForItsMeasuredLoad(t *testing.T) {
	c := startLargeCluster(t)
	c.sellerReads = 10
	c.runFor(3 * time.Second)
	for c.sellerReads < 2*largeClusterReads {
		c.sellerReads += largeClusterReads / 20
		c.runRoundAfter(surgeInterval / 4)
	}
	c.runSurgeRounds(2 * time.Second)
	require.InDelta(t, 2/pieceFraction, c.countPieces(), 5)
}

func TestSellerIsNotCutWhenTheOtherLoadEnds(t *testing.T) {
	c := startLargeCluster(t)
	c.splitSeller(saleSeller, largeValuePieceCount)
	c.setBackgroundShare(1)
	c.runFor(30 * time.Second)
	c.setBackgroundShare(0.05)
	c.setStatistics(&protocol.StoreStatistics{CpuUtilization: 0.05, Congested: true})
	c.runFor(2 * time.Second)
	c.sellerReads = 3 * largeClusterReads
	c.runSurgeRounds(3 * time.Second)
	require.Equal(t, largeValuePieceCount, c.countPieces())
}

func TestOnlySellerOfAQuietClusterGetsFewPieces(t *testing.T) {
	c := startLargeCluster(t)
	c.backgroundLoad, c.sellerReads = nil, 10
	c.runFor(3 * time.Second)
	c.sellerReads = 3000
	c.runSurgeRounds(3 * time.Second)
	require.InDelta(t, minStoreCount, c.countPieces(), 3)
}

// The requests that have waited for the election of one piece's leader arrive together.
func TestBacklogOfOneOrderCutsNothing(t *testing.T) {
	c := startLargeCluster(t)
	c.sellerReads = 30 * largeClusterReads
	c.runFor(8 * time.Second)
	require.GreaterOrEqual(t, c.countPieces(), 100)
	c.takeOperators()
	c.drawOrder = func() uint64 {
		if c.random.IntN(10) == 0 {
			return 7
		}
		return c.random.Uint64()
	}
	c.runSurgeRounds(400 * time.Millisecond)
	c.drawOrder = c.random.Uint64
	c.runSurgeRounds(3 * time.Second)
	operators := c.takeOperators()
	require.Zero(t, countOperators(operators, Split), formatOperators(operators))
}
