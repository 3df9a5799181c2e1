package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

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
