package multiraft

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

// Workload is what a store has done since it started.
type Workload struct {
	RequestCount uint64
	CPUTime      time.Duration
	// UnansweredCount is the part of RequestCount that is running or queued.
	UnansweredCount uint64
}

// performanceMonitor measures this store for a slowness.Detector, in periods that end
// with each heartbeat. It is guarded by Node.mu.
type performanceMonitor struct {
	detector    slowness.Detector
	periodStart time.Time
	leadingTime time.Time        // When the store last led a group or was not slow.
	workload    Workload         // At periodStart.
	logWrite    time.Duration    // The longest in this period.
	timerDelay  time.Duration    // Likewise. Owned by the ticker.
	verdict     slowness.Verdict // From SetSlownessVerdict in this period.

	disk             DiskState
	hasExhaustedPeer atomic.Bool
}

// peerPerformance holds the measurements of one peer. It is guarded by Node.mu.
type peerPerformance struct {
	slowness.Peer
	hasHandedOver, hasRecovered bool
	disk                        DiskState
	latestRoundTrip             time.Duration
	previousRoundTrip           time.Duration // The longest of the previous period.
	standingRoundTrip           time.Duration // The shortest of the last period that had one. Pauses of a host do not raise it.
	// Each batch echoes timestamp, which arrived at arrivalTime. It is replaced only once it has
	// been echoed, because the first batch that is read after a pause has waited longest.
	timestamp   int64
	arrivalTime time.Time
	isEchoDue   bool
	// In this period, the requests that the peer redirected here, and the reverse.
	receivedRedirects uint64
	sentRedirects     atomic.Uint64
}

// getRecentRoundTrip returns the longest round trip of this period and the previous one.
func (p *peerPerformance) getRecentRoundTrip() time.Duration {
	return max(p.RoundTrip, p.previousRoundTrip, p.latestRoundTrip)
}

// getBaseRoundTrip returns the delay that all messages have. A single late one does not raise it.
func (p *peerPerformance) getBaseRoundTrip() time.Duration {
	return min(p.standingRoundTrip, p.latestRoundTrip)
}

// stampBatch lets every batch measure a round trip. Heartbeats alone would miss a
// delay that recurs with their period, as that of a CPU quota does.
func (n *Node) stampBatch(p *peer) {
	now, state := time.Now(), &p.performance
	p.output.Timestamp, p.output.EchoedTimestamp = int64(now.Sub(n.ticks.startTime)), 0
	if state.timestamp != 0 {
		p.output.EchoedTimestamp, state.isEchoDue = state.timestamp+int64(now.Sub(state.arrivalTime)), false
	}
}

func (n *Node) measureBatch(p *peer, batch *protocol.RaftBatch, now time.Time) {
	state := &p.performance
	if !state.isEchoDue || p.bootID != batch.FromBootId {
		state.timestamp, state.arrivalTime, state.isEchoDue = batch.Timestamp, now, true
	}
	if batch.EchoedTimestamp != 0 {
		roundTrip := now.Sub(n.ticks.startTime) - time.Duration(batch.EchoedTimestamp)
		state.RoundTrip, state.latestRoundTrip = max(state.RoundTrip, roundTrip), roundTrip
		state.MinRoundTrip = min(cmp.Or(state.MinRoundTrip, roundTrip), roundTrip)
	}
	if report := batch.Performance; report != nil {
		state.Report = slowness.Report{
			RoundTrip: time.Duration(report.RoundTripNanoseconds), LogWrite: time.Duration(report.LogWriteNanoseconds),
			CPUCores: report.CpuCores,
		}
		state.IsSlow, state.hasHandedOver, state.hasRecovered = report.IsSlow, report.HasHandedOver, report.HasRecovered
		state.disk = DiskState{IsFull: report.IsDiskFull, IsExhausted: report.IsDiskExhausted}
		state.receivedRedirects += report.RedirectCount
	}
}

// RecordRedirect counts a client's request that this follower refers to its leader. It does not lock.
func (g *Group) RecordRedirect() {
	status := g.status.Load()
	for _, m := range status.members {
		if m.peer != nil && m.StoreId == status.LeaderStoreID {
			m.peer.performance.sentRedirects.Add(1)
		}
	}
}

// GetSlowReason returns why the store hands over its leaderships, or "", and the result of slowness.Detector.HasOwnSymptom.
func (n *Node) GetSlowReason() (reason string, hasOwnSymptom bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.performance.detector.GetReason(), n.performance.detector.HasOwnSymptom()
}

func (n *Node) isSlow() bool { return n.performance.detector.GetReason() != "" }

// SetSlownessVerdict passes on the controller's judgment of the store.
func (n *Node) SetSlownessVerdict(verdict slowness.Verdict) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.performance.verdict = verdict
}

// HasHandedOver reports whether a peer is slow and has led nothing for a second.
func (n *Node) HasHandedOver(storeID uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.peers[storeID]
	return p != nil && p.performance.hasHandedOver
}

// endPerformancePeriod updates the detector, and adds its report to the next batch for each peer.
func (n *Node) endPerformancePeriod(peers []*peer) {
	n.reviewDisks(peers)
	disk := n.performance.disk
	if n.config.GetWorkload == nil {
		for _, p := range peers {
			p.output.Performance = &protocol.PerformanceReport{IsDiskFull: disk.IsFull, IsDiskExhausted: disk.IsExhausted}
		}
		return
	}
	now, detector := time.Now(), &n.performance.detector
	previousReason := detector.GetReason()
	detector.Observe(n.takeObservation(peers, now))
	reason, report := detector.GetReason(), detector.GetReport()
	if reason != previousReason {
		n.logAfterUnlock(slog.LevelWarn, "store performance changed", "slow", reason != "", "reason", reason)
	}
	if reason == "" {
		n.performance.leadingTime = now
	} else {
		for _, g := range n.listGroups() {
			if g.state == raft.StateLeader {
				n.performance.leadingTime = now
				g.handOverFromSlowStore()
			}
		}
	}
	for _, p := range peers {
		p.output.Performance = &protocol.PerformanceReport{
			RoundTripNanoseconds: int64(report.RoundTrip), LogWriteNanoseconds: int64(report.LogWrite), CpuCores: report.CPUCores,
			IsSlow: reason != "" || n.draining, RedirectCount: p.performance.sentRedirects.Swap(0),
			HasHandedOver: now.Sub(n.performance.leadingTime) >= time.Second,
			HasRecovered:  detector.HasRecovered() && !n.draining,
			IsDiskFull:    disk.IsFull, IsDiskExhausted: disk.IsExhausted,
		}
		// A read that chose a silent voter while the other is late too would wait for the next tick.
		if p.performance.IsSlow || !p.live {
			n.reads.avoidPeer(p, now.Add(2*heartbeatInterval))
		}
	}
}

func (n *Node) takeObservation(peers []*peer, now time.Time) slowness.Observation {
	monitor, workload := &n.performance, n.config.GetWorkload()
	observation := slowness.Observation{
		Now: now, LogWrite: monitor.logWrite,
		RequestCount:   monitor.workload.UnansweredCount + workload.RequestCount - monitor.workload.RequestCount,
		CPUCores:       float64(workload.CPUTime-monitor.workload.CPUTime) / float64(max(1, now.Sub(monitor.periodStart))),
		CPUUtilization: n.pacer.utilization, TimerDelay: monitor.timerDelay,
	}
	observation.Verdict, monitor.verdict = monitor.verdict, slowness.Verdict{}
	if !n.logWriteStart.IsZero() {
		observation.LogWrite = max(observation.LogWrite, now.Sub(n.logWriteStart))
	}
	monitor.periodStart, monitor.workload, monitor.logWrite, monitor.timerDelay = now, workload, 0, 0
	for _, p := range peers {
		if p.live {
			observation.Peers = append(observation.Peers, p.performance.Peer)
			observation.RedirectCount += p.performance.receivedRedirects
		}
		p.performance.previousRoundTrip = p.performance.RoundTrip
		p.performance.standingRoundTrip = cmp.Or(p.performance.MinRoundTrip, p.performance.standingRoundTrip)
		p.performance.RoundTrip, p.performance.MinRoundTrip, p.performance.receivedRedirects = 0, 0, 0
	}
	return observation
}

// canSucceed reports whether m could lead after it has applied the log.
func (m *member) canSucceed() bool {
	return m.peer != nil && m.peer.live && m.IsNewVoter() && m.HasRows() && !m.lag.needsSnapshot
}

// listSuccessors returns the voters that can serve at once, or none during a transfer.
func (g *Group) listSuccessors() (candidates []*member) {
	if g.raw.BasicStatus().LeadTransferee != raft.None {
		return nil
	}
	for _, m := range g.members {
		if m.canSucceed() && m.applied >= g.announceIndex && g.node.config.Log.GetBytesAfter(g.id, m.applied) <= maxInflightBytes {
			candidates = append(candidates, m)
		}
	}
	return candidates
}

// handOverFromSlowStore makes a leader start a transfer, except to a full voter that would return the leadership.
func (g *Group) handOverFromSlowStore() {
	candidates := slices.DeleteFunc(g.listSuccessors(), func(m *member) bool {
		return m.peer.performance.disk.IsFull && !g.node.performance.disk.IsFull
	})
	candidates = selectSuccessors(candidates, &g.node.performance.detector)
	if len(candidates) > 0 { // A random choice spreads the leaderships, and passes over a voter that refuses.
		g.startTransfer(candidates[rand.N(len(candidates))].ReplicaId)
	}
}

// selectSuccessors returns the best of voters, provided that they serve better than the local store.
func selectSuccessors(voters []*member, local *slowness.Detector) []*member {
	var fast, recovered []*member
	for _, m := range voters {
		if !m.peer.performance.IsSlow {
			fast = append(fast, m)
		} else if m.peer.performance.hasRecovered {
			recovered = append(recovered, m)
		}
	}
	switch {
	case len(fast) > 0 || local.HasRecovered():
		return fast
	case len(recovered) > 0 || !local.IsUnreachable():
		return recovered
	}
	return voters
}

// avoidPeer keeps new reads away from p until deadline.
func (c *readConfirmer) avoidPeer(p *peer, deadline time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.confirms.avoidUntil = deadline
}
