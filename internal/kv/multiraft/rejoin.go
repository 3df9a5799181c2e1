package multiraft

import "time"

// rejoinQuietTime is how long a store that has rejoined must be without a backlog. Its
// leaders find out what it lacks within a few heartbeats.
const rejoinQuietTime = time.Second

// rejoinState follows a store from its start, or the return of a peer, until it has caught up.
// Until then even a replica that is current would lead badly, because its entries queue behind
// the backlog of the others. It is guarded by Node.mu.
type rejoinState struct {
	deadline   time.Time // Zero once the store has caught up.
	hasBacklog bool
}

func (r *rejoinState) extendDeadline(now time.Time) { r.deadline = now.Add(rejoinQuietTime) }

// IsCatchingUp reports whether the store is working off what it missed while it was stopped or cut off.
func (n *Node) IsCatchingUp() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch now := time.Now(); {
	case n.rejoin.deadline.IsZero():
	case n.hasBacklog():
		n.rejoin.hasBacklog = true
		n.rejoin.extendDeadline(now)
	case now.After(n.rejoin.deadline):
		n.rejoin = rejoinState{}
	}
	return n.rejoin.hasBacklog
}

func (n *Node) hasBacklog() bool {
	for _, g := range n.groups {
		if g.leaderHint.AppliedIndex > g.lastQueued.index {
			return true
		}
	}
	return n.appliers.queuedBytes > applyWindowBytes || len(n.logReader.applier.groups) > 0
}

// catchUpState follows a replica from its recovery until its log has first reached that of its leader.
type catchUpState struct {
	isPending   bool
	commitIndex uint64 // The highest that a peer reported during the recovery.
}

// HasLaggingVoter reports whether a voter has not yet received the entries that were committed while
// it was stopped. Until then the store does not make up for the loss of another one.
func (n *Node) HasLaggingVoter() (isLagging bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, g := range n.groups {
		if state := &g.catchUp; state.isPending {
			state.isPending = g.recovery.waiting || g.lastQueued.index < max(state.commitIndex, g.leaderHint.AppliedIndex)
			isLagging = isLagging || state.isPending && g.partition.FindReplica(g.replicaID).IsNewVoter()
		}
	}
	return isLagging
}
