// Package multiraft runs all Raft groups of one store over one shared log.
//
// A Node has one mutex for the Raft state of all its groups. Whichever
// goroutine has an event takes it, steps the groups and queues their output, so
// a message costs no goroutine hand-off. The mutex is never held across disk I/O:
// other goroutines write the log, read it, apply committed entries, and tick.
//
// Idle groups cost nothing. Liveness is tracked for each pair of stores, and
// only groups with work to do are ticked. No clock is used for safety.
//
// The caller supplies a StateMachine for each group and transfers snapshots when
// Host.PullSnapshot asks for one.
package multiraft

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// Host is the store that owns a Node.
type Host interface {
	// GetTombstone returns the descriptor that caused the removal of the store's
	// last replica of a partition, or nil. It must not call the Node.
	GetTombstone(partitionID uint64) *protocol.Descriptor
	// LearnDescriptor reports a descriptor that may make the store's replica of
	// partitionID obsolete. It must not block.
	LearnDescriptor(partitionID uint64, newer *protocol.Descriptor)
	// PullSnapshot starts or continues to copy the snapshot that notice describes,
	// and returns its progress. It must not block.
	PullSnapshot(notice *protocol.RaftNotice) (copiedBytes, totalBytes uint64)
	// RequestWitness asks for a call of Node.ReceiveWitnesses, with what the controller
	// knows of the partition after this call. It is repeated until then, and must not block.
	RequestWitness(query *protocol.WitnessQuery)
	// Fail reports a storage error. The Node has stopped acknowledging.
	Fail(err error)
}

// Config holds the dependencies of a Node.
type Config struct {
	Identity *protocol.StoreIdentity
	Log      *raftlog.Log
	Marker   *restartmarker.Marker // Begun, and receiving the syncs of Log.
	Network  transport.Network
	Host     Host
	Now      func() time.Time
	Logger   *slog.Logger
	// HistoryLease, if set, is shared with the peers.
	HistoryLease *GossipedLease
	// Clock is that of the store's transport.Server. Nil selects a new one.
	Clock *hlc.Clock
	// IgnoresPhysicalTime keeps Now out of Clock. A controller sets it, because it may have no peer to expose a wrong time.
	IgnoresPhysicalTime bool
	// Workers decides how many groups apply entries at once. Nil stands for one CPU.
	Workers *workerpool.Scheduler
	// EntryCacheBytes bounds the log entries that all groups keep in memory.
	EntryCacheBytes int64
	// GetCPUUtilization returns the busy fraction of the store's CPUs since its previous
	// call. If it is nil, requests are batched only while earlier ones are in progress.
	GetCPUUtilization func() float64
	// GetClusterVersion, if set, makes the Node ignore peers whose binaries are too old.
	GetClusterVersion func() clusterversion.Version
	// AdmitWrites, if set, receives the writes of each append while DiskState.IsExhausted is set. If it returns
	// false, the append is dropped like a lost message. It runs under the Node's lock and must not block.
	AdmitWrites func(writes [][]byte, isNeededForQuorum bool) bool
	// GetWorkload must not block. If it is nil, the Node keeps its leaderships however slow it is.
	GetWorkload func() Workload
	// LeaseReads lets one confirmation cover a partition's reads for 400 ms, which saves
	// a round trip and store CPU on each read. It is off by default because a clock
	// that stops or runs 20% slow, as in a suspended virtual machine, then permits
	// a stale read. Turn it on, on all stores, where clocks are trusted and reads
	// dominate the cost. See journal/reads.md.
	LeaseReads bool
	// MinLogWriteInterval is the least time from the start of a log write to that of one with only deferrable
	// proposals and entries, even while the CPUs are idle. See journal/request-cost.md.
	MinLogWriteInterval time.Duration
	// MinConfirmInterval is the least time between two confirmations of deferrable reads. With zero, clients
	// are told to mark none. That saves such a read about the interval and a round trip between stores, and costs
	// it two messages. Choose it where latency matters more than packets. See journal/shared-frames.md.
	MinConfirmInterval time.Duration
	// MaxConfirmRoundTrip is the round trip to most peers up to which clients are told to mark deferrable reads. A high value
	// saves a third of the frames on any network, but doubles the median of those reads on a slow one, and their p99 beside a slow
	// store. So the default is low. Raise it where packets limit the rate and latency has slack. See journal/shared-frames.md.
	MaxConfirmRoundTrip time.Duration
}

// Node drives the Raft groups of one store.
type Node struct {
	config Config
	bootID uint64
	pool   *transport.Pool
	reads  readConfirmer
	pacer  pacer
	ticks  tickTimer
	clock  storeClock
	polls  *rate.Limiter

	processes processTable

	logWakeup chan struct{}
	// deferralTimer runs while logQueue.isDeferred is set. It is reset and stopped under mu.
	deferralTimer *time.Timer
	urgentWakeup  chan struct{}
	stop          chan struct{}
	stopped       sync.WaitGroup
	stalled       atomic.Bool  // A log write is overdue or has failed.
	backlogEnd    atomic.Int64 // Since ticks.startTime; see ExpectsBacklog.
	isLogFull     atomic.Bool
	dropCount     atomic.Uint64 // Counts the calls of DropLog.

	// groupsMu and mu are both held to change groups, and either to read it.
	groupsMu sync.RWMutex
	groups   map[uint64]*Group

	mu              sync.Mutex // Guards the fields below and the Raft state of all groups.
	peers           map[uint64]*peer
	forgotten       map[uint64]bool // Stores that the operator declared gone for good.
	lineage         lineage
	activeGroups    []*Group // Need ticks.
	dirtyGroups     []*Group // May have a Ready.
	proposerGroups  []*Group // Have proposals that are not in the log.
	lateGroups      []*Group // Wait for lateAckTimeout.
	dirtyPeers      []*peer  // Have output.
	earlyMessages   []earlyMessage
	tombstones      map[uint64]*protocol.Descriptor // For the batch being received.
	logQueue        *logQueue
	logReader       logReader
	performance     performanceMonitor
	rejoin          rejoinState
	barrier         barrierState
	exchanges       exchangeSchedule
	sharedReads     sharedReads
	challengeCount  uint64 // Makes each succession.challenge unique.
	entryCacheBytes int64
	logWriteStart   time.Time // Zero unless a log write is in progress.
	// deferralEnd is MinLogWriteInterval after the start of the last log write.
	deferralEnd time.Time
	appliers    *applyScheduler
	callbacks   []func() // Run after mu is released.
	lastTick    time.Time
	draining    bool
	halted      bool // Closed or failed.
}

// NewNode returns a Node without groups. Call Start after adding the stored ones.
func NewNode(config Config) *Node {
	cluster := transport.Cluster{ID: config.Identity.ClusterId, Clock: cmp.Or(config.Clock, &hlc.Clock{})}
	n := &Node{
		config:        config,
		polls:         rate.NewLimiter(maxPollRate, maxPollBurst),
		pacer:         pacer{getUtilization: config.GetCPUUtilization},
		ticks:         tickTimer{timer: time.NewTimer(tickInterval), startTime: time.Now()},
		bootID:        rand.Uint64() | 1,
		pool:          transport.NewClusterPool(config.Network, cluster),
		logWakeup:     make(chan struct{}, 1),
		deferralTimer: time.NewTimer(time.Hour),
		urgentWakeup:  make(chan struct{}, 1),
		stop:          make(chan struct{}),
		groups:        map[uint64]*Group{},
		peers:         map[uint64]*peer{},
		lineage:       newLineage(config.Marker),
		forgotten:     map[uint64]bool{},
		logQueue:      &logQueue{},
		logReader:     logReader{wakeup: make(chan struct{}, 1)},
	}
	n.deferralTimer.Stop()
	n.exchanges.timer, n.sharedReads.lastID = time.AfterFunc(time.Hour, n.handleExchangeTimer), n.bootID
	n.exchanges.timer.Stop()
	n.clock.Clock = cluster.Clock
	n.restoreClock()
	n.restoreProcessNumbers()
	n.lastTick = time.Now()
	n.appliers = newApplyScheduler(config.Workers)
	n.reads = readConfirmer{identity: config.Identity, processes: &n.processes, pacer: &n.pacer, ticks: &n.ticks, pool: transport.NewClusterPool(config.Network, cluster), requestsLeases: config.LeaseReads}
	return n
}

// Start registers the Node's handlers and starts its goroutines.
func (n *Node) Start(server *transport.Server) {
	server.RelayTunnels(n.config.Network, n.findRelayTarget)
	n.rejoin = rejoinState{deadline: time.Now().Add(rejoinQuietTime), hasBacklog: len(n.groups) > 0}
	n.pool.ReportAccounts(transport.AccountsReport{GetVersion: server.GetMinAccountsVersion})
	n.pool.EnableDuplex(transport.DuplexReceiver{Server: server, Method: protocol.MethodRaft, Handle: n.receiveBatch})
	server.Handle(protocol.MethodRaft, n.handleBatch)
	server.Handle(protocol.MethodConfirm, n.handleConfirm)
	server.Handle(protocol.MethodReportTerm, n.handleReportTerm)
	n.stopped.Go(n.runLogWriter)
	for range logReaderCount {
		n.stopped.Go(n.runLogReader)
	}
	n.appliers.start()
	n.stopped.Go(n.runTicker)
}

// Halt stops all groups for good.
func (n *Node) Halt() {
	n.mu.Lock()
	defer n.unlock()
	n.halt()
}

// Close stops the Node and refuses all outstanding proposals and reads.
func (n *Node) Close() {
	n.Halt()
	close(n.stop)
	n.stopped.Wait()
	n.appliers.close()
	n.pool.Close()
	n.reads.pool.Close()
}

// GetBootID returns the random id of this process start.
func (n *Node) GetBootID() uint64 { return n.bootID }

// StartDraining stops the Node from seeking leadership.
func (n *Node) StartDraining() {
	n.mu.Lock()
	defer n.unlock()
	n.draining = true
}

func (n *Node) halt() {
	n.halted = true
	n.stalled.Store(true)
	for _, g := range n.listGroups() {
		g.remove()
	}
	n.releaseCeilingWaiters()
	n.rejectSharedReads()
	n.exchanges.timer.Stop()
}

// fail halts the Node after a storage error.
func (n *Node) fail(err error) {
	n.halt()
	n.callbacks = append(n.callbacks, func() { n.config.Host.Fail(err) })
}

// unlock ends every critical section of mu: it processes the output of the
// groups that were stepped, sends it, releases mu and runs the callbacks.
func (n *Node) unlock() {
	n.flush()
	callbacks := n.callbacks
	n.callbacks = nil
	n.mu.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

func (n *Node) flush() {
	// processReady can mark groups dirty again, which extends the slice.
	for index := 0; index < len(n.dirtyGroups); index++ {
		g := n.dirtyGroups[index]
		g.dirty = false
		if !g.removed {
			g.processReady()
			if g.hasLogOnlyMember {
				g.releaseHeldMessages()
			}
			g.queuePages()
		}
	}
	n.dirtyGroups = resetSlice(n.dirtyGroups)
	for _, p := range n.dirtyPeers {
		n.sendBatch(p)
	}
	n.dirtyPeers = resetSlice(n.dirtyPeers)
}

func (n *Node) tickGroups() {
	n.mu.Lock()
	defer n.unlock()
	if n.halted {
		return
	}
	now := time.Now()
	n.tickPeers(now)
	n.releaseHeldOutput()
	n.expireEarlyMessages(now)
	n.lastTick = now
	active := n.activeGroups
	n.activeGroups = nil
	for _, g := range active {
		g.active = false
		if !g.removed && g.tick(now) {
			g.activate()
		}
	}
}

// resetSlice empties values for reuse and releases what it referenced.
func resetSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}
