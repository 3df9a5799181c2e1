package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// listFeedStores returns the stores that a collector should ask, in id order. The caller holds mu.
func (s *clusterState) listFeedStores() (stores []*protocol.Replica) {
	for _, state := range s.stores.listStores() {
		if !isLost(state.record) && (state.isRunning() || state.heartbeatTime.IsZero() && !state.downtime.isDead) {
			stores = append(stores, &protocol.Replica{StoreId: state.record.StoreId, Address: state.record.Address})
		}
	}
	return stores
}

// checkBootHistory records an old disk before its store counts as running, and so before the planner changes
// the voters of its partitions. No collector may run then.
func (s *clusterState) checkBootHistory(ctx context.Context, request *protocol.StoreHeartbeatRequest) error {
	storeID := request.Identity.StoreId
	isNewRollback := func() bool {
		return request.BootHistory != nil && slices.ContainsFunc(s.feed.record.GetDiskMarks(), func(mark *protocol.DiskMark) bool {
			return mark.StoreId == storeID && !mark.IsRolledBack && request.BootHistory.LacksMark(mark)
		})
	}
	s.mu.Lock()
	isNew := isNewRollback()
	if state := s.stores.byID[storeID]; state != nil {
		state.checkedBootID = request.BootId
	}
	s.mu.Unlock()
	if !isNew || !s.isProcessAtAddress(ctx, &protocol.NodeAddress{StoreId: storeID, Address: request.Identity.Address}, request.BootId) {
		return nil // The next full report, and each request of a collector, repeat the comparison.
	}
	return s.commitUpdate(ctx, func(u *update) error {
		if record := s.feed.record.CloneVT(); isNewRollback() && u.renewDiskMarks(record, []*protocol.DiskMark{{StoreId: storeID, IsRolledBack: true}}) {
			u.putFeed(record)
		}
		return nil
	})
}

func (t *storeTable) getCheckedBootID(storeID uint64) uint64 {
	if state := t.byID[storeID]; state != nil {
		return state.checkedBootID
	}
	return 0
}

// renewDiskMarks adds reported to record. It returns false, and begins an epoch, if the cluster may have lost archived commits.
//
// Invariant: a store stays rolled back until a report shows that it has recovered, and that every other
// store has kept its disk. Otherwise it may have recovered from a peer that lacks the same commits.
func (u *update) renewDiskMarks(record *protocol.FeedRecord, reported []*protocol.DiskMark) bool {
	marks, isConfirmed := u.state.mergeDiskMarks(record.DiskMarks, reported)
	if (isConfirmed || slices.ContainsFunc(reported, (*protocol.DiskMark).GetIsRolledBack)) && u.restartFeedIfRolledBack(marks) {
		return false
	}
	for _, mark := range marks {
		if isConfirmed {
			mark.IsRolledBack, mark.PeerStoreIds = false, nil
		}
	}
	record.DiskMarks = marks
	return true
}

// restartFeedIfRolledBack visits all partitions while any store is rolled back.
func (u *update) restartFeedIfRolledBack(marks []*protocol.DiskMark) bool {
	partition := u.state.describeRolledBackPartition(marks)
	if partition != "" {
		u.restartFeed(fmt.Sprintf("most voters of %s have started from old disks, so it may lack changes that the archive has", partition))
	}
	return partition != ""
}

// mergeDiskMarks returns copies in the order of the store ids, and whether reported has every store with its disk intact. The caller holds mu.
func (s *clusterState) mergeDiskMarks(known, reported []*protocol.DiskMark) (_ []*protocol.DiskMark, isConfirmed bool) {
	marks, isUnconfirmed := map[uint64]*protocol.DiskMark{}, map[uint64]bool{}
	for _, mark := range known {
		if state := s.stores.byID[mark.StoreId]; state != nil {
			marks[mark.StoreId], isUnconfirmed[mark.StoreId] = mark.CloneVT(), !isLost(state.record)
		}
	}
	for _, report := range reported {
		mark := cmp.Or(marks[report.StoreId], &protocol.DiskMark{StoreId: report.StoreId})
		// A collector reads ahead, so its report can precede the start that a heartbeat has shown to be rolled back.
		isOutdated := mark.IsRolledBack && report.BootId != 0 && report.BootId != s.stores.getCheckedBootID(mark.StoreId)
		if report.BootId != 0 {
			mark.BootId, mark.RecordNumber = report.BootId, report.RecordNumber
		}
		if report.IsRolledBack && !mark.IsRolledBack && s.getClusterVersion() >= clusterversion.V5 {
			mark.PeerStoreIds = s.listMajorityPeers(mark.StoreId)
		}
		mark.IsRolledBack = mark.IsRolledBack || report.IsRolledBack
		marks[mark.StoreId], isUnconfirmed[mark.StoreId] = mark, report.IsRolledBack || report.IsRecovering || isOutdated
	}
	sorted := slices.SortedFunc(maps.Values(marks), func(left, right *protocol.DiskMark) int { return cmp.Compare(left.StoreId, right.StoreId) })
	return sorted, !slices.Contains(slices.Collect(maps.Values(isUnconfirmed)), true)
}

// listCommitSets returns the store ids of the voters, and of those with rows. A commit needs a majority of each.
func listCommitSets(partition *protocol.Descriptor) (sets [2][]uint64) {
	for _, replica := range partition.Replicas {
		if replica.Role == protocol.ReplicaRole_ROLE_LEARNER {
			continue
		}
		if sets[0] = append(sets[0], replica.StoreId); replica.HasRows() {
			sets[1] = append(sets[1], replica.StoreId)
		}
	}
	return sets
}

// listMajorityPeers returns protocol.DiskMark.PeerStoreIds. The caller holds mu.
func (s *clusterState) listMajorityPeers(storeID uint64) []uint64 {
	isPeer := map[uint64]bool{}
	for _, partition := range s.listUserPartitions() {
		if partition.FindReplicaOnStore(storeID) == nil {
			continue
		}
		for _, voterIDs := range listCommitSets(partition) {
			if len(voterIDs) <= 3 && slices.Contains(voterIDs, storeID) {
				for _, voterID := range voterIDs {
					isPeer[voterID] = true
				}
			}
		}
	}
	delete(isPeer, storeID)
	return slices.Sorted(maps.Keys(isPeer))
}

// describeRolledBackPartition names a partition that may have lost archived commits, or returns "". The caller holds mu.
func (s *clusterState) describeRolledBackPartition(marks []*protocol.DiskMark) string {
	isRolledBack := map[uint64]bool{}
	for _, mark := range marks {
		if mark.IsRolledBack {
			isRolledBack[mark.StoreId] = true
		}
	}
	if len(isRolledBack) == 0 {
		return ""
	}
	for _, partition := range s.listUserPartitions() {
		if sets := listCommitSets(partition); s.isMajorityRolledBack(sets[0], isRolledBack) || s.isMajorityRolledBack(sets[1], isRolledBack) {
			return fmt.Sprintf("partition %d", partition.PartitionId)
		}
	}
	for _, mark := range marks {
		for _, peerID := range mark.PeerStoreIds {
			if s.isMajorityRolledBack([]uint64{mark.StoreId, peerID}, isRolledBack) {
				return fmt.Sprintf("a partition that was on stores %d and %d", mark.StoreId, peerID)
			}
		}
	}
	return ""
}

// isMajorityRolledBack also counts the lost voters, if one is rolled back.
func (s *clusterState) isMajorityRolledBack(voterIDs []uint64, isRolledBack map[uint64]bool) bool {
	rolledBackCount, lostCount := 0, 0
	for _, voterID := range voterIDs {
		if isRolledBack[voterID] {
			rolledBackCount++
		} else if record := s.stores.byID[voterID].getRecord(); record == nil || isLost(record) || record.PartiallyForgotten {
			lostCount++
		}
	}
	return rolledBackCount > 0 && 2*(rolledBackCount+lostCount) > len(voterIDs)
}
