package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func newRoute(start, end string, leaderStoreID, leaderTerm uint64, storeIDs ...uint64) *protocol.Route {
	partition := &protocol.Descriptor{PartitionId: uint64(start[0]), Generation: uint64(end[0]), Start: []byte(start), End: []byte(end)}
	for _, storeID := range storeIDs {
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: storeID, Address: protocol.FormatIDs([]uint64{storeID})})
	}
	return &protocol.Route{Partition: partition, LeaderStoreId: leaderStoreID, LeaderTerm: leaderTerm}
}

func TestRoutePageKeepsGapsAndLeaders(t *testing.T) {
	page := protocol.NewRoutePage([]*protocol.Route{newRoute("a", "b", 3, 7, 1, 2, 3), newRoute("b", "c", 0, 0, 2, 4), newRoute("e", "f", 9, 5, 4)})
	routes, err := page.DecodeRoutes()
	require.NoError(t, err)
	require.Equal(t, []*protocol.Route{newRoute("a", "b", 3, 7, 3, 1, 2), newRoute("b", "c", 0, 0, 2, 4), newRoute("e", "f", 0, 0, 4)}, routes)

	routes, err = protocol.NewRoutePage(nil).DecodeRoutes()
	require.NoError(t, err)
	require.Empty(t, routes)
}

func FuzzRoutePage(f *testing.F) {
	seed, err := protocol.NewRoutePage([]*protocol.Route{newRoute("a", "b", 3, 7, 1, 2, 3), newRoute("e", "f", 0, 0, 4)}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page := &protocol.RoutePage{}
		if page.UnmarshalVT(encoded) != nil {
			return
		}
		routes, _ := page.DecodeRoutes()
		var previousEnd string
		for _, route := range routes {
			partition := route.Partition
			require.NotEmpty(t, partition.Replicas)
			require.LessOrEqual(t, previousEnd, string(partition.Start))
			require.Less(t, string(partition.Start), string(partition.End))
			previousEnd = string(partition.End)
		}
	})
}
