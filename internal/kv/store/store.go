// Package store is a storage node: it keeps partition replicas in one Pebble
// database and replicates them through package multiraft.
//
// The descriptor in a partition's own log decides which keys it owns. A write is
// checked against it when it is applied, and a read against the state that it reads.
//
// Pebble runs without its write-ahead log. After a crash it holds a prefix of the
// store's batches, and the Raft log replays the rest. So nothing that depends on
// a batch happens before that batch is flushed: no log truncation, no log
// deletion and no ingest.
//
// Partitions apply their writes in parallel. The set of replicas and their descriptors
// change only "on the applier": in a control entry or in Node.RunOnApplier. Those exclude
// each other, but only the writes of the replicas whose applyMu they hold.
//
// The main types, and what they own:
//   - Store, lifecycle, engine, raftFiles: requests and replicas; tasks and failure; Pebble; the log and the restart marker.
//   - snapshotSources, snapshotPulls, snapshotInstaller: serving, copying and installing snapshots.
//   - destroyer, exports: obsolete replicas; the pins of backups, and the holds of snapshots.
package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// closeFlushTimeout bounds the flush that shortens the next start.
const closeFlushTimeout = 10 * time.Second

// Store is a running storage node.
type Store struct {
	*lifecycle
	engine
	raftFiles

	writerOptions sstable.WriterOptions
	droppedKeys   droppedKeyPacer
	node          *multiraft.Node
	layouts       layoutRegistry
	database      *storage.Database
	prefetcher    *statemachine.Prefetcher
	applier       *statemachine.Applier // For control entries.
	writeRuns     sync.Pool             // Of *writeRun.
	pointReaders  *workerpool.Pool
	rowCache      *statemachine.RowCache
	pool          *transport.Pool // For merges, row locks and relayed lists.
	listRelay     *scan.ListRelay

	replicas replicaSet
	sources  snapshotSources
	// copySlots limits the reading and writing of snapshots, together, to one goroutine for each CPU.
	copySlots    chan struct{}
	copyPriority copyPriority
	pulls        snapshotPulls
	installer    snapshotInstaller
	exports      exports
	destroyer    destroyer
	witnesses    *witnessQueue

	catalogCopy catalogCopyFile
	gates       gates
	// largeReplies counts the bytes of the large replies that are being built.
	largeReplies *semaphore.Weighted
	metrics      metrics
	rowLocks     rowLocks
	leaderWaits  leaderWaits

	valueSurveys valueSurveys
	version      savedVersion
	clock        hlc.Clock
	routerTime   hlc.Clock // See recordRouterTime.

	historyLeases historyLeases
	changeRecords changeRecords

	maintenanceWakeup chan struct{}
	isPebbleBehind    atomic.Bool
	diskFull          atomic.Bool
	isOpen            atomic.Bool // Set once Pebble has written what a start needs.
	stopping          atomic.Bool
	requestCount      atomic.Uint64 // Requests of any kind that named a key.
	latestLoad        atomic.Pointer[protocol.CpuLoad]
	// heartbeatAnswerTime is when a controller last answered, since lifecycle.start.
	heartbeatAnswerTime atomic.Int64
}

// Open starts the store in config.Directory.
func Open(config Config) (*Store, error) {
	config = config.withDefaults()
	s := &Store{
		lifecycle:         newLifecycle(config),
		maintenanceWakeup: make(chan struct{}, 1),
		catalogCopy:       catalogCopyFile{config: &config, lock: make(chan struct{}, 1)},
		witnesses:         newWitnessQueue(),
	}
	s.gates = newGates(config.CPUCount, config.MemoryBytes, func() bool { return s.node.ExpectsBacklog() })
	s.setServerIdentity(config.Server)
	s.engine = engine{lifecycle: s.lifecycle, flusher: flusher{wakeup: make(chan struct{}, 1)}, pager: memTablePager{wakeup: make(chan struct{}, 1)}}
	s.raftFiles.engine, s.soleVoter = &s.engine, soleVoterFile{numberMu: wait.NewMutex(), mu: wait.NewMutex()}
	s.diskSpace.initialize(s.lifecycle)
	if config.KeepsSpareFiles {
		s.useSpareFiles()
	}
	s.version.Raise(clusterversion.Decode(config.Identity.ClusterVersion))
	s.pool = transport.NewClusterPool(config.Network, s.getCluster())
	s.listRelay = scan.NewListRelay(s.pool, config.Now, config.getLargeRepliesBytes())
	s.largeReplies = semaphore.NewWeighted(config.getLargeRepliesBytes())
	s.replicas.initialize()
	s.rowLocks.initialize()
	s.destroyer.initialize(s)
	s.valueSurveys = valueSurveys{engine: &s.engine, replicas: &s.replicas}
	s.sources = snapshotSources{store: s, sessions: map[uint64]*snapshotSession{}}
	s.installer = snapshotInstaller{store: s, isProvenNew: map[uint64]bool{}}
	s.pulls.initialize(s)
	s.copySlots = make(chan struct{}, config.CPUCount)
	if err := s.openFiles(); err != nil {
		s.cancel()
		s.closeConnections()
		return nil, fmt.Errorf("open store in %s: %w", config.Directory, err)
	}
	s.database = storage.NewDatabase(s.db)
	s.database.OnCommit = func(byteCount int) {
		s.tableWrites.recordCommit(byteCount)
		s.pager.recordCommit(byteCount)
	}
	s.prefetcher = statemachine.NewPrefetcher(s.database, s.workers)
	s.applier = statemachine.NewApplier(s.database)
	s.applier.OnChanges = config.OnChanges
	applyGate := statemachine.NewMemoryGate(config.MemoryBytes*applyMemoryPercent/100, s.workers)
	s.writeRuns.New = func() any { return newWriteRun(s.database, applyGate, config.OnChanges) }
	s.pointReaders = s.workers.NewPool(pointReaderCount, math.MaxInt) // Admission bounds the queue.
	s.recordPebbleMetrics(s.db.Metrics())
	s.rowCache = statemachine.NewRowCache(config.MemoryBytes * rowCachePercent / 100)
	s.rowCache.Prefetcher = s.prefetcher
	s.node = multiraft.NewNode(multiraft.Config{
		Identity: config.Identity, Log: s.log, Marker: s.marker, Network: config.Network, Host: (*raftHost)(s),
		Now: config.Now, Logger: config.Logger, GetCPUUtilization: s.newUtilizationReader(), LeaseReads: config.LeaseReads,
		MinLogWriteInterval: config.MinLogWriteInterval, MinConfirmInterval: config.MinConfirmInterval, MaxConfirmRoundTrip: config.MaxConfirmRoundTrip,
		GetWorkload: s.newWorkloadReader(), GetClusterVersion: s.GetClusterVersion, AdmitWrites: s.admitFollowerWrites,
		Workers: s.workers, EntryCacheBytes: config.MemoryBytes * entryCachePercent / 100,
		Clock: &s.clock, IgnoresPhysicalTime: config.IgnoresPhysicalTime, HistoryLease: &s.historyLeases.gossip,
	})
	s.pacer = scanPacer{requestCount: &s.requestCount, cpuCount: config.CPUCount}
	s.exports = exports{engine: &s.engine, replicas: &s.replicas, node: s.node}
	s.restoreHistoryRetention()
	if err := s.loadReplicas(); err != nil {
		s.fail(err)
		return nil, errors.Join(fmt.Errorf("open store in %s: %w", config.Directory, err), s.Close())
	}
	s.registerMetrics()
	s.restoreAccountsFence()
	maintainer := s.newMaintainer()
	s.node.Start(config.Server)
	s.registerHandlers(config.Server)
	for _, gate := range s.gates.list() {
		s.spawn(func() { gate.Run(s.ctx) })
	}
	s.spawn(s.runSaturationControl)
	s.spawn(s.runFlusher)
	s.spawn(s.runPager)
	s.spawn(s.destroyer.run)
	s.spawn(maintainer.runMaintenance)
	s.spawn(s.runResumer)
	s.spawn(s.runSelfPromotions)
	s.spawn(s.runReclaimer)
	s.spawn(s.runHistoryCollector)
	s.spawn(s.runHeartbeats)
	s.spawn(s.runLockExpiry)
	s.spawn(s.valueSurveys.run)
	s.spawn(s.runWitnessRequests)
	s.spawn(s.runOrphanLogCollector)
	return s, nil
}

func (s *Store) getCluster() transport.Cluster {
	return transport.Cluster{ID: s.config.Identity.ClusterId, Clock: &s.clock}
}

// GetClock returns the store's hybrid logical clock.
func (s *Store) GetClock() *hlc.Clock { return &s.clock }

func (s *Store) setServerIdentity(server *transport.Server) {
	if s.config.Controller == nil {
		server.SetControllerIdentity(s.getCluster(), s.config.Identity.StoreId)
	} else {
		server.SetIdentity(s.getCluster(), s.config.Identity.StoreId)
	}
}

func (s *Store) registerHandlers(server *transport.Server) {
	server.Handle(protocol.MethodWrite, s.handleWrite)
	server.Handle(protocol.MethodRead, s.handleRead)
	s.serveBarriers(server)
	s.serveChangeFeed(server)
	server.Handle(protocol.MethodLock, s.handleLock)
	server.Handle(protocol.MethodGetLoad, s.handleGetLoad)
	server.Handle(protocol.MethodAdvanceSequence, s.handleSequence)
	handleTask(s, server, protocol.MethodTakeLocks, s.exportLocks)
	transport.HandleUnary(server, protocol.MethodAdmin, func(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
		return s.Admin(ctx, request), nil
	})
	handleTask(s, server, protocol.MethodRetainHistory, s.serveRetainHistory)
	handleTask(s, server, protocol.MethodInspect, s.inspect)
	handleTask(s, server, protocol.MethodFindRecords, s.findRecords)
	handleTask(s, server, protocol.MethodSurvey, s.serveSurvey)
	handleTask(s, server, protocol.MethodExport, s.exports.serveExport)
	handleTask(s, server, protocol.MethodUpload, newUploader(s).serveUpload)
	handleTask(s, server, protocol.MethodPin, s.exports.servePin)
	transport.HandleUnary(server, protocol.MethodRelayList, s.listRelay.ServeList)
	handleTask(s, server, protocol.MethodSnapshot, s.sources.serveSnapshot)
	handleTask(s, server, protocol.MethodMergeStep, s.serveMergeStep)
}

// handleTask registers a blocking handler that Close cancels and waits for.
func handleTask[Request any, P interface {
	*Request
	transport.Decoder
}, Response transport.Message](s *Store, server *transport.Server, method protocol.Method, handler func(context.Context, P) (Response, error)) {
	transport.HandleUnary(server, method, func(ctx context.Context, request P) (response Response, err error) {
		err = s.runTask(ctx, func(ctx context.Context) (err error) {
			response, err = handler(ctx, request)
			return err
		})
		return response, err
	})
}

// Close stops the store. Requests in progress are refused.
func (s *Store) Close() error {
	isHealthy := s.ctx.Err() == nil
	s.recordSoleVoter()
	s.cancel()
	s.node.Close()
	s.closeConnections()
	for _, r := range s.replicas.list() {
		r.stop()
	}
	s.waitForTasks()
	s.pointReaders.Close()
	s.prefetcher.Close()
	s.sources.closeIdle(0)
	s.exports.closeIdle(0)
	if isHealthy && !s.diskSpace.isExhausted.Load() {
		if flushed, err := s.db.AsyncFlush(); err == nil {
			select {
			case <-flushed:
			case <-time.After(closeFlushTimeout):
			}
		}
	}
	return s.closeFiles()
}

func (s *Store) closeConnections() {
	s.listRelay.Close()
	s.pool.Close()
	s.pulls.pool.Close()
}

// IsReady reports whether every replica has finished waiting for its peers' reports, and every voter
// has what it missed. A rolling restart must wait for it before it stops the next store.
func (s *Store) IsReady() bool {
	for _, r := range s.replicas.list() {
		if r.group.GetStatus().Recovering {
			return false
		}
	}
	return s.ctx.Err() == nil && !s.stopping.Load() && !s.hasLaggingVoter() && !s.isAwaitingPromotion()
}

// GetLeadership returns the route of a local replica, or nil, and whether it leads.
func (s *Store) GetLeadership(partitionID uint64) (route *protocol.Route, isLeader bool) {
	r := s.replicas.get(partitionID)
	if r == nil {
		return nil, false
	}
	route = r.getRoute()
	return route, route.LeaderStoreId == s.config.Identity.StoreId
}

// raftHost implements multiraft.Host without exporting its methods on Store.
type raftHost Store

func (h *raftHost) GetTombstone(partitionID uint64) *protocol.Descriptor {
	if !(*Store)(h).enter() {
		return nil
	}
	defer h.tasks.Done()
	return (*Store)(h).getTombstone(partitionID)
}

func (h *raftHost) LearnDescriptor(partitionID uint64, newer *protocol.Descriptor) {
	(*Store)(h).destroyer.learnDescriptor(partitionID, newer, false)
}

func (h *raftHost) PullSnapshot(notice *protocol.RaftNotice) (copiedBytes, totalBytes uint64) {
	return (*Store)(h).pulls.pullSnapshot(notice)
}

func (h *raftHost) Fail(err error) { (*Store)(h).fail(err) }
