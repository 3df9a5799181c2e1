package raftlog

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

func getProcessCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkWrite syncs one 300-byte entry for each group, with truncation and
// segment recycling included.
func BenchmarkWrite(b *testing.B) {
	for _, groupCount := range []uint64{1, 64} {
		b.Run(fmt.Sprintf("entries=%d", groupCount), func(b *testing.B) {
			log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()})
			requireSuccess(b, err)
			defer log.Close()
			for groupID := range groupCount {
				createGroup(b, log, groupID)
			}
			entries := []*raftpb.Entry{newEntry(0, 1, make([]byte, 300))}
			index := entries[0].Index
			var batch Batch
			b.ReportAllocs()
			startCPU := getProcessCPUNanoseconds(b)
			for b.Loop() {
				*index++
				for groupID := range groupCount {
					batch.Append(groupID, HardState{Term: 1, Commit: *index - 1}, entries)
					if *index%1000 == 0 {
						batch.Truncate(groupID, *index-10)
					}
				}
				requireSuccess(b, log.Write(&batch))
				batch.Clear()
			}
			b.ReportMetric(float64(getProcessCPUNanoseconds(b)-startCPU)/float64(*index*groupCount), "cpu-ns/entry")
		})
	}
}
