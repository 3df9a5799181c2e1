package scale_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const listPieceCount = 120

// timeSnapshots starts a snapshot every second for duration, and logs how long each took.
func (d *deployment) timeSnapshots(t *testing.T, name string, duration time.Duration) {
	connection := newDriver(d.steadyRouters).NewConnection(0)
	defer connection.Close()
	var durations []time.Duration
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		startTime := time.Now()
		assert.NoError(t, connection.ExecuteText("START TRANSACTION WITH CONSISTENT SNAPSHOT"), name)
		_, err := connection.QueryRecords("SELECT COUNT(*) FROM orders WHERE seller_id = 1")
		assert.NoError(t, err, name)
		durations = append(durations, time.Since(startTime))
		assert.NoError(t, connection.ExecuteText("COMMIT"), name)
		time.Sleep(time.Second - time.Since(startTime))
	}
	firstDuration := durations[0].Round(time.Millisecond)
	t.Logf("%s: %d snapshots, the first %v, %s", name, len(durations), firstDuration, formatPercentiles(durations))
}

// measureBarriers compares the requests' latencies without and with snapshots.
func (d *deployment) measureBarriers(t *testing.T) {
	steady := d.startLoad(t, "barrier", d.steadyRouters, newSteadyWorkload(*requestRate))
	time.Sleep(*phaseDuration / 2) // The routers connect to the stores.
	startTime := time.Now()
	d.measurePhase(t, "without snapshots", func() { time.Sleep(*phaseDuration) })
	snapshotTime := time.Now()
	d.measurePhase(t, "with snapshots", func() { d.timeSnapshots(t, "all stores run", *phaseDuration) })
	snapshotEndTime := time.Now()
	stopLoads(steady)
	steady.verifyHistory()
	steady.checkInterval("without snapshots", startTime, snapshotTime)
	steady.checkInterval("with snapshots", snapshotTime, snapshotEndTime)
}

// measureLists lists a seller of listPieceCount pieces through all routers.
func (d *deployment) measureLists(t *testing.T) {
	d.measurePhase(t, "split the seller", func() {
		d.queryRecords(t, fmt.Sprintf("ALTER TABLE orders SPLIT INTO PARTITIONS %d BY HOT VALUE (%d)", listPieceCount, bench.FirstHotSeller))
	})
	workload := newSteadyWorkload(*requestRate / 4)
	require.NoError(t, workload.Mix.Set("place=1,list=1"))
	workload.HotPreloadCount, workload.HotWriteShare, workload.HotReadShare = 50_000, 1, 1
	workload.Before, workload.Hold = 0, workload.Before
	lists := d.startLoad(t, "lists", d.routers, workload)
	startTime := time.Now()
	d.measurePhase(t, "first lists", func() { time.Sleep(*phaseDuration) })
	laterTime := time.Now()
	d.measurePhase(t, "later lists", func() { time.Sleep(*phaseDuration) })
	endTime := stopLoads(lists)
	lists.verifyHistory()
	lists.requests = slices.DeleteFunc(lists.requests, func(request bench.FinishedRequest) bool { return request.IsWrite })
	lists.checkInterval("first lists", startTime, laterTime)
	lists.checkInterval("later lists", laterTime, endTime)
}

func (d *deployment) runCommand(t *testing.T, arguments ...string) (output string) {
	d.measurePhase(t, "hotsplit "+strings.Join(arguments, " "), func() {
		var err error
		output, err = clustertest.RunCommand(t, append(arguments, "--dir", d.Directory)...)
		require.NoError(t, err, output)
	})
	return output
}

func (d *deployment) measureStatementSummaries(t *testing.T) {
	d.runCommand(t, "status")
	d.runCommand(t, "statements", "--running")
	t.Log(d.runCommand(t, "statements", "--total", "--limit", "3"))
}

// loseZone kills the stores of one zone and the leading controller under load, and starts them again.
func (d *deployment) loseZone(t *testing.T) {
	d.waitUntilRecovered(t)
	status, err := d.Control.GetStatus(t.Context())
	require.NoError(t, err)
	lost := slices.DeleteFunc(slices.Clone(d.Stores), func(store *cluster.Node) bool { return store.Zone != d.Stores[0].Zone })
	for _, controller := range status.Controllers {
		if controller.Leader {
			lost = append(lost, d.Controllers[slices.Index(d.ListAddresses(cluster.RoleController), controller.Address)])
		}
	}
	steady := d.startLoad(t, "zone", d.routers, newSteadyWorkload(*requestRate))
	startTime := time.Now()
	time.Sleep(*phaseDuration)
	killTime := time.Now()
	d.measurePhase(t, "failover", func() {
		cluster.KillNodes(lost...)
		time.Sleep(*phaseDuration / 2)
	})
	d.measurePhase(t, "demotion", func() { d.timeSnapshots(t, "a zone is down", 3**phaseDuration) })
	d.measurePhase(t, "without the zone", func() { time.Sleep(*phaseDuration) })
	t.Log(strings.Join(slices.DeleteFunc(strings.Split(d.runCommand(t, "status"), "\n"), func(line string) bool { return strings.Contains(line, "127.") }), "\n"))
	returnTime := time.Now()
	d.measurePhase(t, "return", func() {
		d.Restart(lost...)
		d.waitUntilRecovered(t)
	})
	endTime := stopLoads(steady)
	steady.verifyHistory()
	killTime = killTime.Add(-time.Second)
	steady.checkInterval("before the loss", startTime, killTime)
	steady.checkInterval("during the failover", killTime, killTime.Add(*phaseDuration/2))
	steady.checkInterval("without the zone", killTime.Add(*phaseDuration/2), returnTime)
	steady.checkInterval("after the return", returnTime, endTime)
}

// measureFeed leaves the change feed on.
func (d *deployment) measureFeed(t *testing.T) {
	d.runCommand(t, "settings", "--archive", filepath.Join(d.Directory, "archive"))
	_, err := d.AddCollector()
	require.NoError(t, err)
	d.measurePhase(t, "start of the feed", func() {
		clustertest.WaitUntil(t, recoveryTimeout, func() error {
			feed, err := d.Control.GetFeedStatus(t.Context())
			if err == nil && feed.GetRecord().GetPosition().GetSequence() == 0 {
				err = fmt.Errorf("the feed has no position; the collector's error is %q", feed.GetCollectorError())
			}
			return err
		})
	})
	steady := d.startLoad(t, "feed", d.steadyRouters, newSteadyWorkload(*requestRate))
	startTime := time.Now()
	var lags []time.Duration
	d.measurePhase(t, "feed", func() {
		for ; time.Since(startTime) < 2**phaseDuration; time.Sleep(100 * time.Millisecond) {
			feed, err := d.Control.GetFeedStatus(t.Context())
			require.NoError(t, err)
			lags = append(lags, time.Duration(feed.LagNanoseconds))
		}
	})
	t.Logf("lag of the controller's record of the feed: %s", formatPercentiles(lags))
	endTime := stopLoads(steady)
	steady.verifyHistory()
	steady.checkInterval("with the feed", startTime, endTime)
}
