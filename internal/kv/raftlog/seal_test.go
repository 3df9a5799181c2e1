package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamageToTheLastWriteOfAnIdleLogIsFound(t *testing.T) {
	var syncedNumbers []uint64
	options := Options{FS: vfs.NewMem(), Directory: "log", SegmentBytes: minSegmentBytes, OnSync: func(number uint64) {
		syncedNumbers = append(syncedNumbers, number)
	}}
	log, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.SaveIncarnation(7))
	for range 5 {
		require.NoError(t, log.SealIfIdle())
	}
	require.Equal(t, []uint64{1, 2}, syncedNumbers, "an idle log is sealed once")

	file, err := options.FS.OpenReadWrite(log.directory.getPath(1), writeCategory)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0xee}, blockBytes+recordHeaderBytes)
	require.NoError(t, err)
	_, err = Open(options)
	require.ErrorIs(t, err, ErrCorrupt)
}
