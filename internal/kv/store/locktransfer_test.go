package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderFetchesLocksAfterMergeThatUndoesSplit(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(0), "value")
	left := c.stores[0].replicas.get(1)
	fetchLocks := func() {
		isFetched := make(chan struct{})
		left.fetchRowLocks(func() { close(isFetched) })
		<-isFetched
		require.True(t, left.hasRowLocks())
	}
	fetchLocks()
	c.split(makeKey(20), 20)
	c.put(makeKey(20), "value")
	c.merge(makeKey(0), makeKey(20))
	require.False(t, left.hasRowLocks(), "the right piece's leader may have locks")
	fetchLocks()
}
