package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	// DiskFaultFlag makes a store use NewSlowableDisk. A kernel limit would need root and a block device.
	DiskFaultFlag    = "allow-disk-faults"
	slowDiskFileName = "slow-disk"
	slowDiskIOPS     = 40
	// A sync is a write and a flush of the device's cache.
	operationsPerSync = 2
)

// NewSlowableDisk returns the real file system. All its syncs share slowDiskIOPS while
// the slow-disk fault is active in dataDirectory.
func NewSlowableDisk(dataDirectory string) vfs.FS {
	limiter := rate.NewLimiter(slowDiskIOPS, operationsPerSync)
	return errorfs.Wrap(osutil.NewReleasingFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			if _, err := os.Stat(filepath.Join(dataDirectory, slowDiskFileName)); err == nil {
				return limiter.WaitN(context.Background(), operationsPerSync)
			}
		}
		return nil
	}))
}

func (i *injector) throttleDisk(ctx context.Context) error {
	store := i.selectStore(ctx)[0]
	i.describef("limit the disk of %s to %d IOPS", store.Name, slowDiskIOPS)
	path := filepath.Join(store.DataDirectory, slowDiskFileName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return errors.Join(i.holdUntilHandedOver(ctx, store, handOverLimit), os.Remove(path))
}
