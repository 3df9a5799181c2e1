package changefeed

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

func newCommit(timestamp hlc.Timestamp, id string, changes ...Change) Commit {
	commit := Commit{Timestamp: timestamp, ID: []byte(id)}
	for _, change := range changes {
		commit.Changes = AppendChange(commit.Changes, change)
	}
	return commit
}

func encodeCommits(commits ...Commit) (encoded []byte) {
	for _, commit := range commits {
		encoded = append(BeginCommit(encoded, commit.Timestamp, commit.ID), commit.Changes...)
		EndCommit(encoded, len(encoded)-len(commit.Changes))
	}
	return encoded
}

func joinCommits(pages [][]byte, limit hlc.Timestamp) (commits []Commit, err error) {
	batches, err := DivideParts(pages, limit, 3)
	for index := 0; index < len(batches) && err == nil; index++ {
		err = JoinParts(batches[index], func(timestamp hlc.Timestamp, id []byte, changes []Change) error {
			commits = append(commits, newCommit(timestamp, string(id), changes...))
			return nil
		})
	}
	return commits, err
}

var (
	insertion = Change{Key: []byte("a"), NewRow: []byte{}}
	update    = Change{Key: []byte("b"), OldRow: []byte("1"), NewRow: []byte("2")}
	deletion  = Change{Key: []byte("c"), OldRow: []byte("3")}
)

func TestJoinPartsOrdersJoinsAndDeduplicates(t *testing.T) {
	commits, err := joinCommits([][]byte{
		encodeCommits(newCommit(5, "aa", deletion), newCommit(9, "x", update), newCommit(5, "z", deletion, update)),
		encodeCommits(newCommit(5, "aa", update, deletion), newCommit(4, "x", insertion), newCommit(5, "aa", insertion)),
	}, 8)
	require.NoError(t, err)
	require.Equal(t, []Commit{newCommit(4, "x", insertion), newCommit(5, "z", update, deletion), newCommit(5, "aa", insertion, update, deletion)}, commits)
	changes, err := commits[2].AppendDecodedChanges(nil)
	require.NoError(t, err)
	require.Equal(t, []Change{insertion, update, deletion}, changes)
}

func TestJoinPartsRefusesDifferingRecords(t *testing.T) {
	_, err := joinCommits([][]byte{encodeCommits(newCommit(5, "x", update), newCommit(5, "x", Change{Key: update.Key}))}, 5)
	require.ErrorContains(t, err, "two records differ")
}

func FuzzJoinIsIdempotent(f *testing.F) {
	encoded := encodeCommits(newCommit(6, "x", update, insertion), newCommit(5, "y", deletion))
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if commits, err := joinCommits([][]byte{data}, math.MaxUint64); err == nil {
			again, err := joinCommits([][]byte{encodeCommits(commits...), encodeCommits(commits...)}, math.MaxUint64)
			require.NoError(t, err)
			require.Equal(t, commits, again)
		}
	})
}
