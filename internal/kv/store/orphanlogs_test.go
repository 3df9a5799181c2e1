package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestOrphanLogEndsOnlyOnEvidence(t *testing.T) {
	newResponse := func(nextReplicaID uint64, replicas ...*protocol.Replica) *protocol.WitnessResponse {
		partition := &protocol.Descriptor{PartitionId: 1, NextReplicaId: nextReplicaID, Replicas: replicas}
		return &protocol.WitnessResponse{OrphanPartitions: []*protocol.Descriptor{partition}, IsDirectoryComplete: true}
	}
	for name, test := range map[string]struct {
		response *protocol.WitnessResponse
		age      time.Duration
		isEnded  bool
	}{
		"removed":              {newResponse(2), 0, true},
		"member":               {newResponse(2, &protocol.Replica{ReplicaId: 1}), time.Hour, false},
		"added later":          {newResponse(1), time.Hour, false},
		"incomplete directory": {&protocol.WitnessResponse{}, time.Hour, false},
		"new child":            {&protocol.WitnessResponse{IsDirectoryComplete: true}, 0, false},
		"merged away":          {&protocol.WitnessResponse{IsDirectoryComplete: true}, time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 1, func(config *Config) {
				config.GetWitnesses = func(ctx context.Context, request *protocol.WitnessRequest) (*protocol.WitnessResponse, error) {
					if len(request.OrphanPartitionIds) > 0 {
						return test.response, nil
					}
					return getWitnessesOfNewCluster(ctx, request)
				}
			})
			c.put(makeKey(0), "value")
			ended := c.stores[0].listEndedOrphans(map[uint64]time.Time{1: time.Now().Add(-test.age)})
			require.Equal(t, test.isEnded, len(ended) == 1)
		})
	}
}

func TestClaimEndsUnlessTheStoreIsAMember(t *testing.T) {
	member := &protocol.Descriptor{PartitionId: 2, Replicas: []*protocol.Replica{{ReplicaId: 1, StoreId: 1}}}
	c := startTestCluster(t, 1, 0, func(config *Config) {
		config.GetWitnesses = func(context.Context, *protocol.WitnessRequest) (*protocol.WitnessResponse, error) {
			return &protocol.WitnessResponse{NextPartitionId: 1, OrphanPartitions: []*protocol.Descriptor{member, {PartitionId: 3}}}, nil
		}
	})
	s, orphanSince := c.stores[0], map[uint64]time.Time{}
	for _, partitionID := range []uint64{2, 3, 4} {
		s.node.ClaimUnusedReplica(partitionID, 1)
		orphanSince[partitionID] = time.Now().Add(-orphanCheckInterval)
	}
	s.listEndedOrphans(orphanSince)
	require.Equal(t, []uint64{2}, s.node.ListUnusedClaims())
}
