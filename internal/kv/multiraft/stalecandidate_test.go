package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// After a cut, store 2 receives an old order to take over. Its batches have waited as long, and so measure a long round trip.
func TestLeaderThatAStaleCandidateDeposesCampaignsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startNodeScript(t)
		partition := &protocol.Descriptor{PartitionId: scriptPartitionID, Generation: 1, NextReplicaId: 4}
		for id, address := range []string{"store1:1", "store2:1", "store3:1"} {
			partition.Replicas = append(partition.Replicas, &protocol.Replica{ReplicaId: uint64(id + 1), StoreId: uint64(id + 1), Address: address})
		}
		group, err := s.node.AddGroup(GroupConfig{Partition: partition, AppliedIndex: 1, AppliedTerm: 1, StateMachine: s, Campaign: true})
		require.NoError(t, err)
		receiveMessage := func(kind raftpb.MessageType, term uint64) {
			time.Sleep(time.Millisecond)
			s.sendBatch(2, &protocol.RaftMessage{PartitionId: scriptPartitionID, Type: int32(kind), To: localID, From: 2, Term: term, LogTerm: 1, Index: 1})
		}
		receiveMessage(raftpb.MsgVoteResp, 2)
		time.Sleep(time.Second)
		require.True(t, group.GetStatus().Leading)

		s.node.mu.Lock()
		s.node.peers[2].performance.latestRoundTrip = maxVoteDelay
		s.node.mu.Unlock()
		receiveMessage(raftpb.MsgVote, 3)
		time.Sleep(firstElectionDelay + electionStagger)
		s.node.mu.Lock()
		defer s.node.mu.Unlock()
		require.Equal(t, raft.StatePreCandidate, group.state)
	})
}
