package restartmarker

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Location is a directory whose files last until the machine stops. The zero value is none.
type Location struct {
	FS        vfs.FS
	Directory string
	BootID    string // Of the kernel.
}

// GetDefaultDirectory returns a directory in the machine's shared memory for the current user.
func GetDefaultDirectory() string { return fmt.Sprint("/dev/shm/hotsplit-", os.Geteuid()) }
