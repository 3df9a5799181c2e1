package osutil

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The collections stop the world and scan all stacks while the file's thread waits for a request.
func TestWriteAtAndSyncBesideGarbageCollections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	path := filepath.Join(t.TempDir(), "file")
	file, err := NewReleasingFS().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var expected []byte
	for index := range 20 {
		data := bytes.Repeat([]byte{byte(index)}, index*index*100)
		go runtime.GC()
		require.NoError(t, WriteAtAndSync(file, data, int64(len(expected))))
		expected = append(expected, data...)
	}
	require.Error(t, WriteAtAndSync(file, []byte("a"), -1))
	require.NoError(t, WriteAtAndSync(file, []byte("a"), int64(len(expected))))
	require.NoError(t, file.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(expected, 'a'), content))
}

// A device accepts the write and refuses the sync.
func TestWriteAtAndSyncReportsFailedSync(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the result of a sync of /dev/null depends on the system")
	}
	file, err := NewReleasingFS().OpenReadWrite(os.DevNull, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.ErrorContains(t, WriteAtAndSync(file, []byte("a"), 0), "invalid argument")
	require.NoError(t, file.Close())
}
