package controller

import (
	"context"
	"maps"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// followerSurveyTimeout is below the timeout of a probe. The leader's own survey waits longer,
// so slow stores do not favor a follower.
const followerSurveyTimeout = 400 * time.Millisecond

// superviseOutboundCalls hands over the leadership if, in missedProbeCount consecutive rounds, another voter can
// call a majority of the stores that send heartbeats and this leader cannot. A round normally calls one store.
// A leader that can call a majority opens tunnels to the other stores, which all of its calls then use.
func (m *membership) superviseOutboundCalls() {
	c, ctx := m.state.controller, m.state.ctx
	missedCounts := map[uint64]int{} // By controller id.
	var silent []*protocol.Replica   // In the last survey of all stores.
	for round := 0; wait.Sleep(ctx, memberProbeInterval) == nil; round++ {
		stores, previous := m.state.listRunningStores(), missedCounts
		missedCounts = map[uint64]int{}
		if len(stores) == 0 || len(silent) == 0 && c.countReachableStores(ctx, stores[round%len(stores)]) > 0 {
			continue
		}
		var reachable []*protocol.Replica
		if reachable, silent = c.surveyReachability(ctx, stores); len(reachable) > len(silent) {
			m.state.openTunnels(silent, reachable, round)
			continue
		}
		route, _ := c.getLeadership()
		group, request := route.GetPartition(), c.newProbeRequest()
		request.SurveyedStores = stores
		for index, probe := range c.sendProbes(ctx, listAddresses(group), request) {
			member := group.Replicas[index]
			if !c.isOtherVoter(group, member, probe) || 2*int(probe.ReachableStoreCount) <= len(stores) {
				continue
			}
			missedCounts[member.StoreId] = previous[member.StoreId] + 1
			if missedCounts[member.StoreId] >= missedProbeCount && m.tryOutboundHandover(group, member) {
				break
			}
		}
	}
}

// isOtherVoter reports whether member is a voter other than this controller, and has answered with probe.
func (c *Controller) isOtherVoter(group *protocol.Descriptor, member *protocol.Replica, probe *protocol.ProbeControllerResponse) bool {
	return probe.GetIdentity().GetStoreId() == member.StoreId && member.StoreId != c.identity.Load().StoreId && isVoterOn(group, member.StoreId)
}

// tryOutboundHandover returns false if an earlier term has recently chosen successor, which returns the
// leadership if the stores or routers cannot call it. Within a term, a failed transfer is repeated.
func (m *membership) tryOutboundHandover(group *protocol.Descriptor, successor *protocol.Replica) bool {
	times := &m.state.controller.outboundHandoverTimes
	value, _ := times.Load(successor.StoreId)
	if last, _ := value.(time.Time); last.Before(m.state.startTime) && time.Since(last) <= m.getHandoverInterval() {
		return false
	}
	m.state.logger.Warn("handing over the leadership, because another controller can call more stores", "successor", successor.Address)
	times.Store(successor.StoreId, time.Now())
	m.transferLeadership(group, successor)
	return true
}

func (s *clusterState) listRunningStores() []*protocol.NodeAddress {
	return s.listStoreAddresses((*storeState).isRunning)
}

// listStoreAddresses omits lost stores, and calls isListed under mu.
func (s *clusterState) listStoreAddresses(isListed func(*storeState) bool) (stores []*protocol.NodeAddress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range s.stores.listStores() {
		if !isLost(state.record) && isListed(state) {
			stores = append(stores, &protocol.NodeAddress{StoreId: state.record.StoreId, Address: state.record.Address})
		}
	}
	return stores
}

// openTunnels tries to reach targets through one of relays, which differs by attempt. It does not block.
// A store relays only to its Raft peers.
func (s *clusterState) openTunnels(targets, relays []*protocol.Replica, attempt int) {
	if len(relays) == 0 {
		return
	}
	for _, target := range targets {
		s.rows.RelayIfUnreachable(target, relays[attempt%len(relays)])
	}
}

// surveyReachability divides stores by whether they answer a survey by this controller.
func (c *Controller) surveyReachability(ctx context.Context, stores []*protocol.NodeAddress) (reachable, silent []*protocol.Replica) {
	responses := maps.Collect(c.client.SurveyNodes(ctx, stores, &protocol.SurveyRequest{ClusterId: c.identity.Load().ClusterId}))
	for _, node := range stores {
		if replica := (&protocol.Replica{StoreId: node.StoreId, Address: node.Address}); responses[node.StoreId] != nil {
			reachable = append(reachable, replica)
		} else {
			silent = append(silent, replica)
		}
	}
	return reachable, silent
}

func (c *Controller) countReachableStores(ctx context.Context, stores ...*protocol.NodeAddress) int {
	reachable, _ := c.surveyReachability(ctx, stores)
	return len(reachable)
}

// surveyStoresForLeader returns the ReachableStoreCount of the response to request.
func (c *Controller) surveyStoresForLeader(ctx context.Context, request *protocol.ProbeControllerRequest) uint32 {
	if identity := c.identity.Load(); len(request.SurveyedStores) == 0 || identity == nil || request.ClusterId != identity.ClusterId {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, followerSurveyTimeout)
	defer cancel()
	return uint32(c.countReachableStores(ctx, request.SurveyedStores...))
}
