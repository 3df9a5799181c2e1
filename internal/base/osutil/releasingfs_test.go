package osutil

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReleasingFSWritesAndReportsErrors(t *testing.T) {
	fileSystem, directory := NewReleasingFS(), t.TempDir()
	path := filepath.Join(directory, "file")
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Preallocate(0, 1<<20))
	writtenCount, err := file.WriteAt([]byte("abc"), 2)
	require.NoError(t, err)
	require.Equal(t, 3, writtenCount)
	_, err = file.SyncTo(5)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	require.NoError(t, file.Sync())
	require.NoError(t, SyncDirectory(fileSystem, directory))
	require.NoError(t, file.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "\x00\x00abc", string(content))

	_, err = file.WriteAt([]byte("d"), 0)
	require.Error(t, err)
	require.Error(t, file.Sync())
	require.Error(t, file.SyncData())

	require.NoError(t, fileSystem.Remove(path))
	require.ErrorIs(t, fileSystem.Remove(path), fs.ErrNotExist)
	require.NoError(t, fileSystem.Remove(directory))
	require.NoDirExists(t, directory)
}
