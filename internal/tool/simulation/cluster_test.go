package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/check"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/deterministic"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	// recoveryTimeout is how long the cluster may take to become healthy once the faults end.
	recoveryTimeout = 2 * time.Minute
	callTimeout     = 5 * time.Second
)

type clusterOptions struct {
	// checksTimestamps adds the workloads with barriers and reads of the past. They pause the stores and
	// make them write their logs, which would disturb the scripts that measure latencies or count records.
	checksTimestamps bool
	// defersIncrements sends the counters' writes through a sqlConnection.
	defersIncrements bool
	// configureClient, unless nil, precedes the first request of each router.
	configureClient func(*txn.Client)

	controllerCount, storeCount, routerCount, zoneCount int
	partitionCount                                      uint32
	settings                                            *protocol.ClusterSettings
	storeConfig                                         store.Config // Only the tuning fields are read.
	syncDelay                                           time.Duration
	reportsLatencies                                    bool    // Routers report the stores' response times.
	usesDatagrams                                       bool    // Small requests on sparse connections travel as datagrams.
	segmentBytes                                        int     // Of the change feed. Zero draws a size.
	usedCoreCount                                       float64 // What a store reports unless it is saturated. The planner takes zero for unknown.
}

// newDefaultOptions makes flushes, log truncation and snapshots happen after
// kilobytes instead of gigabytes.
func newDefaultOptions() clusterOptions {
	return clusterOptions{
		controllerCount: 3, storeCount: 3, routerCount: 3, partitionCount: 1, syncDelay: 200 * time.Microsecond,
		settings: &protocol.ClusterSettings{ReplicationFactor: 3, AutoSplitDisabled: true},
		storeConfig: store.Config{
			MemoryBytes: 3 << 20, LogSegmentBytes: 32 << 10, LogFlushBytes: 32 << 10,
			LogRetentionBytes: 1 << 10, CatchUpRetentionBytes: 256 << 10, SnapshotChunkBytes: 2 << 10,
			MinLogWriteInterval: 3 * time.Millisecond, MinConfirmInterval: 1500 * time.Microsecond, MaxConfirmRoundTrip: 500 * time.Microsecond,
		},
	}
}

type cluster struct {
	options                      clusterOptions
	network                      *simnet.Network
	controllers, stores, routers []*node
	workloads                    *workloads
	schema                       *rowcodec.Schema // The first version of the orders table.
	elections                    *electionMonitor
	commits                      *commitMonitor // Nil in a run that measures its heap.
	archiveBucket                *memoryBucket  // Set by startFeed.
	// counts tallies what happened, so that tests can require that it did.
	counts map[string]int
	// hadWrongClock is set once timestamps need not match the simulated time.
	hadWrongClock bool
	wrongClocks   wrongClocks
	// intercept, if set, may take frames off the network.
	intercept  simnet.Interceptor
	isLost     func(simnet.Frame) bool // See dropPackets.
	verifyMore func()                  // If set, it runs once the clients have stopped.

	// The operator's host is never faulty.
	pool    *transport.Pool
	control *controlclient.Client
}

func getAddress(nodeName string) string { return nodeName + ":7000" }

// startCluster returns a healthy cluster with the workloads' tables and rows,
// whose clients are not yet running.
func startCluster(options clusterOptions) *cluster {
	c := &cluster{options: options, network: simnet.New(), counts: map[string]int{}, elections: newElectionMonitor(), commits: newCommitMonitor()}
	c.workloads, logStateAtTimeout = newWorkloads(c), c.logState
	c.elections.allowsOmittedWrites = options.settings.LogVoterMode != protocol.LogVoterMode_LOG_VOTER_NONE
	c.network.SetInterceptor(c.observeFrame)
	if options.usesDatagrams {
		c.network.EnableDatagrams()
	}
	c.controllers = c.createNodes("controller", options.controllerCount, runController)
	c.stores = c.createNodes("store", options.storeCount, runStore)
	c.routers = c.createNodes("router", options.routerCount, runRouter)
	c.pool = transport.NewPool(c.network.NewHost("operator"))
	c.control = controlclient.New(c.pool, c.listControllerAddresses())
	for _, n := range c.controllers {
		n.start()
	}
	go c.controllers[0].copyDiskWithin(formationPeriod)
	for _, n := range c.stores { // One at a time, so that store N has id N.
		n.start()
		waitUntil("start "+n.name, recoveryTimeout, n.checkReady)
	}
	waitUntil("start the cluster", recoveryTimeout, c.checkHealth)
	c.createTables()
	for _, n := range c.routers {
		n.start()
	}
	for _, n := range c.routers {
		waitUntil("start "+n.name, recoveryTimeout, n.checkReady)
	}
	c.schema = c.routers[0].current.router.getSchema("orders")
	c.workloads.loadRows(c.routers[0].current.router)
	return c
}

func (c *cluster) createNodes(role string, count int, main func(*instance) error) (nodes []*node) {
	for index := range count {
		n := c.createNode(fmt.Sprintf("%s%d", role, index+1), main)
		if c.options.zoneCount > 0 {
			n.zone = fmt.Sprintf("zone%d", index%c.options.zoneCount)
		}
		nodes = append(nodes, n)
	}
	return nodes
}

func (c *cluster) createNode(name string, main func(*instance) error) *node {
	return &node{cluster: c, name: name, address: getAddress(name), main: main, disk: simdisk.New(), diskFaults: simdisk.Faults{SyncDelay: c.options.syncDelay}}
}

func (c *cluster) listControllerAddresses() (addresses []string) {
	for _, n := range c.controllers {
		addresses = append(addresses, n.address)
	}
	return addresses
}

func (c *cluster) listServers() []*node { return slices.Concat(c.controllers, c.stores) }
func (c *cluster) listNodes() []*node   { return slices.Concat(c.controllers, c.stores, c.routers) }

func listNames(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return names
}

func chooseOne[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

// cutOneWay stops the traffic from sources to destinations.
func (c *cluster) cutOneWay(sources, destinations []*node) (heal func()) {
	description := fmt.Sprintf("%v -> %v", listNames(sources), listNames(destinations))
	logf("cut %s", description)
	healLinks := c.network.Cut(listNames(sources), listNames(destinations))
	return func() {
		logf("heal %s", description)
		healLinks()
	}
}

func (c *cluster) cut(left, right []*node) (heal func()) {
	return combineFunctions(c.cutOneWay(left, right), c.cutOneWay(right, left))
}

func (c *cluster) isolate(n *node) (heal func()) {
	names, others := []string{n.name}, append(listNames(c.listNodes()), "operator")
	return combineFunctions(c.network.Cut(names, others), c.network.Cut(others, names))
}

func combineFunctions(functions ...func()) func() {
	return func() {
		for _, function := range functions {
			function()
		}
	}
}

func (c *cluster) observeFrame(frame simnet.Frame) bool {
	if frame.Method == protocol.MethodSnapshot && frame.Kind == transport.KindResponse {
		c.counts["snapshot-chunks"]++
	}
	if frame.Method == protocol.MethodRaft {
		batch := decodePayload[protocol.RaftBatch](frame)
		if *tracedPartition != 0 {
			deterministic.RunUnobserved(func() { traceRaftBatch(frame, batch) })
		}
		c.elections.checkBatch(batch)
	}
	if c.isLost != nil && c.isLost(frame) {
		frame.StallConnection(retransmissionTimeout)
	}
	return c.intercept != nil && c.intercept(frame)
}

func (n *node) checkReady() error {
	if i := n.current; i == nil || i.isReady == nil || !i.isReady() {
		return fmt.Errorf("%s is not ready", n.name)
	}
	return nil
}

func newCallContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), callTimeout)
}

// checkHealth is checkReplication, and requires that no job is running.
func (c *cluster) checkHealth() error { return c.checkStatus(false) }

// checkReplication requires every server to be up and every partition to be fully replicated.
func (c *cluster) checkReplication() error { return c.checkStatus(true) }

func (c *cluster) checkStatus(areJobsAllowed bool) error {
	var errs []error
	for _, n := range c.listServers() {
		errs = append(errs, n.checkReady())
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	ctx, cancel := newCallContext()
	defer cancel()
	status, err := c.control.GetStatus(ctx)
	if err != nil {
		return err
	}
	upCount := 0
	for _, s := range status.Stores {
		if s.State == protocol.StoreState_STORE_UP && s.Statistics != nil {
			upCount++
		}
	}
	if upCount != len(c.stores) || len(status.Controllers) != len(c.controllers) || status.UnderReplicatedCount+status.UnavailableCount > 0 || len(status.Jobs) > 0 && !areJobsAllowed {
		return fmt.Errorf("%d stores are up, %d controllers are members, %d partitions are under-replicated and %d unavailable; jobs %q, operators %v",
			upCount, len(status.Controllers), status.UnderReplicatedCount, status.UnavailableCount, status.Jobs, status.Operators)
	}
	return nil
}

// verifyAndReport ends a run whose faults are over. The cluster must recover
// unattended, serve every workload again, and hold exactly the expected rows.
func (c *cluster) verifyAndReport() {
	logf("verify")
	c.intercept = nil
	waitUntil("recover", recoveryTimeout, c.checkHealth)
	c.workloads.requireProgress()
	c.workloads.stop()
	r := chooseOne(c.routers...).current.router
	if c.workloads.verify(r); c.commits != nil {
		c.commits.verifyReplay(r)
	}
	if c.verifyMore != nil {
		c.verifyMore()
	}
	waitUntil("check the cluster", recoveryTimeout, c.checkReplicas)
	c.countEvents()

	var summary []string
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		summary = append(summary, fmt.Sprintf("%s=%d", name, c.counts[name]))
	}
	fmt.Printf("trace:%016x %s\n", c.network.GetTraceHash(), strings.Join(summary, " "))
}

// checkReplicas may have to be repeated, because it can be the first reader of a
// damaged file. Unequal checksums fail at once.
func (c *cluster) checkReplicas() error {
	if err := c.checkHealth(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	report, err := check.CheckCluster(ctx, check.Config{Pool: c.pool, Controller: c.control})
	if err != nil || len(report.Problems) == 0 {
		return err
	}
	problems := strings.Join(report.Problems, "\n")
	if strings.Contains(problems, "replicas differ") {
		failf("%s", problems)
	}
	return errors.New(problems)
}

func (c *cluster) countEvents() {
	waitUntil("list the events", recoveryTimeout, func() error {
		ctx, cancel := newCallContext()
		defer cancel()
		events, err := c.control.ListEvents(ctx, &protocol.ListEventsRequest{})
		for _, event := range events {
			if event.Error == "" {
				c.counts["event-"+event.Kind]++
			}
		}
		return err
	})
}
