package multiraft

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	maxWatchCount = 8
	// The next pause may start pauseIntervalFactor times the length of a pause after it, within these bounds.
	pauseIntervalFactor = 20
	minPauseInterval    = 20 * time.Millisecond
	maxPauseInterval    = 2 * time.Second
)

// barrierState is a store's part in the barriers of package barrier. It is guarded by Node.mu.
type barrierState struct {
	pauseIDs             []uint64 // No entry is proposed while there is any.
	pauseStart, nextTime time.Time
	watches              []barrierWatch // The intact ones, most recently used last.
}

// barrierWatch ends when a store that is no participant may lead one of the local groups.
type barrierWatch struct {
	id       uint64
	storeIDs []uint64 // The participants, ascending.
}

func containsStore(storeIDs []uint64, storeID uint64) bool {
	_, isFound := slices.BinarySearch(storeIDs, storeID)
	return isFound
}

// IsQuorum reports whether storeIDs, which are ascending, intersect every quorum of partition.
func IsQuorum(storeIDs []uint64, partition *protocol.Descriptor) bool {
	return partition.HasDataQuorum(func(storeID uint64) bool { return containsStore(storeIDs, storeID) })
}

func (b *barrierState) findWatch(id uint64) int {
	return slices.IndexFunc(b.watches, func(watch barrierWatch) bool { return watch.id == id })
}

// recordContact precedes the use of a store's entries, snapshot or vote request.
func (b *barrierState) recordContact(storeID uint64) {
	b.watches = slices.DeleteFunc(b.watches, func(watch barrierWatch) bool { return !containsStore(watch.storeIDs, storeID) })
}

// recordMembership precedes the proposal of partition.
func (b *barrierState) recordMembership(partition *protocol.Descriptor) {
	b.watches = slices.DeleteFunc(b.watches, func(watch barrierWatch) bool { return !IsQuorum(watch.storeIDs, partition) })
}

// RecordSnapshotSource must follow the opening of a snapshot at storeID, and precede its installation.
func (n *Node) RecordSnapshotSource(storeID uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.barrier.recordContact(storeID)
}

// ProbeForBarrier answers protocol.BarrierRoundRequest_PROBE.
func (n *Node) ProbeForBarrier(knownStoreIDs []uint64) *protocol.BarrierRoundResponse {
	n.mu.Lock()
	defer n.mu.Unlock()
	response := &protocol.BarrierRoundResponse{DelayNanoseconds: int64(max(time.Until(n.barrier.nextTime), 0))}
	for _, storeID := range slices.Sorted(maps.Keys(n.peers)) {
		p := n.peers[storeID]
		if p.live && (!p.performance.hasHandedOver || n.isNeededForQuorum(p)) {
			response.ActiveStoreIds = append(response.ActiveStoreIds, storeID)
		} else {
			response.InactiveStoreIds = append(response.InactiveStoreIds, storeID)
		}
		if p.live && !containsStore(knownStoreIDs, storeID) {
			response.UnknownStores = append(response.UnknownStores, &protocol.Replica{StoreId: storeID, Address: p.address})
		}
	}
	return response
}

// isNeededForQuorum reports whether a group that this store leads has p as a voter, and no quorum without the slow stores.
// While a zone is down, that holds for every slow store, and a barrier without it could not be proved.
func (n *Node) isNeededForQuorum(p *peer) bool {
	isActive := func(m *member) bool { return m.peer == nil || m.peer.live && !m.peer.performance.hasHandedOver }
	isVoter := func(m *member) bool { return m.peer == p && m.Role != protocol.ReplicaRole_ROLE_LEARNER }
	for _, g := range n.groups {
		if g.state == raft.StateLeader && slices.ContainsFunc(g.members, isVoter) && !hasDataQuorum(g.members, isActive) {
			return true
		}
	}
	return false
}

// PauseProposals answers protocol.BarrierRoundRequest_PAUSE.
func (n *Node) PauseProposals(request *protocol.BarrierRoundRequest) *protocol.BarrierRoundResponse {
	n.mu.Lock()
	defer n.mu.Unlock()
	b := &n.barrier
	if b.pauseIDs = append(b.pauseIDs, request.PauseId); len(b.pauseIDs) == 1 {
		b.pauseStart = time.Now()
	}
	time.AfterFunc(protocol.MaxBarrierPause, func() { n.ResumeProposals(request.PauseId, 0) })
	index := b.findWatch(request.WatchId)
	if index >= 0 || len(b.watches) == maxWatchCount {
		b.watches = slices.Delete(b.watches, max(index, 0), max(index, 0)+1)
	}
	b.watches = append(b.watches, barrierWatch{request.WatchId, request.StoreIds})
	return &protocol.BarrierRoundResponse{Clock: uint64(n.advanceClock(1, n.getPhysicalTime())), IsIntact: index >= 0}
}

// ResumeProposals raises the clock to timestamp and ends a pause. It returns false if that had already ended.
func (n *Node) ResumeProposals(pauseID uint64, timestamp hlc.Timestamp) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.clock.Raise(timestamp)
	b := &n.barrier
	index := slices.Index(b.pauseIDs, pauseID)
	if index < 0 {
		return false
	}
	if b.pauseIDs = slices.Delete(b.pauseIDs, index, index+1); len(b.pauseIDs) == 0 {
		b.nextTime = time.Now().Add(min(max(pauseIntervalFactor*time.Since(b.pauseStart), minPauseInterval), maxPauseInterval))
		n.skipPacing()
		n.requestLogWrite()
	}
	return true
}

// CheckWatch calls done once the clock is durable up to timestamp, or the Node has halted.
func (n *Node) CheckWatch(watchID uint64, timestamp hlc.Timestamp, done func(isIntact bool)) {
	n.awaitCeiling(timestamp, func(isDurable bool) {
		n.mu.Lock()
		isIntact := isDurable && n.barrier.findWatch(watchID) >= 0
		n.mu.Unlock()
		done(isIntact)
	})
}
