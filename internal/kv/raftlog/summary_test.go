package raftlog

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// writeLongLog returns an open log whose oldest segments have summaries, and its content.
func writeLongLog(t *testing.T, random *rand.Rand, fs vfs.FS) (*Log, model) {
	log, batch := openTestLog(t, fs), new(Batch)
	batch.Reset(backlogGroupID, 1, HardState{}, 0, 0)
	requireSuccess(t, log.Write(batch))
	expected := model{backlogGroupID: {state: GroupState{ReplicaID: 1}}}
	for len(log.segments) < scannedSegmentCount+4 {
		batch, expected = expected.buildRandomBatch(random)
		requireSuccess(t, log.Write(batch))
		synctest.Wait()
	}
	return log, expected
}

func runWithLongLogs(t *testing.T, check func(*testing.T, *rand.Rand, *vfs.MemFS, *Log, model)) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, fs := rand.New(rand.NewPCG(seed, 2)), vfs.NewCrashableMem()
			log, expected := writeLongLog(t, random, fs)
			requireSuccess(t, log.Close())
			check(t, random, fs, log, expected)
		})
	}
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, writeCategory)
	requireSuccess(t, err)
	content := make([]byte, 1)
	_, readErr := file.ReadAt(content, offset)
	_, writeErr := file.WriteAt([]byte{content[0] ^ 1}, offset)
	requireSuccess(t, errors.Join(readErr, writeErr, file.Close()))
}

func TestOpenScansOnlyNewSegmentsAndThoseWithDamagedSummaries(t *testing.T) {
	runWithLongLogs(t, func(t *testing.T, random *rand.Rand, fs *vfs.MemFS, closed *Log, expected model) {
		flipBit(t, fs, closed.directory.getSummaryPath(closed.segments[1].sequence), random.Int64N(30))
		readCounts := map[string]int{}
		log := openTestLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 {
				readCounts[operation.Path]++
			}
			return nil
		})))
		defer log.Close()
		for index, expectedCount := range []int{1, 2, 1, 1, 2} { // The header, then the content.
			require.Equal(t, expectedCount, readCounts[getSegmentPath(fs, closed.segments[index])], "segment %d", index)
		}
		requireSuccess(t, expected.compare(log))
	})
}

func TestOpenScansSegmentsWithUnreadableSummaries(t *testing.T) {
	runWithLongLogs(t, func(t *testing.T, _ *rand.Rand, fs *vfs.MemFS, closed *Log, expected model) {
		path := closed.directory.getSummaryPath(closed.segments[1].sequence)
		log := openTestLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead && operation.Path == path {
				return syscall.EIO
			}
			return nil
		})))
		defer log.Close()
		requireSuccess(t, expected.compare(log))
	})
}

func TestPowerLossWithSummaries(t *testing.T) {
	runWithLongLogs(t, func(t *testing.T, random *rand.Rand, fs *vfs.MemFS, _ *Log, expected model) {
		for round, candidates := 0, []model{expected}; round < 8; round++ {
			fs, candidates = runUntilPowerLoss(t, random, fs, candidates)
		}
	})
}

func TestDamageBehindSummaryFailsTheReadAndTheNextOpen(t *testing.T) {
	runWithLongLogs(t, func(t *testing.T, _ *rand.Rand, fs *vfs.MemFS, closed *Log, _ model) {
		g := closed.groups[backlogGroupID]
		flipBit(t, fs, closed.directory.getPath(g.locations[0].sequence), int64(g.locations[0].offset)+100)
		log := openTestLog(t, fs)
		_, err := log.ReadEntries(backlogGroupID, g.BaseIndex+1, g.LastIndex+1, math.MaxUint64)
		require.ErrorIs(t, err, ErrCorrupt)
		requireSuccess(t, log.Close())
		_, err = Open(closed.directory.options)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

func TestSummariesOfLostRecordsAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		log := openTestLog(t, fs)
		createGroup(t, log, 1)
		createGroup(t, log, 2)
		// Each segment has entries of both groups. The last summary omits those of group 2.
		for segmentCount := range 3 * scannedSegmentCount {
			if segmentCount == 3*scannedSegmentCount-1 {
				requireSuccess(t, truncateGroup(log, 2, 0))
			}
			for len(log.segments) <= segmentCount {
				requireSuccess(t, errors.Join(writeNextEntry(log, 1, 4000), writeNextEntry(log, 2, 10)))
				synctest.Wait()
			}
		}
		requireSuccess(t, log.Close())
		// The second Open writes the first summary again, also without them.
		requireSuccess(t, log.directory.removeSummary(1))
		log = openTestLog(t, fs)
		synctest.Wait()
		requireSuccess(t, log.Close())

		names, err := fs.List(log.directory.options.Directory)
		requireSuccess(t, err)
		for _, name := range names {
			path := fs.PathJoin(log.directory.options.Directory, name)
			if !strings.HasSuffix(name, summarySuffix) && path >= log.directory.getPath(3*scannedSegmentCount-1) {
				requireSuccess(t, fs.Remove(path)) // The truncation and the seal.
			}
		}
		log = openTestLog(t, fs)
		defer log.Close()
		state, _ := log.GetState(2)
		entries, err := log.ReadEntries(2, 1, state.LastIndex+1, math.MaxUint64)
		requireSuccess(t, err)
		require.Len(t, entries, int(state.LastIndex))
	})
}

func TestSummaryRepeatsDropOfSummarizedGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		log := openTestLog(t, fs)
		summarizeCurrentSegment := func() {
			for range 4 * (scannedSegmentCount + 1) {
				requireSuccess(t, writeNextEntry(log, 0, 8<<10))
			}
			synctest.Wait()
		}
		reopenLog := func() {
			requireSuccess(t, log.Close())
			log = openTestLog(t, fs)
		}
		for groupID := range uint64(3) {
			createGroup(t, log, groupID)
		}
		summarizeCurrentSegment()
		for index, isDropRecovered := range []bool{false, true} {
			var batch Batch
			batch.Drop(uint64(index + 1))
			if requireSuccess(t, log.Write(&batch)); isDropRecovered {
				reopenLog()
			}
			summarizeCurrentSegment()
		}
		reopenLog()
		defer log.Close()
		require.Equal(t, []uint64{0}, log.ListGroups())
	})
}

// FuzzSummary gives arbitrary bytes a valid checksum. They must not cause a panic or a large allocation.
func FuzzSummary(f *testing.F) {
	f.Add([]byte{1, 1, 1, 100, 1, 7, 1, 1, 1, 1, 1, 0, 0, 1, 1, 1, 1, 4, 1, 1, 50, 9})
	f.Fuzz(func(t *testing.T, body []byte) {
		data := append(make([]byte, summaryPrefixBytes), body...)
		binary.LittleEndian.PutUint32(data, computeChecksum(data[4:]))
		summary, r := decodeSummary(data, salt{}), recovery{groups: map[uint64]*recoveredGroup{}}
		if summary == nil {
			return
		}
		requireSuccess(t, r.replaySummary(newSegment(1, 0), summary))
		for _, recovered := range r.groups {
			if g, err := recovered.buildGroup(); err == nil {
				require.LessOrEqual(t, len(g.locations), len(body))
			}
		}
	})
}
