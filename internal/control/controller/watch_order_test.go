package controller

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestSplitPrecedesQueuedRoutes(t *testing.T) {
	hub := newWatchHub(1, 1, nil)
	d := newDirectory(hub.queueRoute)
	mergeRoute := func(partitionID, generation uint64, start, end int, replicas ...*protocol.Replica) {
		d.mergeRoute(&protocol.Route{Partition: &protocol.Descriptor{
			PartitionId: partitionID, Generation: generation, Replicas: replicas,
			Start: binary.BigEndian.AppendUint32(nil, uint32(start)), End: binary.BigEndian.AppendUint32(nil, uint32(end)),
		}})
	}
	const partitionCount = 20 * maxBatchRoutes
	for index := range partitionCount {
		mergeRoute(uint64(index), 1, 2*index, 2*index+2)
	}
	mergeRoute(7, 2, 14, 15)
	mergeRoute(partitionCount, 2, 15, 16)
	hub.sealBatch(false)
	require.Len(t, hub.queuedRoutes, partitionCount+1-maxBatchRoutes)
	require.Nil(t, hub.queuedRoutes[7])
	require.Nil(t, hub.queuedRoutes[partitionCount])

	mergeRoute(7, 3, 14, 15, &protocol.Replica{StoreId: 1, Role: protocol.ReplicaRole_ROLE_LEARNER})
	require.Nil(t, hub.queuedRoutes[7], "a move that is in progress")
	mergeRoute(7, 4, 14, 15, &protocol.Replica{StoreId: 1})
	require.NotNil(t, hub.queuedRoutes[7], "a move that has ended")
}

func TestRoutersGetNoRouteThatOnlyChangesRoles(t *testing.T) {
	publishedCount, generation := 0, uint64(0)
	d := newDirectory(func(*protocol.Route, bool) { publishedCount++ })
	mergeRoute := func(secondID uint64, thirdRole protocol.ReplicaRole) {
		generation++
		d.mergeRoute(&protocol.Route{LeaderStoreId: 1, Partition: &protocol.Descriptor{
			PartitionId: 1, Generation: generation, Start: []byte{1}, End: []byte{2},
			Replicas: []*protocol.Replica{{ReplicaId: 1, StoreId: 1}, {ReplicaId: secondID, StoreId: secondID}, {ReplicaId: 3, StoreId: 3, Role: thirdRole}},
		}})
	}
	for _, role := range []protocol.ReplicaRole{protocol.ReplicaRole_ROLE_VOTER, protocol.ReplicaRole_ROLE_LEARNER, protocol.ReplicaRole_ROLE_VOTER} {
		mergeRoute(2, role)
	}
	require.Equal(t, 1, publishedCount, "after a demotion and a promotion")
	mergeRoute(4, protocol.ReplicaRole_ROLE_LEARNER)
	mergeRoute(4, protocol.ReplicaRole_ROLE_VOTER)
	require.Equal(t, 2, publishedCount, "after a move during the demotion")
}
