package rowlock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestOneKeyExtendsAllLocksOfItsPartition(t *testing.T) {
	table, partition := NewTable(), &protocol.Descriptor{Start: []byte("a"), End: []byte("m")}
	for _, key := range []string{"a", "b", "c", "x"} {
		require.True(t, table.Acquire(&protocol.LockRequest{Owner: 1}, []byte(key), 0).IsGranted)
	}
	require.True(t, table.Extend(&protocol.LockExtension{Owner: 1, FurtherLockCount: 2}, []byte("a"), partition, Lease/2))
	require.Equal(t, 1, table.Expire(Lease), "only x is outside the partition")

	table.Unlock(1, []byte("c"))
	require.False(t, table.Extend(&protocol.LockExtension{Owner: 1, FurtherLockCount: 2}, []byte("a"), partition, Lease))
}
