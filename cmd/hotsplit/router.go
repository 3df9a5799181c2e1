package main

import (
	"fmt"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/adminhttp"
	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/control/dashboard"
	"github.com/hotsplit/hotsplit/internal/sql/router"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

type routerFlags struct {
	nodeFlags
	maxConnectionCount int
	isPlaintextAllowed bool
	memoryBytes        byteSize
	spillBytes         byteSize
	maxPollInterval    time.Duration
}

func newRouterCommand() *cobra.Command {
	f := &routerFlags{memoryBytes: defaultRouterMemory, spillBytes: router.DefaultSpillBytes}
	command := &cobra.Command{
		Use:   "router",
		Short: "Run a router, which serves the MySQL protocol",
		Long: `Run a router. It has no data of its own. $HOTSPLIT_ROOT_PASSWORD sets the initial
password of root. Off loopback that password is required, and SQL clients must use
TLS, unless --insecure is set: then anyone can log in as a root without a password.`,
		Example: "  hotsplit router --cert-dir /etc/hotsplit/certs --join 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runRouter(command) },
	}
	f.addFlags(command, fmt.Sprintf("127.0.0.1:%d", cluster.DefaultSQLPort))
	command.Flags().Var((*positiveCount)(&f.maxConnectionCount), "max-connections", "limit on SQL clients")
	command.Flags().Var(&f.memoryBytes, "memory", "memory budget of the process")
	command.Flags().Var(&f.spillBytes, "spill-limit", "limit on the files of large sorts, groups and joins in $TMPDIR")
	command.Flags().BoolVar(&f.isPlaintextAllowed, "allow-plaintext-sql", false, "accept SQL clients without TLS off loopback")
	// At 1,000 requests/s, 1.3 ms saves a router about 15% of its CPU time. It is off because each statement then waits up to twice: 1 ms
	// more for a read, 3.5 ms for an order. Turn it on if the routers' CPUs are scarce and latency is not. See journal/wake-ups.md.
	addPollIntervalFlag(command, &f.maxPollInterval, 0)
	return command
}

func (f *routerFlags) runRouter(command *cobra.Command) error {
	if f.memoryBytes < minRouterMemory {
		return fmt.Errorf("invalid --memory %s: expected at least %dMiB", &f.memoryBytes, minRouterMemory>>20)
	}
	if err := checkPollInterval(f.maxPollInterval); err != nil {
		return err
	}
	n, err := f.startNode("")
	if err != nil {
		return err
	}
	rootPassword, isProtected := os.Getenv("HOTSPLIT_ROOT_PASSWORD"), !f.isInsecure && !adminhttp.IsLoopback(f.listenAddress)
	if isProtected && rootPassword == "" {
		return fmt.Errorf("address %s is not on loopback: set $HOTSPLIT_ROOT_PASSWORD, or --insecure on a trusted network", f.listenAddress)
	}
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return fmt.Errorf("invalid --listen: %w", err)
	}
	ctx := command.Context()
	sizer := newProcessorSizer(routerLongWorkProcessorCount)
	cpu := cpushare.Config{CPULimit: min(float64(runtime.GOMAXPROCS(0)), float64(runtime.NumCPU()), getCPUQuota()), Yield: sizer.newYield()}
	go adaptRouterRuntime(ctx, sizer)
	startBusyPolling(ctx, n.metrics)
	startCoalescing(ctx, f.maxPollInterval, n.metrics)
	n.logger.Info("loading the catalog and the partition map", "controllers", f.joinAddresses)
	if err := (releaseCheck{n.network, n.logger, f.joinAddresses}).checkSeeds(ctx); err != nil {
		return err
	}
	running, err := router.Open(ctx, router.Config{
		Listener: listener, Network: n.network, Controllers: f.joinAddresses,
		TLS: n.network.TLS, RequireTLS: isProtected && !f.isPlaintextAllowed, RequiresRootPassword: isProtected,
		RootPassword: rootPassword, AllowsRemoteRoot: f.isInsecure, MaxConnections: f.maxConnectionCount,
		SpillBytes: int64(f.spillBytes), MemoryBytes: limitRouterMemory(int64(f.memoryBytes)), CPU: cpu, Logger: n.logger, Metrics: n.metrics,
	})
	if err != nil {
		return ignoreCancellation(ctx, err)
	}
	go running.ReleaseMemoryWhenIdle(ctx)
	dashboard.Register(n.mux, running.NewControlClient())
	n.markStarted(listener.Addr().String(), func() bool { return running.CheckReady() == nil })
	<-ctx.Done()
	n.drain(running.Drain)
	return running.Close()
}
