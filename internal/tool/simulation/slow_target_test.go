package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestManualMoveToASlowStoreFails(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { o.partitionCount = 6 }, func(s *scenario) {
		slow := s.getStore(s.waitForLeader(s.parentID).LeaderStoreId)
		defer slowFaults["disk"](s.cluster, []*node{slow})()
		s.waitForLeader(s.parentID, s.getStoreID(slow))
		time.Sleep(time.Second)
		err := s.changePartitions(newMoveRequest(s.parentID, slow), 5*time.Second)
		if err == nil || !strings.Contains(err.Error(), "gives up its leaderships") {
			failf("move: %v, expected a refusal that names the slow store", err)
		}
	})
}
