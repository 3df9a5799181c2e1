package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func createGroup(t testing.TB, log *Log, groupID uint64) {
	t.Helper()
	var batch Batch
	batch.Reset(groupID, 1, HardState{Term: 1}, 0, 0)
	requireSuccess(t, log.Write(&batch))
}

// writeNextEntry appends one entry whose bytes all equal its index's low byte.
func writeNextEntry(log *Log, groupID uint64, dataBytes int) error {
	state, _ := log.GetState(groupID)
	index := state.LastIndex + 1
	var batch Batch
	batch.Append(groupID, HardState{}, []*raftpb.Entry{newEntry(index, 1, bytes.Repeat([]byte{byte(index)}, dataBytes))})
	return log.Write(&batch)
}

// truncateGroup keeps the last retainedCount entries.
func truncateGroup(log *Log, groupID, retainedCount uint64) error {
	state, _ := log.GetState(groupID)
	var batch Batch
	batch.Truncate(groupID, state.LastIndex-min(retainedCount, state.LastIndex))
	return log.Write(&batch)
}

// failOperations makes operations of one kind fail with err while isEnabled is set.
func failOperations(fs vfs.FS, kind errorfs.OpKind, pathSuffix string, isEnabled *atomic.Bool, err error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, pathSuffix) && isEnabled.Load() {
			return err
		}
		return nil
	}))
}

func TestInvalidBatchChangesNothing(t *testing.T) {
	log := openTestLog(t, vfs.NewMem())
	defer log.Close()
	createGroup(t, log, 1)
	for name, addOperation := range map[string]func(*Batch){
		"unknown group":      func(b *Batch) { b.Append(2, HardState{Term: 1}, nil) },
		"gap before entries": func(b *Batch) { b.Append(1, HardState{}, []*raftpb.Entry{newEntry(2, 1, nil)}) },
		"gap inside entries": func(b *Batch) { b.Append(1, HardState{}, []*raftpb.Entry{newEntry(1, 1, nil), newEntry(3, 1, nil)}) },
		"entry at the base":  func(b *Batch) { b.Append(1, HardState{}, []*raftpb.Entry{newEntry(0, 1, nil)}) },
	} {
		var batch Batch
		batch.Reset(3, 1, HardState{}, 0, 0)
		addOperation(&batch)
		if err := log.Write(&batch); err == nil || len(log.ListGroups()) != 1 {
			t.Errorf("%s: error %v and groups %v, expected an error and group 1", name, err, log.ListGroups())
		}
	}
	requireSuccess(t, writeNextEntry(log, 1, 10))
}

func TestReadEntriesLimitsBytes(t *testing.T) {
	log := openTestLog(t, vfs.NewMem())
	defer log.Close()
	createGroup(t, log, 1)
	for range 5 {
		requireSuccess(t, writeNextEntry(log, 1, 1000))
	}
	for maxBytes, expectedCount := range map[uint64]int{0: 1, 2100: 2, 1 << 20: 5} {
		if entries, err := log.ReadEntries(1, 1, 6, maxBytes); err != nil || len(entries) != expectedCount {
			t.Errorf("maxBytes %d: %d entries and error %v, expected %d", maxBytes, len(entries), err, expectedCount)
		}
	}
}

func TestFailedSyncIsInvisibleAndPermanent(t *testing.T) {
	var isFailing atomic.Bool
	log := openTestLog(t, failOperations(vfs.NewMem(), errorfs.OpFileSyncData, "", &isFailing, syscall.ENOSPC))
	defer log.Close()
	createGroup(t, log, 1)
	for _, shouldFail := range []bool{true, false} {
		isFailing.Store(shouldFail)
		err := writeNextEntry(log, 1, 10)
		if state, _ := log.GetState(1); err == nil || errors.Is(err, ErrDiskFull) || state.LastIndex != 0 {
			t.Fatalf("error %v and last index %d, expected a permanent error and 0", err, state.LastIndex)
		}
	}
}

func TestFullDiskRecoversByTruncation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		log := openTestLog(t, failOperations(vfs.NewMem(), errorfs.OpFileWriteAt, temporaryFileName, &isFull, syscall.ENOSPC))
		defer log.Close()
		createGroup(t, log, 1)
		for range 100 {
			requireSuccess(t, writeNextEntry(log, 1, 1000))
		}
		isFull.Store(true)
		for range 5 {
			acceptedCount := 0
			var err error
			for ; err == nil && acceptedCount < 1000; acceptedCount++ {
				err = writeNextEntry(log, 1, 1000)
			}
			if !errors.Is(err, ErrDiskFull) || acceptedCount < 2 {
				t.Fatalf("error %v after %d writes, expected ErrDiskFull after some progress", err, acceptedCount)
			}
			synctest.Wait()
			requireSuccess(t, truncateGroup(log, 1, 0))
			synctest.Wait()
		}
	})
}

func TestIdleGroupPinsNoSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		log := openTestLog(t, fs)
		for groupID := range uint64(3) {
			createGroup(t, log, groupID)
		}
		requireSuccess(t, writeNextEntry(log, 1, 500))
		for range 3000 {
			requireSuccess(t, writeNextEntry(log, 2, 1000))
			requireSuccess(t, truncateGroup(log, 2, 5))
			synctest.Wait()
		}
		if _, diskBytes := log.GetUsage(); diskBytes > 5*32<<10 {
			t.Errorf("%d bytes on disk after 3 MB of writes, expected at most 5 segments", diskBytes)
		}
		requireSuccess(t, log.Close())
		log = openTestLog(t, fs)
		defer log.Close()
		if entries, err := log.ReadEntries(1, 1, 2, 0); err != nil || len(entries[0].Data) != 500 || len(log.ListGroups()) != 3 {
			t.Errorf("groups %v and error %v, expected 3 groups and the idle entry", log.ListGroups(), err)
		}
	})
}

// This test uses the real file system, where buffered reads run beside direct writes.
func TestReadsRunBesideWritesAndRecycling(t *testing.T) {
	log, err := Open(Options{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 64 << 10})
	requireSuccess(t, err)
	defer log.Close()
	createGroup(t, log, 1)
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	readers.Go(func() {
		for !isFinished.Load() {
			state, _ := log.GetState(1)
			entries, err := log.ReadEntries(1, state.BaseIndex+1, state.LastIndex+1, math.MaxUint64)
			if err != nil && !errors.Is(err, raft.ErrCompacted) {
				t.Error(err)
				return
			}
			for _, entry := range entries {
				if bytes.Count(entry.Data, []byte{byte(entry.GetIndex())}) != 700 {
					t.Errorf("entry %d has the wrong data", entry.GetIndex())
				}
			}
		}
	})
	for range 1000 {
		requireSuccess(t, writeNextEntry(log, 1, 700))
		requireSuccess(t, truncateGroup(log, 1, 100))
	}
}

// writeRandomLog returns a closed log's file system, live segments and content.
func writeRandomLog(t *testing.T, random *rand.Rand) (*vfs.MemFS, []*segment, model) {
	fs, expected := vfs.NewMem(), model{}
	log := openTestLog(t, fs)
	for i := 0; i < 50 || len(log.segments) < 3; i++ {
		var batch *Batch
		batch, expected = expected.buildRandomBatch(random)
		requireSuccess(t, log.Write(batch))
		synctest.Wait()
	}
	requireSuccess(t, log.Close())
	return fs, log.segments, expected
}

func getSegmentPath(fs vfs.FS, s *segment) string {
	return (&segmentDirectory{options: Options{FS: fs, Directory: "store/raft"}}).getPath(s.sequence)
}

func getFileBuffer(t testing.TB, fs *vfs.MemFS, s *segment) []byte {
	content, err := fs.UnsafeGetFileDataBuffer(getSegmentPath(fs, s))
	requireSuccess(t, err)
	return content
}

func TestDamageIsReported(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *rand.Rand, *vfs.MemFS, []*segment){
		"bit flip in a record": func(t *testing.T, random *rand.Rand, fs *vfs.MemFS, segments []*segment) {
			s := segments[random.IntN(len(segments))]
			getFileBuffer(t, fs, s)[blockBytes+random.Int64N(s.endOffset-blockBytes)] ^= 1 << random.IntN(8)
		},
		"bit flip in a header": func(t *testing.T, random *rand.Rand, fs *vfs.MemFS, segments []*segment) {
			getFileBuffer(t, fs, segments[random.IntN(len(segments))])[random.IntN(segmentHeaderBytes)] ^= 1
		},
		"missing segment": func(t *testing.T, random *rand.Rand, fs *vfs.MemFS, segments []*segment) {
			requireSuccess(t, fs.Remove(getSegmentPath(fs, segments[random.IntN(len(segments)-1)])))
		},
		"truncated segment": func(t *testing.T, random *rand.Rand, fs *vfs.MemFS, segments []*segment) {
			s := segments[random.IntN(len(segments))]
			content := getFileBuffer(t, fs, s)
			file, err := fs.Create(getSegmentPath(fs, s), writeCategory)
			requireSuccess(t, err)
			_, err = file.Write(content[:random.IntN(minSegmentBytes)])
			requireSuccess(t, errors.Join(err, file.Close()))
		},
	} {
		for seed := range uint64(50) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				fs, segments, _ := writeRandomLog(t, random)
				damage(t, random, fs, segments)
				if _, err := Open(Options{FS: fs, Directory: "store/raft"}); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%s, seed %d: error %v, expected ErrCorrupt", name, seed, err)
				}
			})
		}
	}
}

func TestReadDetectsBitFlip(t *testing.T) {
	fs := vfs.NewMem()
	log := openTestLog(t, fs)
	defer log.Close()
	createGroup(t, log, 1)
	requireSuccess(t, writeNextEntry(log, 1, 100))
	getFileBuffer(t, fs, log.segments[0])[log.segments[0].endOffset-1] ^= 1
	if _, err := log.ReadEntries(1, 1, 2, 0); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	requireSuccess(t, openTestLog(t, fs).Close())
	content := getFileBuffer(t, fs, &segment{sequence: 1})
	content[len(segmentMagic)]++
	binary.LittleEndian.PutUint32(content[segmentHeaderBytes-4:], computeChecksum(content[:segmentHeaderBytes-4]))
	if _, err := Open(Options{FS: fs, Directory: "store/raft"}); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("error %v, expected a format version error", err)
	}
}

// FuzzRecovery gives arbitrary changes a valid checksum. Open must report them as
// corrupt or yield a log whose entries it can address.
func FuzzRecovery(f *testing.F) {
	valid := change{groupID: 1, summary: groupSummary{GroupState: GroupState{LastIndex: 1}}, entries: []*raftpb.Entry{newEntry(1, 1, []byte("data"))}}
	f.Add(appendRecord(nil, salt{}, 1, 1, []change{valid})[recordHeaderBytes:])
	f.Fuzz(func(t *testing.T, changes []byte) {
		fs := vfs.NewMem()
		log := openTestLog(t, fs)
		requireSuccess(t, log.Close())
		encoded := slices.Concat(appendRecord(nil, log.segments[0].salt, 1, 1, nil), changes)
		binary.LittleEndian.PutUint32(encoded[12:], uint32(len(encoded)))
		binary.LittleEndian.PutUint32(encoded[8:], computeChecksum(encoded[12:]))
		copy(getFileBuffer(t, fs, log.segments[0])[blockBytes:], encoded)

		log, err := Open(Options{FS: fs, Directory: "store/raft"})
		if errors.Is(err, ErrCorrupt) {
			return
		}
		requireSuccess(t, err)
		defer log.Close()
		for _, groupID := range log.ListGroups() {
			if state, _ := log.GetState(groupID); state.BaseIndex < state.LastIndex && state.LastIndex < math.MaxUint64 {
				if _, err := log.ReadEntries(groupID, state.BaseIndex+1, state.LastIndex+1, math.MaxUint64); !errors.Is(err, ErrCorrupt) {
					requireSuccess(t, err)
				}
			}
		}
	})
}
