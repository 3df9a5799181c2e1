package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Stores 1 and 2 vote, and store 3 is demoted. Store i is in zone i modulo 3.
func TestManualMoveBesideADemotedStoreGivesNoZoneAMajority(t *testing.T) {
	s := &clusterState{stores: storeTable{byID: map[uint64]*storeState{}, getCluster: func() *protocol.ClusterRecord { return &protocol.ClusterRecord{} }}, directory: newDirectory(func(*protocol.Route, bool) {})}
	for storeID := uint64(1); storeID <= 6; storeID++ {
		s.stores.byID[storeID] = &storeState{record: &protocol.StoreRecord{StoreId: storeID, Zone: fmt.Sprint(storeID % 3)}}
	}
	partition := &protocol.Descriptor{PartitionId: 3, Generation: 1, Start: []byte{1}, End: []byte{2}, Replicas: []*protocol.Replica{
		{StoreId: 1}, {StoreId: 2}, {StoreId: 3, Role: protocol.ReplicaRole_ROLE_LEARNER},
	}}
	s.directory.mergeRoute(&protocol.Route{Partition: partition, LeaderStoreId: 1})
	for targetID, expected := range map[uint64][]uint64{5: {1, 5}, 6: {1, 2, 6}} {
		move, _ := (&manualJob{state: s}).planMoveStep(&protocol.JobRecord{TargetStoreId: targetID, MovedPartitions: []*protocol.Descriptor{partition}})
		require.Equal(t, expected, move.Voters)
	}
}
