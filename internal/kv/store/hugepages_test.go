package store

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This also fails if a new release of Pebble changes the fields that findMutableArena reads.
func TestMemTablePagesArePopulatedOnceAndBeforeTheirUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memTableBytes, valueBytes = 16 << 20, 64 << 10
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: memTableBytes})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		require.NoError(t, allocateMemTables(db, memTableBytes))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		pager, isPopulated, usedBytes := &memTablePager{wakeup: make(chan struct{}, 1)}, map[uintptr]bool{}, uintptr(0)
		go func() {
			assert.NoError(t, pager.run(ctx, db, func(address, byteCount uintptr) error {
				start, end, err := findMutableArena(db)
				assert.EqualValues(t, memTableBytes, end-start)
				assert.True(t, address%hugePageBytes == 0 && start+usedBytes < address && address+byteCount <= end)
				assert.False(t, isPopulated[address])
				isPopulated[address] = true
				return err
			}))
		}()
		synctest.Wait()
		require.Empty(t, isPopulated, "without writes")
		for range 4 {
			for usedBytes = 0; usedBytes < memTableBytes/2; synctest.Wait() {
				require.NoError(t, db.Set(binary.BigEndian.AppendUint64(nil, uint64(usedBytes)), make([]byte, valueBytes), pebble.NoSync))
				usedBytes += valueBytes
				pager.recordCommit(valueBytes)
			}
			require.NoError(t, db.Flush())
		}
		require.GreaterOrEqual(t, len(isPopulated), 2*(memTableBytes/hugePageBytes-2))
	})
}
