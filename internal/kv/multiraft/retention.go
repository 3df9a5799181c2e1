package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Retention bounds the log that a group keeps for members that are behind.
type Retention struct {
	// LiveBytes applies to members on live stores, including one that copies a snapshot.
	LiveBytes uint64
	// DeadBytes applies to the others.
	DeadBytes uint64
	// SnapshotFactor times the bytes that a member has copied of a snapshot is added to LiveBytes.
	SnapshotFactor uint64
}

// TruncateLog discards entries up to durableIndex, the applied index that the
// state machine has on disk, except those that retention keeps.
func (g *Group) TruncateLog(durableIndex uint64, retention Retention) {
	n, s := g.node, &g.storage
	n.mu.Lock()
	defer n.unlock()
	if g.removed {
		return
	}
	index := min(durableIndex, g.applied)
	backlogBytes := n.config.Log.GetBytesAfter(g.id, max(g.liveMatch, s.baseIndex))
	if backlogBytes <= g.getLiveRetentionBytes(retention) {
		index = min(index, g.liveMatch)
	}
	// A follower hears of a copy's progress late, so its own limit could drop entries that the leader keeps.
	if g.state != raft.StateLeader && g.copyBaseIndex != 0 && retention.SnapshotFactor > 0 {
		index = min(index, g.copyBaseIndex)
	}
	for _, m := range g.members {
		if g.state == raft.StateLeader && !m.lag.needsSnapshot && backlogBytes <= retention.LiveBytes {
			m.lag.snapshotBytes = 0
		}
	}
	// A dead member that has lost the start of its backlog needs a snapshot, so the rest is of
	// no use. allMatch alone does not show that: it is 0 if the member died in an earlier term.
	s.isBacklogDropped = s.isBacklogDropped && g.allMatch < s.baseIndex ||
		g.allMatch < index && n.config.Log.GetBytesAfter(g.id, max(g.allMatch, s.baseIndex)) > retention.DeadBytes
	if !s.isBacklogDropped {
		index = min(index, g.allMatch)
	}
	if index <= s.baseIndex {
		return
	}
	term, err := s.Term(index)
	if err != nil {
		panic(fmt.Sprintf("partition %d: applied entry %d is not in the log: %v", g.id, index, err))
	}
	s.evict(index)
	s.baseIndex, s.baseTerm = index, term
	n.logQueue.batch.Truncate(g.id, index)
	n.requestLogWrite()
}

// getLiveRetentionBytes returns the largest backlog that is kept for live members. It grows with a copy's progress,
// so a crawling copy gains little. A fixed limit would restart every attempt to copy a large, busy partition.
func (g *Group) getLiveRetentionBytes(retention Retention) uint64 {
	var snapshotBytes uint64
	for _, m := range g.members {
		snapshotBytes = max(snapshotBytes, m.lag.snapshotBytes)
	}
	return retention.LiveBytes + retention.SnapshotFactor*snapshotBytes
}

// listCopies returns the members for whose snapshots the leader retains log.
func (g *Group) listCopies() []*protocol.SnapshotCopy {
	var copies []*protocol.SnapshotCopy
	for _, m := range g.members {
		if m.lag.snapshotBytes > 0 || (m.hasStartedPull || m.lag.needsSnapshot) && m.Role == protocol.ReplicaRole_ROLE_LEARNER {
			copies = append(copies, &protocol.SnapshotCopy{ReplicaId: m.ReplicaId, CopiedBytes: m.lag.snapshotBytes, BaseIndex: g.storage.baseIndex})
		}
	}
	return copies
}

// recordCopies makes a follower retain the same log as its leader. Otherwise a change
// of leader would restart a copy, or hide from the new leader how far a learner lags.
func (g *Group) recordCopies(copies []*protocol.SnapshotCopy) {
	g.copyBaseIndex = 0
	for _, m := range g.members {
		m.lag.snapshotBytes = 0
		for _, snapshot := range copies {
			if snapshot.ReplicaId == m.ReplicaId && m.ReplicaId != g.replicaID {
				m.lag.snapshotBytes, m.hasStartedPull, g.copyBaseIndex = snapshot.CopiedBytes, true, snapshot.BaseIndex
			}
		}
	}
}
