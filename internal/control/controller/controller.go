// Package controller runs one member of the controller group, which keeps the
// catalog, the store membership and the partition directory, and executes the
// planner's splits, merges and moves.
//
// A controller is a store that hosts only partition 1, plus a service that runs
// on that partition's leader. The service loads its state at the start of each
// term and persists changes through writes that are valid only in that term,
// so a deposed leader changes nothing. It is off the data path: routers and
// stores keep serving without it.
//
// The main types, and what they own:
//   - service, leaderTerm, clusterState: the parts of one term; its goroutines and record I/O; the shared memory, changed by commitUpdate.
//   - scheduler, operatorRunner, jobRunner: planning rounds; splits, merges and moves; requested changes (schemaJob, manualJob).
//   - storeHandler, membership, upgrader, monitor: heartbeats and store records; the controller group; the cluster version; status and load history.
package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
	"github.com/hotsplit/hotsplit/internal/kv/store"
)

const (
	storeMemoryBytes       = 128 << 20
	leadershipPollInterval = 20 * time.Millisecond
	retryInterval          = 100 * time.Millisecond
	// Each schema change logs the whole catalog, and on a full disk no segment can grow.
	defaultInitialLogSegmentBytes = 4 << 20
)

// Config configures one controller.
type Config struct {
	FS        vfs.FS
	Directory string
	Network   transport.Network
	// Server receives the controller's handlers. The caller serves it, before
	// or after Open, and closes it.
	Server *transport.Server
	// Address is the advertised address, fixed for the life of Directory.
	Address string
	// InitialAddresses lists the founding controllers, in the same order on
	// each of them. A controller that is not listed joins their group.
	InitialAddresses []string
	// MarkerLocation and KeepsBallast are as in store.Config. KeepsBallast implies KeepsSpareFiles.
	MarkerLocation restartmarker.Location
	KeepsBallast   bool
	// InitialLogSegmentBytes is as in store.Config. With KeepsBallast, 0 selects defaultInitialLogSegmentBytes.
	InitialLogSegmentBytes int64
	// Settings apply when the cluster is created. Zero fields take defaults.
	Settings *protocol.ClusterSettings
	Now      func() time.Time
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Controller is one member of the controller group.
type Controller struct {
	config  Config
	pool    *transport.Pool
	client  *controlclient.Client
	metrics *metrics
	standby standby

	identity atomic.Pointer[protocol.StoreIdentity] // Nil while the directory is empty.
	store    atomic.Pointer[store.Store]            // Nil until identity is set.
	service  atomic.Pointer[service]                // Nil unless this controller leads.
	// hasJoined is set once a leader has confirmed that this controller votes. Until
	// then the local descriptor may be from before a demotion.
	hasJoined       atomic.Bool
	witnessWarnings rate.Sometimes
	requests        requestCounts
	// outboundHandoverTimes holds, by controller id, the time.Time of the last tryOutboundHandover.
	outboundHandoverTimes sync.Map

	failed    chan error
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
}

// Open starts a controller. It does not wait for the other members.
func Open(config Config) (*Controller, error) {
	if err := completeConfig(&config); err != nil {
		return nil, err
	}
	identity, err := store.LoadIdentity(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	// With an identity, the store decides whether its files can be salvaged.
	if identity == nil && slices.Equal(config.InitialAddresses, []string{config.Address}) && store.HasDamagedFiles(config.FS, config.Directory) {
		return nil, fmt.Errorf("data directory %s is corrupt, and --join lists no other controller to rebuild it from: %w",
			config.Directory, store.ErrSoleCopyDamaged)
	}
	c := &Controller{config: config, failed: make(chan error, 1), pool: transport.NewPool(config.Network)}
	c.client = controlclient.New(c.pool, config.InitialAddresses)
	c.standby = standby{controller: c, lock: make(semaphore, 1)}
	c.standby.restartDelay()
	c.witnessWarnings.Interval = bootstrapLogInterval
	if identity != nil {
		if !IsController(identity) {
			return nil, fmt.Errorf("data directory %s belongs to store %d, not to a controller", config.Directory, identity.StoreId)
		}
		if identity.Address != config.Address {
			return nil, fmt.Errorf("data directory %s belongs to address %s, not %s; a controller keeps its address", config.Directory, identity.Address, config.Address)
		}
		if err := c.openStore(identity); err != nil {
			c.pool.Close()
			return nil, err
		}
	}
	c.metrics = newMetrics(config.Metrics, c)
	c.registerHandlers()

	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	c.waitGroup.Go(func() { c.reportFailure(ctx, c.runMember(ctx)) })
	return c, nil
}

func completeConfig(config *Config) (err error) {
	if len(config.InitialAddresses) == 0 {
		config.InitialAddresses = []string{config.Address}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(config.InitialAddresses)))) != len(config.InitialAddresses) {
		return fmt.Errorf("initial controller addresses %v contain a duplicate", config.InitialAddresses)
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Settings, err = completeSettings(config.Settings)
	return err
}

func (c *Controller) openStore(identity *protocol.StoreIdentity) error {
	initialLogSegmentBytes := c.config.InitialLogSegmentBytes
	if c.config.KeepsBallast && initialLogSegmentBytes == 0 {
		initialLogSegmentBytes = defaultInitialLogSegmentBytes
	}
	localStore, err := store.Open(store.Config{
		FS: c.config.FS, Directory: c.config.Directory, Network: c.config.Network, Server: c.config.Server,
		Identity: identity, MemoryBytes: storeMemoryBytes, GetWitnesses: c.getOwnWitness, InitialLogSegmentBytes: initialLogSegmentBytes,
		MarkerLocation: c.config.MarkerLocation, KeepsBallast: c.config.KeepsBallast, KeepsSpareFiles: c.config.KeepsBallast, WritesBelowReserve: true,
		Now: c.config.Now, Logger: c.config.Logger, Metrics: c.config.Metrics, IgnoresPhysicalTime: true,
	})
	if err != nil {
		return err
	}
	c.pool.BindCluster(transport.Cluster{ID: identity.ClusterId, Clock: localStore.GetClock()})
	c.identity.Store(identity)
	c.store.Store(localStore)
	return nil
}

// runMember joins or creates the group and then serves whenever it leads.
func (c *Controller) runMember(ctx context.Context) error {
	if err := c.bootstrapMember(ctx); err != nil {
		return err
	}
	c.waitGroup.Go(func() { c.reportFailure(ctx, c.joinGroup(ctx)) })
	c.waitGroup.Go(func() {
		select {
		case err := <-c.store.Load().Failed():
			c.reportFailure(ctx, err)
		case <-ctx.Done():
		}
	})
	for wait.Sleep(ctx, leadershipPollInterval) == nil {
		route, isLeader := c.getLeadership()
		if isLeader {
			c.serveTerm(ctx, route.LeaderTerm)
		}
		if route.GetLeaderStoreId() != 0 {
			c.standby.restartDelay()
		}
	}
	return nil
}

// serveTerm runs the service until the term ends or a write fails.
func (c *Controller) serveTerm(ctx context.Context, term uint64) {
	s := newService(ctx, c, term)
	defer s.stop()
	if err := s.start(); err != nil {
		c.config.Logger.Warn("cannot start the controller service", "term", term, "error", err)
		_ = wait.Sleep(ctx, retryInterval)
		return
	}
	c.service.Store(s)
	defer c.service.Store(nil)
	c.config.Logger.Info("leading the controller group", "term", term)
	for wait.Sleep(s.state.ctx, leadershipPollInterval) == nil && s.state.isLeader() {
	}
	c.config.Logger.Info("stopped leading the controller group", "term", term, "cause", context.Cause(s.state.ctx))
}

// getLeadership returns this member's view of the group, or nil without a replica.
func (c *Controller) getLeadership() (route *protocol.Route, isLeader bool) {
	localStore := c.store.Load()
	if localStore == nil {
		return nil, false
	}
	return localStore.GetLeadership(protocol.ControllerPartitionID)
}

func (c *Controller) reportFailure(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	select {
	case c.failed <- err:
	default:
	}
}

// IsReady reports whether this controller is a voter of a group with a leader.
func (c *Controller) IsReady() bool {
	route, _ := c.getLeadership()
	return c.hasJoined.Load() && route.GetLeaderStoreId() != 0 && isVoterOn(route.Partition, c.identity.Load().StoreId) && c.store.Load().IsReady()
}

// ListKnownAddresses returns the group's members and the initial addresses, whose
// controllers may all have been replaced.
func (c *Controller) ListKnownAddresses() []string {
	route, _ := c.getLeadership()
	addresses := slices.Concat(c.config.InitialAddresses, listAddresses(route.GetPartition()))
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// Failed delivers a fatal error, after which the process should exit.
func (c *Controller) Failed() <-chan error {
	return c.failed
}

// Drain hands over the leadership. Call it before Close on a graceful stop.
func (c *Controller) Drain(ctx context.Context) {
	if localStore := c.store.Load(); localStore != nil {
		localStore.Drain(ctx)
	}
}

// Close stops all goroutines and closes the data directory.
func (c *Controller) Close() error {
	c.cancel()
	c.waitGroup.Wait()
	c.pool.Close()
	if localStore := c.store.Load(); localStore != nil {
		return localStore.Close()
	}
	return nil
}
