package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewIsNotClosedDuringAnExcise(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	s := c.stores[0]
	c.put(makeKey(1), "unflushed")
	opened, err := s.replicas.get(1).openView()
	require.NoError(t, err)
	require.NoError(t, s.excises.runExcise(func() error {
		require.NoError(t, opened.snapshot.Close())
		require.Equal(t, 1, s.db.Metrics().Snapshots.Count)
		return nil
	}))
	require.Zero(t, s.db.Metrics().Snapshots.Count)
}
