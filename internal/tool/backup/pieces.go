package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// piece is the newest pinned state of one partition.
type piece struct {
	*protocol.PinnedReplica
	stores []transport.Target // Those that have pinned these rows.
}

// choosePieces sets p.pieces, or fails if the pins do not prove the state of every key.
func (p *snapshot) choosePieces() error {
	newest := p.listNewestReplicas()
	groups := slices.SortedFunc(slices.Values(p.catalog.Groups), func(left, right *protocol.TableGroup) int {
		return cmp.Compare(left.Id, right.Id)
	})
	for _, group := range groups {
		// A group without tables may still hold commit records.
		for key, end := hashvector.GetGroupSpan(group.Id); group.Layout != nil && bytes.Compare(key, end) < 0; {
			replica := findReplica(newest, key)
			if replica == nil || !bytes.Equal(replica.Partition.Start, key) {
				return fmt.Errorf("no reachable store has the partition at key %x of table group %s", key, group.Name)
			}
			if err := p.addPiece(replica); err != nil {
				return err
			}
			key = replica.Partition.End
		}
	}
	return nil
}

// listMissingPrimaryGroups returns the table groups that decide a transaction of the pieces, and are not in the catalog.
func (p *snapshot) listMissingPrimaryGroups() []uint32 {
	missing := map[uint32]bool{}
	for _, piece := range p.pieces {
		for _, groupID := range piece.Transactions.GetPrimaryGroupIds() {
			missing[groupID] = true
		}
	}
	for _, group := range p.catalog.Groups {
		delete(missing, group.Id)
	}
	return slices.Sorted(maps.Keys(missing))
}

// listNewestReplicas returns disjoint replicas in key order. Of two that overlap, it keeps the newer.
func (p *snapshot) listNewestReplicas() (newest []*protocol.PinnedReplica) {
	isNewer := func(left, right *protocol.PinnedReplica) bool {
		order := cmp.Compare(left.Partition.Generation, right.GetPartition().GetGeneration())
		return order > 0 || order == 0 && left.AppliedIndex > right.GetAppliedIndex()
	}
	byID := map[uint64]*protocol.PinnedReplica{}
	for _, store := range p.stores {
		for _, replica := range store.replicas {
			if id := replica.Partition.PartitionId; isNewer(replica, byID[id]) {
				byID[id] = replica
			}
		}
	}
	compareStarts := func(left, right *protocol.PinnedReplica) int {
		return bytes.Compare(left.Partition.Start, right.Partition.Start)
	}
	for _, replica := range slices.SortedFunc(maps.Values(byID), compareStarts) {
		if last := len(newest) - 1; last < 0 || !newest[last].Partition.Overlaps(replica.Partition) {
			newest = append(newest, replica)
		} else if isNewer(replica, newest[last]) {
			newest[last] = replica
		}
	}
	return newest
}

// findReplica returns the one of replicas, which are disjoint and sorted, that has key, or nil.
func findReplica(replicas []*protocol.PinnedReplica, key []byte) *protocol.PinnedReplica {
	index := sort.Search(
		len(replicas),
		func(index int) bool { return bytes.Compare(key, replicas[index].Partition.End) < 0 },
	)
	if index == len(replicas) || !replicas[index].Partition.ContainsKey(key) {
		return nil
	}
	return replicas[index]
}

func (p *snapshot) findStore(storeID uint64) *pinnedStore {
	compareID := func(store *pinnedStore, id uint64) int { return cmp.Compare(store.id, id) }
	if index, found := slices.BinarySearchFunc(p.stores, storeID, compareID); found {
		return p.stores[index]
	}
	return &pinnedStore{}
}

// addPiece requires a quorum of the partition's voters to have pinned their whole logs.
//
// Invariant: newest has every entry that was committed before the pins. The first one that it
// lacked would be in the log of one of that quorum, whose pin would then be the newer one.
func (p *snapshot) addPiece(newest *protocol.PinnedReplica) error {
	partition, added := newest.Partition, &piece{PinnedReplica: newest}
	var oldMargin, newMargin int // Of the two configurations of a joint one.
	for _, member := range partition.ListDataReplicas() {
		store, vote := p.findStore(member.StoreId), -1
		replica := findReplica(store.replicas, partition.Start)
		if replica.GetHasAppliedLog() && !store.isUnverified[replica.Partition.PartitionId] {
			vote = 1
		}
		if member.IsOldVoter() {
			oldMargin += vote
		}
		if member.IsNewVoter() {
			newMargin += vote
		}
		if replica.GetPartition().GetPartitionId() == partition.PartitionId &&
			replica.AppliedIndex >= newest.ChangeIndex {
			added.stores = append(added.stores, store.getTarget())
		}
	}
	if min(oldMargin, newMargin) <= 0 {
		return fmt.Errorf(
			"fewer than a quorum of the replicas of partition %d are reachable and caught up",
			partition.PartitionId,
		)
	}
	p.pieces = append(p.pieces, added)
	return nil
}
