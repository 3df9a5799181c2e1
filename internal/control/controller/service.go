package controller

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// service is the controller's leader for one term. It loads, starts and stops the parts.
type service struct {
	state     *clusterState
	isServing atomic.Bool
	// hasPredecessor says that routers may have followed an earlier leader. It is set before isServing.
	hasPredecessor bool

	scheduler    *scheduler
	operators    *operatorRunner
	jobs         *jobRunner
	members      *membership
	upgrader     *upgrader
	storeHandler *storeHandler
	copier       *catalogCopier
	routePages   *routePageCache
	hotValues    *hotValueTable
	namedLocks   *namedLockTable
	kills        *killRelay
	monitor      *monitor
}

func newService(ctx context.Context, c *Controller, term uint64) *service {
	state := newClusterState(newLeaderTerm(ctx, c, term))
	s := &service{
		state:        state,
		members:      &membership{state: state, lock: make(semaphore, 1)},
		storeHandler: &storeHandler{state},
		copier:       &catalogCopier{state: state, lock: make(semaphore, 1)},
		routePages:   &routePageCache{state: state, lookupSlots: make(chan struct{}, maxConcurrentLookups)},
		hotValues:    &hotValueTable{state: state, texts: map[string]*valueText{}},
		namedLocks:   &namedLockTable{state: state, leases: map[string]*namedLockLease{}, waits: map[uint64]namedLockWait{}, cancelTimes: map[uint64]time.Time{}},
		kills:        &killRelay{startTime: state.startTime},
	}
	s.operators = &operatorRunner{state, s.hotValues}
	s.scheduler = &scheduler{state, s.operators, s.hotValues}
	s.jobs = &jobRunner{state, s.operators}
	s.upgrader = &upgrader{state: state, members: s.members}
	s.monitor = newMonitor(state, s.members, s.upgrader, s.hotValues)
	return s
}

// start loads the state and starts the service's goroutines.
func (s *service) start() error {
	if err := s.loadState(); err != nil {
		return err
	}
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	s.state.startGoroutine(s.state.checkQuorum)
	switch {
	case s.state.cluster == nil:
		s.state.startGoroutine(s.initializeCluster)
	case clusterversion.Decode(s.state.catalog.Catalog.ClusterVersion) < clusterversion.Oldest:
		s.state.startGoroutine(s.upgradeStoppedCluster)
	default:
		s.hasPredecessor = true
		s.startServing()
	}
	return nil
}

// startServing resumes the saved operators and jobs. The caller holds mu.
func (s *service) startServing() {
	s.state.stores.observingSince = time.Now()
	s.state.rows.UpdateClusterVersion(s.state.catalog)
	s.state.stores.updateForgottenStores()
	s.state.updateZoneOutages() // The first heartbeats can end one.
	s.state.watchers.publishCatalog(s.state.catalog.Catalog)
	s.state.startGoroutine(func() { s.state.watchers.deliverChanges(s.state.ctx) })
	s.state.startGoroutine(s.state.flushChanges)
	s.state.startGoroutine(s.scheduler.runPlanner)
	s.state.startGoroutine(s.members.superviseMembers)
	s.state.startGoroutine(s.members.superviseOutboundCalls)
	s.state.startGoroutine(s.members.superviseUnheardStores)
	s.state.startGoroutine(s.state.surveySilentStorePeers)
	s.state.startGoroutine(s.upgrader.runUpgrade)
	s.state.startGoroutine(s.jobs.superviseAutoIncrementModes)
	s.state.startGoroutine(s.dropAbandonedTables)
	s.state.startGoroutine(s.state.deleteRetainedGroups)
	s.state.startGoroutine(s.state.runInDoubtResolver)
	s.state.startGoroutine(s.state.superviseFeed)
	s.state.startGoroutine(s.state.stampUpgradedTables)
	s.state.startGoroutine(s.namedLocks.expireLocks)
	s.monitor.start()
	if !s.copier.isMinPrivilegesVersionSaved { // The accounts have not changed under cluster version 3.
		s.copier.minPrivilegesVersion = s.state.catalog.Catalog.PrivilegesVersion
	}
	s.state.startGoroutine(s.copier.runCatalogCopies)
	initial := s.state.catalog.Catalog
	s.state.startGoroutine(func() { s.copier.recoverAccounts(initial) })
	for _, saved := range s.state.operators {
		s.operators.launchOperator(saved)
	}
	for _, saved := range s.state.jobs.running {
		s.jobs.launchJob(saved)
	}
	s.isServing.Store(true)
}

// initializeCluster writes the first records once the group has its size. Until
// then the loss of one disk could lose everything, so nothing is served.
func (s *service) initializeCluster() {
	config := &s.state.controller.config
	for {
		route, _ := s.state.controller.getLeadership()
		if len(route.GetPartition().ListVoterStoreIDs()) >= len(config.InitialAddresses) && !route.Partition.IsJoint() {
			break
		}
		if wait.Sleep(s.state.ctx, leadershipPollInterval) != nil {
			return
		}
	}
	// A failed commit ends the service, and the next one tries again.
	_ = s.state.commitUpdate(s.state.ctx, func(u *update) error {
		u.cluster = &protocol.ClusterRecord{
			Settings: config.Settings, NextStoreId: 1, NextGroupId: hashvector.FirstUserGroupID,
			NextTableId: 1, NextPartitionId: protocol.ControllerPartitionID + 1, NextTaskId: 1,
		}
		u.editCatalog().ClusterVersion = uint32(clusterversion.Latest)
		u.afterCommit(s.startServing)
		return nil
	})
}

// stop ends the service and waits for its goroutines.
func (s *service) stop() {
	s.state.stopGoroutines()
	s.state.rows.Close()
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
