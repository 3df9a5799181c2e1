package hotspot

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const reportInterval = 250 * time.Millisecond

var startTime = time.Unix(1e9, 0)

func makeKey(layout *protocol.KeyLayout, hashes ...uint64) []byte {
	key := hashvector.AppendGroupPrefix(nil, hashvector.FirstUserGroupID)
	for index, hash := range hashes {
		key = hashvector.AppendHash(key, layout, index, hash)
	}
	return key
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s is %.1f, expected %.1f within %.0f%%", name, actual, expected, 100*tolerance)
	}
}

func TestFirstReportIsExact(t *testing.T) {
	layout := hashvector.NewLayout(2)
	tracker := NewTracker(layout)
	if report := tracker.Report(startTime); report != nil {
		t.Fatalf("new tracker reports %v", report)
	}
	for range 200 {
		tracker.Record(makeKey(layout, 1, 2), true, 200)
		tracker.Record(makeKey(layout, 1), false, 50)
		tracker.Record(nil, false, 50)
	}
	report := tracker.Report(startTime.Add(200 * time.Millisecond))
	checkNear(t, "WritesPerSecond", report.WritesPerSecond, 1000, 1e-9)
	checkNear(t, "ReadsPerSecond", report.ReadsPerSecond, 2000, 1e-9)
	checkNear(t, "WriteBytesPerSecond", report.WriteBytesPerSecond, 200_000, 1e-9)
	checkNear(t, "ReadBytesPerSecond", report.ReadBytesPerSecond, 100_000, 1e-9)
}

// Every third request goes to one prefix of two columns, so a sampler with a
// fixed period could miss it or see nothing else.
func TestFindsHotPrefixesAtEachLength(t *testing.T) {
	for _, rate := range []int{600, 6000, 600_000} {
		layout, random := hashvector.NewLayout(5), rand.New(rand.NewPCG(1, 1))
		tracker := NewTracker(layout)
		var report *protocol.PartitionLoad
		for round := range 8 {
			for index := range rate / 4 {
				hashes := []uint64{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}
				if index%3 == 0 {
					hashes[0], hashes[1] = 7, 8
				}
				key := append(makeKey(layout, hashes...), "row"...)
				tracker.Record(key, true, 0)
				clear(key)
			}
			report = tracker.Report(startTime.Add(time.Duration(round) * reportInterval))
		}
		if len(report.HotPrefixes) != 2 {
			t.Fatalf("rate %d: got prefixes %v, expected two", rate, report.HotPrefixes)
		}
		for index, expected := range [][]byte{makeKey(layout, 7), makeKey(layout, 7, 8)} {
			hot := report.HotPrefixes[index]
			if !bytes.Equal(hot.Prefix, expected) || int(hot.ColumnCount) != index+1 ||
				!bytes.HasPrefix(hot.SampleKey, expected) || !bytes.HasSuffix(hot.SampleKey, []byte("row")) {
				t.Errorf("rate %d: got %v, expected prefix %x with a whole sample key", rate, hot, expected)
			}
			checkNear(t, "Load", hot.Load, float64(rate)/3, 0.15)
		}
	}
}

func TestHotPrefixChangesAndDecays(t *testing.T) {
	layout := hashvector.NewLayout(1)
	tracker, now := NewTracker(layout), startTime
	runSeconds := func(secondCount int, key []byte) (report *protocol.PartitionLoad) {
		for range 4 * secondCount {
			for index := 0; key != nil && index < 250; index++ {
				tracker.Record(key, true, 0)
			}
			now = now.Add(reportInterval)
			report = tracker.Report(now)
		}
		return report
	}
	runSeconds(60, makeKey(layout, 1))
	if hottest := runSeconds(1, makeKey(layout, 2)).HotPrefixes[0]; !bytes.Equal(hottest.Prefix, makeKey(layout, 2)) {
		t.Errorf("one second after the change, the hottest prefix is %v", hottest)
	}
	if report := runSeconds(10, nil); report != nil || tracker.sketches != nil {
		t.Errorf("after 10 idle seconds, the report is %v and there are %d sketches", report, len(tracker.sketches))
	}
	checkNear(t, "WritesPerSecond after the idle time", runSeconds(2, makeKey(layout, 1)).WritesPerSecond, 1000, 0.15)
}

func TestRecordDoesNotAllocate(t *testing.T) {
	layout := hashvector.NewLayout(2)
	tracker, key := NewTracker(layout), makeKey(layout, 1, 2)
	recordMany := func() {
		for index := range 1000 {
			key[4], key[12] = byte(index), byte(index)
			tracker.Record(key, true, 100)
		}
	}
	if count := testing.AllocsPerRun(10, recordMany); count != 0 {
		t.Errorf("%v allocations in 1000 calls", count)
	}
}

func TestConcurrentRecordsAreAllCounted(t *testing.T) {
	layout := hashvector.NewLayout(2)
	tracker := NewTracker(layout)
	tracker.Report(startTime)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 1000 {
				tracker.Record(makeKey(layout, 1, 2), true, 0)
				tracker.Report(startTime)
			}
		})
	}
	group.Wait()
	checkNear(t, "WritesPerSecond", tracker.Report(startTime.Add(time.Second)).WritesPerSecond, 4000, 1e-9)
}

func BenchmarkRecord(b *testing.B) {
	for name, requestsPerReport := range map[string]int{"400 per second": 100, "100000 per second": 25_000} {
		b.Run(name, func(b *testing.B) {
			layout, random := hashvector.NewLayout(2), rand.New(rand.NewPCG(1, 1))
			keys := make([][]byte, 1024)
			for index := range keys {
				keys[index] = append(makeKey(layout, random.Uint64(), random.Uint64()), make([]byte, 20)...)
			}
			tracker, now := NewTracker(layout), startTime
			for index := 0; b.Loop(); index++ {
				tracker.Record(keys[index%len(keys)], true, 100)
				if index%requestsPerReport == 0 {
					now = now.Add(reportInterval)
					tracker.Report(now)
				}
			}
		})
	}
}

func TestScansAreCountedApart(t *testing.T) {
	tracker := NewTracker(hashvector.NewLayout(2))
	for range 100 {
		tracker.Record(makeKey(tracker.layout, 1, 2), false, 0)
		tracker.RecordScan(makeKey(tracker.layout, 1), 50, 0)
	}
	report := tracker.Report(startTime)
	checkNear(t, "ReadsPerSecond", report.ReadsPerSecond, 800, 1e-9)
	checkNear(t, "GetReadLoad", GetReadLoad(report), 400*ReadCost, 1e-9)
	checkNear(t, "ScanLoad", report.ScanLoad, 400*(ReadCost+50*scannedKeyCost), 1e-9)
	checkNear(t, "ScanLoad of the prefix", report.HotPrefixes[0].ScanLoad, report.ScanLoad, 0.05)
}

func TestOnlyBatchesHaveBatchedRows(t *testing.T) {
	for _, test := range []struct{ orderCount, rowsPerOrder, expectedCount int }{{1, 6, 0}, {10, 1, 9}, {1, 100, 84}} {
		tracker := NewTracker(hashvector.NewLayout(2))
		var mutations []*protocol.Mutation
		for index := range test.orderCount * test.rowsPerOrder {
			key := makeKey(tracker.layout, 1, uint64(index/test.rowsPerOrder)<<56)
			mutations = append(mutations, &protocol.Mutation{Key: append(key, byte(index))})
		}
		tracker.Record(mutations[0].Key, true, 0)
		tracker.RecordBatchedRows(mutations)
		require.InDelta(t, 4*test.expectedCount, tracker.Report(startTime).BatchedRowsPerSecond, 1e-9)
	}
}
