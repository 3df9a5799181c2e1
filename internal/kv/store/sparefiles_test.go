package store

import (
	"crypto/rand"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func newTestSpareFileFS(t *testing.T, disk *simdisk.Disk, isFull *atomic.Bool) *spareFileFS {
	require.NoError(t, osutil.MakePrivateDirectory(disk, "/tables"))
	require.NoError(t, osutil.SyncDirectory(disk, "/"))
	return newSpareFileFS(disk, "/tables", isFull.Load)
}

func TestSpareFilesAreRecycledAndSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const flushCount, flushesPerPause, keyCount, syncsPerPowerLoss = 6 * spareFileCount, 6, 5, 61
		var isFull atomic.Bool
		disk := simdisk.New()
		fileSystem := newTestSpareFileFS(t, disk, &isFull)
		db, err := pebble.Open("/tables", &pebble.Options{FS: fileSystem, DisableWAL: true, MaxManifestFileSize: 4 << 10, L0StopWritesThreshold: 6, Logger: failingLogger{t}})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		require.NoError(t, fileSystem.allocateSpareFiles())

		var flushedCount, syncCount atomic.Int64
		checkPowerLoss := func() {
			minCount := flushedCount.Load()
			restarted := newSpareFileFS(disk.CloneAfterPowerLoss(0.5), "/tables", isFull.Load)
			reader, err := pebble.Open("/tables", &pebble.Options{FS: restarted, ReadOnly: true, Logger: failingLogger{t}})
			require.NoError(t, err)
			defer func() { require.NoError(t, reader.Close()) }()
			require.NoError(t, checkManifest(reader, restarted, "/tables"))
			for count := max(minCount-keyCount, 0) + 1; count <= minCount; count++ {
				value, closer, err := reader.Get(fmt.Append(nil, count%keyCount))
				require.NoError(t, err)
				savedCount, err := strconv.ParseInt(string(value), 10, 64)
				require.NoError(t, err)
				require.GreaterOrEqual(t, savedCount, count)
				require.NoError(t, closer.Close())
			}
		}
		// Each sync passes the gate, and some of them wait there for a check.
		gate, stop := make(chan struct{}), make(chan struct{})
		var checker sync.WaitGroup
		checker.Go(func() {
			defer close(gate)
			for {
				select {
				case <-stop:
					return
				case gate <- struct{}{}:
				}
				if syncCount.Add(1)%syncsPerPowerLoss == 0 {
					synctest.Wait()
					checkPowerLoss()
				}
			}
		})
		isFull.Store(true)
		disk.SetFaults(simdisk.Faults{IsFull: true, SyncGate: gate})
		for count := int64(1); count <= flushCount; count++ {
			require.NoError(t, db.Set(fmt.Append(nil, count%keyCount), fmt.Append(nil, count), pebble.NoSync))
			require.NoError(t, db.Flush())
			flushedCount.Store(count)
			// L0StopWritesThreshold counts sublevels of keyCount files each, so it lets flushes take all spare files.
			if count%flushesPerPause == 0 {
				time.Sleep(time.Millisecond) // Returns once the compactions and deletions have ended.
			}
		}
		close(stop)
		checker.Wait()
		checkPowerLoss()
		disk.SetFaults(simdisk.Faults{})
		require.Zero(t, disk.GetUsedBytes(func(path string) bool { return strings.HasSuffix(path, "MANIFEST-000001") }), "expected a padded MANIFEST")
	})
}

type failingLogger struct{ *testing.T }

func (failingLogger) Infof(string, ...any) {}

func TestFileThatExceedsASpareFileUsesFreeSpaceNext(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	fileSystem := newTestSpareFileFS(t, simdisk.New(), &isFull)
	require.NoError(t, fileSystem.allocateSpareFiles())
	isFull.Store(true)
	content := make([]byte, paddedFileBytes)
	_, _ = rand.Read(content) // Never fails.
	for _, expectedErr := range []error{syscall.ENOSPC, nil} {
		require.NoError(t, fileSystem.RemoveAll("/tables/1.sst"))
		file, err := fileSystem.Create("/tables/1.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.ErrorIs(t, err, expectedErr)
	}
	file, err := fileSystem.Open("/tables/1.sst")
	require.NoError(t, err)
	saved, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, content, saved)
}

func TestTablesLargerThanTheSpareFilesAreSavedOnAFullDisk(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	disk := simdisk.New()
	fileSystem := newTestSpareFileFS(t, disk, &isFull)
	require.NoError(t, fileSystem.allocateSpareFiles())
	isFull.Store(true)
	disk.SetFaults(simdisk.Faults{IsFull: true})
	knownissue.Expect(t, "full_controllers_lose_leader", func() error {
		for number := range 2 * spareFileCount {
			file, err := fileSystem.Create(fmt.Sprintf("/tables/%d.sst", number), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			if _, err = file.Write(make([]byte, paddedTargetBytes)); isDiskFullError(err) {
				return knownissue.NewViolation("table file %d: %v", number, err)
			}
			require.NoError(t, err)
		}
		return nil
	})
}
