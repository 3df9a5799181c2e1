package multiraft

// ReleaseAppliedEntries lets all followers apply now what their leaders on this node have applied.
func (n *Node) ReleaseAppliedEntries() {
	n.mu.Lock()
	defer n.unlock()
	for _, g := range n.groups {
		if g.release.index < g.applied {
			g.sendHeartbeats()
		}
	}
}

// ListIncompleteLogs returns the groups whose logs may lack entries that they have
// acknowledged, because the disk may be an old one.
func (n *Node) ListIncompleteLogs() map[uint64]bool {
	n.mu.Lock()
	defer n.unlock()
	groupIDs := map[uint64]bool{}
	for id, g := range n.groups {
		isAtFloor := g.recovery.admitsLog(g.storage.lastTerm, g.storage.lastIndex) && g.applied == g.storage.lastIndex
		if g.recovery.isActive() && !isAtFloor {
			groupIDs[id] = true
		}
	}
	return groupIDs
}
