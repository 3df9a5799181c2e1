package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// BenchmarkSampleDirectory measures what one sample does under the state's mu.
func BenchmarkSampleDirectory(b *testing.B) {
	const storeCount, partitionCount = 300, 60_000
	layout, future := hashvector.NewLayout(2), time.Now().Add(time.Hour)
	s := &clusterState{directory: newDirectory(func(*protocol.Route, bool) {})}
	s.stores.byID = map[uint64]*storeState{}
	var err error
	groups := []*protocol.TableGroup{{Id: hashvector.FirstUserGroupID, Name: "orders", Layout: layout}}
	s.catalog, err = catalog.NewSnapshot(&protocol.Catalog{Groups: groups}, nil)
	require.NoError(b, err)
	for storeID := uint64(1); storeID <= storeCount; storeID++ {
		s.stores.byID[storeID] = &storeState{record: &protocol.StoreRecord{StoreId: storeID}, heartbeatTime: future}
	}
	start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	boundaries := slices.Concat(
		[][]byte{start}, hashvector.DividePrefix(layout, start, 0, partitionCount), [][]byte{end})
	for index := range uint64(partitionCount) {
		partition := &protocol.Descriptor{PartitionId: index + 2, Start: boundaries[index], End: boundaries[index+1]}
		for offset := range uint64(3) {
			partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: (index+offset)%storeCount + 1})
		}
		entry := s.directory.mergeRoute(&protocol.Route{Partition: partition, LeaderStoreId: index%storeCount + 1})
		entry.load, entry.loadTime = &protocol.PartitionLoad{WritesPerSecond: 4}, future
	}
	m := &monitor{state: s}
	for b.Loop() {
		status := &protocol.ClusterStatus{Settings: &protocol.ClusterSettings{ReplicationFactor: 3}}
		m.readDirectory(status, s.stores.addStoreStatus(status))
	}
	require.Len(b, m.partitions, partitionCount)
}
