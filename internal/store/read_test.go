package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/statemachine"
)

func (c *testCluster) readVersion(key []byte) (index uint64) {
	c.waitUntil("a read succeeds", func() bool {
		if s, _ := c.findLeader(key); s != nil {
			index = s.Read(c.t.Context(), statemachine.NewRawScan(key, makeKey(255))).AppliedIndex
		}
		return index != 0
	})
	return index
}

func TestVersionChangesWithRowsAndSpanButNotLeader(t *testing.T) {
	c, key := startTestCluster(t, 4, 3, nil), makeKey(0)
	var version uint64
	for _, change := range []func(){
		func() { c.put(key, "first") },
		func() { c.split(makeKey(100), 100) },
		func() { c.put(key, "second") },
		func() { c.merge(key, makeKey(100)) },
	} {
		change()
		require.Greater(t, c.readVersion(key), version)
		version = c.readVersion(key)
		c.move(key, 3, 1, 0)
		require.Equal(t, version, c.readVersion(key))
		c.move(key, 0, 1, 3)
		require.Equal(t, version, c.readVersion(key))
	}
}
