// Package router assembles a SQL node: the MySQL protocol server, the cached
// plans, the SQL engine and the clients of the stores and the controller.
//
// A router has no durable state. It needs the controller to start; afterwards it
// keeps serving reads and writes without it.
package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/fastpath"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// DefaultSpillBytes is the default of Config.SpillBytes.
const DefaultSpillBytes = 16 << 30

// Config configures a Router. Listener, Network and Controllers are required.
type Config struct {
	// Listener accepts SQL clients. Open takes ownership of it.
	Listener net.Listener
	// Network reaches the stores and the controllers.
	Network     transport.Network
	Controllers []string

	// TLS is offered to SQL clients if it is not nil.
	TLS *tls.Config
	// RequireTLS refuses SQL clients that do not start TLS.
	RequireTLS bool
	// RootPassword is the initial password of root. If it is empty, root can log
	// in from loopback only.
	RootPassword string
	// AllowsRemoteRoot lets root without a password log in from any host.
	AllowsRemoteRoot bool
	// RequiresRootPassword refuses to serve a stored root account that has no password.
	RequiresRootPassword bool
	// MaxConnections limits SQL clients; zero means mysqlserver.DefaultMaxConnections.
	MaxConnections int
	// MemoryBytes limits what statements, results and open transactions hold together; zero means 1 GiB.
	MemoryBytes int64
	// SpillBytes limits the temporary files of all statements; zero means DefaultSpillBytes.
	SpillBytes int64
	// CPU configures the scheduling of costly statements.
	CPU cpushare.Config

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Router serves SQL clients.
type Router struct {
	server     *mysqlserver.Server
	metrics    *metrics
	pool       *transport.Pool
	kv         *txn.Client
	controller *controlclient.Client
	// closers stop the components, in the order in which these were started.
	closers []func()
}

// Open loads the catalog and the partition map, for which it waits until ctx ends,
// and starts serving.
func Open(ctx context.Context, config Config) (_ *Router, err error) {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	r := &Router{}
	defer func() {
		if err != nil {
			config.Listener.Close()
			r.Close()
		}
	}()
	if config.RequireTLS && config.TLS == nil {
		return nil, errors.New("open router: TLS is required of SQL clients, but no certificate is configured")
	}
	if limit := 1 << protocol.ConnectionCounterBits; config.MaxConnections > limit {
		return nil, fmt.Errorf("open router: a limit of %d connections exceeds %d", config.MaxConnections, limit)
	}
	stopRefusing := mysqlserver.RefuseClients(config.Listener, startupRefusalDelay, errStarting)
	defer stopRefusing()
	pool := transport.NewPool(config.Network)
	r.closers = append(r.closers, pool.Close)
	registerDatagramMetrics(config.Metrics, pool)
	controller := controlclient.New(pool, config.Controllers)
	memoryBytes := cmp.Or(config.MemoryBytes, 1<<30)
	memory := memorybudget.New(memoryBytes)
	kv := txn.NewClient(kvclient.Config{
		Pool: pool, Directory: controlclient.NewDirectory(controller), Logger: logger, Metrics: config.Metrics,
		Memory: memory, ListMemory: memorybudget.New(memoryBytes / 4),
	})
	r.closers = append(r.closers, kv.Close)
	r.pool, r.kv, r.controller = pool, kv, controller
	enforcer := newAccountsEnforcer()
	watcher, err := controller.StartWatcher(ctx, controlclient.WatcherConfig{
		OnRoutes: kv.UpdateRoutes, OnCatalog: kv.UpdateClusterVersion, Logger: logger,
		AfterCatalog: enforcer.notifyChange, BeforeWatch: enforcer.enforceBeforeWatch, ListStores: kv.ListStores,
	})
	if err != nil {
		return nil, fmt.Errorf("open router: load the catalog from %v: %w", config.Controllers, err)
	}
	r.closers = append(r.closers, watcher.Close)
	kv.Config.RefreshCatalog = watcher.Refresh
	if err := kv.LoadRoutes(ctx); err != nil {
		return nil, fmt.Errorf("open router: load the partition map from %v: %w", config.Controllers, err)
	}
	cpu := cpushare.NewScheduler(config.CPU)
	cpu.RegisterMetrics(config.Metrics)
	spillQuota := spill.NewQuota(cmp.Or(config.SpillBytes, DefaultSpillBytes))
	engine, err := sqlengine.New(ctx, sqlengine.Config{
		Address: getReportedAddress(config.Listener),
		KV:      kv, Controller: controller, Watcher: watcher, Logger: logger, RootPassword: config.RootPassword,
		AllowsRemoteRoot: config.AllowsRemoteRoot, RequiresRootPassword: config.RequiresRootPassword, CPU: cpu, SpillQuota: spillQuota,
	})
	if err != nil {
		return nil, fmt.Errorf("open router: %w", err)
	}
	enforcer.start(engine, pool, watcher)
	r.closers = append(r.closers, enforcer.close)
	kills := startKillListener(ctx, controller, engine)
	r.closers = append(r.closers, kills.close)
	plans := fastpath.NewCache(engine, kv, watcher)
	r.metrics = newMetrics()
	r.closers = append(r.closers, startControllerReports(r.metrics, engine.CountRunningStatements, getReportedAddress(config.Listener), r.NewControlClient(), kv.Client))
	stopRefusing()
	started := make(chan struct{})
	defer close(started)
	shedder := admission.NewShedder(func() int { return runtime.GOMAXPROCS(0) }, func() {
		<-started
		r.server.WaitForReadyWork()
	})
	r.server = mysqlserver.Start(config.Listener, mysqlserver.Config{
		Handler:        &handler{engine: engine, plans: plans, metrics: r.metrics, shedder: shedder},
		ServerVersion:  sqlengine.ServerVersion,
		Logger:         logger,
		TLS:            config.TLS,
		RequireTLS:     config.RequireTLS,
		MaxConnections: config.MaxConnections,
		Memory:         memory,
		MaxPacketBytes: sqlengine.MaxPacketBytes,

		NewConnectionID: kills.newConnectionID,
	})
	r.closers = append(r.closers, r.server.Close)
	if config.Metrics != nil {
		r.metrics.register(config.Metrics, r.server.GetConnectionCount, plans.GetPlanCount, engine.GetPlanReuseCount, memory, spillQuota)
	}
	return r, nil
}

// NewControlClient returns a client of the router's controllers, whose timeouts do not
// make the router's other calls look for a new leader.
func (r *Router) NewControlClient() *controlclient.Client {
	return controlclient.NewFollower(r.pool, r.controller.GetAddresses)
}

// CheckReady returns an error once the router no longer accepts clients, and while its
// cluster seems to have been replaced by another.
func (r *Router) CheckReady() error {
	if r.server.IsDraining() {
		return errors.New("router is shutting down")
	}
	if r.controller.HasForeignController() && !r.kv.IsAnyStoreReachable() {
		return errors.New("the controllers belong to another cluster, and no store of the router's cluster answers")
	}
	return nil
}

// Drain stops accepting clients and waits, until ctx ends, for the running
// statements and open transactions. Call Close afterwards.
func (r *Router) Drain(ctx context.Context) {
	r.server.Drain(ctx)
}

// Close disconnects all clients and stops the router's goroutines.
func (r *Router) Close() error {
	for _, closeComponent := range slices.Backward(r.closers) {
		closeComponent()
	}
	r.closers = nil
	return nil
}
