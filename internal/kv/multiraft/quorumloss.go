package multiraft

// LacksQuorum reports whether the group has no leader because too many of its stores are silent. That then holds
// for every group with the same members, so a router may pace its retries for all of them. It does not lock.
func (g *Group) LacksQuorum() bool {
	status := g.status.Load()
	if status.LeaderStoreID != 0 || status.canElect || status.SubstituteID != 0 || len(status.members) == 0 {
		return false
	}
	// Routers do not know the log-only members, so those count as live.
	return !tallyMembers(status.members, func(m *member) bool { return m.peer == nil || m.IsLogOnly() || !g.node.isOverdue(m.peer) }).HasQuorum()
}
