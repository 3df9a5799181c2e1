package multiraft

import "sort"

// finishConfirmation ends a Read that a quorum has confirmed.
//
// Invariant: a Read with a Timestamp is confirmed with an index that covers every entry that is ever committed at or
// below it. A quorum has durable clocks of at least Timestamp and no higher term, and votes carry clocks, so
// this and all later leaders propose above it.
func (r *Read) finishConfirmation() {
	if r.Timestamp == 0 {
		r.Owner.Confirm(r.status.ReadIndex)
		return
	}
	g, n := r.group, r.group.node
	n.mu.Lock()
	defer n.unlock()
	if status := g.status.Load(); !status.Leading || status.Term != r.status.Term {
		n.callbacks = append(n.callbacks, r.Owner.Reject)
		return
	}
	r.index = g.lastProposed
	if later := sort.Search(len(g.inflight), func(index int) bool { return g.inflight[index].timestamp > r.Timestamp }); later < len(g.inflight) {
		r.index = max(g.inflight[later].index-1, r.status.ReadIndex)
	}
	if !g.releaseIfCommitted(r) {
		g.uncommittedReads = append(g.uncommittedReads, r)
	}
}

// releaseIfCommitted confirms read if its index is committed. The state machine might never reach any other.
func (g *Group) releaseIfCommitted(read *Read) bool {
	if read.index > g.hardState.Commit {
		return false
	}
	g.node.callbacks = append(g.node.callbacks, func() { read.Owner.Confirm(read.index) })
	return true
}

func (g *Group) rejectUncommittedReads() {
	for _, read := range g.uncommittedReads {
		g.node.callbacks = append(g.node.callbacks, read.Owner.Reject)
	}
	g.uncommittedReads = nil
}
