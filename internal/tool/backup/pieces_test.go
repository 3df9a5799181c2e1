package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func TestChoosePieces(t *testing.T) {
	start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	middle := append(start[:len(start):len(start)], 0x80)
	newPin := func(id, generation, index uint64, start, end []byte, hasAppliedLog bool) *protocol.PinnedReplica {
		partition := &protocol.Descriptor{PartitionId: id, Generation: generation, Start: start, End: end}
		for storeID := range uint64(3) {
			partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: storeID})
		}
		return &protocol.PinnedReplica{
			Partition:     partition,
			AppliedIndex:  index,
			ChangeIndex:   index,
			HasAppliedLog: hasAppliedLog,
		}
	}
	type pins = []*protocol.PinnedReplica
	whole, behind := pins{newPin(1, 1, 9, start, end, true)}, pins{newPin(1, 1, 8, start, end, false)}
	split := pins{newPin(1, 2, 10, start, middle, true), newPin(2, 2, 1, middle, end, true)}
	merged := pins{newPin(1, 3, 12, start, end, true)}
	for name, test := range map[string]struct {
		stores       []pins
		unverifiedID uint64
		expected     string
	}{
		"one replica is behind":      {stores: []pins{behind, whole, whole}, expected: "1 [1 2];"},
		"two replicas are behind":    {stores: []pins{behind, whole, behind}, expected: "fewer than a quorum"},
		"one store is unreachable":   {stores: []pins{whole, whole}, expected: "1 [0 1];"},
		"that store kept writing":    {stores: []pins{whole, whole}, unverifiedID: 1, expected: "fewer than a quorum"},
		"a split is under way":       {stores: []pins{whole, split, whole}, expected: "1 [1];2 [1];"},
		"a merge is under way":       {stores: []pins{split, split, merged}, expected: "1 [2];"},
		"a child is on other stores": {stores: []pins{whole, split[:1], split[:1]}, expected: "no reachable store"},
	} {
		group := &protocol.TableGroup{Id: hashvector.FirstUserGroupID, Layout: hashvector.NewLayout(1)}
		pinned := &snapshot{catalog: &protocol.Catalog{Groups: []*protocol.TableGroup{group}}}
		for id, replicas := range test.stores {
			pinned.stores = append(pinned.stores, &pinnedStore{
				id: uint64(
					id,
				),
				address:      fmt.Sprint(id),
				replicas:     replicas,
				isUnverified: map[uint64]bool{test.unverifiedID: true},
			})
		}
		if err := pinned.choosePieces(); err != nil {
			require.ErrorContains(t, err, test.expected, name)
			continue
		}
		actual := ""
		for _, chosen := range pinned.pieces {
			var addresses []string
			for _, store := range chosen.stores {
				addresses = append(addresses, store.Address)
			}
			actual += fmt.Sprintf("%d %v;", chosen.Partition.PartitionId, addresses)
		}
		require.Equal(t, test.expected, actual, name)
	}
}
