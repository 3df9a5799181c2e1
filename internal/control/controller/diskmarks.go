package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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
		mark.IsRolledBack = mark.IsRolledBack && !isConfirmed
	}
	record.DiskMarks = marks
	return true
}

// restartFeedIfRolledBack visits all partitions while any store is rolled back.
func (u *update) restartFeedIfRolledBack(marks []*protocol.DiskMark) bool {
	partitionID := u.state.findRolledBackPartition(marks)
	if partitionID != 0 {
		u.restartFeed(fmt.Sprintf("most voters of partition %d have started from old disks, so it may lack changes that the archive has", partitionID))
	}
	return partitionID != 0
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
		if report.BootId != 0 {
			mark.BootId, mark.RecordNumber = report.BootId, report.RecordNumber
		}
		mark.IsRolledBack = mark.IsRolledBack || report.IsRolledBack
		marks[mark.StoreId], isUnconfirmed[mark.StoreId] = mark, report.IsRolledBack || report.IsRecovering
	}
	sorted := slices.SortedFunc(maps.Values(marks), func(left, right *protocol.DiskMark) int { return cmp.Compare(left.StoreId, right.StoreId) })
	return sorted, !slices.Contains(slices.Collect(maps.Values(isUnconfirmed)), true)
}

// findRolledBackPartition returns a partition that may have lost archived commits, or zero. The caller holds mu.
func (s *clusterState) findRolledBackPartition(marks []*protocol.DiskMark) uint64 {
	isRolledBack := map[uint64]bool{}
	for _, mark := range marks {
		if mark.IsRolledBack {
			isRolledBack[mark.StoreId] = true
		}
	}
	if len(isRolledBack) == 0 {
		return 0
	}
	for _, partition := range s.listUserPartitions() {
		voters := slices.DeleteFunc(slices.Clone(partition.Replicas), func(replica *protocol.Replica) bool { return replica.Role == protocol.ReplicaRole_ROLE_LEARNER })
		if s.isMajorityRolledBack(voters, isRolledBack) || s.isMajorityRolledBack(slices.DeleteFunc(voters, func(voter *protocol.Replica) bool {
			return !voter.HasRows()
		}), isRolledBack) {
			return partition.PartitionId
		}
	}
	return 0
}

// isMajorityRolledBack also counts the lost voters, if one is rolled back.
func (s *clusterState) isMajorityRolledBack(voters []*protocol.Replica, isRolledBack map[uint64]bool) bool {
	rolledBackCount, lostCount := 0, 0
	for _, voter := range voters {
		if isRolledBack[voter.StoreId] {
			rolledBackCount++
		} else if record := s.stores.byID[voter.StoreId].getRecord(); record == nil || isLost(record) || record.PartiallyForgotten {
			lostCount++
		}
	}
	return rolledBackCount > 0 && 2*(rolledBackCount+lostCount) > len(voters)
}
