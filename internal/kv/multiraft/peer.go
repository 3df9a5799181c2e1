package multiraft

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

const (
	heartbeatInterval = slowness.Period
	// peerTimeout is how long a silent store counts as live.
	peerTimeout = 800 * time.Millisecond
	// outageTimeout replaces it while one in outagePeerDivisor of the peers has just missed two heartbeats, and as many have not.
	// Pauses and lost packets seldom hit several stores at once, but a zone's failure does. See journal/election-waits.md.
	outageTimeout     = 500 * time.Millisecond
	outagePeerDivisor = 3
	// The timeout grows by queueTimeoutFactor times what the shortest round trip has above congestedRoundTrip, up to maxPeerTimeout.
	// Such a queue drops packets, and TCP repeats them only after its round trip, doubled each time. A successor would
	// inherit the load that fills it, and no failover would end within a request's timeout. See journal/election-waits.md.
	congestedRoundTrip = 200 * time.Millisecond
	queueTimeoutFactor = 4
	maxPeerTimeout     = 2500 * time.Millisecond
	// unreachableTimeout replaces peerTimeout once connections to a store fail, or the
	// store reports itself unhealthy, which it does only after a timeout of its own.
	unreachableTimeout = 300 * time.Millisecond
	// stallTimeout is how long one log write may take before the store reports
	// itself unhealthy, so that its followers elect other leaders.
	stallTimeout = peerTimeout
	// maxSlowRoundTrip is the round trip above which a slow store serves no request in time.
	maxSlowRoundTrip = 2 * peerTimeout
	// After a peer's failure, the requests that waited for it arrive together, as do those that waited for their connections. Refusing them would only
	// make their clients retry. That holds for backlogDuration, and then not for as long, since overload can silence peers too. See journal/election-waits.md.
	backlogDuration = 5 * time.Second
	// peerRetention is how long a store that shares no group is remembered.
	peerRetention = 5 * time.Second
)

// peer is another store. Its fields are guarded by Node.mu, except as noted.
type peer struct {
	storeID uint64 // Immutable.
	address string // Immutable.

	groupCount   int // Groups whose descriptor includes the store.
	bootID       uint64
	lastHeard    time.Time
	lastHealthy  time.Time
	healthyTime  atomic.Int64 // Of its last healthy batch, since Node.ticks.startTime. It is read without the lock.
	lastRequired time.Time    // When it last asked for heartbeats, or was in use.
	unreachable  bool         // The last send failed.
	// live requires traffic in both directions, so that a one-way cut looks the
	// same from both sides.
	live   bool
	isLate bool             // Set only if live is not; see latepeer.go.
	sender transport.Sender // Of its last batch.
	// lastHealthyBatch is lastHealthy, except that isHandoverBlocked does not hold it back.
	lastHealthyBatch time.Time
	lostBootID       uint64    // bootID when live was last cleared.
	falseLossTime    time.Time // When that process became live again.
	succession       succession

	// clockOrigin is Node.getOrigin of the wall time that it reported at clockOriginTime, or zero.
	clockOrigin       int64
	clockOriginTime   time.Time
	isWallClockBehind bool  // Of its last batch.
	startWallTime     int64 // The wall time of its own start, as its last batch implies it.

	lineage peerLineage
	dirty   bool
	output  protocol.RaftBatch
	held    heldOutput
	bulk    bulkOutput
	// sharedRequest is the memory of output.ConfirmRequest.
	sharedRequest protocol.ConfirmRequest
	distance      peerDistance
	// pacedPages serves the replicas that no commit or move waits for.
	pages, pacedPages pageQueue

	performance peerPerformance
	confirms    confirmQueue // Guarded by readConfirmer.mu.
}

// getPeer returns the peer for a store. A new peer starts as live.
func (n *Node) getPeer(storeID uint64, address string) *peer {
	p := n.peers[storeID]
	if p == nil {
		now := time.Now()
		p = &peer{storeID: storeID, address: address, live: true, lastHeard: now, lastHealthy: now, lastRequired: now}
		p.pages, p.pacedPages, n.peers[storeID] = pageQueue{peer: p}, pageQueue{peer: p, dutyCycle: &dutyCycle{}}, p
	}
	return p
}

// findRelayTarget returns the address of a live peer, or "".
func (n *Node) findRelayTarget(storeID uint64) (address string, countRequest func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.peers[storeID]; p != nil && p.live {
		return p.address, func() { p.performance.sentRedirects.Add(slowness.RedirectsPerRelayedRequest) }
	}
	return "", nil
}

func (p *peer) getTarget() transport.Target {
	return transport.Target{NodeID: p.storeID, Address: p.address}
}

func (n *Node) markPeerDirty(p *peer) {
	if !p.dirty {
		p.dirty = true
		n.dirtyPeers = append(n.dirtyPeers, p)
	}
}

func (n *Node) sendNotice(p *peer, notice *protocol.RaftNotice) {
	p.output.Notices = append(p.output.Notices, notice)
	n.markPeerDirty(p)
}

// appendMessage adds m to output and returns its wire form. The wire structs are
// reused from one batch to the next.
func appendMessage(output *[]*protocol.RaftMessage, partitionID uint64, m *raftpb.Message) *protocol.RaftMessage {
	var wire *protocol.RaftMessage
	*output, wire = extendWithReuse(*output)
	*wire = protocol.RaftMessage{
		PartitionId: partitionID, Type: int32(m.GetType()), To: m.GetTo(), From: m.GetFrom(),
		Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context, Entries: wire.Entries[:0],
	}
	for _, entry := range m.Entries {
		var wireEntry *protocol.RaftEntry
		wire.Entries, wireEntry = extendWithReuse(wire.Entries)
		*wireEntry = protocol.RaftEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
	}
	return wire
}

func extendWithReuse[T any](values []*T) ([]*T, *T) {
	index := len(values)
	values = slices.Grow(values, 1)[:index+1]
	if values[index] == nil {
		values[index] = new(T)
	}
	return values, values[index]
}

// decodeMessage returns a raftpb.Message whose fields point into wire.
func decodeMessage(wire *protocol.RaftMessage) *raftpb.Message {
	m := &raftpb.Message{
		Type: (*raftpb.MessageType)(&wire.Type), To: &wire.To, From: &wire.From,
		Term: &wire.Term, LogTerm: &wire.LogTerm, Index: &wire.Index, Commit: &wire.Commit,
		Reject: &wire.Reject, RejectHint: &wire.RejectHint, Context: wire.Context,
	}
	if len(wire.Entries) > 0 {
		m.Entries = make([]*raftpb.Entry, len(wire.Entries))
		for index, entry := range wire.Entries {
			m.Entries[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
		}
	}
	return m
}

// maxBatchPayloadBytes keeps a batch below the transport's frame limit.
const maxBatchPayloadBytes = 8 << 20

// addressBatch sets the fields that a batch has on either connection.
func (n *Node) addressBatch(p *peer, batch *protocol.RaftBatch) {
	identity := n.config.Identity
	batch.ClusterId, batch.FromStoreId, batch.FromAddress = identity.ClusterId, identity.StoreId, identity.Address
	batch.FromBootId, batch.ToStoreId, batch.BinaryVersion = n.bootID, p.storeID, uint32(clusterversion.Latest)
	batch.ProcessNumber = n.processes.ownNumber
	n.config.HistoryLease.completeBatch(batch)
}

func (n *Node) sendBatch(p *peer) {
	batch := &p.output
	n.addressBatch(p, batch)
	batch.Healthy = n.lastTick.Sub(p.lastHeard) < p.getTimeout() && !n.stalled.Load()
	batch.HeartbeatsRequired = p.groupCount > 0
	n.completeClockReport(batch)
	n.lineage.completeBatch(&p.lineage, batch)
	n.stampBatch(p)

	messages := batch.Messages
	for rest := messages; ; {
		count := 0
		for payloadBytes := 0; count < len(rest) && payloadBytes < maxBatchPayloadBytes; count++ {
			for _, entry := range rest[count].Entries {
				payloadBytes += len(entry.Data)
			}
		}
		batch.Messages, rest = rest[:count], rest[count:]
		p.unreachable = !n.transmitBatch(p)
		batch.Notices, batch.Performance, batch.AddressResponse, batch.KnownProcesses = resetSlice(batch.Notices), nil, 0, nil
		batch.ConfirmRequest, batch.ConfirmRequestId, batch.ConfirmResponse, batch.ConfirmResponseId = nil, 0, nil, 0
		if len(rest) == 0 {
			break
		}
	}
	for _, message := range messages {
		for _, entry := range message.Entries {
			entry.Data = nil
		}
	}
	batch.Messages = messages[:0]
	n.sendBulkBatches(p)
	p.dirty, p.held.dueTime, p.held.byteCount = false, time.Time{}, 0
	if p.unreachable && p.live {
		n.ticks.requestTick()
	}
}

// transmitBatch reports whether it has queued p.output. Two stores share the connection that the one with the lower id has dialed.
//
// Invariant: a process gets batches on its own connection only if it has been at the store's address since another process
// of that store was last heard. A running copy can dial too, as can an original whose address has moved, and both would vote.
func (n *Node) transmitBatch(p *peer) bool {
	if p.output.AddressChallenge = 0; !p.succession.isVerified {
		p.output.AddressChallenge = p.succession.challenge
	} else if p.storeID < n.config.Identity.StoreId && p.sender.IsDuplex() && n.lastTick.Sub(p.lastHeard) < transport.MaxSilence {
		return p.sender.Send(protocol.MethodRaft, &p.output)
	}
	return n.pool.Send(p.getTarget(), protocol.MethodRaft, &p.output)
}

func (n *Node) sendHeartbeats() {
	n.mu.Lock()
	defer n.unlock()
	if n.halted {
		return
	}
	peers := slices.SortedFunc(maps.Values(n.peers), func(a, b *peer) int { return cmp.Compare(a.storeID, b.storeID) })
	n.reviewSharedReads(peers, time.Now())
	n.endPerformancePeriod(peers)
	n.updateMedianOrigin()
	n.advanceClock(1, n.getPhysicalTime()) // The clock of an idle store stays near the wall time.
	n.detectClockJump()
	for _, p := range peers {
		n.markPeerDirty(p)
	}
}

// hearPeer records the arrival of batch from p.
func (n *Node) hearPeer(p *peer, batch *protocol.RaftBatch) {
	now := time.Now()
	if now.Sub(p.lastHeard) >= peerTimeout || p.bootID != batch.FromBootId {
		n.markPeerDirty(p) // Tells it at once that it is heard.
	}
	if n.lineage.receiveBatch(&p.lineage, batch) {
		n.markPeerDirty(p)
	}
	p.lastHeard = now
	n.measureBatch(p, batch, now)
	n.config.HistoryLease.receiveBatch(batch)
	n.receiveClockReport(p, batch, now)
	n.logReader.wakeIfWaiting(&p.pages)
	n.logReader.wakeIfWaiting(&p.pacedPages)
	if batch.HeartbeatsRequired {
		p.lastRequired = now
	}
	if batch.Healthy {
		p.lastHealthyBatch = now
	}
	isHealthy := batch.Healthy && !p.isHandoverBlocked()
	if isHealthy {
		p.lastHealthy = now
		p.healthyTime.Store(int64(now.Sub(n.ticks.startTime)))
	}
	restarted := p.bootID != 0 && p.bootID != batch.FromBootId
	if isHealthy && !p.live && p.lostBootID == batch.FromBootId {
		p.falseLossTime = now
	}
	p.bootID = batch.FromBootId
	if restarted || (isHealthy && !p.live) {
		p.live, p.isLate = p.live || isHealthy, false
		n.rejoin.extendDeadline(now)
		n.notifyGroups(p, restarted)
	}
}

// getTimeout returns how long p may be silent.
func (p *peer) getTimeout() time.Duration {
	return min(peerTimeout+queueTimeoutFactor*max(0, p.performance.getBaseRoundTrip()-congestedRoundTrip), maxPeerTimeout)
}

// isOverdue reports whether p has missed a heartbeat. It does not lock.
func (n *Node) isOverdue(p *peer) bool {
	return time.Since(n.ticks.startTime)-time.Duration(p.healthyTime.Load()) > heartbeatInterval
}

// isHandoverBlocked reports whether p is slow and still leads, while a backlog delays its batches and so its transfers.
func (p *peer) isHandoverBlocked() bool {
	return p.performance.IsSlow && !p.performance.hasHandedOver && p.performance.latestRoundTrip > maxSlowRoundTrip
}

// hearPartialBatch counts the progress of an incomplete batch as a repetition of the last one. The heartbeats wait behind it.
func (p *peer) hearPartialBatch() {
	if arrivalTime := p.sender.GetPartialFrameTime(); arrivalTime.After(p.lastHeard) {
		if !p.lastHeard.After(p.lastHealthy) {
			p.lastHealthy = arrivalTime
		}
		if !p.lastHeard.After(p.lastHealthyBatch) {
			p.lastHealthyBatch = arrivalTime
		}
		p.lastHeard = arrivalTime
	}
}

func (n *Node) tickPeers(now time.Time) {
	// After a pause of this process, the peers' heartbeats are still unread.
	paused := now.Sub(n.lastTick) > peerTimeout/2
	if paused {
		n.rejoin.extendDeadline(now)
	}
	stalled := !paused && !n.logWriteStart.IsZero() && now.Sub(n.logWriteStart) > stallTimeout
	if n.stalled.Swap(stalled) != stalled {
		n.logAfterUnlock(slog.LevelWarn, "log write progress changed", "stalled", stalled)
		for _, g := range n.listGroups() {
			g.wake()
		}
	}
	isOutage := n.detectOutage(now)
	for _, storeID := range slices.Sorted(maps.Keys(n.peers)) {
		p := n.peers[storeID]
		if p.groupCount > 0 {
			p.lastRequired = now
		} else if now.Sub(p.lastRequired) > peerRetention {
			delete(n.peers, storeID)
			continue
		}
		p.hearPartialBatch()
		timeout := p.getTimeout()
		if p.unreachable || p.lastHeard.After(p.lastHealthy) {
			timeout = unreachableTimeout
		} else if isOutage && p.bootID != 0 {
			timeout -= peerTimeout - outageTimeout
		}
		wasLive, wasLate := p.live, p.isLate
		if p.live && !paused && now.Sub(p.lastHealthy) > timeout {
			p.live, p.lostBootID = false, p.bootID
			n.recordPeerLoss(p, now)
		}
		if !paused {
			p.isLate = n.isPeerLate(p, now)
		}
		if p.live != wasLive || p.isLate != wasLate {
			n.notifyGroups(p, false)
		}
		if p.live && now.Sub(p.lastHealthy) > min(timeout, outageTimeout)-heartbeatInterval {
			n.ticks.requestTick()
		}
	}
}

func (n *Node) recordPeerLoss(p *peer, now time.Time) {
	if elapsed, end := now.Sub(n.ticks.startTime), n.backlogEnd.Load(); p.groupCount > 0 && (end == 0 || elapsed > time.Duration(end)+backlogDuration) {
		n.backlogEnd.Store(int64(elapsed + backlogDuration))
	}
}

// ExpectsBacklog reports whether a peer has just failed. It does not lock.
func (n *Node) ExpectsBacklog() bool {
	return time.Since(n.ticks.startTime) < time.Duration(n.backlogEnd.Load())
}

// detectOutage reports whether outageTimeout applies.
func (n *Node) detectOutage(now time.Time) bool {
	peerCount, silentCount, heardCount := 0, 0, 0
	for _, p := range n.peers {
		if p.groupCount == 0 {
			continue
		}
		switch silence := now.Sub(p.lastHeard); {
		case silence < 2*heartbeatInterval:
			heardCount++
		case silence < peerTimeout && p.bootID != 0:
			silentCount++
		}
		peerCount++
	}
	return silentCount > 1 && min(silentCount, heardCount)*outagePeerDivisor >= peerCount
}

// notifyGroups wakes the groups that include p after its liveness or boot id changed.
func (n *Node) notifyGroups(p *peer, restarted bool) {
	if p.groupCount > 0 {
		n.logAfterUnlock(slog.LevelInfo, "peer changed", "peer", p.storeID, "live", p.live, "late", p.isLate, "restarted", restarted)
	}
	for _, g := range n.listGroups() {
		for _, m := range append(slices.Clip(g.members), g.newcomers...) { // A newcomer may be the leader.
			if m.peer != p {
				continue
			}
			if restarted {
				m.applied = 0
				g.forgetLeader(m.ReplicaId)
			}
			// A delayed heartbeat can make a dead store live again, but must not restore its leadership.
			if leader := g.findMember(g.leaderID); leader != nil && !g.canFollow(leader) {
				g.forgetLeader(leader.ReplicaId)
			}
			g.wake()
		}
	}
}

// logAfterUnlock postpones a log record, because its file may be on a slow disk.
func (n *Node) logAfterUnlock(level slog.Level, message string, attributes ...any) {
	n.callbacks = append(n.callbacks, func() { n.config.Logger.Log(context.Background(), level, message, attributes...) })
}

// ListUnreachableStores returns, in id order, the stores that share a group with this one and are not live,
// and the number of those that are.
func (n *Node) ListUnreachableStores() (storeIDs []uint64, liveCount int) {
	n.mu.Lock()
	defer n.unlock()
	for storeID, p := range n.peers {
		if p.groupCount > 0 && p.live {
			liveCount++
		} else if p.groupCount > 0 {
			storeIDs = append(storeIDs, storeID)
		}
	}
	slices.Sort(storeIDs)
	return storeIDs, liveCount
}

// IsStoreLive reports whether a store that shares a group with this one is live.
func (n *Node) IsStoreLive(storeID uint64) bool {
	n.mu.Lock()
	defer n.unlock()
	p := n.peers[storeID]
	return p == nil || (p.live && p.bootID != 0) // After a start, a dead peer is presumed live but is never heard.
}
