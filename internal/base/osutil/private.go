package osutil

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MakePrivateDirectory creates path, or restricts an existing directory, so that only its owner can enter it.
func MakePrivateDirectory(fileSystem vfs.FS, path string) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil || vfs.Root(fileSystem) != vfs.Default {
		return err
	}
	return os.Chmod(path, 0o700)
}
