package controller

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/placement"
)

const (
	planInterval = 100 * time.Millisecond
	// After a round, the planner rests for a multiple of its duration. That limits
	// it to a tenth of a core on a large map, and to a quarter while load surges.
	routinePauseFactor = 9
	urgentPauseFactor  = 3
	maxPlanInterval    = time.Second
	// reportGracePeriod is how long a new leader waits for every store's report.
	reportGracePeriod = 3 * time.Second
)

// scheduler gives the planner its view of the cluster, and starts the operators that it plans.
type scheduler struct {
	state     *clusterState
	operators *operatorRunner
	hotValues *hotValueTable
}

// runPlanner plans rounds and starts their operators until the service ends.
func (s *scheduler) runPlanner() {
	var planner *placement.Planner
	var config placement.Config
	view := &placement.Cluster{}
	lastRoundTime := time.Now()
	// duration excludes the wait for mu, which costs no CPU time and is longest in a surge.
	var lockWait, duration time.Duration
	for s.state.planRequests.wait(s.state.ctx, min(max(planInterval, (routinePauseFactor-urgentPauseFactor)*duration), maxPlanInterval)) {
		wakeTime := time.Now()
		s.state.mu.Lock()
		s.state.updateLiveness(wakeTime.Sub(lastRoundTime) - lockWait - (1+urgentPauseFactor)*duration)
		startTime := time.Now()
		lastRoundTime, lockWait = wakeTime, startTime.Sub(wakeTime)
		s.state.updateFaults()
		s.state.judgeStoreLatencies()
		s.operators.cancelBlockedOperators()
		if s.state.stores.isAwaitingReports() {
			s.state.mu.Unlock()
			continue
		}
		if current := newPlacementConfig(s.state.cluster.Settings); current != config {
			config, planner = current, placement.NewPlanner(current)
		}
		for _, partitionID := range s.state.manualMoves {
			planner.RecordManualMove(partitionID, startTime)
		}
		s.state.manualMoves = nil
		s.state.fillView(view)
		s.state.mu.Unlock()

		plan := planner.PlanRound(view)
		duration = time.Since(startTime)
		s.state.controller.metrics.planSeconds.Observe(duration.Seconds())
		if err := errors.Join(s.applyPlan(&plan), s.retireUnusedGrants()); err != nil && s.state.ctx.Err() == nil {
			s.state.logger.Error("cannot start the planned operators", "error", err)
		}
		if !plan.NeedsNextRound {
			_ = wait.Sleep(s.state.ctx, urgentPauseFactor*duration)
		}
	}
}

// isAwaitingReports reports whether a store that may be running has yet to
// describe itself to this service. The caller holds mu.
func (t *storeTable) isAwaitingReports() bool {
	if time.Since(t.observingSince) > reportGracePeriod {
		return false
	}
	for _, state := range t.byID {
		if !isLost(state.record) && !state.downtime.isDown && (state.fullReportTime.IsZero() || !state.isRunning()) {
			return true
		}
	}
	return false
}

// isAwaitingFirstReports is isAwaitingReports for requests, which must not wait
// for longer than the grace period after a failover.
func (t *storeTable) isAwaitingFirstReports() bool {
	return time.Since(t.startTime) < reportGracePeriod && t.isAwaitingReports()
}

// fillView overwrites view with the planner's input. The caller holds mu.
func (s *clusterState) fillView(view *placement.Cluster) {
	view.Now, view.LacksCapacity = time.Now(), s.stores.lacksCapacity
	view.Stores, view.Partitions, view.Operators, view.Pins = view.Stores[:0], view.Partitions[:0], view.Operators[:0], view.Pins[:0]
	for _, state := range s.stores.listStores() {
		view.Stores = append(view.Stores, placement.Store{
			ID: state.record.StoreId, Zone: state.record.Zone, Machine: state.record.Machine,
			State: s.stores.getPlacementState(state), IsDraining: state.record.Draining, Fault: state.fault,
			Statistics: state.statistics, HasRouterQueue: state.routerView.HasQueue(view.Now, s.stores.lateBaseline),
		})
	}
	s.directory.byStart.Ascend(func(entry *directoryEntry) bool {
		view.Partitions = append(view.Partitions, placement.Partition{
			Route: entry.route, SizeBytes: entry.sizeBytes, Load: entry.getLoad(view.Now), LargeValues: entry.largeValues,
		})
		return true
	})
	view.Groups = make(map[uint32]placement.Group, len(s.groups))
	for groupID, group := range s.groups {
		// A group that has left the catalog may still hold commit records, and needs its replicas.
		if !group.Creating {
			view.Groups[groupID] = s.getPlacementGroup(group)
		}
	}
	for _, running := range s.listOperators() {
		view.Operators = append(view.Operators, convertToPlacement(running.record))
	}
	for _, pin := range s.pins {
		view.Pins = append(view.Pins, placement.Pin{Start: pin.Start, End: pin.End})
	}
}

func (s *clusterState) getPlacementGroup(group *protocol.GroupRecord) placement.Group {
	return placement.Group{ReplicaCount: int(s.cluster.Settings.ReplicationFactor), InitialPartitionCount: int(group.InitialPartitionCount)}
}

func (t *storeTable) getPlacementState(state *storeState) placement.StoreState {
	switch liveness := t.getLiveness(state); {
	case liveness == protocol.StoreState_STORE_LOST || state.record.PartiallyForgotten:
		return placement.StoreLost
	case liveness == protocol.StoreState_STORE_DEAD:
		return placement.StoreDead
	case liveness == protocol.StoreState_STORE_DOWN && t.measureSilence(state) > t.getDemotionTimeout():
		return placement.StoreAbsent
	case liveness == protocol.StoreState_STORE_DOWN || state.statistics.GetStopping():
		return placement.StoreUnavailable
	default:
		return placement.StoreUp
	}
}

func (s *scheduler) applyPlan(plan *placement.Plan) error {
	s.state.mu.Lock()
	s.hotValues.values = plan.HotValues
	s.state.stores.recordOverloads(plan.OverloadedStoreIDs)
	for _, running := range s.state.operators {
		if !running.isManual && slices.Contains(plan.Cancellations, running.record.Partition.PartitionId) {
			running.cancel(errCancelledByPlanner)
		}
	}
	s.state.mu.Unlock()
	if len(plan.Operators) == 0 && len(plan.ReleasedPins) == 0 {
		return nil
	}
	return s.state.commitUpdate(s.state.ctx, func(u *update) error {
		busyPartitions, manualSpans := s.state.mapBusyPartitions(), s.state.jobs.listManualSpans()
		for index := range plan.Operators {
			record := convertFromPlacement(&plan.Operators[index])
			if s.isStartable(record.Partition, busyPartitions, manualSpans) && (record.Right == nil || s.isStartable(record.Right, busyPartitions, manualSpans)) {
				s.operators.addOperator(u, record, nil)
			}
		}
		u.deletePins(func(pin *protocol.KeySpan) bool {
			return slices.ContainsFunc(plan.ReleasedPins, func(released placement.Pin) bool {
				return bytes.Equal(pin.Start, released.Start) && bytes.Equal(pin.End, released.End)
			})
		})
		return nil
	})
}

// isStartable reports whether partition is unchanged since the round began and
// claimed by no operator or manual job. A job's claim yields to a repair. The caller holds mu.
func (s *scheduler) isStartable(partition *protocol.Descriptor, busyPartitions map[uint64]*operator, manualSpans []*protocol.Descriptor) bool {
	entry := s.state.directory.byID[partition.PartitionId]
	return entry != nil && entry.route.Partition.Generation == partition.Generation && busyPartitions[partition.PartitionId] == nil &&
		(!slices.ContainsFunc(manualSpans, partition.Overlaps) || s.state.stores.checkNoRepairDue(partition.ListVoterStoreIDs()) != nil)
}

func newPinKey(pin *protocol.KeySpan) []byte {
	return newKey(pinTag, slices.Concat([]byte{byte(len(pin.Start))}, pin.Start, pin.End)...)
}

func (u *update) addPin(pin *protocol.KeySpan) {
	s := u.state
	if !slices.ContainsFunc(s.pins, pin.EqualVT) {
		u.putRecord(newPinKey(pin), pin)
		u.afterCommit(func() { s.pins = append(s.pins, pin) })
	}
}

func (u *update) deletePins(isDeleted func(*protocol.KeySpan) bool) {
	s := u.state
	for _, pin := range s.pins {
		if isDeleted(pin) {
			u.deleteRecord(newPinKey(pin))
		}
	}
	u.afterCommit(func() { s.pins = slices.DeleteFunc(s.pins, isDeleted) })
}
