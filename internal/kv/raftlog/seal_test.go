package raftlog

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func writeSealedBatch(log *Log) error {
	var batch Batch
	batch.Append(1, HardState{Term: 2}, nil)
	batch.RequireSeal()
	return log.Write(&batch)
}

func TestDamageToASealedTailIsReported(t *testing.T) {
	for name, sealLog := range map[string]func(*Log) error{
		"sealed batch": writeSealedBatch,
		"idle log": func(log *Log) error {
			require.NoError(t, log.SealIfIdle())
			return log.SealIfIdle()
		},
	} {
		for seed := range uint64(50) {
			synctest.Test(t, func(t *testing.T) {
				random, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
				log := openTestLog(t, disk)
				defer log.Close()
				createGroup(t, log, 1)
				for range random.IntN(60) {
					require.NoError(t, writeNextEntry(log, 1, 1000))
				}
				synctest.Wait()
				require.NoError(t, sealLog(log))
				synctest.Wait()

				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				last := log.getCurrentSegment()
				content := getFileBuffer(t, disk, last)[blockBytes:last.endOffset]
				switch seed % 3 {
				case 0:
					content[len(content)-1] ^= 1
				case 1:
					clear(content[random.IntN(len(content)-recordHeaderBytes):])
				case 2:
					require.NoError(t, disk.Remove(getSegmentPath(disk, last)))
					require.NoError(t, disk.RemoveAll(getSegmentPath(disk, &segment{sequence: last.sequence + 1})))
				}
				for range 2 {
					_, err := Open(Options{FS: disk, Directory: "store/raft"})
					require.ErrorIs(t, err, ErrCorrupt, "%s, seed %d", name, seed)
				}
			})
		}
	}
}

func TestDamagedSealIsIgnored(t *testing.T) {
	for offset := range sealBytes {
		disk := vfs.NewMem()
		log := openTestLog(t, disk)
		createGroup(t, log, 1)
		require.NoError(t, log.Close())
		content, err := disk.UnsafeGetFileDataBuffer(log.directory.getSealPath())
		require.NoError(t, err)
		content[offset] ^= 0x10
		require.NoError(t, openTestLog(t, disk).Close())
	}
}

func TestSealedBatchWaitsForSpaceForTheSeal(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	log := openTestLog(t, failOperations(vfs.NewMem(), errorfs.OpFileWriteAt, sealFileName, &isFull, syscall.ENOSPC))
	defer log.Close()
	createGroup(t, log, 1)
	require.ErrorIs(t, writeSealedBatch(log), ErrDiskFull)
	state, _ := log.GetState(1)
	require.EqualValues(t, 1, state.HardState.Term)
	isFull.Store(false)
	require.NoError(t, writeSealedBatch(log))
}
