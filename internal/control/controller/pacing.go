package controller

// minBusyStatementRate separates an application's load from health checks and a migration's own statements.
const minBusyStatementRate = 20

// countBackgroundSlots paces backfill.Runner. A step occupies the stores of
// one partition, so each store runs about one at a time. An idle cluster is not paced.
func (s *clusterState) countBackgroundSlots() int {
	if s.routers.getStatementRate() < minBusyStatementRate {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(1, s.stores.countRunningStores()/int(max(1, s.cluster.GetSettings().GetReplicationFactor())))
}
