package scale_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

var (
	requestRate   = flag.Int("rate", 1000, "requests per second in the sale")
	moveCount     = flag.Int("moves", 0, "random moves before the idle measurement, which give the stores more peers")
	cutDuration   = flag.Duration("cut", time.Minute, "how long all nodes are cut from the controllers")
	host          = flag.String("host", "", "loopback address of all nodes (default 127.0.0.1)")
	storeMemory   = flag.Int64("store-memory", 0, "--memory of each store in bytes (default: that of all process tests)")
	basePort      = flag.Int("base-port", 0, "as for hotsplit cluster start")
	sqlPort       = flag.Int("sql-port", 0, "as for hotsplit cluster start")
	dataDirectory = flag.String("directory", "", "new directory that keeps the data and logs (default: a temporary one)")
)

const (
	steadyRouterCount = 8
	zoneCount         = 3
	storesPerMachine  = 5
	recoveryTimeout   = 3 * time.Minute
)

// deployment is a cluster in which every node is a real process.
type deployment struct {
	*clustertest.Cluster
	proxy *controllerProxy
	// steadyRouters are additional routers that stay up while the others restart.
	routers, steadyRouters []*cluster.Node
	loadCount, splitCount  int
}

// TestDeployment fails if an answer is wrong or a request fails, and logs delays and
// resource use. Each subtest also runs alone. See docs/scale.md.
func TestDeployment(t *testing.T) {
	if os.Getenv("HOTSPLIT_FULL_SIZE") == "" {
		t.Skip("takes minutes; set HOTSPLIT_FULL_SIZE=1")
	}
	isCrowded := *routerCount+*storeCount > 100
	if isCrowded {
		t.Setenv("GOMAXPROCS", "2") // Keeps all threads within the default kernel.pid_max of 32,768.
	}
	d := &deployment{proxy: newControllerProxy(t)}
	d.Cluster = clustertest.Start(t, cluster.Options{
		Directory: *dataDirectory, StoreCount: *storeCount, RouterCount: *routerCount + steadyRouterCount, ZoneCount: zoneCount,
		Host: *host, StoreMemoryBytes: *storeMemory, BasePort: *basePort, SQLPort: *sqlPort,
		Advertise: d.proxy.advertiseAddress, ExtraArguments: map[cluster.Role][]string{cluster.RoleRouter: {"--log-level", "debug"}},
	})
	d.routers, d.steadyRouters = d.Routers[:*routerCount], d.Routers[*routerCount:]
	if isCrowded {
		lowerPriority(t, d.Stores, 5)
	}
	// Stores that start would take all CPU time from these routers, so a few of them keep their priority.
	if *routerCount > 100 {
		lowerPriority(t, d.routers, 19)
		for _, router := range d.routers {
			router.Command = append([]string{"env", "GOMAXPROCS=1"}, router.Command...)
		}
	}
	d.measurePhase(t, "create two tables", func() { require.NoError(t, newDriver(d.steadyRouters).CreateSchema(t.Context())) })
	// A router loads the whole map when it starts.
	d.measurePhase(t, "restart one router", func() { d.Restart(d.steadyRouters[0]) })
	d.measurePhase(t, "restart all routers", func() { d.Restart(d.Routers...) })
	t.Run("idle", d.measureIdleCost)
	t.Run("map", d.measureMapChanges)
	t.Run("barrier", d.measureBarriers)
	t.Run("lists", d.measureLists)
	t.Run("sale", d.runSale)
	t.Run("statements", d.measureStatementSummaries)
	t.Run("zone", d.loseZone)
	t.Run("restart", d.restartRoutersUnderLoad)
	t.Run("outage", d.restartRoutersDuringOutage)
	t.Run("check", func(t *testing.T) { t.Log(d.runCommand(t, "check")) })
	t.Run("feed", d.measureFeed)
}

func (d *deployment) queryRecords(t *testing.T, statement string) []map[string]string {
	connection := newDriver(d.steadyRouters).NewConnection(0)
	defer connection.Close()
	records, err := connection.QueryRecords(statement)
	require.NoError(t, err, statement)
	return records
}

func (d *deployment) measureIdleCost(t *testing.T) {
	random, partitions := rand.New(rand.NewPCG(1, 0)), d.queryRecords(t, "SHOW TOPOLOGY FROM orders")
	for _, index := range random.Perm(len(partitions))[:*moveCount] {
		d.queryRecords(t, fmt.Sprintf("ALTER TABLE orders MOVE PARTITIONS %s TO '%d'", partitions[index]["partition"], 1+random.IntN(*storeCount)))
	}
	pairs := map[[2]string]bool{}
	for _, partition := range d.queryRecords(t, "SHOW TOPOLOGY FROM orders") {
		for first := range strings.SplitSeq(partition["replicas"], ",") {
			for second := range strings.SplitSeq(partition["replicas"], ",") {
				pairs[[2]string{first, second}] = true
			}
		}
	}
	time.Sleep(*phaseDuration)
	d.measurePhase(t, fmt.Sprintf("idle, %.1f peers for each store", float64(len(pairs))/float64(*storeCount)-1), func() { time.Sleep(*phaseDuration) })
}

// runSale cuts a third of the routers from the controllers until its final scan has ended,
// splits other sellers during the ramp, and kills a machine's worth of stores at the peak.
func (d *deployment) runSale(t *testing.T) {
	stale, connected := d.routers[:len(d.routers)/3], d.routers[len(d.routers)/3:]
	d.waitUntilRecovered(t)
	connectionCount := d.proxy.acceptedCount.Load()
	d.Restart(stale...)
	workload := bench.NewSaleWorkload()
	workload.Rate, workload.PreloadCount, workload.ZipfExponent = *requestRate, 10_000, 0
	workload.Warmup, workload.Before, workload.Ramp, workload.Hold = 0, *phaseDuration, 3**phaseDuration, 3**phaseDuration
	sale := d.startLoad(t, "sale", d.routers, workload)
	d.proxy.cutAfter(connectionCount)
	defer d.proxy.healCut()

	startTime := time.Now()
	time.Sleep(workload.Before)
	var splitTimes map[string]time.Time
	d.measurePhase(t, "ramp", func() { splitTimes = d.splitSellers(t, 10, workload.Ramp) })
	time.Sleep(*phaseDuration / 2)
	lost := d.selectHotStores(t)
	killTime := time.Now()
	cluster.KillNodes(lost...)
	d.measurePhase(t, fmt.Sprintf("peak without %d stores", len(lost)), sale.running.Wait)

	sale.verifyHistory()
	sale.checkInterval("before the loss", startTime, killTime.Add(-time.Second))
	sale.checkInterval("after the loss", killTime.Add(-time.Second), time.Now())
	checkArrivals(t, connected, splitTimes)
	assert.Empty(t, listArrivalDelays(t, stale, splitTimes), "splits that reached a stale router")
	d.proxy.healCut()
	d.Restart(lost...)
	d.waitUntilRecovered(t)
}

// selectHotStores returns stores of one zone, those that lead most pieces of the hot seller first.
func (d *deployment) selectHotStores(t *testing.T) []*cluster.Node {
	pieces := d.queryRecords(t, fmt.Sprintf("SHOW TOPOLOGY FROM orders FOR VALUE (%d)", bench.FirstHotSeller))
	assert.Greater(t, len(pieces), 1, "pieces of the hot seller")
	status, err := d.Control.GetStatus(t.Context())
	require.NoError(t, err)
	ledCounts := map[string]int{} // By address.
	for _, store := range status.Stores {
		for _, piece := range pieces {
			if piece["leader"] == fmt.Sprint(store.StoreId) {
				ledCounts[store.Address]++
			}
		}
	}
	stores := slices.SortedStableFunc(slices.Values(d.Stores), func(a, b *cluster.Node) int { return ledCounts[b.Address] - ledCounts[a.Address] })
	zone := stores[0].Zone
	stores = slices.DeleteFunc(stores, func(store *cluster.Node) bool { return store.Zone != zone })
	t.Logf("the hot seller has %d pieces with %d leaders", len(pieces), len(ledCounts))
	return stores[:min(len(stores), storesPerMachine)]
}

// restartRoutersUnderLoad stops the routers with SIGTERM while they and the steady routers serve.
func (d *deployment) restartRoutersUnderLoad(t *testing.T) {
	loads := []*load{
		d.startLoad(t, "restarted-routers", d.routers, newSteadyWorkload(*requestRate/2)),
		d.startLoad(t, "steady-routers", d.steadyRouters, newSteadyWorkload(*requestRate/4)),
	}
	startTime := time.Now()
	time.Sleep(*phaseDuration)
	stopTime := time.Now()
	d.measurePhase(t, "stop the routers", func() { d.stopRouters(t) })
	d.measurePhase(t, "start the routers", func() { d.Restart(d.routers...) })
	readyTime := time.Now()
	endTime := stopLoads(loads...)
	for _, l := range loads {
		l.verifyHistory()
		l.checkInterval("before the restart", startTime, stopTime)
		l.checkInterval("during the restart", stopTime, readyTime)
		l.checkInterval("after the restart", readyTime, endTime)
	}
}

// restartRoutersDuringOutage restarts the routers while no node reaches a controller,
// so that all of them ask for the map together when the cut heals.
func (d *deployment) restartRoutersDuringOutage(t *testing.T) {
	steady := d.startLoad(t, "outage", d.steadyRouters, newSteadyWorkload(*requestRate/4))
	cutTime := time.Now()
	d.proxy.cutAfter(0)
	defer d.proxy.healCut()
	time.Sleep(*cutDuration / 4)
	d.stopRouters(t)
	require.NoError(t, d.StartNodes(d.routers...))
	d.measurePhase(t, "rest of the cut", func() { time.Sleep(*cutDuration - time.Since(cutTime)) })
	healTime := time.Now()
	d.proxy.healCut()
	d.measurePhase(t, "recovery", func() { d.waitUntilRecovered(t) })
	readyTime := time.Now()
	endTime := stopLoads(steady)
	steady.verifyHistory()
	steady.checkInterval("during the cut", cutTime, healTime)
	steady.checkInterval("during the recovery", healTime, readyTime)
	steady.checkInterval("after the recovery", readyTime, endTime)
}

// stopLoads lets loads run for one more phase and returns the end of that. Requests
// that are scheduled later may be aborted.
func stopLoads(loads ...*load) time.Time {
	time.Sleep(*phaseDuration)
	endTime := time.Now()
	time.Sleep(bench.MaxDelay)
	for _, l := range loads {
		l.cancel()
	}
	return endTime
}

func (d *deployment) stopRouters(t *testing.T) {
	var stops errgroup.Group
	for _, router := range d.routers {
		stops.Go(router.Stop)
	}
	require.NoError(t, stops.Wait())
}

// waitUntilRecovered waits until all nodes serve, all routers watch the controller, and
// all partitions have their replicas.
func (d *deployment) waitUntilRecovered(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	require.NoError(t, d.WaitUntilReady(ctx))
	clustertest.WaitUntil(t, recoveryTimeout, func() error {
		status, err := d.Control.GetStatus(ctx)
		if err == nil && (int(status.RouterCount) < len(d.Routers) || status.UnderReplicatedCount+status.UnavailableCount > 0) {
			err = fmt.Errorf("%d routers watch; %d partitions are under-replicated and %d unavailable", status.RouterCount, status.UnderReplicatedCount, status.UnavailableCount)
		}
		return err
	})
}
