package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// A store that is cut from the controllers sends no heartbeat, but still leads and votes. Its peers know that.
// Only the status uses their answers.

const (
	// silentStoreTimeout is below storeDownTimeout, so that the first survey precedes the store's down state.
	silentStoreTimeout  = 1500 * time.Millisecond
	silentStoreInterval = 500 * time.Millisecond
	// peerReportLifetime outlasts a survey in which another store does not answer.
	peerReportLifetime = 5 * time.Second
)

// peerReport is the leader that the voter on storeID has named in a survey.
type peerReport struct {
	storeID, leaderStoreID uint64
	time                   time.Time
}

func (s *storeState) isSilent() bool { return time.Since(s.heartbeatTime) > silentStoreTimeout }

// canReach reports whether the store's last heartbeat has storeID, with which it shares a partition, as a live peer.
func (s *storeState) canReach(storeID uint64) bool {
	return !slices.Contains(s.statistics.GetUnreachableStoreIds(), storeID)
}

// surveySilentStorePeers sets directoryEntry.peerReport of the partitions with a silent voter that another voter reaches.
func (s *clusterState) surveySilentStorePeers() {
	for wait.Sleep(s.ctx, silentStoreInterval) == nil {
		request := &protocol.SurveyRequest{ClusterId: s.clusterID, IncludeRoutes: true}
		for storeID, response := range s.controller.client.SurveyNodes(s.ctx, s.listSilentStorePeers(), request) {
			s.mu.Lock()
			for _, route := range response.Routes {
				entry := s.directory.byID[route.GetPartition().GetPartitionId()]
				if entry != nil && isVoterOn(entry.route.Partition, storeID) && route.LeaderTerm >= entry.route.LeaderTerm {
					entry.peerReport = peerReport{storeID, route.LeaderStoreId, time.Now()}
				}
			}
			s.mu.Unlock()
		}
	}
}

// listSilentStorePeers returns none for a store that has stopped, because its peers do not reach it.
func (s *clusterState) listSilentStorePeers() []*protocol.NodeAddress {
	if len(s.listStoreAddresses(func(state *storeState) bool {
		return state.isSilent() && s.directory.replicaCounts[state.record.StoreId] > 0
	})) == 0 {
		return nil
	}
	peers := map[uint64]*protocol.NodeAddress{}
	s.scanDirectory(func(entry *directoryEntry) {
		partition := entry.route.Partition
		for _, silent := range partition.Replicas {
			if state := s.stores.byID[silent.StoreId]; state == nil || !state.isSilent() {
				continue
			}
			for _, replica := range partition.Replicas {
				peer := s.stores.byID[replica.StoreId]
				if peer != nil && !peer.isSilent() && peer.canReach(silent.StoreId) && peers[replica.StoreId] == nil {
					peers[replica.StoreId] = &protocol.NodeAddress{StoreId: replica.StoreId, Address: peer.record.Address}
				}
			}
		}
	})
	return slices.Collect(maps.Values(peers))
}

// isServedBySilentStores reports whether a running voter has named a leader, and reaches it and a quorum that
// includes a store which is down for the controller. The caller holds mu.
func (t *storeTable) isServedBySilentStores(entry *directoryEntry, now time.Time) bool {
	report, partition := entry.peerReport, entry.route.Partition
	peer := t.byID[report.storeID]
	if report.leaderStoreID == 0 || now.Sub(report.time) > peerReportLifetime || peer == nil || !peer.isRunning() || !peer.canReach(report.leaderStoreID) {
		return false
	}
	var working protocol.QuorumTally
	var hasSilentStore bool
	for _, replica := range partition.Replicas {
		state := t.byID[replica.StoreId]
		isWorking := state != nil && !isLost(state.record) && !state.isRecovering(partition.PartitionId) && peer.canReach(replica.StoreId)
		working.Add(replica, isWorking)
		hasSilentStore = hasSilentStore || isWorking && !state.isRunning()
	}
	return hasSilentStore && working.HasQuorum()
}
