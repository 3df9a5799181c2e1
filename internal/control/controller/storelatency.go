package controller

import (
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

// overdueHeartbeatAge exceeds the interval between the heartbeats of an idle store.
const overdueHeartbeatAge = 1250 * time.Millisecond

// isSaturated reports whether requests queue for the store's CPU time. Its load would saturate the
// next leader too, and only the planner's splits and moves help.
func (s *storeState) isSaturated() bool {
	ownUtilization := s.statistics.GetCpuCoresUsed() / float64(max(1, s.statistics.GetCpuCount()))
	return s.statistics.GetCongested() || max(ownUtilization, s.statistics.GetCpuUtilization()) >= slowness.SaturatedUtilization
}

// recordStoreLatencies adds a router's report, and returns the probes that the router should send.
func (s *clusterState) recordStoreLatencies(latencies []*protocol.StoreLatency) *protocol.RouterReportResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, hasNewSuspect := time.Now(), false
	for _, latency := range latencies {
		if state := s.stores.byID[latency.StoreId]; state != nil && state.isRunning() && !state.isSaturated() {
			wasSuspect := state.routerView.NeedsProbes(now)
			state.routerView.Record(now, slowness.Responses{Count: uint64(latency.RequestCount), LateCount: uint64(latency.LateCount)},
				slowness.Responses{Count: uint64(latency.ProbeCount), LateCount: uint64(latency.LateProbeCount)}, s.stores.lateBaseline)
			state.routerView.RecordSegments(now, slowness.Responses{Count: uint64(latency.SegmentCount), LateCount: uint64(latency.LostSegmentCount)}, latency.ProbeCount > 0)
			hasNewSuspect = hasNewSuspect || !wasSuspect && state.routerView.NeedsProbes(now)
		}
	}
	if hasNewSuspect { // This router would otherwise begin its probes a report later.
		s.judgeStoreLatencies()
	}
	t := &s.stores
	if len(t.probeRequest.GetProbedStores()) == 0 || t.probeShare < 1 && rand.Float64() >= t.probeShare || !t.probeBudget.Allows(now, t.probeRequest.ProbeCount) {
		return &protocol.RouterReportResponse{}
	}
	return t.probeRequest
}

// recordOverloads passes on the planner's list of overloaded stores. The caller holds mu.
func (t *storeTable) recordOverloads(storeIDs []uint64) {
	for _, storeID := range storeIDs {
		if state := t.byID[storeID]; state != nil {
			state.routerView.RecordOverload(time.Now())
		}
	}
}

// judgeStoreLatencies finds the stores that are slow for the routers, and those to probe. The caller holds mu.
func (s *clusterState) judgeStoreLatencies() {
	t, now := &s.stores, time.Now()
	var running []*storeState
	var judged []slowness.Store
	for _, state := range t.listStores() {
		if !state.isRunning() {
			state.routerView, state.slownessVerdict = slowness.RouterView{}, slowness.Verdict{}
			continue
		}
		running = append(running, state)
		judged = append(judged, slowness.Store{
			View: &state.routerView, Zone: state.record.Zone, IsSilent: now.Sub(state.heartbeatTime) > overdueHeartbeatAge, IsSaturated: state.isSaturated(),
			IsSlow: state.statistics.GetSlowReason() != "", HasOwnSymptom: state.statistics.GetHasOwnSlowSymptom(),
		})
	}
	t.lateBaseline, t.lacksCapacity = slowness.JudgeStores(now, judged)
	t.probeRequest = &protocol.RouterReportResponse{}
	for index, state := range running {
		if state.slownessVerdict = judged[index].Verdict; judged[index].NeedsProbes {
			node := &protocol.NodeAddress{StoreId: state.record.StoreId, Address: state.record.Address}
			t.probeRequest.ProbedStores = append(t.probeRequest.ProbedStores, node)
		}
	}
	t.probeRequest.ProbeCount, t.probeShare = slowness.DivideProbes(s.watchers.getRouterCount(), len(t.probeRequest.ProbedStores), len(running))
}
