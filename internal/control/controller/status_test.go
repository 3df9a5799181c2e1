package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Stores 2 and 4 are a majority of the new voters, but store 2 is the only working old one.
func TestJointPartitionNeedsAMajorityOfBothHalves(t *testing.T) {
	table, stores, partition := &storeTable{byID: map[uint64]*storeState{}}, map[uint64]*protocol.StoreStatus{}, &protocol.Descriptor{PartitionId: 3}
	for index, role := range []protocol.ReplicaRole{protocol.ReplicaRole_ROLE_VOTER, protocol.ReplicaRole_ROLE_VOTER, protocol.ReplicaRole_ROLE_DEMOTING, protocol.ReplicaRole_ROLE_INCOMING} {
		storeID := uint64(index + 1)
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: storeID, Role: role})
		table.byID[storeID], stores[storeID] = &storeState{record: &protocol.StoreRecord{StoreId: storeID}}, &protocol.StoreStatus{State: protocol.StoreState_STORE_UP}
	}
	countUnavailable := func() int {
		status := &protocol.ClusterStatus{Settings: &protocol.ClusterSettings{ReplicationFactor: 3}}
		table.addPartitionStatus(status, stores, &directoryEntry{route: &protocol.Route{Partition: partition, LeaderStoreId: 2}}, time.Now())
		return len(status.UnavailablePartitions)
	}
	stores[3].State = protocol.StoreState_STORE_LOST
	require.Zero(t, countUnavailable())
	table.byID[1].recoveringIDs = []uint64{3}
	require.Equal(t, 1, countUnavailable())
}
