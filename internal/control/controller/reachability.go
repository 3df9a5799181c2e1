package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A leader hands over after missedProbeCount probes have each shown new requests at
// another controller, while it has received none from that kind of node.
const missedProbeCount = 4

// repairDuration is how much longer than the dead timeout a leader waits before it repeats a handover.
const repairDuration = 5 * time.Minute

// A successor that no store reaches returns the leadership, and repairs resume, within reversedHandoverDuration.
// The first operators of a repair are saved within repairStartDuration of the dead timeout.
const (
	reversedHandoverDuration = 15 * time.Second
	repairStartDuration      = 5 * time.Second
)

// requestCounts counts the periodic requests that reach this process, as leader or not.
type requestCounts struct {
	fromStores, fromRouters atomic.Uint64
	// routerSuccessors has as keys the ids of the controllers to which this one
	// has handed over for routers since the last request of a router.
	routerSuccessors sync.Map
}

func (c *requestCounts) addRequest(method protocol.Method) {
	switch method { //nolint:exhaustive // Other requests are not periodic.
	case protocol.MethodStoreHeartbeat:
		c.fromStores.Add(1)
	case protocol.MethodReportRouter, protocol.MethodWatch:
		c.fromRouters.Add(1)
		c.routerSuccessors.Clear()
	}
}

// cutDetector tells a leader whether one kind of node reaches another controller but not itself. Nodes
// ask a follower only when they start or the leader has not answered, and are then referred to the leader.
type cutDetector struct {
	nodeKind string
	getCount func(*protocol.ProbeControllerResponse) uint64
	counts   map[uint64]uint64 // At the last answered probe, by controller id.
	// missedCounts holds, by controller id, the probes with new requests since the leader's last one.
	missedCounts map[uint64]int
	// extraProbeCounts holds, by controller id, what is added to missedProbeCount until the leader receives a request.
	extraProbeCounts map[uint64]int
	onHandover       func(successorID uint64) // May be nil.
	isPostponed      func() bool              // May be nil.
}

// newCutDetectors returns the detectors of one term.
//
// A successor that only routers reach repairs nothing, and returns the leadership. So a handover for routers waits
// for a repair that is about to start, and a controller that leads again, still without a router, leaves time
// for repairs before it chooses the same successor.
func (m *membership) newCutDetectors() []*cutDetector {
	newDetector := func(nodeKind string, getCount func(*protocol.ProbeControllerResponse) uint64) *cutDetector {
		return &cutDetector{nodeKind: nodeKind, getCount: getCount, counts: map[uint64]uint64{}, missedCounts: map[uint64]int{}}
	}
	routers := newDetector("routers", (*protocol.ProbeControllerResponse).GetRouterRequestCount)
	successors := &m.state.controller.requests.routerSuccessors
	routers.onHandover = func(successorID uint64) { successors.Store(successorID, nil) }
	routers.extraProbeCounts, routers.isPostponed = map[uint64]int{}, m.state.isRepairImminent
	for successorID := range successors.Range {
		routers.extraProbeCounts[successorID.(uint64)] = int(m.getHandoverInterval() / memberProbeInterval)
	}
	return []*cutDetector{newDetector("stores", (*protocol.ProbeControllerResponse).GetStoreRequestCount), routers}
}

// isRepairImminent reports whether a store with replicas is about to reach the dead timeout, or has just reached it.
func (s *clusterState) isRepairImminent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for storeID, state := range s.stores.byID {
		if !state.downtime.isDown || s.directory.replicaCounts[storeID] == 0 || s.stores.isAwaitedWithZone(state) {
			continue
		}
		if remaining := s.stores.getDeadTimeout() - time.Since(state.downtime.changeTime); -repairStartDuration < remaining && remaining < reversedHandoverDuration {
			return true
		}
	}
	return false
}

// getHandoverInterval returns how long a leader waits before it repeats a handover that was reversed.
func (m *membership) getHandoverInterval() time.Duration {
	m.state.mu.Lock()
	defer m.state.mu.Unlock()
	deadTimeout := time.Duration(m.state.cluster.Settings.StoreDeadTimeoutNanoseconds)
	return max(deadTimeout, deadTimeout+repairDuration) // The sum can overflow.
}

// findSuccessor takes one round of probes, and returns the voter that should lead, or nil. own is the leader's answer.
func (d *cutDetector) findSuccessor(own *protocol.ProbeControllerResponse, probes []*protocol.ProbeControllerResponse) *protocol.Replica {
	hasNewRequests := func(probe *protocol.ProbeControllerResponse) bool {
		controllerID := probe.Identity.GetStoreId()
		previous, isKnown := d.counts[controllerID]
		d.counts[controllerID] = d.getCount(probe)
		return isKnown && d.getCount(probe) > previous
	}
	isReached := hasNewRequests(own)
	var successor *protocol.Replica
	for _, probe := range probes {
		member := own.Route.GetPartition().FindReplicaOnStore(probe.GetIdentity().GetStoreId())
		if member == nil || member.StoreId == own.Identity.StoreId || !hasNewRequests(probe) {
			continue
		}
		d.missedCounts[member.StoreId]++
		if d.missedCounts[member.StoreId] >= missedProbeCount+d.extraProbeCounts[member.StoreId] && member.Role == protocol.ReplicaRole_ROLE_VOTER {
			successor = member
		}
	}
	if isReached {
		clear(d.missedCounts)
		clear(d.extraProbeCounts)
		return nil
	}
	if successor != nil && d.isPostponed != nil && d.isPostponed() {
		return nil
	}
	return successor
}

// handOverIfCutOff makes one attempt to transfer the leadership if a detector asks for that.
func (m *membership) handOverIfCutOff(detectors []*cutDetector, probes []*protocol.ProbeControllerResponse) {
	own := m.state.controller.answerProbe(&protocol.ProbeControllerRequest{})
	for _, detector := range detectors {
		if successor := detector.findSuccessor(own, probes); successor != nil {
			m.state.logger.Warn("handing over the leadership, because nodes reach only another controller",
				"nodes", detector.nodeKind, "successor", successor.Address)
			if detector.onHandover != nil {
				detector.onHandover(successor.StoreId)
			}
			m.transferLeadership(own.Route.Partition, successor)
			return
		}
	}
}

func (m *membership) transferLeadership(group *protocol.Descriptor, successor *protocol.Replica) {
	ctx, cancel := context.WithTimeout(m.state.ctx, adminTimeout)
	defer cancel()
	if group.IsJoint() || !m.lock.acquire(ctx) {
		return
	}
	defer m.lock.release()
	transfer := &protocol.Reconfigure{Replicas: group.Replicas, LeaderStoreId: successor.StoreId, Urgent: true}
	m.state.store.Admin(ctx, &protocol.AdminRequest{
		PartitionId: protocol.ControllerPartitionID, ExpectedGeneration: group.Generation,
		Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: transfer},
	})
}
