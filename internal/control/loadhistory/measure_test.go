package loadhistory

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

const pieceCount = 16

// newSale has one seller in pieceCount partitions of 400 writes/s, among ordinary ones of 10 reads/s.
func newSale(storeCount, ordinaryCount int) (partitions []Partition, values []*protocol.HotValue) {
	layout := hashvector.NewLayout(2)
	groupStart, groupEnd := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	prefix := hashvector.AppendHash(slices.Clone(groupStart), layout, 0, 0x7123456789abcdef)
	boundaries := slices.Concat([][]byte{groupStart, prefix, hashvector.GetPrefixEnd(prefix), groupEnd},
		hashvector.DividePrefix(layout, groupStart, 0, ordinaryCount-1),
		hashvector.DividePrefix(layout, prefix, 1, pieceCount))
	slices.SortFunc(boundaries, slices.Compare)
	hot := &protocol.HotValue{GroupId: hashvector.FirstUserGroupID, Prefix: prefix, Share: 0.35}
	for index, end := range boundaries[1:] {
		descriptor := &protocol.Descriptor{Start: boundaries[index], End: end}
		for offset := range 3 {
			replica := &protocol.Replica{StoreId: uint64((index+offset)%storeCount + 1)}
			descriptor.Replicas = append(descriptor.Replicas, replica)
		}
		load := &protocol.PartitionLoad{ReadsPerSecond: 10}
		if bytes.HasPrefix(descriptor.Start, prefix) {
			load, hot.PartitionIds = &protocol.PartitionLoad{WritesPerSecond: 400}, append(hot.PartitionIds, 1)
		}
		route := &protocol.Route{Partition: descriptor, LeaderStoreId: descriptor.Replicas[0].StoreId}
		partitions = append(partitions, Partition{Route: route, Load: load})
	}
	return partitions, []*protocol.HotValue{hot}
}

func newOverview(storeCount int) *protocol.Overview {
	overview := &protocol.Overview{Sample: &protocol.LoadSample{}}
	for index := range storeCount {
		overview.Stores = append(overview.Stores, &protocol.StoreLoad{StoreId: uint64(index + 1), State: "up"})
	}
	return overview
}

func TestRecordLoadSumsPartitions(t *testing.T) {
	overview := newOverview(12)
	partitions, values := newSale(12, 24)
	RecordLoad(overview, partitions, values)
	var load, hotLoad float32
	for _, store := range overview.Stores {
		load, hotLoad = load+store.Load, hotLoad+store.HotLoad
	}
	require.InDelta(t, pieceCount*400*(3+hotspot.LeaderWriteOverhead), hotLoad, 0.1)
	require.InDelta(t, 24*10*hotspot.ReadCost, load-hotLoad, 0.1)
	require.EqualValues(t, pieceCount*400, overview.Sample.WritesPerSecond)
	require.Equal(t, slices.Repeat([]uint32{10}, 24), overview.Sample.Groups[0].BandRates)
}

func TestSampleOfALargeClusterIsSmall(t *testing.T) {
	overview := newOverview(300)
	partitions, values := newSale(300, 60_000)
	partitions[5].Load.ReadsPerSecond = 999
	RecordLoad(overview, partitions, values)
	require.Less(t, overview.Sample.SizeVT(), 1024)
	require.EqualValues(t, 999, overview.Sample.Groups[0].BandRates[0])
}

func TestLongValuesGetDistinctLabels(t *testing.T) {
	formatValue := func(hash byte) string {
		return formatLabel(&protocol.HotValue{
			GroupId: 16, Prefix: append(hashvector.AppendGroupPrefix(nil, 16), hash),
			ColumnNames: []string{"id"}, ColumnValues: []string{strings.Repeat("é", 500)},
		})
	}
	require.NotEqual(t, formatValue(1), formatValue(2))
	require.True(t, utf8.ValidString(formatValue(1)) && len(formatValue(1)) < 2*maxLabelBytes)
}

func TestLatencyIsTheQuantileOfAllRouters(t *testing.T) {
	total, fast, slow := NewStatementCounts(), NewStatementCounts(), NewStatementCounts()
	fast.Reads[4], slow.Reads[11], slow.Writes[len(LatencyBounds)], slow.ErrorCount = 98, 2, 1, 4
	for _, counts := range []*protocol.StatementCounts{fast, slow, nil} {
		AddStatementCounts(total, counts)
	}
	sample := &protocol.LoadSample{EndTime: 2000}
	RecordStatements(sample, total)
	require.InDelta(t, 37.5, sample.ReadP99, 0.01)
	require.EqualValues(t, 10_000, sample.WriteP99)
	require.EqualValues(t, 2, sample.ErrorsPerSecond)
}

func BenchmarkRecordLoad(b *testing.B) {
	partitions, values := newSale(300, 60_000)
	var overview *protocol.Overview
	for b.Loop() {
		overview = newOverview(300)
		RecordLoad(overview, partitions, values)
	}
	b.ReportMetric(float64(overview.Sample.SizeVT()), "bytes/sample")
}

func TestSamplesKeepTheBusiestPartitions(t *testing.T) {
	newSample := func(startTime int64, busiestIndex int, rate float64) *protocol.LoadSample {
		partitions, _ := newSale(12, 5000)
		for index, partition := range partitions {
			partition.Route.Partition.PartitionId = uint64(index)
		}
		partitions[busiestIndex].Load = &protocol.PartitionLoad{WritesPerSecond: rate}
		overview := newOverview(12)
		overview.GroupNames = map[uint32]string{hashvector.FirstUserGroupID: "shop.orders"}
		overview.Sample.StartTime, overview.Sample.EndTime = startTime, startTime+1000
		RecordLoad(overview, partitions, nil)
		return overview.Sample
	}
	group := mergeSamples(newSample(0, 4000, 900), newSample(1000, 12, 700)).Groups[0]
	require.Equal(t, "shop.orders", group.Name)
	require.Len(t, group.BusiestPartitions, maxBusyPartitionCount)
	first, second := group.BusiestPartitions[0], group.BusiestPartitions[1]
	require.Equal(t, []uint64{4000, 900, 12, 700}, []uint64{first.PartitionId, uint64(first.Rate), second.PartitionId, uint64(second.Rate)})
	require.Equal(t, []uint64{1, 2, 3}, second.VoterStoreIds)
}

func TestLongLabelEndsBetweenCharacters(t *testing.T) {
	require.Equal(t, strings.Repeat("店", maxLabelBytes/3)+"…", TruncateLabel(strings.Repeat("店", 100)))
}
