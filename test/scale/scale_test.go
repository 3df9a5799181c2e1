// Package scale_test measures a large cluster on one machine. See docs/scale.md.
//
//	go test ./test/scale -v -stores 300 -routers 1200 -partitions 60000 -phase 10s
package scale_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

var (
	storeCount     = flag.Int("stores", 12, "number of stores")
	routerCount    = flag.Int("routers", 50, "number of routers")
	partitionCount = flag.Int("partitions", 2400, "initial partitions")
	phaseDuration  = flag.Duration("phase", time.Second, "duration of each measurement")
	httpAddress    = flag.String("http", "", "--http-listen of the first controller, for profiling")
)

// partitionWriteRate gives 240,000 writes/s at 60,000 partitions.
const partitionWriteRate = 4

// maxPlacementCost bounds partitions times stores for one table group, whose placement must end within
// the client's timeout. Further partitions get further table groups, whose routes no router loads.
const maxPlacementCost = 60_000 * 300

// maxConcurrentLoads keeps this process, which holds both ends of each router's
// connections to the stores, within its limit on open files.
const maxConcurrentLoads = 200

type experiment struct {
	t         *testing.T
	addresses []string
	processes []*os.Process
	client    *controlclient.Client
	stores    *storeModel
	groupID   uint32

	mu         sync.Mutex           // Guards the fields below.
	splitTimes map[uint64]time.Time // By child partition id.
	delays     []time.Duration
}

// TestControllerAtScale loads three real controller processes with modelled stores
// and real catalog watchers, each on its own TCP connection. It checks that
// every change reaches every watcher, and logs delays and CPU use.
func TestControllerAtScale(t *testing.T) {
	e := startExperiment(t, 0)
	stopRouters := e.startRouters()
	e.measurePhase("idle", func() { time.Sleep(*phaseDuration) })

	e.stores.writesPerSecond.Store(partitionWriteRate)
	e.measurePhase("load on every partition", func() { time.Sleep(*phaseDuration) })
	e.measurePhase("load and splits", e.splitRepeatedly)
	stopRouters()
	e.measurePhase("restart of all routers", func() { stopRouters = e.startRouters() })
	defer func() { stopRouters() }()

	killTime := time.Now()
	require.NoError(t, e.processes[e.findLeader()].Kill())
	e.findLeader()
	t.Logf("failover: a new leader answers after %v", time.Since(killTime).Round(time.Millisecond))
	e.measurePhase("reports to the new leader", e.waitForStores)
	e.measurePhase("load and splits after the failover", e.splitRepeatedly)
}

// startExperiment starts the controllers and the stores, and creates the table.
func startExperiment(t *testing.T, heartbeatTimeout time.Duration) *experiment {
	e := &experiment{t: t, stores: newStoreModel(), splitTimes: map[uint64]time.Time{}}
	e.stores.heartbeatTimeout = heartbeatTimeout
	e.stores.onSplit = func(partitionID uint64) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.splitTimes[partitionID] = time.Now()
	}
	e.startControllers()
	for index := range *storeCount {
		e.stores.startStore(t, index, e.addresses)
	}
	e.waitForStores()
	e.measurePhase("create the table", e.createTable)
	return e
}

func (e *experiment) startControllers() {
	for range 3 {
		e.addresses = append(e.addresses, "127.0.0.1:"+testenv.ReservePort(e.t))
	}
	for index, address := range e.addresses {
		command := exec.CommandContext(e.t.Context(), clustertest.BuildBinary(e.t), "controller",
			"--listen", address, "--join", strings.Join(e.addresses, ","), "--data-dir", e.t.TempDir(), "--log-level", "warn")
		if command.Stderr = e.t.Output(); index == 0 {
			command.Args = append(command.Args, "--http-listen", *httpAddress)
		}
		require.NoError(e.t, command.Start())
		e.t.Cleanup(func() { _ = command.Wait() }) // The context kills it.
		e.processes = append(e.processes, command.Process)
	}
	pool := transport.NewPool(transport.TCP{})
	e.t.Cleanup(pool.Close)
	e.client = controlclient.New(pool, e.addresses)
}

func (e *experiment) getStatus() *protocol.ClusterStatus {
	status, err := e.client.GetStatus(e.t.Context())
	require.NoError(e.t, err)
	return status
}

func (e *experiment) findLeader() int {
	members := e.getStatus().Controllers
	return slices.Index(e.addresses, members[slices.IndexFunc(members, (*protocol.ControllerStatus).GetLeader)].Address)
}

// waitForStores waits until all stores and routers have found the leader.
func (e *experiment) waitForStores() {
	clustertest.WaitUntil(e.t, time.Minute, func() error {
		time.Sleep(200 * time.Millisecond)
		status := e.getStatus()
		if slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool { return store.State != protocol.StoreState_STORE_UP }) {
			return fmt.Errorf("not all of %d stores are up", len(status.Stores))
		}
		if e.groupID != 0 && int(status.RouterCount) < *routerCount {
			return fmt.Errorf("%d routers are watching", status.RouterCount)
		}
		return nil
	})
}

// measurePhase logs the duration of run and the leader's use of CPU and memory.
func (e *experiment) measurePhase(name string, run func()) {
	process, err := procfs.NewProc(e.processes[e.findLeader()].Pid)
	require.NoError(e.t, err)
	before, err := process.Stat()
	require.NoError(e.t, err)
	startTime := time.Now()
	run()
	elapsed := time.Since(startTime)
	after, err := process.Stat()
	require.NoError(e.t, err)
	e.t.Logf("%s: %v, leader %.2f cores, %d MiB", name, elapsed.Round(time.Millisecond), (after.CPUTime()-before.CPUTime())/elapsed.Seconds(), after.ResidentMemory()>>20)
}

func (e *experiment) createTable() {
	table := &protocol.Table{Database: "shop", PrimaryKeyColumnIds: []uint32{1, 2}, PartitionColumnIds: []uint32{1, 2}, NextColumnId: 3}
	for index, name := range []string{"seller_id", "order_id"} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: name, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
	}
	require.NoError(e.t, e.client.ChangeSchema(e.t.Context(), &protocol.ChangeSchemaRequest{
		Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: "shop"}}}))
	maxTablePartitionCount := min(60_000, maxPlacementCost / *storeCount)
	for createdCount := 0; createdCount < *partitionCount; createdCount += maxTablePartitionCount {
		table.Name = fmt.Sprint("orders", createdCount)
		request := &protocol.CreateTable{Table: table, PartitionCount: uint32(min(maxTablePartitionCount, *partitionCount-createdCount))}
		require.NoError(e.t, e.client.ChangeSchema(e.t.Context(), &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: request}}))
	}
	require.EqualValues(e.t, *partitionCount, e.getStatus().PartitionCount)
	e.groupID = hashvector.FirstUserGroupID
}

// startRouters starts all watchers at once. Each also pages through the whole map.
func (e *experiment) startRouters() (stop func()) {
	closers := make([]func(), *routerCount)
	var starts sync.WaitGroup
	loadSlots := make(chan struct{}, maxConcurrentLoads)
	for index := range closers {
		starts.Go(func() {
			pool, seen := transport.NewPool(transport.TCP{}), map[uint64]bool{}
			client := controlclient.New(pool, e.addresses)
			watcher, err := client.StartWatcher(e.t.Context(), controlclient.WatcherConfig{OnRoutes: func(routes []*protocol.Route) { e.recordDelays(routes, seen) }})
			if err == nil {
				err = e.loadRoutes(loadSlots)
			}
			if err != nil {
				e.t.Error(err)
			}
			closers[index] = func() {
				watcher.Close()
				pool.Close()
			}
		})
	}
	starts.Wait()
	return func() {
		for _, closeRouter := range closers {
			closeRouter()
		}
	}
}

// loadRoutes asks for what a starting router asks for, but keeps nothing.
func (e *experiment) loadRoutes(slots chan struct{}) error {
	slots <- struct{}{}
	defer func() { <-slots }()
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	directory := controlclient.NewDirectory(controlclient.New(pool, e.addresses))
	start, end := hashvector.GetGroupSpan(e.groupID)
	for {
		routes, err := directory.ListRoutes(e.t.Context(), start, end, protocol.MaxRoutePageSize)
		if err != nil || len(routes) < protocol.MaxRoutePageSize {
			return err
		}
		start = routes[len(routes)-1].Partition.End
	}
}

func (e *experiment) recordDelays(routes []*protocol.Route, seen map[uint64]bool) {
	now := time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, route := range routes {
		partitionID := route.Partition.PartitionId
		if splitTime, isChild := e.splitTimes[partitionID]; isChild && !seen[partitionID] {
			seen[partitionID] = true
			e.delays = append(e.delays, now.Sub(splitTime))
		}
	}
}

// splitRepeatedly splits a seller 16 ways twice a second, and logs how long each
// new route takes from its store to each router.
func (e *experiment) splitRepeatedly() {
	e.mu.Lock()
	e.splitTimes, e.delays = map[uint64]time.Time{}, nil
	e.mu.Unlock()
	for startTime := time.Now(); time.Since(startTime) < *phaseDuration; time.Sleep(500 * time.Millisecond) {
		hash := hashvector.HashColumn([]byte(time.Now().String()))
		prefix := hashvector.AppendHash(hashvector.AppendGroupPrefix(nil, e.groupID), hashvector.NewLayout(2), 0, hash)
		split := &protocol.ChangePartitionsRequest_SplitHotValue{SplitHotValue: &protocol.SplitHotValue{Prefix: prefix, ColumnCount: 1, PieceCount: 16}}
		require.NoError(e.t, e.client.ChangePartitions(e.t.Context(), &protocol.ChangePartitionsRequest{GroupId: e.groupID, Operation: split}))
	}
	clustertest.WaitUntil(e.t, 30*time.Second, func() error {
		e.mu.Lock()
		defer e.mu.Unlock()
		if expected := len(e.splitTimes) * *routerCount; len(e.delays) != expected {
			return fmt.Errorf("%d of %d routes were delivered", len(e.delays), expected)
		}
		e.t.Logf("%d route deliveries: %s", len(e.delays), formatPercentiles(e.delays))
		return nil
	})
}
