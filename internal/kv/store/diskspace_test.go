package store

import (
	"crypto/rand"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// limitedDisk gives a directory a capacity. Writes that extend a file fail once that is reached.
type limitedDisk struct {
	vfs.FS
	directory     string
	capacityBytes atomic.Int64
	allocations   sync.Map // From the path of a ballast to its size.
}

func (d *limitedDisk) getUsedBytes() (usedBytes int64) {
	_ = filepath.WalkDir(d.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil //nolint:nilerr // Files disappear during the walk.
		}
		if sizeBytes, isAllocated := d.allocations.Load(path); isAllocated {
			usedBytes += sizeBytes.(int64)
		} else if information, err := entry.Info(); err == nil {
			usedBytes += information.Size()
		}
		return nil
	})
	return usedBytes
}

func (d *limitedDisk) getFreeBytes() int64 { return max(0, d.capacityBytes.Load()-d.getUsedBytes()) }

func (d *limitedDisk) setFreeBytes(freeBytes int64) {
	d.capacityBytes.Store(d.getUsedBytes() + freeBytes)
}

func (d *limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.capacityBytes.Load()), AvailBytes: uint64(d.getFreeBytes())}, nil
}

func (d *limitedDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	if err == nil && strings.HasPrefix(filepath.Base(path), ballastFileName) {
		file = ballastFile{file, d, path}
	}
	return file, err
}

type ballastFile struct {
	vfs.File
	disk *limitedDisk
	path string
}

func (f ballastFile) Preallocate(_, sizeBytes int64) error {
	f.disk.allocations.Store(f.path, sizeBytes)
	return nil
}

func newLimitedDisk(directory string) *limitedDisk {
	disk := &limitedDisk{directory: directory}
	disk.capacityBytes.Store(math.MaxInt64 / 2)
	disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isExtension := operation.Kind == errorfs.OpFileWrite || (operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".tmp"))
		if isExtension && disk.getFreeBytes() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return disk
}

// startLimitedCluster returns once partition 1 is on the first three stores, and all have their ballasts.
func startLimitedCluster(t *testing.T, storeCount int) (*testCluster, []*limitedDisk) {
	disks := make([]*limitedDisk, storeCount)
	c := startTestCluster(t, storeCount, 3, func(config *Config) {
		index := config.Identity.StoreId - 1
		if disks[index] == nil {
			disks[index] = newLimitedDisk(config.Directory)
		}
		config.FS, config.KeepsBallast, config.LogSegmentBytes = disks[index], true, 1<<20
	})
	c.put(makeKey(0), "first")
	c.move(makeKey(0), 0, 1, 2)
	for _, s := range c.stores {
		c.waitUntil("the ballast exists", func() bool { return s.hasFile(ballastFileName) })
	}
	return c, disks
}

func (c *testCluster) waitForRefusal(description string) {
	c.waitUntil(description, func() bool {
		s, _ := c.findLeader(makeKey(0))
		request := statemachine.NewRawWrite([]statemachine.RawPair{{Key: makeKey(1)}})
		return s != nil && s.Write(c.t.Context(), request).Failure.GetCode() == protocol.FailureCode_DISK_FULL
	})
}

func TestFullLeaderHandsOverBesideAStoppedVoter(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	c.stop(2)
	disks[0].setFreeBytes(400 << 20)
	c.waitUntil("the store is full", c.stores[0].diskFull.Load)
	c.put(makeKey(0), "second")
}

func TestFullLeaderRefusesNoWriteForGoodBeforeItsHandover(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	s := c.stores[0]
	disks[0].setFreeBytes(400 << 20)
	for deadline := time.Now().Add(time.Minute); ; {
		isFull := s.diskFull.Load()
		code := s.Write(t.Context(), statemachine.NewRawWrite([]statemachine.RawPair{{Key: makeKey(1)}})).Failure.GetCode()
		require.NotEqual(t, protocol.FailureCode_DISK_FULL, code)
		if isFull && code == protocol.FailureCode_NOT_LEADER {
			return
		}
		require.True(t, time.Now().Before(deadline), "the store still leads")
		time.Sleep(time.Millisecond)
	}
}

func TestFollowerKeepsTheSpaceToDeleteItsReplica(t *testing.T) {
	const valueBytes, valueCount = 256 << 10, 64
	c, disks := startLimitedCluster(t, 4)
	follower, floorBytes := c.stores[2], int64(c.stores[2].diskSpace.floorBytes)
	disks[2].setFreeBytes(0)
	c.waitUntil("the ballast is released", follower.diskSpace.isExhausted.Load)
	disks[2].setFreeBytes(floorBytes + valueBytes*valueCount/2)
	for number := range valueCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // Never fails.
		c.put(makeKey(number), string(value))
	}
	c.waitUntil("the follower refuses entries", func() bool {
		leader, _ := c.findLeader(makeKey(0))
		return leader != nil && slices.Contains(leader.replicas.get(1).group.GetLaggingStoreIDs(), follower.config.Identity.StoreId)
	})
	require.Greater(t, disks[2].getFreeBytes(), floorBytes/2)

	c.move(makeKey(0), 0, 1, 3)
	_, partition := c.findLeader(makeKey(0))
	follower.destroyer.learnDescriptor(partition.PartitionId, partition, false) // As a controller would.
	tables := limitedDisk{directory: follower.getPath(tablesDirectoryName)}
	c.waitUntil("the rows are deleted", func() bool { return tables.getUsedBytes() < valueBytes && !follower.node.IsLogFull() })
}

// exhaustDisk leaves a store without its ballast and with less than its floor.
func (c *testCluster) exhaustDisk(index int, disk *limitedDisk) {
	space := &c.stores[index].diskSpace
	disk.setFreeBytes(0)
	c.waitUntil("the ballast is released", space.isExhausted.Load)
	disk.setFreeBytes(int64(space.floorBytes / 2))
}

func TestFollowersThatRefuseRowsServeTheirOtherPartitions(t *testing.T) {
	const valueBytes, valueCount = 256 << 10, 48
	c, disks := startLimitedCluster(t, 5)
	c.split(makeKey(100), 2)
	c.split(makeKey(200), 3)
	c.move(makeKey(100), 0, 1, 3)
	c.move(makeKey(200), 0, 2, 4)
	c.exhaustDisk(1, disks[1])
	c.exhaustDisk(2, disks[2])
	c.waitForRefusal("the partition with both followers refuses writes")
	for number := range valueCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // Never fails.
		c.put(makeKey(100+number), string(value))
		c.put(makeKey(200+number), string(value))
	}
	c.stop(0) // The election needs a vote and an entry on both disks.
	c.expectValue(makeKey(0), "first")
	c.split(makeKey(50), 4)
	for index := 1; index < 3; index++ {
		require.False(t, c.stores[index].node.IsLogFull())
		disks[index].setFreeBytes(1 << 30)
	}
	c.start(0)
	c.expectEqualReplicas(makeKey(100))
	c.expectEqualReplicas(makeKey(200))
}

func TestRowsBelowTheFloorAreAdmittedOnlyForAQuorum(t *testing.T) {
	space := diskSpace{floorBytes: 80 << 20}
	space.setFreeBytes(81 << 20)
	require.True(t, space.admitRows(1<<20, false))
	require.False(t, space.admitRows(1, false))
	space.setFreeBytes(40 << 20)
	require.True(t, space.admitRows(6<<20, true))
	space.setFreeBytes(34 << 20)
	require.False(t, space.admitRows(6<<20, true))
	space.setFreeBytes(80 << 20)
	space.setFreeBytes(0)
	require.True(t, space.admitRows(minAllowanceBytes, true))
	require.False(t, space.admitRows(1, true))
}

func TestMajorityWithoutAFreeByteRestartsAndServesReads(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	for index := 1; index < 3; index++ {
		disks[index].setFreeBytes(0)
		c.waitUntil("the ballast is released", c.stores[index].diskSpace.isExhausted.Load)
	}
	c.waitForRefusal("the leader with space refuses writes")
	for range 2 {
		for index := 1; index < 3; index++ {
			c.stop(index)
			disks[index].setFreeBytes(0)
			c.start(index)
			c.waitUntil("the store is ready", func() bool { return c.stores[index].IsReady() && c.stores[index].diskFull.Load() })
		}
		c.expectValue(makeKey(0), "first")
	}
	disks[1].setFreeBytes(1 << 30)
	c.put(makeKey(0), "second")
}

func TestExceededQuotaStopsNoStore(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			var isExceeded atomic.Bool
			c := startTestCluster(t, 1, 1, func(config *Config) {
				config.KeepsBallast = true
				config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isMatch, _ := filepath.Match(pattern, filepath.Base(operation.Path)); isMatch && operation.Kind == errorfs.OpFileWrite && isExceeded.Load() {
						return syscall.EDQUOT
					}
					return nil
				}))
			})
			c.put(makeKey(0), "first")
			isExceeded.Store(true)
			flushed := make(chan error, 1)
			go func() { flushed <- c.stores[0].flush(t.Context()) }()
			c.waitForRefusal("the store refuses writes")
			c.expectValue(makeKey(0), "first")
			isExceeded.Store(false)
			require.NoError(t, <-flushed)
			c.put(makeKey(0), "second")
		})
	}
}

func TestStoreWithoutAFreeByteStopsCleanly(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	c.put(makeKey(1), "unflushed")
	c.exhaustDisk(0, disks[0])
	disks[0].setFreeBytes(0)
	c.stop(0) // It requires that Close succeeds.
	disks[0].setFreeBytes(1 << 30)
	c.start(0)
	c.expectValue(makeKey(1), "unflushed")
}

func TestUpgradeWithoutAFreeByteKeepsTheOldFormat(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	c.stop(0)
	c.writeVersion2Files(0)
	disk, directory := disks[0], c.getDirectory(0)
	readDirectory := func() []string {
		names, err := disk.List(directory)
		require.NoError(t, err)
		identity, err := readFile(disk, filepath.Join(directory, identityFileName))
		require.NoError(t, err)
		return append(slices.Sorted(slices.Values(names)), string(identity))
	}
	expected := readDirectory()
	disk.setFreeBytes(0)
	_, refusal := LoadIdentity(disk, directory)
	require.ErrorContains(t, refusal, "keeps format version 2")
	require.Equal(t, expected, readDirectory())

	disk.setFreeBytes(2 * startBallastBytes)
	_, err := LoadIdentity(disk, directory)
	require.NoError(t, err)
	c.start(0)
	c.expectEqualReplicas(makeKey(0))
}

func TestStartWithoutSpaceForTheManifestReturnsAnError(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	config := c.stores[0].config
	c.stop(0)
	config.Server = transport.NewServer(config.Logger)
	config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && isManifest(vfs.Default, operation.Path) {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := Open(config)
	require.ErrorContains(t, err, syscall.ENOSPC.Error())
}

func TestFullVoterThatNeedsASnapshotCountsForNoQuorum(t *testing.T) {
	for range 3 {
		if checkFullVoterThatNeedsASnapshot(t) {
			return
		}
	}
	t.Fatal("the lagging voter never needed a snapshot")
}

// checkFullVoterThatNeedsASnapshot returns false if its setup has failed, because the voter got its entry without a snapshot.
func checkFullVoterThatNeedsASnapshot(t *testing.T) (neededSnapshot bool) {
	c, disks := startLimitedCluster(t, 3)
	c.exhaustDisk(2, disks[2])
	disks[2].setFreeBytes(2 * minAllowanceBytes)
	c.waitUntil("the follower has no space for rows", func() bool { return c.stores[2].diskSpace.freeBytes.Load() <= 4*minAllowanceBytes })
	c.put(makeKey(2), strings.Repeat("x", 2*minAllowanceBytes))
	disks[0].setFreeBytes(400 << 20)
	disks[1].setFreeBytes(400 << 20)
	for _, s := range c.stores[:2] {
		c.waitUntil("the log for the lagging voter is dropped", func() bool {
			require.NoError(t, s.flush(t.Context()))
			stored, _ := s.log.GetState(1)
			lagging, _ := c.stores[2].log.GetState(1)
			return s.diskFull.Load() && stored.BaseIndex > lagging.LastIndex
		})
	}
	disks[2].setFreeBytes(400 << 20)
	c.waitUntil("the lagging voter is only full", func() bool { return c.stores[2].hasFile(ballastFileName) })
	disks[0].setFreeBytes(1 << 30)
	c.exhaustDisk(1, disks[1])
	hasCaughtUpFromLog := func() bool {
		return c.stores[2].replicas.get(1).sizeBytes.Load() > 2*minAllowanceBytes && c.stores[2].metrics.snapshotCount.Load() == 0
	}
	c.waitUntil("the leader with space finds no majority", func() bool {
		leader, _ := c.findLeader(makeKey(0))
		return leader == c.stores[0] && leader.replicas.get(1).group.NeedsExhaustedDisk() || hasCaughtUpFromLog()
	})
	if hasCaughtUpFromLog() {
		return false
	}

	// This leader stands for one that has proposed rows before it knew the disks of its peers.
	configure := c.configure
	c.configure = func(config *Config) { configure(config); config.WritesBelowReserve = true }
	c.stop(0)
	c.start(0)
	c.put(makeKey(0), "second")
	return true
}
