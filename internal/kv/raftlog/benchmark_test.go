package raftlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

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
			startCPU := osutil.GetProcessCPUTime()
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
			b.ReportMetric(float64(osutil.GetProcessCPUTime()-startCPU)/float64(*index*groupCount), "cpu-ns/entry")
		})
	}
}
