package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The tests of this file pin what the package needs from the Raft library beyond its documentation.

// missingStorage answers like storage.Entries for entries that are only on disk.
type missingStorage struct {
	*raft.MemoryStorage
	isMissing bool
}

func (s *missingStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if s.isMissing {
		return nil, nil
	}
	return s.MemoryStorage.Entries(low, high, maxBytes)
}

func (s *missingStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(uint64(1)), Vote: new(uint64(2))}, &raftpb.ConfState{Voters: []uint64{1, 2, 3}, AutoLeave: new(false)}, nil
}

// libraryNode is replica 1 of three, whose log starts with three uncommitted entries of term 1.
type libraryNode struct {
	*raft.RawNode
	t       *testing.T
	storage *missingStorage
	// The indexes of the entries that it has applied, and sent to replica 3.
	appliedIndexes, sentIndexes []uint64
}

func newLibraryNode(t *testing.T) *libraryNode {
	n := &libraryNode{t: t, storage: &missingStorage{MemoryStorage: raft.NewMemoryStorage()}}
	for index := range uint64(3) {
		require.NoError(t, n.storage.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1)}}))
	}
	var err error
	n.RawNode, err = raft.NewRawNode(&raft.Config{
		ID: 1, ElectionTick: transferTicks, HeartbeatTick: heartbeatTicks, Storage: n.storage, AsyncStorageWrites: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightCount, PreVote: true, Logger: newRaftLogger(),
	})
	require.NoError(t, err)
	return n
}

// step passes m to Raft and completes the resulting work.
func (n *libraryNode) step(m *raftpb.Message) {
	require.NoError(n.t, n.Step(m))
	for messages := n.Ready().Messages; len(messages) > 0; messages = n.Ready().Messages {
		for _, output := range messages {
			n.processOutput(output)
		}
	}
}

func (n *libraryNode) processOutput(m *raftpb.Message) {
	for _, entry := range m.Entries {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			require.NoError(n.t, n.storage.Append([]*raftpb.Entry{entry}))
		case raft.LocalApplyThread:
			n.appliedIndexes = append(n.appliedIndexes, entry.GetIndex())
		case 3:
			n.sentIndexes = append(n.sentIndexes, entry.GetIndex())
		}
	}
	for _, response := range m.Responses {
		if response.GetTo() == 1 {
			require.NoError(n.t, n.Step(response))
		}
	}
}

func TestRaftWaitsForMissingEntriesUntilAHeartbeatResponse(t *testing.T) {
	n, term := newLibraryNode(t), new(uint64(2))
	n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	n.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(uint64(2)), Term: term})
	n.storage.isMissing, n.sentIndexes = true, nil
	n.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), Term: term, Index: new(uint64(4))})
	n.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(3)), Term: term, Index: new(uint64(3)), Reject: new(true)})
	// An entry that is not saved yet must not be sent in place of the missing ones.
	n.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{}}})
	require.Empty(t, n.appliedIndexes)
	require.Empty(t, n.sentIndexes)
	require.EqualValues(t, 1, n.Status().Progress[3].Next)

	n.storage.isMissing = false
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), Term: term})
	require.Equal(t, []uint64{1, 2, 3, 4}, n.appliedIndexes)
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, n.sentIndexes)
	// The synthetic response of offerEntries is no acknowledgement.
	require.Zero(t, n.Status().Progress[3].Match)
	require.EqualValues(t, 4, n.Status().GetCommit())
}

func TestRaftTakesACommitIndexAndATermWithoutALeader(t *testing.T) {
	n := newLibraryNode(t)
	getState := func() []uint64 {
		status := n.BasicStatus()
		return []uint64{status.GetTerm(), status.GetVote(), status.GetCommit(), status.Lead}
	}
	// As in learnCommit.
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.None), Term: new(uint64(1)), Commit: new(uint64(2))})
	require.Equal(t, []uint64{1, 2, 2, raft.None}, getState())
	require.Equal(t, []uint64{1, 2}, n.appliedIndexes)
	// As in raiseTerm.
	n.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(uint64(5))})
	require.Equal(t, []uint64{5, raft.None, 2, raft.None}, getState())
}
