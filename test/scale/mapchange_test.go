package scale_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const firstSplitSeller = 100

var routeChangePattern = regexp.MustCompile(`time=(\S+) level=DEBUG msg="routes changed" partitions=(\S+)`)

func (d *deployment) measureMapChanges(t *testing.T) {
	var splitTimes map[string]time.Time
	d.measurePhase(t, "splits", func() { splitTimes = d.splitSellers(t, 20, 2**phaseDuration) })
	time.Sleep(2 * time.Second)
	checkArrivals(t, d.routers, splitTimes)
}

// splitSellers splits off sellerCount sellers over duration. It returns the time at which
// each statement was sent, by the id of the seller's new partition.
func (d *deployment) splitSellers(t *testing.T, sellerCount int, duration time.Duration) map[string]time.Time {
	var splits errgroup.Group
	var mu sync.Mutex
	splitTimes := map[string]time.Time{}
	for index := range sellerCount {
		d.splitCount++
		seller := firstSplitSeller + d.splitCount
		splits.Go(func() error {
			connection := newDriver(d.steadyRouters).NewConnection(index)
			defer connection.Close()
			splitTime := time.Now()
			if err := connection.ExecuteText(fmt.Sprintf("ALTER TABLE orders EXTRACT TO PARTITION BY HOT VALUE (%d)", seller)); err != nil {
				return err
			}
			pieces, err := connection.QueryRecords(fmt.Sprintf("SHOW TOPOLOGY FROM orders FOR VALUE (%d)", seller))
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			splitTimes[strings.TrimPrefix(pieces[0]["partition"], "p")] = splitTime
			return nil
		})
		time.Sleep(duration / time.Duration(sellerCount))
	}
	require.NoError(t, splits.Wait())
	return splitTimes
}

func checkArrivals(t *testing.T, routers []*cluster.Node, splitTimes map[string]time.Time) {
	delays := listArrivalDelays(t, routers, splitTimes)
	require.NotEmpty(t, delays)
	t.Logf("from the statement to a router, over %d splits and %d routers: %s", len(splitTimes), len(routers), formatPercentiles(delays))
	assert.Zero(t, len(splitTimes)*len(routers)-len(delays), "splits that a router missed")
}

// listArrivalDelays returns the delay of each split that the controller sent to each of routers.
func listArrivalDelays(t *testing.T, routers []*cluster.Node, splitTimes map[string]time.Time) (delays []time.Duration) {
	for _, router := range routers {
		log, err := os.ReadFile(router.LogPath)
		require.NoError(t, err)
		hasArrived := map[string]bool{}
		for _, match := range routeChangePattern.FindAllStringSubmatch(string(log), -1) {
			arrivalTime, err := time.Parse(time.RFC3339, match[1])
			require.NoError(t, err)
			for partitionID := range strings.SplitSeq(match[2], ",") {
				if splitTime, isPiece := splitTimes[partitionID]; isPiece && !hasArrived[partitionID] {
					hasArrived[partitionID] = true
					delays = append(delays, arrivalTime.Sub(splitTime))
				}
			}
		}
	}
	return delays
}
