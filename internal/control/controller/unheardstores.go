package controller

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// unheardStoreEvidence is what the consecutive rounds have shown in which a voter reached stores that are down.
type unheardStoreEvidence struct {
	requestCount     uint64 // The voter's StoreRequestCount in the last round.
	activeRoundCount int    // The rounds in which that rose.
}

// superviseUnheardStores hands over the leadership to a voter that exchanges requests with stores which are down
// for this leader, and misses fewer of the running ones. This leader would otherwise replace stores that run.
//
// A starting store answers surveys before its first heartbeat, which can go to any controller. So no round counts
// while stores return, and missedProbeCount rounds are needed if this leader can call as many of them as the voter.
func (m *membership) superviseUnheardStores() {
	c, ctx := m.state.controller, m.state.ctx
	evidence := map[uint64]unheardStoreEvidence{} // By the id of a voter.
	for wait.Sleep(ctx, memberProbeInterval) == nil {
		route, _ := c.getLeadership()
		group, request, previous := route.GetPartition(), c.newProbeRequest(), evidence
		evidence = map[uint64]unheardStoreEvidence{}
		if request.SurveyedStores = m.state.listUnheardStores(); len(request.SurveyedStores) == 0 || m.state.hasReturningStores() {
			continue
		}
		for index, probe := range c.sendProbes(ctx, listAddresses(group), request) {
			member, reachableCount := group.Replicas[index], int(probe.GetReachableStoreCount())
			if !c.isOtherVoter(group, member, probe) || reachableCount == 0 {
				continue
			}
			last, wasReaching := previous[member.StoreId]
			isActive := wasReaching && probe.StoreRequestCount > last.requestCount
			if last.requestCount = probe.StoreRequestCount; isActive {
				last.activeRoundCount++
			}
			evidence[member.StoreId] = last
			if isActive && (last.activeRoundCount >= missedProbeCount || reachableCount > c.countReachableStores(ctx, request.SurveyedStores...)) &&
				reachableCount > m.countMissedStores(member) && !m.state.hasReturningStores() && m.tryOutboundHandover(group, member) {
				break
			}
		}
	}
}

// hasReturningStores reports whether a store that was down has sent a heartbeat within storeDownTimeout.
func (s *clusterState) hasReturningStores() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.stores.lastReturnTime) < storeDownTimeout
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
