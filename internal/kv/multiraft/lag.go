package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// maxLag is how long a follower may take to reach the end of the leader's log.
const maxLag = time.Second

// lagTracker tells a leader whether a follower is catching up.
type lagTracker struct {
	targetIndex uint64 // The end of the leader's log at targetTime.
	targetTime  time.Time
	isLagging   bool
	// needsSnapshot is set from a request to pull one until the follower has applied the start of
	// the leader's log. Its match index may be from a replica that its store has lost.
	needsSnapshot bool
	// snapshotBytes is the most that one attempt has copied of its snapshot, until it has caught up; see getLiveRetentionBytes.
	snapshotBytes uint64
}

func (t *lagTracker) recordMatch(matchIndex, lastIndex uint64, now time.Time) {
	isOverdue := t.targetIndex != 0 && now.Sub(t.targetTime) > maxLag
	if matchIndex < t.targetIndex {
		t.isLagging = t.isLagging || isOverdue
		return
	}
	// A target can also be old because the group was idle, which starts no lag.
	t.isLagging = t.isLagging && isOverdue && matchIndex < lastIndex
	t.targetIndex, t.targetTime = lastIndex, now
}

// confirmCopy appends an empty entry unless one follows the snapshot that voter has installed. In an idle
// partition, GroupConfig.IsUnconfirmed would otherwise apply at each of its later starts.
func (g *Group) confirmCopy(voter *member) {
	canPropose := g.state == raft.StateLeader && g.hasRows() && g.substitution.learnerID == 0
	if canPropose && voter.IsOldVoter() && voter.applied >= g.lastProposed && g.raw.Propose(nil) == nil {
		g.lastProposed++
		g.immediateIndex = g.lastProposed
		g.wake()
	}
}

func (g *Group) publishLaggingStores() {
	var storeIDs []uint64
	for _, m := range g.members {
		if m.IsNewVoter() && (m.lag.isLagging || m.lag.needsSnapshot) {
			storeIDs = append(storeIDs, m.StoreId)
		}
	}
	if !slices.Equal(storeIDs, g.GetLaggingStoreIDs()) {
		g.laggingStoreIDs.Store(new(storeIDs))
	}
}

// GetLaggingStoreIDs returns, on a leader, the stores whose voters are catching up. It does not lock.
func (g *Group) GetLaggingStoreIDs() []uint64 {
	if storeIDs := g.laggingStoreIDs.Load(); storeIDs != nil {
		return *storeIDs
	}
	return nil
}
