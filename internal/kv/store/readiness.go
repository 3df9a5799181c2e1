package store

// hasLaggingVoter reports whether a voter on this store still needs log entries from before its start, or a snapshot.
func (s *Store) hasLaggingVoter() bool {
	return s.node.HasLaggingVoter() || s.pulls.isCopyingVoter()
}

func (p *snapshotPulls) isCopyingVoter() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pull := range p.active {
		if notice := pull.notice.Load(); notice.Partition.FindReplica(notice.To).IsNewVoter() {
			return true
		}
	}
	return false
}
