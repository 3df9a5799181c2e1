package store

import (
	"bytes"
	"crypto/rand"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestCheckFindsDamageOfCachedBlocks(t *testing.T) {
	c := startTestCluster(t, 1, 1, func(config *Config) { config.MemoryBytes = 256 << 20 })
	s, key, value := c.stores[0], makeKey(0), make([]byte, tableBlockBytes)
	_, _ = rand.Read(value) // Never fails.
	c.put(key, string(value))
	c.expectEqualReplicas(key) // Waits until the write is applied.
	// In the last level, no compaction reads or replaces the file.
	require.NoError(t, s.flush(t.Context()))
	require.NoError(t, s.db.Compact(t.Context(), key, makeKey(1), false))
	c.expectEqualReplicas(key) // Loads the file's blocks into the cache.

	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(key, makeKey(1)))
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	require.Len(t, tables, 1)
	path := c.listTableFiles(0, tables[0].BackingSSTNum.String()+".sst")[0]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := bytes.Index(data, value[100:132])
	require.GreaterOrEqual(t, offset, 0)
	data[offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))

	knownissue.Expect(t, "check_misses_damage_of_cached_blocks", func() error {
		var opened view
		require.NoError(t, s.node.RunOnApplier(func() error {
			opened = s.replicas.list()[0].openViewLocked()
			return nil
		}))
		_, checksumErr := s.computeChecksum(t.Context(), opened)
		require.NoError(t, opened.snapshot.Close())
		_, inspectErr := s.inspect(t.Context(), nil)
		if checksumErr == nil && inspectErr == nil {
			return knownissue.NewViolation("computeChecksum and inspect succeeded with a flipped bit at offset %d of %s", offset, path)
		}
		return nil
	})
}
