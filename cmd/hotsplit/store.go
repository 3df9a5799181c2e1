package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/tool/chaos"
)

const (
	defaultStoreAddress   = "127.0.0.1:7100"
	minStoreMemory        = 64 << 20
	defaultMinLogInterval = 3 * time.Millisecond
	// maxMinLogInterval keeps two intervals, a leader's and a follower's, far below a router's timeout for an attempt.
	maxMinLogInterval          = 20 * time.Millisecond
	defaultMinConfirmInterval  = 1500 * time.Microsecond
	defaultMaxConfirmRoundTrip = 500 * time.Microsecond
	// maxMinConfirmInterval keeps the three intervals for which a write can be held below maxMinLogInterval.
	maxMinConfirmInterval = 5 * time.Millisecond
	// controllerWarningInterval spaces the warnings about an unreachable controller.
	controllerWarningInterval = 10 * time.Second
)

type storeFlags struct {
	nodeFlags
	zone                string
	machine             string
	memoryBytes         byteSize
	allowsDiskFaults    bool
	leaseReads          bool
	usesDatagrams       bool
	copyRate            byteSize
	maxPollInterval     time.Duration
	minLogInterval      time.Duration
	minConfirmInterval  time.Duration
	maxConfirmRoundTrip time.Duration
}

func newStoreCommand() *cobra.Command {
	f := &storeFlags{memoryBytes: store.DefaultMemoryBytes}
	command := &cobra.Command{
		Use:   "store --data-dir DIRECTORY",
		Short: "Run a store, which holds partition replicas",
		Long: `Run a store. With an empty data directory it registers with the controllers as a
new store, and any earlier store at its address counts as lost.`,
		Example: `  hotsplit store --data-dir /var/lib/hotsplit --listen 10.0.1.1:7100 --zone a \
      --cert-dir /etc/hotsplit/certs --join 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runStore(command.Context()) },
	}
	f.addFlags(command, defaultStoreAddress)
	f.addStorageFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.zone, "zone", "", "failure `domain`; a partition's replicas go to different zones")
	flags.StringVar(&f.machine, "machine", "", "`name` shared by the stores of one machine (default: the host name)")
	flags.Var(&f.memoryBytes, "memory", "memory budget of the process; one below 256MiB can be exceeded")
	flags.Var(&f.copyRate, "copy-rate", "bytes per second at which the store receives routine moves (default 64MiB)")
	flags.BoolVar(&f.leaseReads, "lease-reads", false, "serve reads under a lease, which trusts clock rates; set it on all stores or on none")
	flags.BoolVar(&f.usesDatagrams, "datagrams", true, "accept small requests on the UDP port of --listen, which saves packets; routers use TCP where UDP does not pass")
	flags.DurationVar(&f.minLogInterval, "min-log-interval", defaultMinLogInterval, "collect the writes of connections that write seldom for this long, which saves CPU time and disk syncs")
	addPollIntervalFlag(command, &f.maxPollInterval, defaultMaxPollInterval)
	flags.DurationVar(&f.minConfirmInterval, "min-confirm-interval", defaultMinConfirmInterval, "collect the point reads of connections that send seldom for this long, which saves packets and CPU time")
	flags.DurationVar(&f.maxConfirmRoundTrip, "max-confirm-round-trip", defaultMaxConfirmRoundTrip, "collect those reads only up to this round trip between stores, since each takes a second one")
	flags.BoolVar(&f.allowsDiskFaults, chaos.DiskFaultFlag, false, `let "hotsplit chaos" throttle the disk`)
	flags.Lookup(chaos.DiskFaultFlag).Hidden = true
	command.AddCommand(newStoreAdminCommands()...)
	return command
}

func (f *storeFlags) runStore(signalContext context.Context) error {
	address, err := f.resolveAdvertiseAddress()
	if err != nil {
		return err
	}
	if f.machine == "" {
		if f.machine, err = os.Hostname(); err != nil {
			return fmt.Errorf("%w; set --machine", err)
		}
	}
	if f.minLogInterval < 0 || f.minLogInterval > maxMinLogInterval {
		return fmt.Errorf("invalid --min-log-interval %v: expected 0 to %v", f.minLogInterval, maxMinLogInterval)
	}
	if err := checkPollInterval(f.maxPollInterval); err != nil {
		return err
	}
	if f.minConfirmInterval < 0 || f.minConfirmInterval > maxMinConfirmInterval {
		return fmt.Errorf("invalid --min-confirm-interval %v: expected 0 to %v", f.minConfirmInterval, maxMinConfirmInterval)
	}
	if f.maxConfirmRoundTrip < 0 || f.maxConfirmRoundTrip > time.Second {
		return fmt.Errorf("invalid --max-confirm-round-trip %v: expected 0 to %v", f.maxConfirmRoundTrip, time.Second)
	}
	if f.memoryBytes < minStoreMemory {
		return fmt.Errorf("invalid --memory %s: expected at least 64MiB", &f.memoryBytes)
	}
	n, err := f.startNode(address)
	if err != nil {
		return err
	}
	heapBudget := getHeapBudget(int64(f.memoryBytes))
	sizer := newStoreProcessorSizer()
	cpuCount := tuneStoreRuntime(signalContext, heapBudget, sizer)
	startBusyPolling(signalContext, n.metrics)
	startCoalescing(signalContext, f.maxPollInterval, n.metrics)
	if err := (releaseCheck{n.network, n.logger, f.joinAddresses}).checkDirectory(signalContext, f.dataDirectory, f.listenAddress); err != nil {
		return ignoreCancellation(signalContext, err)
	}
	markerLocation, err := f.prepareMarkerLocation(n.logger)
	if err != nil {
		return err
	}
	// Listening comes first: registering would make a running store at this address lost.
	listener, err := n.network.Listen(f.listenAddress)
	if err != nil {
		return fmt.Errorf("invalid --listen: %w", err)
	}
	pool := transport.NewPool(n.network)
	defer pool.Close()
	ctx, stop := context.WithCancelCause(signalContext)
	defer stop(nil)
	server := transport.NewServer(n.logger)
	if f.usesDatagrams {
		if err := server.ServeDatagrams(n.network, listener.Addr()); err != nil {
			n.logger.Warn("cannot listen for datagrams; all requests use TCP", "error", err)
		}
	}
	link := &controllerLink{
		server: server, serve: sync.OnceFunc(func() { server.Serve(listener) }),
		client: controlclient.New(pool, f.joinAddresses), logger: n.logger, stop: stop, warnings: rate.Sometimes{Interval: controllerWarningInterval},
		sampleUtilization: newUtilizationSampler(), samples: rate.Sometimes{Interval: time.Second},
	}

	fileSystem := osutil.NewReleasingFS()
	if f.allowsDiskFaults {
		fileSystem = chaos.NewSlowableDisk(f.dataDirectory)
	}
	identity, err := store.Join(ctx, fileSystem, f.dataDirectory, address, link)
	if err != nil {
		return ignoreCancellation(ctx, err)
	}
	if controller.IsController(identity) {
		return fmt.Errorf("data directory %s belongs to a controller, not to a store", f.dataDirectory)
	}
	link.client.BindCluster(identity)
	running, err := store.Open(store.Config{
		Directory: f.dataDirectory, Network: n.network, Server: server, Identity: identity, Controller: link,
		GetWitnesses: link.client.GetWitnesses, MarkerLocation: markerLocation, FS: fileSystem, KeepsBallast: true,
		MinLogWriteInterval: f.minLogInterval, MinConfirmInterval: f.minConfirmInterval, MaxConfirmRoundTrip: f.maxConfirmRoundTrip,
		Zone: f.zone, Machine: f.machine, MemoryBytes: heapBudget, CPUCount: cpuCount, CPULimit: getCPUQuota(), Logger: n.logger, Metrics: n.metrics,
		SnapshotBytesPerSecond: int(f.copyRate), GetCPUUtilization: newUtilizationSampler(), Yield: sizer.newYield(), LeaseReads: f.leaseReads,
		YieldToNetwork: osutil.NewNetworkYield(), RunPreemptibly: sizer.runPreemptibly, AllocatesMemTables: true,
	})
	if err != nil {
		return err
	}
	link.client.RelayRoutes(server)
	link.serve()
	n.markStarted(address, running.IsReady)
	if err := n.serveUntilStopped(ctx, running, server); err != nil || signalContext.Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

// controllerLink is a store's controller client. It reports the machine's CPU
// utilization, logs why the controller does not answer, and stops the process if
// the store was removed from the cluster.
type controllerLink struct {
	client   *controlclient.Client
	logger   *slog.Logger
	stop     context.CancelCauseFunc
	warnings rate.Sometimes
	server   *transport.Server
	serve    func() // Starts server, once.

	// Used only by SendHeartbeat, whose calls do not overlap.
	sampleUtilization func() float64 // Nil if the platform has none.
	samples           rate.Sometimes
	utilization       float64
}

func (l *controllerLink) RegisterStore(ctx context.Context, request *protocol.RegisterStoreRequest) (*protocol.RegisterStoreResponse, error) {
	// The answer proves that the advertised address is this process's. A survey that names
	// a store means an earlier one, and an answer would count as that store's.
	transport.HandleUnary(l.server, protocol.MethodSurvey, func(_ context.Context, survey *protocol.SurveyRequest) (*protocol.SurveyResponse, error) {
		if survey.StoreId != 0 {
			return nil, errors.New("this store is not registered yet")
		}
		return &protocol.SurveyResponse{BootId: request.Nonce}, nil
	})
	l.serve()
	request.AnswersSurveys = true
	for {
		attemptContext, cancel := context.WithTimeout(ctx, controllerWarningInterval)
		response, err := l.client.RegisterStore(attemptContext, request)
		cancel()
		if !errors.Is(err, controlclient.ErrUnavailable) || ctx.Err() != nil {
			return response, err
		}
		l.logger.Warn("waiting to register", "error", err)
	}
}

func (l *controllerLink) GetMembers() []string { return l.client.GetMembers() }

func (l *controllerLink) LearnMembers(ctx context.Context, clusterID uint64, stores []*protocol.NodeAddress) {
	l.client.LearnMembers(ctx, clusterID, stores)
}

func (l *controllerLink) SendHeartbeat(ctx context.Context, request *protocol.StoreHeartbeatRequest) (*protocol.StoreHeartbeatResponse, error) {
	if l.sampleUtilization != nil {
		l.samples.Do(func() { l.utilization = l.sampleUtilization() })
	}
	request.Statistics.CpuUtilization = l.utilization
	response, err := l.client.SendHeartbeat(ctx, request)
	if sqlerror.HasCode(err, sqlerror.WrongArguments) {
		l.stop(err)
	} else if errors.Is(err, context.DeadlineExceeded) {
		l.warnings.Do(func() { l.logger.Warn("cannot send a heartbeat; serving continues", "error", err) })
	}
	return response, err
}
