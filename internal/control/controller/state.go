package controller

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// clusterState is the memory that the parts of a service share: a cache of the records in
// partition 1, plus what heartbeats report. Persisted fields change only through commitUpdate.
type clusterState struct {
	*leaderTerm
	rows      *txn.Client // Reaches user partitions.
	backfills *backfill.Runner
	watchers  *watchHub
	routers   *routerReports

	updateLock    semaphore // Held by commitUpdate.
	inDoubtLock   semaphore // Held by resolveInDoubt.
	planRequests  signal
	flushRequests signal

	// mu guards the fields below. It is never held across I/O. Protobuf messages
	// in them are immutable: a change installs a modified copy.
	mu              sync.Mutex
	cluster         *protocol.ClusterRecord
	catalog         *catalog.Snapshot
	groups          map[uint32]*protocol.GroupRecord
	unsentGroups    map[uint32]bool // Placed in this term; see listEarlierBootIDs.
	autoIncrements  map[uint32]*protocol.AutoIncrementRecord
	stores          storeTable
	directory       *directory
	pins            []*protocol.KeySpan
	operators       map[uint64]*operator // By operator id.
	endedOperators  []uint64             // Ids whose records are still to be deleted.
	manualMoves     []uint64             // Partition ids to tell the planner about.
	jobs            jobTable
	events          eventLog
	feed            feedState
	catalogPauseEnd time.Time
	substitutions   map[uint64]*protocol.WitnessQuery // Granted, by partition id.
}

func newClusterState(term *leaderTerm) *clusterState {
	s := &clusterState{
		leaderTerm:     term,
		watchers:       newWatchHub(term.clusterID, term.term, term.listControllerAddresses),
		routers:        newRouterReports(),
		updateLock:     make(semaphore, 1),
		inDoubtLock:    make(semaphore, 1),
		planRequests:   make(signal, 1),
		flushRequests:  make(signal, 1),
		feed:           feedState{urgentRequests: make(signal, 1)},
		groups:         map[uint32]*protocol.GroupRecord{},
		unsentGroups:   map[uint32]bool{},
		autoIncrements: map[uint32]*protocol.AutoIncrementRecord{},
		operators:      map[uint64]*operator{},
		jobs:           jobTable{byRequestID: map[uint64]*job{}, running: map[uint64]*job{}},
		events:         eventLog{appended: make(chan struct{})},
		substitutions:  map[uint64]*protocol.WitnessQuery{},
	}
	s.stores = storeTable{
		byID: map[uint64]*storeState{}, zoneOutages: map[string]zoneOutage{}, startTime: term.startTime,
		getCluster: func() *protocol.ClusterRecord { return s.cluster },
	}
	s.directory = newDirectory(s.watchers.queueRoute)
	s.rows = txn.NewClient(kvclient.Config{
		Pool: s.controller.pool, Directory: s, Now: s.controller.config.Now,
	})
	s.backfills = backfill.NewRunner(s.rows.Client, s.countBackgroundSlots)
	return s
}

// ListRoutes implements kvclient.Directory.
func (s *clusterState) ListRoutes(_ context.Context, start, end []byte, limit int) ([]*protocol.Route, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.directory.listRoutes(start, end, limit), nil
}

// scanDirectory calls visit under mu for each entry, in key order. It releases mu after each scanPageSize
// entries, so a concurrent split or merge can change their number. The caller does not hold mu.
func (s *clusterState) scanDirectory(visit func(*directoryEntry)) {
	const scanPageSize = 500
	for next := new(directoryEntry); next != nil; {
		first, count := next, 0
		next = nil
		s.mu.Lock()
		s.directory.byStart.AscendGreaterOrEqual(first, func(entry *directoryEntry) bool {
			if count++; count > scanPageSize {
				next = entry
				return false
			}
			visit(entry)
			return true
		})
		s.mu.Unlock()
	}
}

// GetCatalog implements kvclient.Directory.
func (s *clusterState) GetCatalog(ctx context.Context) (*protocol.Catalog, error) {
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.catalog.Catalog, nil
}

// acceptDescriptor reports whether partition belongs in the directory, and adds
// its group to response if that was dropped. The caller holds mu.
func (s *clusterState) acceptDescriptor(partition *protocol.Descriptor, response *protocol.StoreHeartbeatResponse) bool {
	if len(partition.GetStart()) < hashvector.GroupPrefixLength || bytes.Compare(partition.Start, partition.End) >= 0 {
		return false
	}
	groupID := hashvector.GetGroupID(partition.Start)
	if s.groups[groupID] != nil {
		return true
	}
	// Invariant: a group id is allocated and its record created in one update,
	// so an allocated id without a record was dropped. That holds on a deposed
	// leader too, which sees newer groups as unallocated.
	isDropped := groupID >= hashvector.FirstUserGroupID && groupID < s.cluster.NextGroupId
	if response != nil && isDropped && !slices.Contains(response.DroppedGroupIds, groupID) {
		response.DroppedGroupIds = append(response.DroppedGroupIds, groupID)
	}
	return false
}
