package store

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// This also fails if a new release of Pebble changes the fields that allocateMemTables sets.
func TestAllocateMemTablesLeavesTwoOfFullSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memTableBytes = 3 << 20
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: memTableBytes})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		require.NoError(t, allocateMemTables(db, memTableBytes))
		for flushCount := range int64(3) {
			synctest.Wait()
			metrics := db.Metrics()
			require.EqualValues(t, memTableBytes, metrics.MemTable.Size)
			require.EqualValues(t, memTableBytes, metrics.MemTable.ZombieSize)
			require.EqualValues(t, flushCount, metrics.Total().TablesFlushed)
			require.NoError(t, db.Set([]byte("key"), nil, pebble.NoSync))
			require.NoError(t, db.Flush())
		}
	})
}
