package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

func TestOnlyTheFirstRequestForManyLocksWaits(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	c.put(makeKey(0), "value")
	leader, _ := c.findLeader(makeKey(0))
	r, gate := leader.replicas.find(makeKey(0)), leader.gates.locks
	address := r.getPartition().FindReplicaOnStore(r.getRoute().LeaderStoreId).Address
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	lockKeys := func(request *protocol.LockRequest) *protocol.LockResponse {
		response := &protocol.LockResponse{}
		require.NoError(t, pool.Call(t.Context(), transport.Target{Address: address}, protocol.MethodLock, request, response))
		return response
	}

	gate.AddRunning(&r.queues.locks, partitionLockLimit.ByteCount+1)
	first := &protocol.LockRequest{Owner: 1, Keys: [][]byte{makeKey(1), makeKey(2)}}
	require.Equal(t, protocol.FailureCode_OVERLOADED, lockKeys(first).Failure.GetCode())
	later := &protocol.LockRequest{Owner: 2, Keys: [][]byte{makeKey(3), makeKey(4)}, HasOtherLocks: true}
	require.Len(t, lockKeys(later).Outcomes, 2)
	require.Len(t, lockKeys(&protocol.LockRequest{Owner: 3, Keys: [][]byte{makeKey(5)}}).Outcomes, 1)
	// Owner 3 holds one lock, and has not passed the gate.
	bulk := &protocol.LockRequest{Owner: 3, Keys: [][]byte{makeKey(6), makeKey(7)}, HasOtherLocks: true, StartsBulkWrite: true}
	require.Equal(t, protocol.FailureCode_OVERLOADED, lockKeys(bulk).Failure.GetCode())

	gate.Release(&r.queues.locks, partitionLockLimit.ByteCount+1)
	require.Len(t, lockKeys(first).Outcomes, 2)
	require.Len(t, lockKeys(bulk).Outcomes, 2)
	runningCount, waitingCount := gate.CountRequests()
	require.Zero(t, runningCount+waitingCount)
}
