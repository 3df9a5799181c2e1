package controller

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/loadhistory"
	"github.com/hotsplit/hotsplit/internal/protocol"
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
)

// observeCluster completes sample and returns the overview that contains it.
func (m *monitor) observeCluster(sample *protocol.LoadSample) *protocol.Overview {
	s := m.service
	status, _ := s.getStatus(s.ctx, nil) // Only a fresh status can fail.
	overview := &protocol.Overview{
		Sample: sample, PartitionCount: status.PartitionCount, OperatorCount: uint32(len(status.Operators)),
		Operators: status.Operators[:min(len(status.Operators), listedOperatorCount)],
	}
	conditions := m.observeNodes(overview, status)
	isPlannerWaiting := m.readDirectory(overview)
	isCollecting := status.IsCollectingReports || conditions[nodeUnknown] > 0
	hasReports := !isCollecting && !isPlannerWaiting && conditions[nodeUp] > 0
	// The planner finds the hot values in its first round after the reports are complete.
	if hasReports && m.hadReports {
		loadhistory.RecordLoad(overview, m.partitions, m.listHotValues())
	}
	m.hadReports = hasReports
	overview.IsCollectingReports = isCollecting || conditions[nodeUp] > 0 && !sample.HasLoad
	if !overview.IsCollectingReports {
		sample.UnavailableCount, overview.UnderReplicatedCount = status.UnavailableCount, status.UnderReplicatedCount
	}
	loadhistory.RecordStatements(sample, m.routers.takeStatements())
	events, _ := s.selectEvents(&protocol.ListEventsRequest{AfterId: m.lastEventID})
	if len(events) > 0 {
		m.lastEventID = events[len(events)-1].EventId
		loadhistory.RecordEvents(sample, events)
	}
	overview.LatestEvents, _ = s.selectEvents(&protocol.ListEventsRequest{Latest: true, Limit: latestEventCount})
	return overview
}

// observeNodes sets the stores and the down nodes of overview. It returns the number of stores in each condition.
func (m *monitor) observeNodes(overview *protocol.Overview, status *protocol.ClusterStatus) map[nodeCondition]int {
	now, conditions := time.UnixMilli(overview.Sample.EndTime), map[nodeCondition]int{}
	for _, store := range status.Stores {
		load := &protocol.StoreLoad{
			StoreId: store.StoreId, Address: store.Address, State: FormatStoreState(store.State),
			ReplicaCount: store.ReplicaCount, LeaderCount: store.LeaderCount, SizeBytes: store.SizeBytes,
			SlowReason: store.Statistics.GetSlowReason(),
		}
		if store.State != protocol.StoreState_STORE_LOST {
			condition := m.classifyStore(store)
			if conditions[condition]++; condition == nodeDown && m.service.isStoreStarting(store.StoreId) {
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
		m.service.queueEvent(event)
	}
	return conditions
}

func (m *monitor) classifyStore(store *protocol.StoreStatus) nodeCondition {
	if store.State == protocol.StoreState_STORE_UP || store.State == protocol.StoreState_STORE_DRAINING {
		return nodeUp
	}
	// A store that was already down, or silent for long, does not make the cluster's load unknown.
	if m.liveness.isDown(newStoreNode(store.StoreId, store.Address)) || store.State == protocol.StoreState_STORE_DEAD {
		return nodeDown
	}
	return classifySilence(time.Time{}, m.listeningSince, storeDownTimeout)
}

// isStoreStarting reports whether a store has just registered, and may not have sent a heartbeat yet.
func (s *service) isStoreStarting(storeID uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.stores[storeID]
	return state != nil && state.heartbeatTime.IsZero() && time.Since(state.registrationTime) < firstReportTimeout
}

func (m *monitor) classifyController(member *protocol.ControllerStatus) nodeCondition {
	switch silentProbes := m.silentProbes.Load(); {
	case silentProbes != nil && (*silentProbes)[member.ControllerId] == 0:
		return nodeUp
	case silentProbes != nil && (*silentProbes)[member.ControllerId] >= downProbeCount:
		return nodeDown
	default:
		return nodeUnknown
	}
}

// readDirectory fills m.partitions and overview.GroupNames.
func (m *monitor) readDirectory(overview *protocol.Overview) (isPlannerWaiting bool) {
	s, now := m.service, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	m.partitions, overview.GroupNames = m.partitions[:0], map[uint32]string{}
	var group *protocol.TableGroup
	s.directory.byStart.Ascend(func(entry *directoryEntry) bool {
		if groupID := hashvector.GetGroupID(entry.start); group.GetId() != groupID {
			if group = s.catalog.GetGroupByID(groupID); group == nil {
				return true
			}
			overview.GroupNames[groupID] = group.Name
		}
		partition := loadhistory.Partition{Route: entry.route, Load: s.getCurrentLoad(entry, now)}
		m.partitions = append(m.partitions, partition)
		return true
	})
	return s.isAwaitingReports()
}

// getCurrentLoad is entry.getLoad without the last report of a store that is down. The caller holds mu.
func (s *service) getCurrentLoad(entry *directoryEntry, now time.Time) *protocol.PartitionLoad {
	if leader := s.stores[entry.route.LeaderStoreId]; leader == nil || !leader.isRunning() {
		return nil
	}
	return entry.getLoad(now)
}

func (m *monitor) listHotValues() []*protocol.HotValue {
	ctx, cancel := context.WithTimeout(m.service.ctx, labelTimeout)
	defer cancel()
	valueCounts := map[uint32]int{}
	return m.service.describeHotValues(ctx, sampledValueCount, func(groupID uint32) bool {
		valueCounts[groupID]++
		return valueCounts[groupID] <= groupValueCount
	})
}
