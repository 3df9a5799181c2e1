package controller

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/placement"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/store"
)

const quorumCheckInterval = time.Second

// service is the controller's leader for one term. Its memory is a cache of
// the records in partition 1, plus what heartbeats report.
type service struct {
	controller *Controller
	store      *store.Store
	rows       *kvclient.Client // Reaches user partitions, for schema jobs.
	logger     *slog.Logger
	term       uint64
	clusterID  uint64
	startTime  time.Time

	ctx       context.Context // Ends with the term.
	cancel    context.CancelCauseFunc
	isServing atomic.Bool
	watchers  *watchHub
	kills     killRelay
	upgrade   upgradeState
	copier    catalogCopier
	monitor   *monitor

	updateLock     semaphore // Held by commitUpdate.
	membershipLock semaphore // Held while the controller group changes.
	planRequests   signal
	flushRequests  signal

	// mu guards the fields below. It is never held across I/O. Protobuf messages
	// in them are immutable: a change installs a modified copy.
	mu             sync.Mutex
	waitGroup      sync.WaitGroup // Added to under mu, and only before ctx ends.
	cluster        *protocol.ClusterRecord
	catalog        *catalog.Snapshot
	groups         map[uint32]*protocol.GroupRecord
	autoIncrements map[uint32]*protocol.AutoIncrementRecord
	stores         map[uint64]*storeState
	directory      *directory
	pins           []*protocol.KeySpan
	operators      map[uint64]*operator // By operator id.
	endedOperators []uint64             // Ids whose records are still to be deleted.
	jobs           map[uint64]*job      // By request id.
	runningJobs    map[uint64]*job      // By job id.
	events         eventLog
	namedLocks     namedLockTable
	hotValues      []placement.HotValue
	valueTexts     map[string]*valueText // By hash vector prefix.
	routePages     map[routePageKey]encodedMessage
	routePageTime  time.Time // When routePages was last emptied.
	manualMoves    []uint64  // Partition ids to tell the planner about.
	// observingSince is when this service last began to receive heartbeats
	// without interruption. Earlier silence does not count against a store.
	observingSince    time.Time
	forgottenStoreIDs []uint64
	substitutions     map[uint64]*protocol.WitnessQuery // Granted, by partition id.
}

func newService(ctx context.Context, c *Controller, term uint64) *service {
	s := &service{
		controller: c, store: c.store.Load(), logger: c.config.Logger, term: term, clusterID: c.identity.Load().ClusterId, startTime: time.Now(),
		updateLock: make(semaphore, 1), membershipLock: make(semaphore, 1),
		planRequests: make(signal, 1), flushRequests: make(signal, 1),
		groups: map[uint32]*protocol.GroupRecord{}, autoIncrements: map[uint32]*protocol.AutoIncrementRecord{},
		stores: map[uint64]*storeState{}, operators: map[uint64]*operator{}, jobs: map[uint64]*job{}, runningJobs: map[uint64]*job{},
		valueTexts: map[string]*valueText{}, events: eventLog{appended: make(chan struct{})},
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.copier.lock, s.substitutions = make(semaphore, 1), map[uint64]*protocol.WitnessQuery{}
	s.monitor = newMonitor(s)
	s.watchers = newWatchHub(s.clusterID, term, s.listControllerAddresses)
	s.directory = newDirectory(s.watchers.queueRoute)
	s.rows = kvclient.New(kvclient.Config{Pool: c.pool, Directory: s, Now: c.config.Now})
	return s
}

// start loads the state and starts the service's goroutines.
func (s *service) start() error {
	if err := s.loadState(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutine(s.checkQuorum)
	if s.cluster == nil {
		s.startGoroutine(s.initializeCluster)
	} else {
		s.startServing()
	}
	return nil
}

// startServing resumes the saved operators and jobs. The caller holds mu.
func (s *service) startServing() {
	s.observingSince = time.Now()
	s.rows.UpdateClusterVersion(s.catalog)
	s.updateForgottenStores()
	s.watchers.publishCatalog(s.catalog.Catalog)
	s.startGoroutine(func() { s.watchers.deliverChanges(s.ctx) })
	s.startGoroutine(s.flushChanges)
	s.startGoroutine(s.runPlanner)
	s.startGoroutine(s.superviseMembers)
	s.startGoroutine(s.runUpgrade)
	s.monitor.start()
	s.startGoroutine(s.runCatalogCopies)
	for _, saved := range s.operators {
		s.launchOperator(saved)
	}
	for _, saved := range s.runningJobs {
		s.launchJob(saved)
	}
	s.isServing.Store(true)
}

// initializeCluster writes the first records once the group has its size. Until
// then the loss of one disk could lose everything, so nothing is served.
func (s *service) initializeCluster() {
	config := &s.controller.config
	for {
		route, _ := s.controller.getLeadership()
		if len(route.GetPartition().ListVoterStoreIDs()) >= len(config.InitialAddresses) && !route.Partition.IsJoint() {
			break
		}
		if wait.Sleep(s.ctx, leadershipPollInterval) != nil {
			return
		}
	}
	// A failed commit ends the service, and the next one tries again.
	_ = s.commitUpdate(s.ctx, func(u *update) error {
		u.cluster = &protocol.ClusterRecord{
			Settings: config.Settings, NextStoreId: 1, NextGroupId: hashvector.FirstUserGroupID,
			NextTableId: 1, NextPartitionId: protocol.ControllerPartitionID + 1, NextTaskId: 1,
		}
		u.editCatalog().ClusterVersion = uint32(clusterversion.Latest)
		u.afterCommit(s.startServing)
		return nil
	})
}

// checkQuorum ends a service that is cut off from its group, so that stores and
// routers which can still reach it go and find the new leader.
func (s *service) checkQuorum() {
	for wait.Sleep(s.ctx, quorumCheckInterval) == nil {
		if err := s.confirmLeadership(s.ctx); err != nil {
			s.cancel(fmt.Errorf("confirm the leadership: %w", err))
		}
	}
}

func (s *service) isLeader() bool {
	route, isLeader := s.controller.getLeadership()
	return isLeader && route.LeaderTerm == s.term
}

// startGoroutine runs function, unless the service has ended. The caller holds mu.
func (s *service) startGoroutine(function func()) {
	if s.ctx.Err() == nil {
		s.waitGroup.Go(function)
	}
}

// stop ends the service and waits for its goroutines.
func (s *service) stop() {
	s.mu.Lock()
	s.cancel(errNotLeader)
	s.mu.Unlock()
	s.waitGroup.Wait()
	s.rows.Close()
}

func (s *service) getUnixNanoseconds() int64 {
	return s.controller.config.Now().UnixNano()
}

// semaphore is a lock that may be held across I/O. It has capacity 1.
type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) bool {
	select {
	case s <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s semaphore) release() { <-s }

// signal wakes one goroutine; notifications coalesce. It has capacity 1.
type signal chan struct{}

func (s signal) notify() {
	wait.Notify(s)
}

// wait returns after a notification or timeout, with false if ctx has ended.
func (s signal) wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
