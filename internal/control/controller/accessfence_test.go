package controller

import (
	"slices"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestSilentStoreIsUnconfirmedWhileItMayLead(t *testing.T) {
	newRoute := func(leaderID, term uint64) *protocol.Route {
		partition := &protocol.Descriptor{PartitionId: 2, Generation: 1, Start: []byte{1}, End: []byte{2}}
		for storeID := range uint64(3) {
			partition.Replicas = append(partition.Replicas,
				&protocol.Replica{ReplicaId: storeID + 1, StoreId: storeID + 1, Role: protocol.ReplicaRole_ROLE_VOTER})
		}
		return &protocol.Route{Partition: partition, LeaderStoreId: leaderID, LeaderTerm: term}
	}
	for name, test := range map[string]struct {
		reports  []*protocol.Route // Of the stores from 1 on.
		expected []uint64
	}{
		"another leads":           {[]*protocol.Route{newRoute(1, 6), newRoute(1, 6)}, nil},
		"the silent store leads":  {[]*protocol.Route{newRoute(3, 6), newRoute(3, 6)}, []uint64{3}},
		"a voter has moved on":    {[]*protocol.Route{newRoute(1, 5), newRoute(0, 6)}, []uint64{3}},
		"only a minority answers": {[]*protocol.Route{newRoute(1, 5)}, []uint64{2, 3}},
	} {
		responses := map[uint64]*protocol.SurveyResponse{}
		for index, report := range test.reports {
			responses[uint64(index+1)] = &protocol.SurveyResponse{Routes: []*protocol.Route{report}}
		}
		if actual := listUnconfirmedStores([]*protocol.Route{newRoute(1, 5)}, responses); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: unconfirmed stores %v, expected %v", name, actual, test.expected)
		}
	}
}
