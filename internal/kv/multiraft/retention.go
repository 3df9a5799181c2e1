package multiraft

import "fmt"

// Retention bounds the log that a group keeps for members that are behind.
type Retention struct {
	// LiveBytes applies to members on live stores, including one that copies a snapshot.
	LiveBytes uint64
	// DeadBytes applies to the others.
	DeadBytes uint64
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
	if n.config.Log.GetBytesAfter(g.id, max(g.liveMatch, s.baseIndex)) <= retention.LiveBytes {
		index = min(index, g.liveMatch)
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
