package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/deterministic"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	dataDirectory = "/data"
	drainTimeout  = 5 * time.Second
	// maxFailedStarts is how often a damaged disk fails before it is replaced.
	maxFailedStarts = 3
)

// node is a machine that runs one process at a time.
type node struct {
	cluster *cluster
	name    string
	address string // Advertised.
	zone    string
	main    func(*instance) error
	disk    *simdisk.Disk
	memory  *simdisk.Disk // The tmpfs. Nil until the first start after a boot.
	// earlyDisk is a copy from the time when the node may have been a sole voter, or nil.
	earlyDisk      *simdisk.Disk
	diskFaults     simdisk.Faults
	saturatedSince time.Time // From when the process reports a fully used CPU. Zero for never.
	cpu            *resource // If not nil, the process reports its use instead.
	clockOffset    time.Duration
	onLog          func(message string) // Runs on the goroutine that logs.

	current               *instance // Nil while the process is not running.
	bootCount, startCount int
	// copiedPartitionIDs are the partitions of which a process other than the first has installed a snapshot.
	copiedPartitionIDs []uint64
	// mayFail is set from an injected disk error until the next clean start.
	mayFail bool
	// isSuperseded is set if a copy has run at its address, so that it must exit once.
	isSuperseded     bool
	isDamaged        bool
	failedStartCount int
	// maxStartTime is the highest wall time of a start, and maxUnmarkedStartTime its value when the restart marker last
	// changed. Only a process that starts before the latter can lack a process number, and exit with multiraft.ErrSuperseded.
	maxStartTime, maxUnmarkedStartTime time.Time
	lastMemory                         *simdisk.Disk // Holds the restart marker of the last start.
}

// instance is one run of a node's process.
type instance struct {
	*node
	process deterministic.Process
	host    *simnet.Host
	logger  *slog.Logger
	// stopped ends when the process should stop gracefully.
	stopped context.Context
	stop    context.CancelFunc

	hasEarlierClock bool // See node.maxUnmarkedStartTime.

	// Set once the process has started.
	isReady  func() bool
	identity *protocol.StoreIdentity // Stores only.
	store    *store.Store            // Stores only.
	router   *router                 // Routers only.
}

// service is a store or a controller.
type service interface {
	IsReady() bool
	Failed() <-chan error
	Drain(context.Context)
	Close() error
}

func (n *node) getTime() time.Time {
	if n.clockOffset != 0 {
		n.cluster.wrongClocks.addReading(n.clockOffset)
	}
	return time.Now().Add(n.clockOffset)
}

func (n *node) getCPUTime() time.Duration {
	if n.cpu != nil {
		return n.cpu.busyTime
	}
	if n.saturatedSince.IsZero() {
		return time.Duration(n.cluster.options.usedCoreCount * float64(time.Since(time.Unix(0, 0))))
	}
	return time.Since(n.saturatedSince)
}

func (n *node) setDiskFaults(faults simdisk.Faults) {
	n.diskFaults = faults
	n.disk.SetFaults(faults)
	n.mayFail = n.mayFail || faults.IsFull || faults.SyncErrorRate > 0 || faults.ShouldFailSync != nil
}

func (n *node) replaceDisk(disk *simdisk.Disk) {
	n.disk = disk
	n.setDiskFaults(n.diskFaults)
}

func (n *node) getMarkerLocation() restartmarker.Location {
	if n.memory == nil {
		n.memory = simdisk.New()
		n.bootCount++
	}
	n.lastMemory = n.memory
	return restartmarker.Location{FS: n.memory, Directory: "/"}
}

// start does nothing if the process is running.
func (n *node) start() {
	if n.current != nil {
		return
	}
	logf("start %s", n.name)
	n.startCount++
	n.mayFail = false
	n.setDiskFaults(n.diskFaults)
	i := &instance{node: n, host: n.cluster.network.NewHost(n.name), logger: n.newLogger()}
	i.stopped, i.stop = context.WithCancel(context.Background())
	n.current = i
	if n.memory != n.lastMemory {
		n.maxUnmarkedStartTime = n.maxStartTime
	}
	startTime := time.Now().Add(n.clockOffset)
	i.hasEarlierClock = startTime.Before(n.maxUnmarkedStartTime)
	if startTime.After(n.maxStartTime) {
		n.maxStartTime = startTime
	}
	exited := make(chan error, 1)
	// Pebble panics when it cannot write its manifest, or fails in the middle of Open.
	i.process.HandlePanic = func(value any) bool {
		err := fmt.Errorf("panic: %v", value)
		isDiskError := strings.Contains(err.Error(), syscall.EIO.Error()) || strings.Contains(err.Error(), syscall.ENOSPC.Error())
		isExpected := n.mayFail && (isDiskError || i.isReady == nil)
		if isExpected {
			signalExit(exited, err)
		}
		return isExpected
	}
	i.process.Go(func() { signalExit(exited, n.main(i)) })
	go func() { i.handleExit(<-exited) }()
}

func signalExit(exited chan error, err error) {
	select {
	case exited <- err:
	default:
	}
}

// handleExit acts as the node's supervisor.
func (i *instance) handleExit(err error) {
	if i.current != i {
		return
	}
	i.kill()
	if err == nil || i.stopped.Err() != nil && errors.Is(err, context.Canceled) {
		return
	}
	if !i.mayFail && !i.isDamaged && (!i.isSuperseded && !i.hasEarlierClock || !errors.Is(err, multiraft.ErrSuperseded)) {
		failf("%s exited without an injected disk fault: %v", i.name, err)
	}
	logf("%s exited: %v", i.name, err)
	i.cluster.counts["exits"]++
	if i.isDamaged && !i.mayFail && i.isReady == nil {
		if i.failedStartCount++; i.failedStartCount == maxFailedStarts {
			logf("replace the damaged disk of %s", i.name)
			i.cluster.counts["unusable-disks"]++
			i.replaceDisk(simdisk.New())
		}
	}
	time.Sleep(200*time.Millisecond + rand.N(time.Second))
	i.start()
}

// kill is SIGKILL: unsynced writes stay in the page cache.
func (n *node) kill() {
	if i := n.current; i != nil {
		logf("kill %s", n.name)
		n.current = nil
		i.process.Kill()
		i.host.Close()
	}
}

// cutPower drops all or some unsynced writes. Peers hear nothing until restore is called.
func (n *node) cutPower() (restore func()) { return n.cutPowerKeeping(drawSurvivalRate()) }

func drawSurvivalRate() float64 { return chooseOne(0, 0, 0.5, 0.9) }

func (n *node) cutPowerKeeping(survivalRate float64) (restore func()) {
	logf("cut the power of %s", n.name)
	heal := n.cluster.isolate(n)
	n.kill()
	n.replaceDisk(n.disk.CloneAfterPowerLoss(survivalRate))
	n.memory = nil
	return func() {
		heal()
		n.start()
	}
}

// stopGracefully is SIGTERM. It waits for the process to exit.
func (n *node) stopGracefully() {
	i := n.current
	if i == nil {
		return
	}
	logf("stop %s", n.name)
	i.stop()
	waitUntil("stop "+n.name, time.Minute, func() error {
		if n.current == i {
			return errors.New("the process is still running")
		}
		return nil
	})
}

func (n *node) pause() (resume func()) {
	i := n.current
	if i == nil {
		return func() {}
	}
	logf("pause %s", n.name)
	i.process.Pause()
	return func() {
		logf("resume %s", n.name)
		i.process.Resume()
	}
}

func (n *node) newLogger() *slog.Logger {
	reportsCopy := false // Of the record being logged.
	visitAttribute := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.StringValue(formatTime(time.Now()))
		} else if attribute.Key == slog.MessageKey && n.onLog != nil {
			n.onLog(attribute.Value.String())
		}
		if attribute.Key == slog.MessageKey {
			reportsCopy = attribute.Value.String() == "installed snapshot" && n.startCount > 1
		} else if reportsCopy && attribute.Key == "partition" {
			n.copiedPartitionIDs = append(n.copiedPartitionIDs, attribute.Value.Uint64())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: visitAttribute})).With("node", n.name)
}

// holdAtLog is a failpoint: it blocks the next goroutine of n that logs message, until release.
func (n *node) holdAtLog(message string) (waitUntilHeld, release func()) {
	isHeld, released := false, make(chan struct{})
	n.onLog = func(logged string) {
		if logged == message {
			n.onLog, isHeld = nil, true
			<-released
		}
	}
	return func() { waitFor(fmt.Sprintf("hold %s at %q", n.name, message), func() bool { return isHeld }) }, func() { close(released) }
}

func runController(i *instance) error {
	server := transport.NewServer(i.logger)
	running, err := controller.Open(controller.Config{
		FS: i.disk, Directory: dataDirectory, Network: i.host, Server: server, Address: i.address,
		MarkerLocation:   i.getMarkerLocation(),
		InitialAddresses: i.cluster.listControllerAddresses(), Settings: i.cluster.options.settings, Now: i.getTime, Logger: i.logger,
	})
	if err != nil {
		return err
	}
	return i.serve(running, server)
}

func runStore(i *instance) (err error) {
	client := controlclient.New(transport.NewPool(i.host), i.cluster.listControllerAddresses())
	if i.identity, err = store.Join(i.stopped, i.disk, dataDirectory, i.address, client); err != nil {
		return err
	}
	client.BindCluster(i.identity)
	config := i.cluster.options.storeConfig
	config.FS, config.Directory, config.Network, config.Server = i.disk, dataDirectory, i.host, transport.NewServer(i.logger)
	client.RelayRoutes(config.Server)
	config.Identity, config.Controller, config.Zone, config.Machine = i.identity, client, i.zone, i.name
	config.GetWitnesses, config.MarkerLocation = client.GetWitnesses, i.getMarkerLocation()
	config.Now, config.GetCPUTime, config.Logger = i.getTime, i.getCPUTime, i.logger
	config.OpenBucket = func(string) (archive.Bucket, error) { return i.cluster.archiveBucket, nil }
	config.OnChanges = func(set *statemachine.ChangeSet) {
		if commits := i.cluster.commits; commits != nil {
			commits.recordChanges(set)
		}
	}
	if config.GetCPUUtilization == nil {
		config.GetCPUUtilization = func() float64 {
			if i.cpu != nil {
				return i.cpu.sampleUtilization()
			}
			return min(float64(i.getCPUTime()), 1)
		}
	}
	if i.store, err = store.Open(config); err != nil {
		return err
	}
	return i.serve(i.store, config.Server)
}

func (i *instance) serve(running service, server *transport.Server) error {
	listener, err := i.host.Listen(getAddress(i.name))
	if err != nil {
		return err
	}
	if i.cluster.options.usesDatagrams {
		if err := server.ServeDatagrams(i.host, listener.Addr()); err != nil {
			return err
		}
	}
	server.Serve(listener)
	i.isReady = running.IsReady
	select {
	case err := <-running.Failed():
		return err
	case <-i.stopped.Done():
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	running.Drain(ctx)
	defer server.Close()
	return running.Close()
}

func runRouter(i *instance) error {
	pool := transport.NewPool(i.host)
	control := controlclient.New(pool, i.cluster.listControllerAddresses())
	r := &router{instance: i, client: txn.NewClient(kvclient.Config{Pool: pool, Directory: controlclient.NewDirectory(control), Now: i.getTime, Logger: i.logger})}
	if configure := i.cluster.options.configureClient; configure != nil {
		configure(r.client)
	}
	watcherConfig := controlclient.WatcherConfig{OnCatalog: r.client.UpdateClusterVersion, Logger: i.logger}
	// The first router loads no map and gets no route updates, so it misses every
	// route once, and every change leaves it stale.
	isStale := i.node == i.cluster.routers[0]
	if !isStale {
		watcherConfig.OnRoutes = r.client.UpdateRoutes
	}
	var err error
	if r.watcher, err = control.StartWatcher(i.stopped, watcherConfig); err != nil {
		return err
	}
	if !isStale {
		if err := r.client.LoadRoutes(i.stopped); err != nil {
			return err
		}
	}
	i.router, i.isReady = r, func() bool { return true }
	if slices.Contains(i.cluster.routers, i.node) {
		i.cluster.workloads.startClients(r)
	}
	if i.cluster.options.reportsLatencies {
		r.reportLatencies(control)
	}
	<-i.stopped.Done()
	r.client.Close()
	return nil
}
