package multiraft

import "time"

// A follower acknowledges entries that it has not applied, so one with a slow applier can
// win an election far behind. It hands over if more than maxBacklogBytes of earlier terms
// are unapplied after backlogTimeout. See journal/promise-check.md.
const (
	maxBacklogBytes = 1 << 20
	backlogTimeout  = 300 * time.Millisecond
)

// termStart is the first entry of a leader's term.
type termStart struct {
	index uint64
	time  time.Time
}

func (g *Group) handOverIfBacklogged() {
	start, sharedLog := g.termStart, g.node.config.Log
	if g.applied >= start.index || g.node.lastTick.Sub(start.time) < backlogTimeout ||
		sharedLog.GetBytesAfter(g.id, g.applied) <= sharedLog.GetBytesAfter(g.id, start.index)+maxBacklogBytes {
		return
	}
	for _, m := range g.members {
		if m.peer != nil && m.isLive() && m.IsNewVoter() && m.HasRows() && m.applied >= start.index {
			g.startTransfer(m.ReplicaId)
			return
		}
	}
}
