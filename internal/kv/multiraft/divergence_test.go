package multiraft

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The log has the entries 10 to 50 of term 3. The replica has started with 40 committed, and has applied 20.
func TestAppendConflictsOnlyWithCommittedEntries(t *testing.T) {
	g := &Group{applied: 20, startCommitIndex: 40, storage: storage{baseIndex: 10, baseTerm: 3, lastIndex: 50, lastTerm: 3, lastTermIndex: 10}}
	for _, test := range []struct {
		previous   entryID
		entryTerms []uint64
		expected   bool
	}{
		{entryID{3, 20}, []uint64{3}, false},
		{entryID{3, 39}, []uint64{3, 5}, false},
		{entryID{5, 41}, nil, false},
		{entryID{2, 5}, []uint64{2, 3}, false},
		{entryID{2, 5}, []uint64{2, 5}, true},
		{entryID{2, 20}, nil, true},
		{entryID{3, 30}, []uint64{5}, true},
		{entryID{3, 39}, []uint64{5, 5}, true},
	} {
		message := &protocol.RaftMessage{LogTerm: test.previous.term, Index: test.previous.index}
		for _, term := range test.entryTerms {
			message.Entries = append(message.Entries, &protocol.RaftEntry{Term: term})
		}
		require.Equal(t, test.expected, g.conflictsWithCommitted(message), "%+v", test)
	}
}

// The replica starts from a snapshot at entry 5 of term 2, which a leader of term 4 has committed. The leader of term 3 had another entry there.
func TestOnlyACommittedConflictHaltsAReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startNodeScript(t)
		partition := &protocol.Descriptor{PartitionId: scriptPartitionID, Generation: 1, NextReplicaId: 4}
		for id := uint64(1); id <= 3; id++ {
			partition.Replicas = append(partition.Replicas, &protocol.Replica{ReplicaId: id, StoreId: id, Address: fmt.Sprintf("store%d:1", id)})
		}
		group, err := s.node.AddGroup(GroupConfig{Partition: partition, AppliedIndex: 5, AppliedTerm: 2, StateMachine: s})
		require.NoError(t, err)
		for commitIndex, expected := range []bool{false, false, false, false, false, true} {
			s.sendBatch(2, &protocol.RaftMessage{
				PartitionId: scriptPartitionID, Type: int32(raftpb.MsgApp), To: localID, From: 2, Term: 3, LogTerm: 1, Index: 4,
				Commit: uint64(commitIndex), Entries: []*protocol.RaftEntry{{Term: 3, Index: 5}},
			})
			time.Sleep(time.Millisecond)
			s.node.mu.Lock()
			isDiverged, acknowledged := group.isDiverged, group.lastAcknowledged
			s.node.mu.Unlock()
			require.Equal(t, expected, isDiverged, "commit index %d", commitIndex)
			require.Zero(t, acknowledged)
		}
	})
}
