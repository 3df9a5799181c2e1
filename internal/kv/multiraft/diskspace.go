package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// refusedAppendTimeout is how long the other voters get to commit an append that an exhausted follower has dropped.
const refusedAppendTimeout = time.Second

// refusedAppend is the first of the dropped appends that follow index.
type refusedAppend struct {
	index uint64
	time  time.Time
}

// DiskState is what a store tells its peers about its free space.
type DiskState struct {
	// IsFull makes the store hand over its leaderships to voters that are not full.
	IsFull bool
	// IsExhausted asks the leaders to add no rows that cannot be committed without the store.
	IsExhausted bool
}

// SetDiskState takes effect with the next heartbeat.
func (n *Node) SetDiskState(state DiskState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.performance.disk = state
}

// reviewDisks runs before each heartbeat. It needs no controller, whose own disk may be the full one.
func (n *Node) reviewDisks(peers []*peer) {
	n.performance.hasExhaustedPeer.Store(slices.ContainsFunc(peers, func(p *peer) bool { return p.live && p.performance.disk.IsExhausted }))
	if !n.performance.disk.IsFull {
		return
	}
	for _, g := range n.listGroups() {
		if g.state != raft.StateLeader {
			continue
		}
		candidates := slices.DeleteFunc(g.listSuccessors(), func(m *member) bool { return m.peer.performance.disk.IsFull })
		if len(candidates) > 0 {
			g.startTransfer(candidates[rand.N(len(candidates))].ReplicaId)
		}
	}
}

// HasVoterWithSpace reports whether reviewDisks has a voter to hand over to, once that has caught up.
func (g *Group) HasVoterWithSpace() bool {
	g.node.mu.Lock()
	defer g.node.mu.Unlock()
	return slices.ContainsFunc(g.members, func(m *member) bool { return m.canSucceed() && !m.peer.performance.disk.IsFull })
}

// NeedsExhaustedDisk reports whether every live quorum includes a peer with DiskState.IsExhausted.
// It locks only while the store has such a peer.
func (g *Group) NeedsExhaustedDisk() bool {
	if !g.node.performance.hasExhaustedPeer.Load() {
		return false
	}
	g.node.mu.Lock()
	defer g.node.mu.Unlock()
	return hasQuorum(g.members, (*member).isLive) && !hasQuorum(g.members, func(m *member) bool { return m.peer == nil || m.isPeerWithSpace() })
}

// isPeerWithSpace excludes a full peer that needs a snapshot, because it pulls none. Only a leader knows that.
func (m *member) isPeerWithSpace() bool {
	if m.peer == nil || !m.peer.live {
		return false
	}
	disk := m.peer.performance.disk
	return !disk.IsExhausted && (!disk.IsFull || !m.lag.needsSnapshot)
}

// hasSpaceForAppend decides before Raft sees an append, so a refused one is neither saved nor
// acknowledged, and the log writer, which all groups share, does not wait for it.
func (g *Group) hasSpaceForAppend(wire *protocol.RaftMessage) bool {
	if !g.node.performance.disk.IsExhausted || g.node.config.AdmitWrites == nil {
		return true
	}
	var writes [][]byte
	for _, entry := range decodeMessage(wire).Entries {
		var payload protocol.LogEntry
		if decodeEntry(entry, &payload) == nil { // The applier reports an invalid entry.
			writes = append(writes, payload.Writes...)
		}
	}
	isRepeated := g.refusedAppend.index == wire.Index
	isCommitOverdue := isRepeated && wire.Commit <= wire.Index && time.Since(g.refusedAppend.time) > refusedAppendTimeout
	isAdmitted := g.node.config.AdmitWrites(writes, isCommitOverdue || !hasQuorum(g.members, (*member).isPeerWithSpace))
	if !isAdmitted && !isRepeated && wire.Index <= g.lastQueued.index {
		g.refusedAppend = refusedAppend{wire.Index, time.Now()}
	}
	return isAdmitted
}
