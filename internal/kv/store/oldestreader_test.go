package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldestSnapshotIsPreferredWhileItReads(t *testing.T) {
	var oldest oldestReader
	require.False(t, oldest.recordRead(0, 0))
	require.True(t, oldest.recordRead(20, 0))
	require.True(t, oldest.recordRead(10, 0))
	require.False(t, oldest.recordRead(20, oldestReaderTimeout/2))
	require.True(t, oldest.recordRead(10, oldestReaderTimeout/2))
	require.False(t, oldest.recordRead(20, oldestReaderTimeout))
	require.False(t, oldest.recordRead(0, 2*oldestReaderTimeout))
	require.True(t, oldest.recordRead(20, 2*oldestReaderTimeout))
}
