package store

import (
	"bytes"
	"crypto/rand"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

func TestCheckFindsDamageOfCachedBlocks(t *testing.T) {
	t.Run("a sole voter keeps running", func(t *testing.T) {
		c := verifyDamagedCachedBlock(t, 1)
		require.NoError(t, c.stores[0].ctx.Err())
		require.False(t, c.stores[0].hasFile(corruptionFileName))
	})
	t.Run("a store with peers fails", func(t *testing.T) {
		c := verifyDamagedCachedBlock(t, 3)
		require.Error(t, c.stores[0].ctx.Err())
		require.True(t, pebble.IsCorruptionError(<-c.stores[0].Failed()))
		require.True(t, c.stores[0].hasFile(corruptionFileName))
	})
}

// verifyEachTableFile verifies one file in each call, and returns the first FileError.
func verifyEachTableFile(t *testing.T, s *Store) string {
	for endNumber := uint64(math.MaxUint64); ; {
		response, err := s.verifyTableFiles(t.Context(), endNumber, 0)
		require.NoError(t, err)
		require.Less(t, response.NextEndFileNumber, endNumber)
		if endNumber = response.NextEndFileNumber; endNumber == 0 {
			return response.FileError
		}
	}
}

func verifyDamagedCachedBlock(t *testing.T, storeCount int) *testCluster {
	c := startTestCluster(t, storeCount, storeCount, func(config *Config) { config.MemoryBytes = 256 << 20 })
	s, key, value := c.stores[0], makeKey(0), make([]byte, storage.TableBlockBytes)
	_, _ = rand.Read(value) // Never fails.
	c.put(key, string(value))
	c.expectEqualReplicas(key) // Waits until the write is applied.
	// In the last level, no compaction reads or replaces the file.
	require.NoError(t, s.flush(t.Context()))
	require.NoError(t, s.db.Compact(t.Context(), key, makeKey(1), false))
	c.expectEqualReplicas(key) // Loads the file's blocks into the cache.
	require.Empty(t, verifyEachTableFile(t, s))

	path := damageStoredValue(t, c, value)
	require.Contains(t, verifyEachTableFile(t, s), path)
	return c
}

// Pebble puts the older version of a key, which a snapshot retains, into a value block.
func TestCheckFindsDamageOfValueBlocks(t *testing.T) {
	c := startTestCluster(t, 1, 1, func(config *Config) { config.MemoryBytes = 256 << 20 })
	s, key, value := c.stores[0], makeKey(0), make([]byte, storage.TableBlockBytes)
	_, _ = rand.Read(value) // Never fails.
	c.put(key, string(value))
	c.expectEqualReplicas(key)
	snapshot := s.db.NewSnapshot()
	defer func() { require.NoError(t, snapshot.Close()) }()
	c.put(key, "newer")
	c.expectEqualReplicas(key)
	require.NoError(t, s.flush(t.Context()))
	require.NoError(t, s.db.Compact(t.Context(), key, makeKey(1), false))
	require.NotZero(t, s.db.Metrics().Total().Additional.ValueBlocksSize)
	require.Less(t, s.db.FormatMajorVersion(), pebble.FormatValueSeparation, "verifyTableFiles reads no blob files")
	require.Empty(t, verifyEachTableFile(t, s))

	path := damageStoredValue(t, c, value)
	require.Contains(t, verifyEachTableFile(t, s), path)
}

// damageStoredValue flips a bit of value in the first store's table file for makeKey(0), and returns its path.
func damageStoredValue(t *testing.T, c *testCluster, value []byte) string {
	levels, err := c.stores[0].db.SSTables(pebble.WithKeyRangeFilter(makeKey(0), makeKey(1)))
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
	return path
}
