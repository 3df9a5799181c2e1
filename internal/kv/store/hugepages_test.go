package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// This also fails if a new release of Pebble changes the fields that findMutableArena reads.
//
// It must not use synctest: a flush leaves channels in a global pool, and their use outside the bubble is a fatal error.
func TestMemTablePagesArePopulatedOnceAndBeforeTheirUse(t *testing.T) {
	const memTableBytes, valueBytes = 16 << 20, 64 << 10
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: memTableBytes})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	require.NoError(t, allocateMemTables(db, memTableBytes))
	pager, isPopulated, usedBytes := &memTablePager{wakeup: make(chan struct{}, 1)}, map[uintptr]bool{}, uintptr(0)
	populate := func(address, byteCount uintptr) error {
		start, end, err := findMutableArena(db)
		require.EqualValues(t, memTableBytes, end-start)
		require.True(t, address%hugePageBytes == 0 && start+usedBytes < address && address+byteCount <= end)
		require.False(t, isPopulated[address])
		isPopulated[address] = true
		return err
	}
	for range 4 {
		for usedBytes = 0; usedBytes < memTableBytes/2; {
			require.NoError(t, db.Set(binary.BigEndian.AppendUint64(nil, uint64(usedBytes)), make([]byte, valueBytes), pebble.NoSync))
			usedBytes += valueBytes
			if pager.recordCommit(valueBytes); len(pager.wakeup) > 0 {
				<-pager.wakeup
				require.GreaterOrEqual(t, pager.committedBytes.Load(), int64(committedBytesPerPage))
				require.NoError(t, pager.populateDuePages(db, populate))
			}
		}
		require.NoError(t, db.Flush())
	}
	require.GreaterOrEqual(t, len(isPopulated), 2*(memTableBytes/hugePageBytes-2))
}
