package controller

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// superviseUnheardStores hands over the leadership to a voter that exchanges requests with stores which are down
// for this leader, and misses fewer of the running ones. This leader would otherwise replace stores that run.
func (m *membership) superviseUnheardStores() {
	c, ctx := m.state.controller, m.state.ctx
	requestCounts := map[uint64]uint64{} // By the id of a voter that reached such a store in the last round.
	for wait.Sleep(ctx, memberProbeInterval) == nil {
		route, _ := c.getLeadership()
		group, request, previous := route.GetPartition(), c.newProbeRequest(), requestCounts
		requestCounts = map[uint64]uint64{}
		if request.SurveyedStores = m.state.listUnheardStores(); len(request.SurveyedStores) == 0 {
			continue
		}
		for index, probe := range c.sendProbes(ctx, listAddresses(group), request) {
			member := group.Replicas[index]
			if !c.isOtherVoter(group, member, probe) || probe.ReachableStoreCount == 0 {
				continue
			}
			requestCounts[member.StoreId] = probe.StoreRequestCount
			count, wasReaching := previous[member.StoreId]
			if wasReaching && probe.StoreRequestCount > count &&
				int(probe.ReachableStoreCount) > m.countMissedStores(member) && m.tryOutboundHandover(group, member) {
				break
			}
		}
	}
}

// listUnheardStores includes dead stores, which a cut may have emptied.
func (s *clusterState) listUnheardStores() []*protocol.NodeAddress {
	return s.listStoreAddresses(func(state *storeState) bool { return state.downtime.isDown })
}

// countMissedStores returns the number of running stores that member cannot call.
func (m *membership) countMissedStores(member *protocol.Replica) int {
	c, request := m.state.controller, m.state.controller.newProbeRequest()
	request.SurveyedStores = m.state.listRunningStores()
	return len(request.SurveyedStores) - int(c.sendProbes(m.state.ctx, []string{member.Address}, request)[0].GetReachableStoreCount())
}
