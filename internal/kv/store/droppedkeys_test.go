package store

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFlushOfDeletedSpanYields(t *testing.T) {
	const sliceCount = 10
	var pacer droppedKeyPacer
	var yieldCount atomic.Int64
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 8 << 20, DisableAutomaticCompactions: true}
	pacer.install(options, func() { yieldCount.Add(1) })
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	batch := db.NewBatch()
	for index := range uint64(sliceCount * droppedKeysPerSlice) {
		require.NoError(t, batch.Set(binary.BigEndian.AppendUint64(nil, index), nil, nil))
	}
	require.NoError(t, batch.DeleteRange([]byte{0}, []byte{1}, nil))
	require.NoError(t, batch.Commit(pebble.NoSync))
	require.NoError(t, db.Flush())
	require.GreaterOrEqual(t, yieldCount.Load(), int64(sliceCount-1))
}
