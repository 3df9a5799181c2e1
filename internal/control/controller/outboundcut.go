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
func (m *membership) superviseOutboundCalls() {
	c, ctx := m.state.controller, m.state.ctx
	missedCounts := map[uint64]int{} // By controller id.
	attemptTimes := map[uint64]time.Time{}
	defer maps.Copy(c.outboundHandoverTimes, attemptTimes) // Within a term, a failed transfer is repeated.
	for round := 0; wait.Sleep(ctx, memberProbeInterval) == nil; round++ {
		stores, previous := m.state.listRunningStores(), missedCounts
		missedCounts = map[uint64]int{}
		if len(stores) == 0 || len(previous) == 0 && c.countReachableStores(ctx, stores[round%len(stores)]) > 0 ||
			2*c.countReachableStores(ctx, stores...) > len(stores) {
			continue
		}
		route, _ := c.getLeadership()
		group, request := route.GetPartition(), c.newProbeRequest()
		request.SurveyedStores = stores
		for index, probe := range c.sendProbes(ctx, listAddresses(group), request) {
			member := group.Replicas[index]
			if probe.GetIdentity().GetStoreId() != member.StoreId || member.StoreId == c.identity.Load().StoreId ||
				!isVoterOn(group, member.StoreId) || 2*int(probe.ReachableStoreCount) <= len(stores) {
				continue
			}
			missedCounts[member.StoreId] = previous[member.StoreId] + 1
			// A successor that the stores or routers cannot call returns the leadership.
			if missedCounts[member.StoreId] >= missedProbeCount && time.Since(c.outboundHandoverTimes[member.StoreId]) > m.getHandoverInterval() {
				m.state.logger.Warn("handing over the leadership, because only another controller can call the stores", "successor", member.Address)
				attemptTimes[member.StoreId] = time.Now()
				m.transferLeadership(group, member)
				break
			}
		}
	}
}

func (s *clusterState) listRunningStores() (stores []*protocol.NodeAddress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range s.stores.listStores() {
		if s.stores.getLiveness(state) == protocol.StoreState_STORE_UP {
			stores = append(stores, &protocol.NodeAddress{StoreId: state.record.StoreId, Address: state.record.Address})
		}
	}
	return stores
}

// countReachableStores returns how many of stores answer a survey by this controller.
func (c *Controller) countReachableStores(ctx context.Context, stores ...*protocol.NodeAddress) (count int) {
	for range c.client.SurveyNodes(ctx, stores, &protocol.SurveyRequest{ClusterId: c.identity.Load().ClusterId}) {
		count++
	}
	return count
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
