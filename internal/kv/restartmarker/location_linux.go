package restartmarker

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PrepareLocation creates directory, and checks that it is in memory and that no other user can
// change it. A marker on a disk could be rolled back together with the data.
func PrepareLocation(directory string) (Location, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Location{}, err
	}
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err = errors.Join(err, unix.Statfs(directory, &fileSystem), unix.Lstat(directory, &status)); err != nil {
		return Location{}, fmt.Errorf("inspect %s: %w", directory, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return Location{}, fmt.Errorf("%s is on a file system of type %#x, expected tmpfs", directory, fileSystem.Type)
	}
	if int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0 {
		return Location{}, fmt.Errorf("%s has owner %d and mode %#o, expected a directory that only user %d can write",
			directory, status.Uid, status.Mode&0o777, os.Geteuid())
	}
	return Location{FS: memoryFS{vfs.Default}, Directory: directory, BootID: string(bootID)}, nil
}
