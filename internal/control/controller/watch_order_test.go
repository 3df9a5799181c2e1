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
