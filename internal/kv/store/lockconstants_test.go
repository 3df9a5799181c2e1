package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

func TestDifferentConstantsShareALockBelowVersion5(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	c.put(makeKey(0), "value")
	leader, _ := c.findLeader(makeKey(0))
	r := leader.replicas.find(makeKey(0))
	target := transport.Target{Address: r.getPartition().FindReplicaOnStore(r.getRoute().LeaderStoreId).Address}
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	lockIncrement := func(owner uint64, key []byte) (isGranted bool) {
		increments, response := []*protocol.ColumnIncrement{{ColumnId: 1, Constant: []byte{byte(owner)}}}, &protocol.LockResponse{}
		request := &protocol.LockRequest{Owner: owner, Keys: [][]byte{key}, Mode: rowlock.Increment, Increments: increments}
		require.NoError(t, pool.Call(t.Context(), target, protocol.MethodLock, request, response))
		require.Len(t, response.Outcomes, 1)
		return response.Outcomes[0].IsGranted
	}
	leader.RaiseClusterVersion(clusterversion.V4)
	require.True(t, lockIncrement(1, makeKey(1)))
	require.True(t, lockIncrement(2, makeKey(1)))
	leader.RaiseClusterVersion(clusterversion.V5)
	require.True(t, lockIncrement(3, makeKey(2)))
	require.False(t, lockIncrement(4, makeKey(2)))
}
