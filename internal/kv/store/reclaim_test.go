package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartKeepsCountOfDeletedBytes(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	// The deletion is below minReclaimBytes, so runReclaimer cannot reset the count.
	c.put(makeKey(0), strings.Repeat("x", minReclaimBytes/2))
	c.put(makeKey(0), "x")
	getDeletedBytes := func() int64 { return c.stores[2].replicas.get(1).deletedBytes.Load() }
	c.waitUntil("the store has applied the deletion", func() bool { return getDeletedBytes() > 0 })
	expected := getDeletedBytes()
	require.NoError(t, c.stores[2].db.Flush()) // The start then has no deletion to replay.

	c.stop(2)
	c.start(2)
	c.expectEqualReplicas(makeKey(0))
	require.Equal(t, expected, getDeletedBytes())
}
