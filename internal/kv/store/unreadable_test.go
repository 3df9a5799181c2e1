package store

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// badSector is an offset in a file, at which reads fail.
type badSector struct {
	file   fs.FileInfo
	offset int64
}

type badSectorFS struct {
	vfs.FS
	sector *atomic.Pointer[badSector]
}

func (f badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return badSectorFile{file, name, f.sector}, nil
}

type badSectorFile struct {
	vfs.File
	path   string
	sector *atomic.Pointer[badSector]
}

func (badSectorFile) Fd() uintptr { return vfs.InvalidFd }

func (f badSectorFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return badSectorFile{file, name, f.sector}, nil
}

// Read fails at any offset of the file.
func (f badSectorFile) Read(buffer []byte) (int, error) {
	if sector := f.sector.Load(); sector != nil {
		if _, err := f.ReadAt(make([]byte, 1), sector.offset); errors.Is(err, syscall.EIO) {
			return 0, err
		}
	}
	return f.File.Read(buffer)
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if sector := f.sector.Load(); sector != nil && offset <= sector.offset && sector.offset < offset+int64(len(buffer)) {
		if info, err := os.Stat(f.path); err == nil && os.SameFile(info, sector.file) {
			return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
		}
	}
	return f.File.ReadAt(buffer, offset)
}

// startWithBadSector returns a cluster whose first store runs with a bad sector in one of the returned values.
func startWithBadSector(t *testing.T, storeCount int) (*testCluster, []string, *atomic.Pointer[badSector]) {
	sector := &atomic.Pointer[badSector]{}
	c := startTestCluster(t, storeCount, storeCount, func(config *Config) { config.FS = badSectorFS{vfs.Default, sector} })
	values := c.loadPartitions()
	// In the last level, no compaction reads or replaces the file.
	require.NoError(t, c.stores[0].db.Compact(t.Context(), makeKey(0), makeKey(damageKeyCount), false))
	c.stop(0)
	c.restartJoined(0)
	c.waitUntil("Pebble has deleted the obsolete files", func() bool { return c.stores[0].db.Metrics().Table.ObsoleteCount == 0 })
	path, offset := c.findValue(0, values[15])
	info, err := os.Stat(path)
	require.NoError(t, err)
	sector.Store(&badSector{info, int64(offset)})
	return c, values, sector
}

func (c *testCluster) stopAfterReadError() {
	response, err := c.stores[0].verifyTableFiles(c.t.Context(), math.MaxUint64, testTimeout)
	require.NoError(c.t, err)
	require.Contains(c.t, response.FileError, "input/output error")
	require.ErrorIs(c.t, <-c.stores[0].Failed(), syscall.EIO)
	c.stop(0)
}

func TestReplicaOnABadSectorIsCopiedFromAPeer(t *testing.T) {
	c, values, _ := startWithBadSector(t, 3)
	c.stopAfterReadError()
	c.restartJoined(0)
	c.expectValues(values)
	require.True(t, c.stores[0].hasQuarantinedFiles())
	require.EqualValues(t, 1, c.stores[0].metrics.snapshotCount.Load(), "the other two replicas are readable")
	require.Empty(t, verifyEachTableFile(t, c.stores[0]))
	marks, err := c.stores[0].listUnreadableMarks()
	require.NoError(t, err)
	require.Empty(t, marks)
}

func TestBadSectorInTheLogOrTheManifestIsRepaired(t *testing.T) {
	for name, pattern := range map[string]string{"log": logDirectoryName + "/*.segment", "manifest": tablesDirectoryName + "/MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			c, values, sector := startWithBadSector(t, 3)
			sector.Store(nil)
			c.stop(0)
			paths, err := filepath.Glob(filepath.Join(c.getDirectory(0), pattern))
			require.NoError(t, err)
			info, err := os.Stat(paths[len(paths)-1])
			require.NoError(t, err)
			sector.Store(&badSector{info, 0})
			c.restartJoined(0)
			require.True(t, c.stores[0].hasQuarantinedFiles())
			c.expectValues(values)
		})
	}
}

func TestBadSectorInAFileWithoutDataCostsNoReplica(t *testing.T) {
	for name, pattern := range map[string]string{"seal": logDirectoryName + "/seal", "options": tablesDirectoryName + "/OPTIONS-*"} {
		t.Run(name, func(t *testing.T) {
			c, values, sector := startWithBadSector(t, 1)
			sector.Store(nil)
			c.stop(0)
			paths, err := filepath.Glob(filepath.Join(c.getDirectory(0), pattern))
			require.NoError(t, err)
			file, err := os.Open(paths[len(paths)-1]) // No new file gets its inode while it is open.
			require.NoError(t, err)
			defer file.Close()
			info, err := file.Stat()
			require.NoError(t, err)
			sector.Store(&badSector{info, 0})
			c.start(0)
			c.expectValues(values)
		})
	}
}

func TestUnreadableLogIsNotSetAside(t *testing.T) {
	c := startTestCluster(t, 2, 2, nil)
	c.put(makeKey(0), "value")
	config := c.stores[0].config
	c.stop(0)
	config.Server = transport.NewServer(config.Logger)
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	_, err := Open(config)
	require.ErrorIs(t, err, syscall.EIO)
	c.start(0)
	require.False(t, c.stores[0].hasQuarantinedFiles())
}

func TestTransientReadErrorStartsNoSalvage(t *testing.T) {
	c, values, sector := startWithBadSector(t, 3)
	c.stopAfterReadError()
	sector.Store(nil)
	c.restartJoined(0)
	c.expectValues(values)
	require.False(t, c.stores[0].hasQuarantinedFiles())
}

// The errors begin during a start that salvages for another reason.
func TestReadErrorsOfTheVolumeSetNoReplicaAside(t *testing.T) {
	for name, failsAll := range map[string]bool{"one read": false, "all reads": true} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 2, 2, nil)
			values := c.loadPartitions()
			config := c.stores[0].config
			c.put(makeKey(0), values[0]) // Closing flushes a second file.
			c.stop(0)
			require.NoError(t, writeFile(config.FS, config.Directory, corruptionFileName, nil))
			_, valueOffset := c.findValue(0, values[15])
			var hasFailed atomic.Bool
			config.Server = transport.NewServer(config.Logger)
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isAtValue := uint64(int64(valueOffset)-operation.Offset) < storage.TableBlockBytes
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && (failsAll || isAtValue && !hasFailed.Swap(true)) {
					return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
				}
				return nil
			}))
			if s, err := Open(config); err == nil {
				require.NoError(t, s.Close())
			}
			c.restartJoined(0)
			require.Len(t, c.stores[0].replicas.list(), 3)
			c.expectValues(values)
			require.Zero(t, c.stores[0].metrics.snapshotCount.Load())
		})
	}
}

func TestSoleCopyOnABadSectorKeepsItsFiles(t *testing.T) {
	c, values, sector := startWithBadSector(t, 1)
	config := c.stores[0].config
	path, _ := c.findValue(0, values[15])
	c.stores[0].fail(readWholeFile(config.FS, path))
	require.ErrorIs(t, <-c.stores[0].Failed(), syscall.EIO)
	c.stop(0)
	expectedFiles := c.readTableFiles(0)
	config.Server = transport.NewServer(config.Logger)
	_, err := Open(config)
	require.ErrorIs(t, err, ErrSoleCopyDamaged)
	require.Equal(t, expectedFiles, c.readTableFiles(0))
	sector.Store(nil)
	c.restartJoined(0)
	c.expectValues(values)
}
