package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestLeaderMayNotStopWhileItsFollowersAreCutFromEachOther(t *testing.T) {
	s := &clusterState{stores: storeTable{byID: map[uint64]*storeState{}}, directory: newDirectory(func(*protocol.Route, bool) {})}
	partition := &protocol.Descriptor{PartitionId: 3, Generation: 1, Start: []byte{1}, End: []byte{2}}
	for index, unreachableIDs := range [][]uint64{nil, {3}, {2}} {
		storeID := uint64(index + 1)
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: storeID})
		s.stores.byID[storeID] = &storeState{
			record: &protocol.StoreRecord{StoreId: storeID}, heartbeatTime: time.Now().Add(time.Hour),
			statistics: &protocol.StoreStatistics{UnreachableStoreIds: unreachableIDs},
		}
	}
	s.directory.mergeRoute(&protocol.Route{Partition: partition, LeaderStoreId: 1})
	for store, expected := range map[string]uint32{"1": 1, "2": 0} {
		check, err := s.checkStop(&protocol.GetStatusRequest{StoppedStores: []string{store}})
		require.NoError(t, err)
		require.Equal(t, expected, check.BlockingCount, "store %s", store)
	}
}
