package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	listedOperatorCount = 50
	latestEventCount    = 40
	majorEventCount     = 100
	// A sample has the hottest sampledValueCount values, of which at most groupValueCount are of one table group.
	sampledValueCount = 12
	groupValueCount   = 6
	// labelTimeout bounds the delay of a sample by the row lookups for its labels.
	labelTimeout = 300 * time.Millisecond
	// firstLoadTimeout covers the first report of a new partition's load, even a light one.
	firstLoadTimeout = 3 * time.Second
)

// observeCluster completes sample and returns the overview that contains it.
func (m *monitor) observeCluster(sample *protocol.LoadSample) *protocol.Overview {
	overview := &protocol.Overview{Sample: sample}
	route, _ := m.state.controller.getLeadership()
	m.state.mu.Lock()
	status, isPlannerWaiting := m.newStatus(route), m.state.stores.isAwaitingReports()
	stores := m.state.stores.addStoreStatus(status)
	m.state.mu.Unlock()
	var unavailableGroups []string
	overview.GroupNames, unavailableGroups = m.readDirectory(status, stores)
	overview.PartitionCount, overview.OperatorCount = status.PartitionCount, uint32(len(status.Operators))
	overview.Operators = status.Operators[:min(len(status.Operators), listedOperatorCount)]
	overview.Feed = status.Feed
	conditions := m.observeNodes(overview, status)
	isCollecting := status.IsCollectingReports || conditions[nodeUnknown] > 0
	hasReports := !isCollecting && !isPlannerWaiting && conditions[nodeUp] > 0
	// The planner finds the hot values in its first round after the reports are complete.
	if hasReports && m.hadReports {
		m.groupRates = loadhistory.EstimateLoads(m.partitions, m.groupRates)
		loadhistory.RecordLoad(overview, m.partitions, m.listHotValues())
	}
	m.hadReports = hasReports
	overview.IsCollectingReports = isCollecting || conditions[nodeUp] > 0 && !sample.HasLoad
	if !overview.IsCollectingReports {
		sample.UnavailableCount, overview.UnderReplicatedCount = status.UnavailableCount, status.UnderReplicatedCount
		overview.StoreRiskCount, overview.ZoneRiskCount, overview.Zones = status.StoreRiskCount, status.ZoneRiskCount, status.Zones
		overview.UnavailableGroups = unavailableGroups
		m.observeAvailability(overview)
		m.observeFeed(status.Feed)
	}
	loadhistory.RecordStatements(sample, m.routers.takeStatements())
	overview.RunningStatementCount = m.routers.countRunningStatements()
	events, _ := m.state.selectEvents(&protocol.ListEventsRequest{AfterId: m.lastEventID})
	if len(events) > 0 {
		m.lastEventID = events[len(events)-1].EventId
		loadhistory.RecordEvents(sample, events)
	}
	overview.LatestEvents, _ = m.state.selectEvents(&protocol.ListEventsRequest{Latest: true, Limit: latestEventCount})
	return overview
}

// observeNodes sets the stores and the down nodes of overview. It returns the number of stores in each condition.
func (m *monitor) observeNodes(overview *protocol.Overview, status *protocol.ClusterStatus) map[nodeCondition]int {
	now, conditions := time.UnixMilli(overview.Sample.EndTime), map[nodeCondition]int{}
	for _, store := range status.Stores {
		load := &protocol.StoreLoad{
			StoreId: store.StoreId, Address: store.Address, State: FormatStoreState(store.State),
			ReplicaCount: store.ReplicaCount, LeaderCount: store.LeaderCount, SizeBytes: store.SizeBytes,
			SlowReason: store.Statistics.GetSlowReason(), Zone: store.Zone, Fault: store.Fault,
		}
		if store.State != protocol.StoreState_STORE_LOST {
			condition := m.classifyStore(store)
			if conditions[condition]++; condition == nodeDown && m.isStoreStarting(store.StoreId) {
				condition = nodeUnknown
			}
			m.liveness.observeNode(newStoreNode(store.StoreId, store.Address), condition, now)
			if condition == nodeUnknown {
				load.State = "unknown"
			}
		} else if store.ReplicaCount == 0 {
			continue
		}
		overview.Stores = append(overview.Stores, load)
	}
	for _, member := range status.Controllers {
		m.liveness.observeNode(newNode("controller", member.Address), m.classifyController(member), now)
	}
	m.liveness.observeRouters(m.routers, m.listeningSince, now)

	downNodes, writes, events := m.liveness.endRound()
	overview.DownNodes, overview.Sample.DownNodeCount = downNodes, uint32(len(downNodes))
	for _, write := range writes {
		m.queueWrite(write)
		m.saveTime = time.Time{} // Makes the next save due.
	}
	for _, event := range events {
		m.state.queueEvent(event)
	}
	return conditions
}

func (m *monitor) classifyStore(store *protocol.StoreStatus) nodeCondition {
	if isStoreRunning(store) {
		return nodeUp
	}
	// A store that was already down, or silent for long, does not make the cluster's load unknown.
	if m.liveness.isDown(newStoreNode(store.StoreId, store.Address)) || store.State == protocol.StoreState_STORE_DEAD {
		return nodeDown
	}
	return classifySilence(time.Time{}, m.listeningSince, storeDownTimeout)
}

// isStoreStarting reports whether a store has just registered, and may not have sent a heartbeat yet.
func (m *monitor) isStoreStarting(storeID uint64) bool {
	m.state.mu.Lock()
	defer m.state.mu.Unlock()
	state := m.state.stores.byID[storeID]
	return state != nil && state.heartbeatTime.IsZero() && time.Since(state.registrationTime) < firstReportTimeout
}

func (m *monitor) classifyController(member *protocol.ControllerStatus) nodeCondition {
	switch silentProbes := m.members.silentProbes.Load(); {
	case silentProbes != nil && (*silentProbes)[member.ControllerId] == 0:
		return nodeUp
	case silentProbes != nil && (*silentProbes)[member.ControllerId] >= downProbeCount:
		return nodeDown
	default:
		return nodeUnknown
	}
}

// readDirectory fills m.partitions, counts them in status and stores, and returns the names of their groups
// and of those that have an unavailable partition.
func (m *monitor) readDirectory(
	status *protocol.ClusterStatus, stores map[uint64]*protocol.StoreStatus,
) (groupNames map[uint32]string, unavailableGroups []string) {
	now, groupNames := time.Now(), map[uint32]string{}
	m.partitions = m.partitions[:0]
	var group *protocol.TableGroup
	readEntry := func(entry *directoryEntry) {
		previousCount := status.UnavailableCount
		m.state.stores.addPartitionStatus(status, stores, entry, now)
		if groupID := hashvector.GetGroupID(entry.start); group.GetId() != groupID {
			if group = m.state.catalog.GetGroupByID(groupID); group == nil {
				return
			}
			groupNames[groupID] = m.state.getDisplayName(group)
		}
		if status.UnavailableCount > previousCount {
			unavailableGroups = append(unavailableGroups, groupNames[group.Id])
		}
		partition := loadhistory.Partition{Route: entry.route, Load: entry.getCurrentLoad(stores, now)}
		partition.IsUnmeasured = partition.Load == nil && now.Sub(entry.spanChangeTime) < firstLoadTimeout
		m.partitions = append(m.partitions, partition)
	}
	m.state.scanDirectory(readEntry)
	return groupNames, slices.Compact(unavailableGroups)
}

// getDisplayName names an implicit group, whose own name is generated, after its table. The caller holds mu.
func (s *clusterState) getDisplayName(group *protocol.TableGroup) string {
	if tables := s.catalog.ListGroupTables(group.Id); group.Implicit && len(tables) == 1 {
		return tables[0].Table.Database + "." + tables[0].Table.Name
	}
	return group.Name
}

func (m *monitor) listHotValues() []*protocol.HotValue {
	ctx, cancel := context.WithTimeout(m.state.ctx, labelTimeout)
	defer cancel()
	valueCounts := map[uint32]int{}
	return m.hotValues.describeHotValues(ctx, sampledValueCount, func(groupID uint32) bool {
		valueCounts[groupID]++
		return valueCounts[groupID] <= groupValueCount
	})
}
