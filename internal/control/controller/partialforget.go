package controller

import (
	"google.golang.org/protobuf/proto"
)

func (t *storeTable) listPartiallyForgottenIDs() (storeIDs []uint64) {
	for _, state := range t.listStores() {
		if state.record.PartiallyForgotten {
			storeIDs = append(storeIDs, state.record.StoreId)
		}
	}
	return storeIDs
}

// endPartialForgets makes each partially forgotten store that has returned an ordinary one.
//
// Invariant: until then the planner treats it as lost, and removes it from every partition that may have
// recovered without it. If a disk was rolled back there, its log has entries that the partition has replaced.
func (u *update) endPartialForgets() {
	t := &u.state.stores
	for _, storeID := range t.listPartiallyForgottenIDs() {
		if t.isRunning(storeID) && !u.state.hasRemovableReplica(storeID) {
			record := proto.CloneOf(t.byID[storeID].record)
			record.PartiallyForgotten = false
			u.putStore(record, "has returned to the partitions that need it")
			return // That can make the next store's replicas removable.
		}
	}
}

func (s *clusterState) hasRemovableReplica(storeID uint64) bool {
	isCounted := func(otherID uint64) bool {
		return s.stores.isRunning(otherID) && !s.stores.byID[otherID].record.PartiallyForgotten
	}
	for _, entry := range s.directory.byID {
		if partition := entry.route.Partition; partition.FindReplicaOnStore(storeID) != nil && partition.HasQuorumWithProxies(isCounted, s.stores.isForgotten) {
			return true
		}
	}
	return false
}
