package restartmarker

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLocationMustBePrivate(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "hotsplit-test") //nolint:usetesting // It must be on tmpfs.
	if err != nil {
		t.Skipf("no shared memory: %v", err)
	}
	defer os.Remove(directory)
	location, err := PrepareLocation(directory)
	require.NoError(t, err)
	require.NotEmpty(t, location.BootID)

	require.NoError(t, os.Chmod(directory, 0o777))
	_, err = PrepareLocation(directory)
	require.ErrorContains(t, err, "can write")
}

func TestLocationMustBeInMemory(t *testing.T) {
	directory := t.TempDir()
	var fileSystem unix.Statfs_t
	if require.NoError(t, unix.Statfs(directory, &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is on tmpfs")
	}
	_, err := PrepareLocation(directory)
	require.ErrorContains(t, err, "expected tmpfs")
}
